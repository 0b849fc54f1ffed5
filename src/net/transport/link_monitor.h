#pragma once

#include <optional>
#include <unordered_set>

#include "net/transport/timer.h"
#include "net/transport/transport.h"
#include "net/transport/uplink_pacer.h"
#include "proto/common.pb.h"
#include "util/concurrency/mutex.h"

namespace pipesort::net {

// Measures how long the transfers of a transport take, by counting those under way ten times per second. It does not
// count the time for which a receiver applies back-pressure. It also feeds the UplinkPacer. Thread-safe.
class LinkMonitor {
 public:
  // `transport` must outlive the object.
  explicit LinkMonitor(Transport& transport);
  ~LinkMonitor();

  // Sets `send` and `receive`.
  void fill_load(pb::NodeLoad& load) const;

 private:
  void take_sample();
  void update_uplink_rate(std::uint64_t sent_byte_count);

  Transport& transport_;
  // For event loop handlers only.
  std::optional<Timer> timer_;
  Stopwatch stopwatch_;
  std::uint64_t byte_count_ = 0;
  UplinkPacer uplink_pacer_;
  UplinkInterval uplink_interval_;
  std::uint64_t uplink_byte_count_ = 0;
  std::unordered_set<const void*> retransmitting_connections_;
  mutable Mutex mutex_;
  pb::NodeLoad load_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::net
