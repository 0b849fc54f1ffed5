#include "exchange/exchange_mailbox.h"

#include <algorithm>

namespace pipesort::exchange {

void ExchangeMailbox::publish_pages(std::vector<Buffer> pages, bool is_exhausted) {
  const MutexLock lock(mutex_);
  std::ranges::move(pages, std::back_inserter(pages_));
  is_exhausted_ = is_exhausted;
  if (!is_batch_ready(awaited_page_count_)) return;
  awaited_page_count_ = SIZE_MAX;
  pages_changed_.notify_all();
}

void ExchangeMailbox::publish_status(ExchangeStatus status) {
  const MutexLock lock(mutex_);
  status_ = std::move(status);
  pages_changed_.notify_all();
  status_changed_.notify_all();
}

std::vector<Buffer> ExchangeMailbox::receive(std::size_t max_page_count, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_until(pages_changed_, lock, stop, [&]() REQUIRES(mutex_) {
    if (is_batch_ready(max_page_count)) return true;
    awaited_page_count_ = std::min(awaited_page_count_, max_page_count);
    return false;
  });
  const auto end = pages_.begin() + std::min(max_page_count, pages_.size());
  std::vector<Buffer> batch(std::make_move_iterator(pages_.begin()), std::make_move_iterator(end));
  pages_.erase(pages_.begin(), end);
  taken_page_count_ += batch.size();
  return batch;
}

void ExchangeMailbox::wait_until_delivered(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_until(status_changed_, lock, stop, [&]() REQUIRES(mutex_) { return status_.is_delivered(); });
}

ExchangeStatus ExchangeMailbox::get_status() const {
  const MutexLock lock(mutex_);
  return status_;
}

std::uint64_t ExchangeMailbox::get_published_page_count() const {
  const MutexLock lock(mutex_);
  return taken_page_count_ + pages_.size();
}

bool ExchangeMailbox::is_batch_ready(std::size_t page_count) const {
  return status_.is_sealed() || taken_page_count_ < status_.completed_page_count || pages_.size() >= page_count ||
         (is_exhausted_ && !pages_.empty());
}

}  // namespace pipesort::exchange
