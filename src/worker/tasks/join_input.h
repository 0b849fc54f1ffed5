#pragma once

#include "io/disk/declared_bytes.h"
#include "record/query/merge_join.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Reads the partitions of one input of a join that a task has. Thread-safe.
class JoinInput {
 public:
  // `run` and `message` must outlive the object.
  JoinInput(const TaskRun& run, const pb::JoinInput& message);

  const pb::DatasetHeader& get_header() const { return message_.header(); }

  // Returns the index of the section that has the record `ordinal`.
  int find_section(std::uint64_t ordinal) const;
  const pb::Section& get_section(int index) const { return message_.sections(index); }

  // Returns the options for a reader of all records of that section.
  storage::PartitionReader::Options get_reader_options(int section_index, std::size_t memory_bytes) const;

  // Announces the reads of these records to the local disks, which then get fewer writes the more they have to read.
  void declare_reads(std::uint64_t first_ordinal, std::uint64_t record_count,
                     std::vector<io::DeclaredBytes>& declarations) const;

  // Starts to read these records of the dataset. The stream throws as storage::PartitionReader does.
  record::RecordStream open_stream(std::uint64_t first_ordinal, std::uint64_t record_count, std::size_t memory_bytes,
                                   const std::stop_token& stop) const;

 private:
  class RangeReader;

  const TaskRun& run_;
  const pb::JoinInput& message_;
  // By section index.
  std::vector<storage::PartitionReader::Options> reader_options_;
};

}  // namespace pipesort::worker
