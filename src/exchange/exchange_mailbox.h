#pragma once

#include <deque>
#include <vector>

#include "exchange/exchange_status.h"
#include "util/buffer.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/wait.h"

namespace pipesort::exchange {

// What the event loop hands to the threads that use an Exchange: received pages and the status. Thread-safe.
class ExchangeMailbox {
 public:
  // `is_exhausted` means that no more pages can arrive until some are released.
  void publish_pages(std::vector<Buffer> pages, bool is_exhausted);
  void publish_status(ExchangeStatus status);

  // See the functions of Exchange.
  std::vector<Buffer> receive(std::size_t max_page_count, const std::stop_token& stop);
  void wait_until_delivered(const std::stop_token& stop);
  ExchangeStatus get_status() const;

  std::uint64_t get_published_page_count() const;

 private:
  bool is_batch_ready(std::size_t page_count) const REQUIRES(mutex_);

  mutable Mutex mutex_;
  std::condition_variable_any pages_changed_;
  std::condition_variable_any status_changed_;
  std::deque<Buffer> pages_ GUARDED_BY(mutex_);
  std::uint64_t taken_page_count_ GUARDED_BY(mutex_) = 0;
  // The smallest batch that a thread has waited for since the last notification. Smaller batches wake nobody.
  std::size_t awaited_page_count_ GUARDED_BY(mutex_) = SIZE_MAX;
  bool is_exhausted_ GUARDED_BY(mutex_) = false;
  ExchangeStatus status_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::exchange
