#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "exchange/exchange.h"
#include "sort/buckets/bucket_writer.h"
#include "worker/round/bucket_disks.h"
#include "worker/round/bucket_send_machine.h"
#include "worker/round/chunk_buffers.h"
#include "worker/round/partition_lanes.h"
#include "worker/round/record_sender.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The threads and buffers of a member's BucketSendMachine. If a disk with buckets fails or becomes too slow, it fails
// the holder and stops sending. The member's own merge goes on until the coordinator truncates the round.
class BucketSender final : public RecordSender {
 public:
  // Waits for its memory. The references must outlive the sender. The round must have a holder.
  BucketSender(Round& round, exchange::Exchange& exchange, const std::stop_token& stop);
  ~BucketSender() override;

  // Returns, for each disk, the bytes of the buckets that overlap the round's unfinished ranges.
  std::vector<double> list_stored_bytes() const;

  void add_stage_times(pb::RoundResult& result) const override;
  void check_disks() override;

 private:
  struct PlannedRead {
    sort::SegmentRead frames;
    const sort::BucketContents* contents = nullptr;
    // Of a read from a disk, from its start until its records are in pages.
    std::shared_ptr<const Buffer> buffer;
  };
  // Lets a disk's callback outlive the sender.
  struct CallbackTarget {
    Mutex mutex;
    BucketSender* sender GUARDED_BY(mutex) = nullptr;
  };

  void send(const std::stop_token& stop) override;
  void release_memory() override;
  std::vector<PlannedRead> list_reads(const sort::KeyRangeMessages& ranges) const;
  void plan_reads();
  void submit_reads(const std::stop_token& stop);
  void end_disk_read(std::size_t index, const std::exception_ptr& error);
  void send_reads(PartitionLane& lane, const std::stop_token& stop);
  void send_read(PlannedRead& read, const sort::KeyRangeMessages& ranges, const sort::RangeTable& table,
                 PartitionLane& lane, const std::stop_token& stop);
  void fail_holder(std::exception_ptr error);

  Round& round_;
  sort::BucketStore& store_;
  const std::shared_ptr<CallbackTarget> callback_target_ = std::make_shared<CallbackTarget>();
  std::optional<ChunkBuffers> buffers_;
  PartitionLanes lanes_;
  // By step, with the indexes that the exchange has for the members.
  std::vector<sort::KeyRangeMessages> step_ranges_;
  // By the index of the machine. An element belongs to the thread that has taken it.
  std::vector<PlannedRead> reads_;
  // These are guarded by the round's state.
  std::optional<BucketSendMachine> machine_;
  std::vector<io::DeclaredBytes> declared_reads_;
  std::uint64_t unsent_bytes_ = 0;
  BucketDiskCheck disk_check_;
  // Includes the wait for pages.
  std::atomic<double> partition_seconds_ = 0;
  std::atomic<double> read_wait_seconds_ = 0;
};

}  // namespace pipesort::worker
