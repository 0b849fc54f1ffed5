#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "record/input_validation.h"
#include "record/tally.h"
#include "storage/files/root_calls.h"

// On a tmpfs, a write through a mapping changes no timestamp, so only a checksum shows it.
namespace pipesort::worker {

// Returns false for a sparse file that is larger than its tmpfs, because reading it could take days.
bool needs_tmpfs_tally(const storage::RootCalls& calls, const std::string& path, std::uint64_t file_size);

// Returns the heap memory of one call of tally_tmpfs_file().
std::size_t get_tally_buffer_size(const record::InputLayout& layout);

// Returns a tally without ordinals. It is empty if a line is malformed, which fails every job that reads it.
record::Tally tally_tmpfs_file(const storage::RootCalls& calls, const std::string& path,
                               const record::InputLayout& layout, const std::function<void(std::size_t)>& report_bytes,
                               const std::stop_token& stop);

}  // namespace pipesort::worker
