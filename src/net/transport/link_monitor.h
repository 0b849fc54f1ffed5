#pragma once

#include <optional>

#include "net/transport/timer.h"
#include "net/transport/transport.h"
#include "proto/common.pb.h"
#include "util/concurrency/mutex.h"

namespace pipesort::net {

// Measures how long the transfers of a transport take, by counting those under way ten times per second. It does not
// count the time for which a receiver applies back-pressure. It reports TCP stalls to the DelayMonitor. Thread-safe.
class LinkMonitor {
 public:
  // `transport` must outlive the object.
  explicit LinkMonitor(Transport& transport);
  ~LinkMonitor();

  // Sets `send` and `receive`.
  void fill_load(pb::NodeLoad& load) const;

 private:
  void take_sample();

  Transport& transport_;
  // For event loop handlers only.
  std::optional<Timer> timer_;
  Stopwatch stopwatch_;
  std::uint64_t byte_count_ = 0;
  mutable Mutex mutex_;
  pb::NodeLoad load_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::net
