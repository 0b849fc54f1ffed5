#include "storage/transfer_memory.h"

#include <algorithm>

#include "storage/files/buffers.h"
#include "storage/peer_protocol.h"

namespace pipesort::storage {
namespace {

constexpr std::size_t kMaxWaitingRequestCount = 16'384;
// A client that has had no reply for a second sends a probe, and another one each second.
constexpr double kMinBlockedSeconds = 1.5;
constexpr Seconds kMaxClientSilence{4};

}  // namespace

void check_waiting_count(std::size_t waiting_count) {
  if (waiting_count < kMaxWaitingRequestCount) return;
  throw UnavailableError("the worker has reached its limit of {} waiting transfers", kMaxWaitingRequestCount);
}

TransferMemory::TransferMemory(std::shared_ptr<MemoryArena> arena)
    : TransferMemory(std::move(arena), kPeerServiceReserveBytes, /*instance_count=*/1) {
  allowance_ = arena_->withhold(kPeerServiceReserveBytes);
}

TransferMemory::TransferMemory(std::shared_ptr<MemoryArena> arena, std::size_t reserve_bytes,
                               std::size_t instance_count)
    : arena_(std::move(arena)),
      reserve_(std::make_shared<MemoryArena>(reserve_bytes)),
      max_borrowed_bytes_(std::min(arena_->get_capacity() / 2, kGiB) / instance_count) {}

void TransferMemory::request(std::size_t size, Callback callback, std::shared_ptr<net::RpcCall> client_call) {
  if (size > reserve_->get_capacity()) {
    throw InvalidInputError("transfer size={} exceeds the limit of {}", size, reserve_->get_capacity());
  }
  {
    const MutexLock lock(mutex_);
    check_waiting_count(requests_.size());
    requests_.push_back({size, std::move(callback), std::move(client_call)});
  }
  serve_requests();
}

void TransferMemory::fail_silent_clients() {
  const Clock::time_point now = Clock::now();
  const auto may_wait = [&](const Request& request) {
    return !request.client_call || now - request.client_call->get_last_request_time() < kMaxClientSilence;
  };
  // The end of a read lets its SlowDiskGate request memory for the next one.
  while (true) {
    MutexLock lock(mutex_);
    if (since_allocation_.get_seconds() < kMinBlockedSeconds) return;
    const auto first_silent = std::stable_partition(requests_.begin(), requests_.end(), may_wait);
    const std::vector<Request> failed(std::make_move_iterator(first_silent), std::make_move_iterator(requests_.end()));
    requests_.erase(first_silent, requests_.end());
    lock.unlock();
    if (failed.empty()) return;
    for (const Request& request : failed) {
      request.client_call->fail(std::make_exception_ptr(UnavailableError(
          "the worker is short of memory, and the client has sent no request for {} s", kMaxClientSilence.count())));
    }
  }
}

bool TransferMemory::has_waiting_request() {
  const MutexLock lock(mutex_);
  return !requests_.empty();
}

void TransferMemory::clear() {
  std::deque<Request> requests;
  const MutexLock lock(mutex_);
  requests.swap(requests_);
}

void TransferMemory::serve_requests() {
  MutexLock lock(mutex_);
  if (std::exchange(is_serving_, true)) return;
  while (!requests_.empty()) {
    const std::size_t size = requests_.front().size;
    Buffer buffer = borrowed_bytes_ + size <= max_borrowed_bytes_ ? arena_->try_borrow(size) : Buffer();
    if (!buffer) buffer = reserve_->try_allocate(size);
    // A reserve that has replaced quarantined memory is not contiguous. This is the only thread that allocates from it.
    if (!buffer && reserve_->get_free_bytes() == reserve_->get_capacity()) buffer = reserve_->allocate(size);
    if (!buffer) break;
    buffer.resize(size);
    borrowed_bytes_ += size;
    since_allocation_.restart();
    Callback callback = std::move(requests_.front().callback);
    requests_.pop_front();
    lock.unlock();
    std::exchange(callback, nullptr)(observe_release(std::move(buffer), [self = shared_from_this(), size] {
      {
        const MutexLock release_lock(self->mutex_);
        self->borrowed_bytes_ -= size;
      }
      self->serve_requests();
    }));
    lock.lock();
  }
  is_serving_ = false;
}

}  // namespace pipesort::storage
