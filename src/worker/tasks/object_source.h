#pragma once

#include "net/s3/object_reader.h"
#include "record/formats/byte_source.h"
#include "worker/task.h"

namespace pipesort::worker {

// `file` has been listed by run_object_list_task().
net::ObjectRange make_object_range(const pb::ImportedFile& file, std::uint64_t begin, std::uint64_t end);

// Returns the concatenation of `ranges`, which is not empty. It takes about `memory_bytes` from the arena, for as many
// concurrent requests as fit. The caller accounts for the heap of one connection. A read throws
// net::StoreUnavailableError if another worker may succeed, and otherwise TaskError.
std::unique_ptr<record::ByteSource> open_object_source(const WorkerContext& context,
                                                       std::vector<net::ObjectRange> ranges, std::size_t memory_bytes,
                                                       const std::stop_token& stop);

// Returns whether `error` is one of those two, which end the whole task.
inline bool is_object_source_failure(const Error& error) {
  return dynamic_cast<const net::StoreUnavailableError*>(&error) != nullptr ||
         dynamic_cast<const TaskError*>(&error) != nullptr;
}

}  // namespace pipesort::worker
