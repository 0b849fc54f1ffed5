#pragma once

#include "coordinator/health/cluster_view.h"
#include "proto/control.pb.h"

// A probe runs the same task on a worker and on a peer: the two directions of the link, or a reference processor.
namespace pipesort::coordinator {

// Returns a healthy worker of the same rack if there is one, and null if no other worker is healthy. Pass consecutive
// values of `turn`, because a peer may be busy or slow itself.
const WorkerInfo* choose_probe_peer(const WorkerMap& workers, const WorkerInfo& worker, std::size_t turn);

// Returns the task of one end of a probe of the part of `slowness`.
pb::TaskSpec make_probe_spec(const pb::Slowness& slowness, const WorkerInfo& other_end);

// Returns whether the part has the rate that it needs.
bool has_recovered(const pb::Slowness& slowness, const pb::ProbeResult& own, const pb::ProbeResult& peer);

}  // namespace pipesort::coordinator
