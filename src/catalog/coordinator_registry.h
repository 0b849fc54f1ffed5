#pragma once

#include <set>
#include <thread>

#include "catalog/leadership.h"

namespace pipesort::catalog {

// Lists one coordinator's address in etcd, under a lease that a background thread renews. Thread-safe.
class CoordinatorRegistry {
 public:
  CoordinatorRegistry(const CatalogOptions& options, std::string address);

  // Returns the addresses of the running coordinators, as of etcd's latest answer. It always has this one's.
  std::set<std::string> list_addresses() const;

 private:
  void refresh_addresses();

  const std::string key_prefix_;
  const std::string address_;
  EtcdClient client_;
  // Zero until the address is listed.
  std::int64_t lease_id_ = 0;
  mutable Mutex mutex_;
  std::set<std::string> addresses_ GUARDED_BY(mutex_);
  std::jthread refresh_thread_;
};

}  // namespace pipesort::catalog
