#pragma once

#include <optional>

#include "proto/control.pb.h"

namespace pipesort::coordinator::simulation {

// The load counters and probe results of a worker whose link or processor may be slow.
class ModelLoad {
 public:
  // Returns whether the worker's rounds advance in this substep.
  bool take_turn() { return !slow_part || ++turn_count_ % slowdown_factor == 0; }

  // Returns the counters at `seconds`. A healthy part moves `bytes_per_second`, which is zero without a round.
  const pb::NodeLoad& measure_load(double seconds, double bytes_per_second) {
    const double elapsed_seconds = bytes_per_second > 0 ? seconds - load_.seconds() : 0;
    load_.set_seconds(seconds);
    load_.set_cpu_seconds(load_.cpu_seconds() + healthy_busy_fraction * elapsed_seconds);
    for (pb::PartLoad* part : {load_.mutable_cpu(), load_.mutable_send(), load_.mutable_receive()}) {
      // A slow processor makes transfers late too.
      const bool is_late = slow_part == pb::Slowness::cpu || (slow_part && part != load_.mutable_cpu());
      const double byte_count = bytes_per_second * elapsed_seconds / (slow_part ? slowdown_factor : 1);
      const double busy_fraction = is_late ? 1 : healthy_busy_fraction / (slow_part ? slowdown_factor : 1);
      part->set_bytes(part->bytes() + static_cast<std::uint64_t>(byte_count));
      part->set_busy_seconds(part->busy_seconds() + busy_fraction * elapsed_seconds);
      part->set_queue_seconds(part->queue_seconds() + (is_late ? kLateQueueLength : busy_fraction) * elapsed_seconds);
    }
    return load_;
  }

  pb::ProbeResult run_probe(double link_bytes_per_second) const {
    pb::ProbeResult result;
    result.set_bytes_per_second(link_bytes_per_second / (slow_part && !is_delayed_by_uplink ? slowdown_factor : 1));
    result.set_bytes_per_cpu_second(link_bytes_per_second);
    return result;
  }

  std::optional<pb::Slowness::Part> slow_part;
  int slowdown_factor = 30;
  double healthy_busy_fraction = 0.5;
  // The link only seems slow, so it passes a probe.
  bool is_delayed_by_uplink = false;
  // The calibrated rate, or zero.
  double uplink_bytes_per_second = 0;

 private:
  static constexpr double kLateQueueLength = 8;

  pb::NodeLoad load_;
  int turn_count_ = 0;
};

}  // namespace pipesort::coordinator::simulation
