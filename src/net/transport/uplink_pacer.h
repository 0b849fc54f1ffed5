#pragma once

#include <cstddef>
#include <cstdint>

namespace pipesort::net {

// What a process sent through its rack's uplink in one interval.
struct UplinkInterval {
  double seconds = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t retransmitted_bytes = 0;
  std::size_t retransmitting_connection_count = 0;
};

// Congestion control for the sum of a process's connections through its rack's uplink. It does no I/O.
//
// TCP cannot keep that queue from overflowing, because thousands of connections share it, and each sends a short burst.
// This reduces their common rate while many of them lose packets, and otherwise raises it until it is no limit. See
// journal/saturated-uplinks.md. Not thread-safe.
class UplinkPacer {
 public:
  static constexpr double kIntervalSeconds = 1;

  // Returns the limit for the next interval in bytes per second, or zero for none.
  double update_rate(const UplinkInterval& interval);

 private:
  double bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;
  int lossless_interval_count_ = 0;
};

}  // namespace pipesort::net
