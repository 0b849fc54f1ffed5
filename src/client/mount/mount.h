#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <stop_token>
#include <string>

namespace pipesort::net {
class Transport;
}

namespace pipesort::client {

class ApiClient;

struct MountOptions {
  // An empty directory.
  std::filesystem::path directory;
  // Where `api` and `transport` have their credentials from. The mount follows its changes.
  std::filesystem::path credentials_directory;
  // The group that may read too. By default only the user of this process may, and not even root.
  std::optional<gid_t> group_id;
  // By default those of this host.
  std::set<std::string> local_workers;
  // Called once the directory shows the datasets.
  std::function<void()> on_mounted;
};

// Shows all datasets read-only, as described for DatasetTree, until the directory is unmounted or `stop` is requested.
// Throws InvalidInputError for an unsuitable directory, IoError if the kernel refuses the mount, and like ApiClient.
void run_mount(ApiClient& api, net::Transport& transport, const MountOptions& options, const std::stop_token& stop);

}  // namespace pipesort::client
