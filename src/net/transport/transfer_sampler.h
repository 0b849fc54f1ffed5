#pragma once

#include <cstdint>
#include <optional>

#include "util/clock.h"

namespace pipesort::net {

// Whether a connection has bytes that wait for the network, and not for the process at either end.
struct TransferSample {
  bool is_sending = false;
  bool is_receiving = false;
  // The duration of a series of retransmission timeouts that the peer has ended since the previous sample.
  Seconds ended_stall{0};
};

// Adds what the kernel knows to the samples of one TCP connection. Not thread-safe.
class TransferSampler {
 public:
  // `sample` is what the process knows, and `byte_count` the sum of the bytes that it has sent and received.
  TransferSample complete_sample(TransferSample sample, int descriptor, std::uint64_t byte_count,
                                 Clock::time_point now);

 private:
  std::uint64_t byte_count_ = 0;
  Clock::time_point change_time_;
  std::optional<Clock::time_point> stall_start_time_;
  bool may_have_unacknowledged_bytes_ = false;
};

}  // namespace pipesort::net
