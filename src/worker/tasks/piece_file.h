#pragma once

#include "record/formats/random_access_file.h"
#include "worker/tasks/source_bytes.h"

namespace pipesort::worker {

// Returns the file of `piece`, which must outlive the result. It reads ahead with `memory_bytes` of the arena.
std::unique_ptr<record::RandomAccessFile> open_piece_file(TaskRun& run, const pb::ConvertTask::Piece& piece,
                                                          std::size_t memory_bytes);

}  // namespace pipesort::worker
