#pragma once

#include <optional>

#include "exchange/exchange.h"
#include "exchange/page_batcher.h"
#include "sort/runs/deferred_run_store.h"
#include "util/blocking_queue.h"
#include "util/thread_group.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// The sending half of a deferred exchange. Once the coordinator has allowed it, the partitioners get pages from here
// whenever the exchange has none free. Those pages become runs on this member's disks, which their receivers fetch
// while they merge. Only the first scan of a round defers.
class RunDeferrer {
 public:
  // The arguments must outlive the deferrer.
  RunDeferrer(Round& round, exchange::Exchange& exchange);

  // Returns an empty buffer unless deferring is allowed and a page is free. Thread-safe.
  Buffer try_acquire_page(const std::stop_token& stop);

  // Defers a full page that came from try_acquire_page(), within the round's limits, and sends all others. Thread-safe.
  void add_page(std::uint32_t member_index, Buffer page);

  // Declares that the scan has added its last page.
  void finish_pages();

  // Writes runs until finish_pages(), starts to serve them, and announces them to their receivers. It must return
  // before the end marker is sent. Throws IoError and CancelledError.
  void write_runs(const std::stop_token& stop);

  // Call it after write_runs().
  std::uint64_t get_deferred_bytes() const { return deferred_bytes_; }

 private:
  struct Batch {
    std::uint32_t member_index = 0;
    std::vector<exchange::ExchangePage> pages;
  };

  std::shared_ptr<BufferPool> get_page_pool(const std::stop_token& stop);
  void defer_batch(std::uint32_t member_index, std::vector<exchange::ExchangePage> pages);
  void start_serving();
  void serve_piece(net::RpcCall& call, const std::stop_token& stop);

  Round& round_;
  exchange::Exchange& exchange_;

  // Guards the allocation of the following five, which the grant triggers.
  std::mutex mutex_;
  bool is_scan_finished_ = false;
  std::size_t max_run_count_ = 0;
  Buffer heap_allowance_;
  std::shared_ptr<BufferPool> page_pool_;
  std::optional<sort::DeferredRunStore> store_;

  // Guarded by the batcher's mutex. By member index.
  std::vector<std::size_t> run_counts_;
  std::uint64_t deferred_bytes_ = 0;
  exchange::PageBatcher batcher_;
  BlockingQueue<Batch> batches_;

  BlockingQueue<std::shared_ptr<net::RpcCall>> calls_;
  ThreadGroup servers_;
  std::optional<RoundService::Endpoint> endpoint_;
};

}  // namespace pipesort::worker
