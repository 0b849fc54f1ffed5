#pragma once

#include <atomic>

#include "io/disk/declared_bytes.h"
#include "record/frames/compression_probe.h"
#include "sort/merge/output_sink.h"
#include "storage/partition/key_index_writer.h"
#include "storage/partition/striped_partition_writer.h"
#include "util/concurrency/thread_group.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// Connects the merge to the files of the member's partitions, one for each key range.
class PartitionSink final : public sort::OutputSink {
 public:
  // Waits for the memory of the stripes. The references must outlive the sink.
  PartitionSink(Round& round, std::uint64_t expected_record_count, std::atomic<std::uint64_t>& output_record_count,
                const std::stop_token& stop);

  std::size_t get_stripe_record_count() const override { return round_.stripes.stripe_record_count; }
  std::size_t get_checksum_block_size() const override;
  Buffer acquire(const std::stop_token& stop) override { return writer_.acquire(stop); }
  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& stop) override;
  // Progress and offload follow the merged part of the range.
  void count_dropped_records(std::uint64_t record_count) override { output_record_count_ += record_count; }

  void end_range() override;

  // Syncs all files, and returns one partition for each end_range() call.
  std::vector<pb::Partition> finish(const std::stop_token& stop);
  // Returns RoundResult::compressed_fraction.
  float get_compressed_fraction() const { return static_cast<float>(probe_.get_compressed_fraction()); }

 private:
  void follow_updates(const std::stop_token& stop);

  Round& round_;
  std::atomic<std::uint64_t>& output_record_count_;
  io::DeclaredBytes declared_writes_;
  // Stands for the incomplete parity units of compressed files, which are on the heap.
  const Buffer withheld_memory_;
  storage::StripedPartitionWriter writer_;
  storage::KeyIndexWriter index_writer_;
  record::CompressionProbe probe_;
  // By range. The last entry is that of the open one.
  std::vector<int> stripe_counts_{0};
  ThreadGroup updater_;
};

}  // namespace pipesort::worker
