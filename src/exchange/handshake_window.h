#pragma once

#include <algorithm>
#include <cstddef>

#include "util/clock.h"

namespace pipesort::exchange {

// The number of handshakes that a member may start concurrently. It does no I/O.
//
// When members share saturated cores, a handshake takes time in proportion to the number that run. Beyond
// handshake_timeout they all fail and are repeated, and live peers count as unreachable. So the window grows by one
// after a fast handshake, and halves after a slow one. A failed handshake says nothing about load. Not thread-safe.
class HandshakeWindow {
 public:
  // With two, a single silent peer does not delay the connections to the others.
  static constexpr std::size_t kMinSize = 2;
  static constexpr std::size_t kInitialSize = 4;
  static constexpr std::size_t kMaxSize = 16;

  void record_success(Seconds duration, Seconds handshake_timeout) {
    const bool is_slow = duration > kSlowTimeoutFraction * handshake_timeout;
    size_ = std::clamp(is_slow ? size_ / 2 : size_ + 1, kMinSize, kMaxSize);
  }

  std::size_t get_size() const { return size_; }

 private:
  static constexpr double kSlowTimeoutFraction = 0.1;

  std::size_t size_ = kInitialSize;
};

}  // namespace pipesort::exchange
