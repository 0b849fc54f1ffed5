#pragma once

#include <functional>
#include <map>
#include <vector>

#include "net/transport/handshake.h"
#include "util/clock.h"

namespace pipesort::net {

// Spreads connections over as few shards of an event loop as their load allows, because each further thread adds
// wake-ups and lock contention. For event loop handlers only.
class ShardSelector {
 public:
  // Returns the CPU time that the shard's thread has used.
  using GetCpuSeconds = std::function<double(std::size_t shard_index)>;

  // Half as many shards again are used when one uses `max_load` of a CPU. With zero, all are always used.
  ShardSelector(std::size_t shard_count, double max_load, GetCpuSeconds get_cpu_seconds);

  // Returns the service's next number in rotation.
  std::size_t take_connection_number(Service service) { return ++connection_counts_[service]; }

  // Returns the shard of the connection with this number. It changes with the load.
  std::size_t select_shard(std::size_t connection_number, Clock::time_point now);

 private:
  void update_used_count(double elapsed_seconds);

  double max_load_;
  GetCpuSeconds get_cpu_seconds_;
  std::map<Service, std::size_t> connection_counts_;
  std::size_t used_count_;
  Clock::time_point sample_time_;
  // By shard, at sample_time_.
  std::vector<double> cpu_seconds_;
};

}  // namespace pipesort::net
