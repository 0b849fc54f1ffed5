#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "cli/local_cluster/cluster_launcher.h"

// A cluster of separate processes on this machine, which lives in one directory. Concurrent starts and stops of a
// directory run one after the other.
namespace pipesort::cli {

struct LocalCluster {
  ClusterLayout layout;
  ProcessTable processes;
};

// Creates or reopens the cluster, and returns when it is ready. `update_settings` edits the defaults, or the settings
// that the directory has stored. Throws InvalidInputError for settings that do not suit it, and as launch_processes().
LocalCluster start_local_cluster(const std::filesystem::path& directory,
                                 const std::function<void(ClusterSettings&)>& update_settings,
                                 const WaitCallback& on_wait, const std::stop_token& stop);

// Ends the processes, and keeps the data. Throws InvalidInputError if `directory` holds no cluster.
void stop_local_cluster(const std::filesystem::path& directory);

struct DiskThrottle {
  std::uint32_t node_index = 0;
  std::uint32_t disk_index = 0;
  // Zero removes the limit.
  double bytes_per_second = 0;
  std::optional<Seconds> seek_time;
};

// Changes one emulated disk, which a running worker notices by itself. Throws InvalidInputError for a bad index.
void throttle_local_disk(const std::filesystem::path& directory, const DiskThrottle& throttle);

// Changes one worker's emulated link, which the worker notices by itself. Zero removes the limit. `directory` needs to
// hold only that worker's directory. Throws InvalidInputError if the worker has no link file there.
void throttle_local_link(const std::filesystem::path& directory, std::uint32_t node_index, double bytes_per_second);

// The same for the uplink of a rack. Throws InvalidInputError for a bad index.
void throttle_local_uplink(const std::filesystem::path& directory, std::uint32_t rack_index, double bytes_per_second);

}  // namespace pipesort::cli
