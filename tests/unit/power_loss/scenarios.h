#pragma once

#include "power_loss/history.h"

namespace pipesort::power_loss {

// Runs real code over a RecordingFileSystem, and states what that code guarantees.
struct Scenario {
  std::string name;
  History (*record_history)();
};

// Commands on a TestCluster.
std::vector<Scenario> list_cluster_scenarios();
// Single classes and commands, also with a process crash before the power loss.
std::vector<Scenario> list_local_scenarios();

}  // namespace pipesort::power_loss
