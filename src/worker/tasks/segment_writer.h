#pragma once

#include <deque>

#include "record/order_checker.h"
#include "record/tally.h"
#include "storage/partition/key_index_writer.h"
#include "worker/tasks/task_run.h"
#include "worker/tasks/unit_file_writer.h"

namespace pipesort::worker {

// Writes one segment of a batch as stripes, each to the local disk that is least behind, or else to the file
// with the fewest records. A file whose write fails is reported to
// the task, and the others continue. Not thread-safe.
class SegmentWriter {
 public:
  // `segment` must outlive the writer. It completes the parity source of `file_options` for each file.
  // Unless `key` is empty, the segment gets key indexes, and its first and last key.
  SegmentWriter(TaskRun& run, const pb::OutputSegment& segment, std::uint64_t stripe_record_count,
                UnitFileWriter::Options file_options, const std::vector<record::KeyField>& key);

  std::uint64_t get_record_count() const { return tally_.record_count; }

  // Only the last stripe may be short. Throws ProofError if the records are out of order, and CancelledError.
  void append(Buffer stripe, const std::stop_token& stop);
  // Starts to sync the files, without waiting.
  void start_finish(const std::stop_token& stop);
  // Requires start_finish(). Returns the segment as pb::BatchResult has it. Throws CancelledError.
  pb::Partition finish(const std::stop_token& stop);

 private:
  struct File {
    // Both are empty after a failure.
    std::unique_ptr<storage::FileWriter> writer;
    std::optional<UnitFileWriter> units;
  };

  // Returns an index in the files of `segment_`.
  int choose_planned_file(std::size_t stripe_bytes) const;
  // Returns its index in `files_`.
  int find_or_open_file(const pb::DataFile& planned);
  // Calls `write`, unless the file has failed.
  void run_file_step(int index, const std::function<void(File&)>& write);

  TaskRun& run_;
  const pb::OutputSegment& segment_;
  UnitFileWriter::Options file_options_;
  // By index in the files of `segment_`.
  std::vector<std::uint64_t> record_counts_;
  // Those that have a stripe.
  std::deque<File> files_;
  pb::Partition partition_;
  record::Tally tally_;
  // These two are present with a key and files.
  std::optional<record::OrderChecker> order_checker_;
  std::optional<storage::KeyIndexWriter> index_writer_;
};

}  // namespace pipesort::worker
