#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace pipesort::io {

// Future I/O that a caller has announced but not yet submitted. Destruction withdraws the remainder. Move-only;
// add() and subtract() are thread-safe.
class DeclaredBytes {
 public:
  using Counter = std::atomic<std::uint64_t>;

  DeclaredBytes() = default;
  DeclaredBytes(std::shared_ptr<Counter> total, std::uint64_t bytes) : total_(std::move(total)) { add(bytes); }
  DeclaredBytes(DeclaredBytes&& other) noexcept { *this = std::move(other); }
  DeclaredBytes& operator=(DeclaredBytes&& other) noexcept {
    std::swap(total_, other.total_);
    remaining_ = other.remaining_.exchange(remaining_);
    return *this;
  }
  ~DeclaredBytes() { subtract(remaining_); }

  // Must not be called on a default-constructed object.
  void add(std::uint64_t bytes) {
    *total_ += bytes;
    remaining_ += bytes;
  }

  // Call when `bytes` are submitted or no longer needed. The remainder stops at zero.
  void subtract(std::uint64_t bytes) {
    std::uint64_t remaining = remaining_;
    while (!remaining_.compare_exchange_weak(remaining, remaining - std::min(bytes, remaining))) {
    }
    if (remaining > 0) *total_ -= std::min(bytes, remaining);
  }

 private:
  std::shared_ptr<Counter> total_;
  Counter remaining_ = 0;
};

}  // namespace pipesort::io
