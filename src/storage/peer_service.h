#pragma once

#include <deque>
#include <memory>

#include "net/rpc/rpc_server.h"
#include "proto/access.pb.h"
#include "storage/files/file_store.h"

namespace pipesort::storage {

// Serves reads and writes of this worker's files to other workers and to clients. Requests wait for memory instead of
// failing. Thread-safe.
class PeerService {
 public:
  // Takes kPeerServiceReserveBytes from `arena`. `transport` and `store` must outlive the service, and `transport` must
  // also outlive the store's disks.
  PeerService(net::Transport& transport, FileStore& store, const std::shared_ptr<MemoryArena>& arena);
  ~PeerService();

  // Refuses later reads under the leases that have ended.
  void set_active_leases(const pb::ActiveLeases& leases);
  // Named clients may read only while the leader keeps sending messages.
  void handle_leader_message();

  std::set<std::uint64_t> list_unfinished_dataset_ids() const;
  // Discards the unfinished files of a dataset, whose writers may have died.
  void abort_writes(std::uint64_t dataset_id);

  // Returns whether, since the previous call, a caller has shown that it is alive while requests waited for memory.
  bool take_memory_shortage();

 private:
  class Handlers;

  const std::shared_ptr<Handlers> handlers_;
  std::deque<net::RpcMethod> methods_;
};

}  // namespace pipesort::storage
