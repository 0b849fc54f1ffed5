#pragma once

#include <cstdint>

namespace pipesort::catalog {

// Bounds of etcd's revision minus its Raft index. Each revision takes a Raft entry of its own, so this offset never
// rises, except by `etcdctl snapshot restore`, which keeps the revision and starts a new Raft log.
struct RevisionOffset {
  std::int64_t lower_bound = 0;
  std::int64_t upper_bound = 0;
};

}  // namespace pipesort::catalog
