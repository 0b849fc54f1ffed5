#pragma once

#include "record/formats/file_sink.h"
#include "worker/tasks/task_run.h"

// What the exports to directories and to object stores share.
namespace pipesort::worker {

inline constexpr std::size_t kMaxExportReaderBytes = 32 * kMiB;

// The part of a section that becomes one file or object.
struct ExportPiece {
  const pb::Section* section = nullptr;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
};

// Returns up to `piece_count` pieces of about equal size. An empty section has one, for a file that names the columns.
std::vector<ExportPiece> cut_section(const pb::Section& section, std::uint64_t piece_count);

// Returns the heap memory that a PieceEncoder with one thread needs for `task`.
std::size_t estimate_encoder_memory(const pb::ExportTask& task);

// Reads pieces of the step write, one at a time, and turns them into the bytes of their files.
class PieceEncoder {
 public:
  struct Limits {
    std::size_t max_heap_bytes = 0;
    std::size_t max_thread_count = 1;
  };

  // Waits until the arena has space for its heap memory.
  PieceEncoder(TaskRun& run, const Limits& limits, const std::stop_token& stop);

  std::size_t get_heap_bytes() const { return withheld_.size(); }
  std::string make_name(const ExportPiece& piece) const;
  // Returns nothing unless the files are plain records.
  std::optional<std::uint64_t> find_size(const ExportPiece& piece) const;

  // Returns the piece's part of the task's result. Throws InvalidInputError for a value that the format cannot hold.
  pb::DatasetTaskResult encode(const ExportPiece& piece, std::size_t reader_bytes, const record::ByteSink& write_bytes,
                               const std::stop_token& stop) const;

 private:
  TaskRun& run_;
  const pb::ExportTask& task_;
  record::FileSinkOptions options_;
  Buffer withheld_;
};

}  // namespace pipesort::worker
