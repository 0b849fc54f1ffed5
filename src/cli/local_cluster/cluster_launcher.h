#pragma once

#include <functional>
#include <stop_token>

#include "cli/local_cluster/process_table.h"

namespace pipesort::cli {

using WaitCallback = std::function<void(ProcessRole role, std::size_t unready_count)>;

// Starts the processes of `layout` that are not alive in `table`, and returns the new table once a leader is elected
// and every worker that is not paused has registered with it. The configuration files must exist. `on_wait` is
// called after each poll. On any failure it ends the processes that it started, and throws Error with the end of the
// relevant log.
ProcessTable launch_processes(const ClusterLayout& layout, ProcessTable table, const WaitCallback& on_wait,
                              const std::stop_token& stop);

}  // namespace pipesort::cli
