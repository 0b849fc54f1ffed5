#pragma once

#include <map>
#include <optional>

#include "net/transport/handshake.h"
#include "util/clock.h"

namespace pipesort::net {

// Assigns connections to the shards of an event loop. For handlers of shard 0 only.
class ShardSelector {
 public:
  // `activation_load` is a fraction of one CPU.
  ShardSelector(std::size_t shard_count, double activation_load)
      : shard_count_(shard_count), activation_load_(activation_load) {}

  // Returns the service's next shard in rotation. Returns nothing while shard 0 uses less than `activation_load`,
  // because one thread needs fewer wake-ups than several.
  std::optional<std::size_t> select_shard(Service service);

 private:
  double measure_load();

  const std::size_t shard_count_;
  const double activation_load_;
  std::map<Service, std::size_t> assigned_connection_counts_;
  double load_ = 0;
  Stopwatch sample_stopwatch_;
  double sample_cpu_seconds_ = 0;
};

}  // namespace pipesort::net
