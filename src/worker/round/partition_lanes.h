#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "exchange/exchange.h"
#include "record/frames/page_compression.h"
#include "record/query/filter_stage.h"
#include "sort/buckets/piece_page.h"
#include "sort/partition/partitioner.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The open pages of one thread that sends records. The mutex lets the thread that sends a marker flush them.
struct PartitionLane {
  Mutex mutex;
  // Only in a distribution round.
  std::optional<sort::PieceFramer> framer GUARDED_BY(mutex);
  std::optional<sort::Partitioner> partitioner GUARDED_BY(mutex);
  // Only in a round that scans: the ranges of the current chunk, and the filter if there is one.
  std::optional<sort::RangeTable> table GUARDED_BY(mutex);
  std::optional<record::FilterStage> filter GUARDED_BY(mutex);

  // Passes the partial totals that the filter holds to the partitioner.
  void flush_filter() REQUIRES(mutex);
};

// The pages in which a member's threads pass records to the exchange.
class PartitionLanes {
 public:
  // Waits for the memory of the pages. The references must outlive the object.
  PartitionLanes(const Round& round, exchange::Exchange& exchange, const std::stop_token& stop);

  // Call it once. A lane that waits for a page throws CancelledError after a request on `stop`.
  std::span<PartitionLane> open(const std::stop_token& stop);
  // Sends the partly filled pages, and then the marker that `take_marker` returns. The caller must not have locked a
  // lane. Thread-safe.
  exchange::Marker send_marker(const std::function<exchange::Marker()>& take_marker);
  // Call it when the lanes are no longer used.
  void release_memory();

  // Thread-safe.
  double get_page_wait_seconds() const { return page_wait_seconds_; }
  // Lets the compressor use the `seconds` that a sender has waited for earlier steps to be received. Thread-safe.
  void record_peer_wait(double seconds) { compressor_.record_wait(seconds); }
  // For pages that no partitioner fills. The caller has locked a lane, and holds one such page at most.
  Buffer acquire_page(const std::stop_token& stop);
  void send_page(std::uint32_t exchange_index, Buffer page);

 private:
  const Round& round_;
  exchange::Exchange& exchange_;
  std::shared_ptr<BufferPool> page_pool_;
  record::PageCompressor compressor_;
  std::vector<PartitionLane> lanes_;
  std::atomic<double> page_wait_seconds_ = 0;
};

}  // namespace pipesort::worker
