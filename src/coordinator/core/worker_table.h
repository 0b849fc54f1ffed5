#pragma once

#include <set>
#include <string>

#include "coordinator/health/cluster_view.h"
#include "util/error.h"

namespace pipesort::coordinator {

// The state that Membership shares with WorkerIdentities and ReplicaDamage.
struct WorkerTable {
  WorkerMap workers;
  // Changes whenever a worker or a replica may have become usable or unusable.
  std::uint64_t version = 1;
  // The workers whose records in the catalog are outdated.
  std::set<std::string> changed_names;

  // Throws NotFoundError.
  WorkerInfo& get_worker(const std::string& name) {
    const auto entry = workers.find(name);
    if (entry == workers.end()) throw NotFoundError("worker {:?} is not known", name);
    return entry->second;
  }

  void mark_changed(const std::string& name) {
    changed_names.insert(name);
    ++version;
  }
};

}  // namespace pipesort::coordinator
