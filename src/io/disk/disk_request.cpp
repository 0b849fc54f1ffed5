#include "io/disk/disk_request.h"

#include "util/concurrency/wait.h"

namespace pipesort::io {

std::size_t DiskRequest::get_size() const {
  std::size_t size = 0;
  for (const MutableBytes span : spans) size += span.size();
  return size;
}

DiskCallback DiskFuture::make_callback() const {
  return [state = state_](const DiskResult& result) {
    const MutexLock lock(state->mutex);
    state->result = result;
    state->completed.notify_all();
  };
}

bool DiskFuture::is_ready() const {
  const MutexLock lock(state_->mutex);
  return state_->result.has_value();
}

bool DiskFuture::wait_for(Seconds timeout, const std::stop_token& stop) const {
  MutexLock lock(state_->mutex);
  state_->completed.wait_for(lock, stop, timeout, [&]() REQUIRES(state_->mutex) { return state_->result.has_value(); });
  throw_if_cancelled(stop);
  return state_->result.has_value();
}

void DiskFuture::wait_until_ready(const std::stop_token& stop) const {
  MutexLock lock(state_->mutex);
  wait_until(state_->completed, lock, stop, [&]() REQUIRES(state_->mutex) { return state_->result.has_value(); });
}

std::size_t DiskFuture::wait(const std::stop_token& stop) const {
  wait_until_ready(stop);
  const MutexLock lock(state_->mutex);
  if (state_->result->error) std::rethrow_exception(state_->result->error);
  return state_->result->transferred_bytes;
}

}  // namespace pipesort::io
