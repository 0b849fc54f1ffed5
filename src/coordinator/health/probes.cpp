#include "coordinator/health/probes.h"

#include <algorithm>
#include <cmath>

#include "util/slowness.h"

namespace pipesort::coordinator {

// An uplink is no part of the worker's link.
const WorkerInfo* choose_probe_peer(const WorkerMap& workers, const WorkerInfo& worker, std::size_t turn) {
  std::vector<const WorkerInfo*> peers;
  for (const auto& [name, peer] : workers) {
    if (peer.is_live && !peer.slowness && name != worker.name) peers.push_back(&peer);
  }
  const auto is_in_other_rack = [&](const WorkerInfo* peer) { return peer->rack != worker.rack; };
  if (!std::ranges::all_of(peers, is_in_other_rack)) std::erase_if(peers, is_in_other_rack);
  return peers.empty() ? nullptr : peers[turn % peers.size()];
}

pb::TaskSpec make_probe_spec(const pb::Slowness& slowness, const WorkerInfo& other_end) {
  pb::TaskSpec spec;
  pb::ProbeTask& task = *spec.mutable_dataset()->mutable_probe();
  if (slowness.part() == pb::Slowness::link) task.set_peer_address(other_end.address);
  task.set_thread_count(static_cast<std::uint32_t>(std::ceil(slowness.needed_core_count())));
  return spec;
}

bool has_recovered(const pb::Slowness& slowness, const pb::ProbeResult& own, const pb::ProbeResult& peer) {
  // Half of the margin, so that a link near it does not come and go.
  if (slowness.part() == pb::Slowness::link) {
    return std::min(own.bytes_per_second(), peer.bytes_per_second()) * std::sqrt(kSlowFactor) >=
           slowness.needed_bytes_per_second();
  }
  const double needed_rate = slowness.needed_core_count() * peer.bytes_per_cpu_second();
  return needed_rate > 0 &&
         (own.bytes_per_second() >= needed_rate || !is_slow(own.bytes_per_second(), peer.bytes_per_second()));
}

}  // namespace pipesort::coordinator
