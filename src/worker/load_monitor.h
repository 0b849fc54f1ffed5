#pragma once

#include <map>
#include <string>

#include "net/transport/link_monitor.h"

namespace pipesort::worker {

// Measures for how long the link and the processor of this process have work. Not thread-safe.
class LoadMonitor {
 public:
  // `transport` must outlive the object.
  LoadMonitor(net::Transport& transport, std::uint32_t thread_count)
      : link_monitor_(transport), thread_count_(thread_count) {}

  // `usage` is the current one of the process.
  pb::NodeLoad measure_load(const pb::NodeUsage& usage);

 private:
  void update_cpu_times();

  net::LinkMonitor link_monitor_;
  const std::uint32_t thread_count_;
  Stopwatch stopwatch_;
  // By thread ID.
  std::map<std::string, double> runnable_seconds_;
  pb::PartLoad cpu_;
};

}  // namespace pipesort::worker
