#pragma once

#include "worker/round/holder.h"
#include "worker/task.h"

namespace pipesort::worker {

// Returns this member's part of one round of a sort. It reports success when its range is synced and its end marker is
// acknowledged, and runs until it is released, because it holds parity for the other members.
std::unique_ptr<Task> create_round_task(const WorkerContext& context, pb::RoundSpec spec, const HolderTable& holders);

}  // namespace pipesort::worker
