#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <stop_token>
#include <vector>

#include "record/query/record_filter.h"
#include "record/sort_key.h"
#include "record/tally.h"
#include "sort/file/file_conversion.h"

namespace pipesort::sort {

struct FileSortProgress {
  // Of the input, and zero for a stream. Once records are written, it counts those that the filter has kept.
  std::uint64_t total_record_count = 0;
  std::uint64_t read_record_count = 0;
  std::uint64_t written_record_count = 0;
};

struct FileSortOptions {
  // Files, pipes or "-" for standard input, in input order.
  std::vector<std::string> input_paths;
  // An existing file, or the target of a link, is replaced atomically, unless it is an input. "-" is standard output.
  std::filesystem::path output_path;
  // If false, the sort is refused if a file has that name when the output is complete.
  bool may_replace_output = true;
  std::size_t record_size = 100;
  // Skipped in the input, and not part of the output.
  std::uint64_t header_bytes = 0;
  std::uint64_t trailer_bytes = 0;
  pb::RecordFormat record_format = pb::auto_detect;
  FileConversion conversion = {};
  std::vector<record::KeyField> key = {{.offset = 0, .length = 10}};
  pb::UniqueMode unique = pb::keep_all;
  // Unless it is null, only what it keeps is sorted, and its key replaces `key`.
  const record::RecordFilter* filter = nullptr;
  // Limit for the whole process.
  std::size_t memory_bytes = 256 * kMiB;
  // Threads that sort. I/O and spilling have threads of their own.
  std::size_t thread_count = 1;
  // Directories for runs, one per disk. By default, the directory of an output file, or $TMPDIR.
  std::vector<std::filesystem::path> temp_directories;
  // Called every few megabytes, from any thread, one call at a time. May be empty.
  std::function<void(const FileSortProgress&)> report_progress;
};

struct FileSortResult {
  // Of the output.
  record::Tally tally;
  std::uint32_t run_count = 0;
  std::uint64_t spilled_bytes = 0;
  // Input that was read a second time instead of being spilled.
  std::uint64_t reread_bytes = 0;
  double elapsed_seconds = 0;
  // By the filter and by `unique`.
  std::uint64_t dropped_record_count = 0;
  std::uint64_t input_record_count = 0;
  record::UnmatchedKeys unmatched_omitted_keys;
};

// Sorts files stably. An output file gets its name only after it is proven and synced; until then it and all runs
// are anonymous files, so that an interrupt leaves nothing behind. Throws InvalidInputError (bad format, partial
// record, output is an input), RefusedError (memory or disk space), IoError, ProofError and CancelledError.
FileSortResult sort_file(const FileSortOptions& options, const std::stop_token& stop = {});

}  // namespace pipesort::sort
