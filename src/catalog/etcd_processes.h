#pragma once

#include <functional>
#include <set>
#include <stop_token>
#include <string>

namespace pipesort::catalog {

struct EtcdOptions;

// Gets a new random value whenever a catalog is created or restored in this etcd cluster, because that may replace
// another one without a restart of any member. It has no slash, and so lies below no catalog_prefix.
inline constexpr const char* kCatalogEpochKey = "pipesort-catalog-epoch";

// The running members of an etcd cluster. The restore of a member's volume needs a restart of its process.
struct EtcdProcesses {
  // For each member that has answered, its ID, the start time of its process, and the value at kCatalogEpochKey.
  std::set<std::string> identities;
  // Including the members that have not answered.
  std::size_t member_count = 0;
};

// Calls `on_processes` at once, and then every few seconds until `stop` is requested.
void watch_etcd_processes(const EtcdOptions& options, const std::function<void(const EtcdProcesses&)>& on_processes,
                          const std::stop_token& stop);

}  // namespace pipesort::catalog
