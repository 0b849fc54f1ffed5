#pragma once

#include "cli/local_cluster/cluster_layout.h"

// The configuration files of a one-machine cluster. Their paths are relative, so the directory can be moved.
namespace pipesort::cli {

void write_client_config(const ClusterLayout& layout);

// Creates the directories, configuration and disk emulation files of `slot`. Existing files, which a user may have
// edited, are replaced only if `overwrite` is set.
void write_process_files(const ClusterLayout& layout, ProcessSlot slot, bool overwrite);

}  // namespace pipesort::cli
