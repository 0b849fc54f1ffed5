#pragma once

#include <stop_token>
#include <thread>

#include "catalog/etcd_client.h"
#include "util/concurrency/mutex.h"

namespace pipesort::catalog {

struct CatalogOptions {
  EtcdOptions etcd;
  // All etcd keys of the catalog start with it. It ends with a slash.
  std::string prefix = "/pipesort/";
  // The TTL of the leader's lease: a standby takes over this long after the leader's last renewal. At least 2 s.
  std::chrono::seconds election_timeout{5};
  // False if something else discards the history of the etcd cluster.
  bool may_compact = true;
};

// One term as leader. A background thread renews the lease of the leader key. Thread-safe.
class Leadership {
 public:
  // `lease_start` is a time before the request that created the lease of `leader_entry`.
  Leadership(const CatalogOptions& options, EtcdEntry leader_entry, Clock::time_point lease_start);
  // Revokes the lease if etcd answers, so that a standby need not wait for it to expire.
  ~Leadership();

  // The leader key as it was created. Its creation revision grows with each term.
  const EtcdEntry& get_leader_entry() const { return leader_entry_; }

  // Returns false, from then on, once the leader key is gone or the lease may have expired. This bounds how long a
  // deposed leader answers reads; writes are fenced by etcd.
  bool is_valid() const;

 private:
  void renew_until_expired(const std::stop_token& stop);

  const EtcdEntry leader_entry_;
  const std::chrono::seconds ttl_;
  EtcdClient client_;
  mutable Mutex mutex_;
  Clock::time_point deadline_ GUARDED_BY(mutex_);
  std::jthread renewal_thread_;
};

// One process's candidacy for the leader key. Not thread-safe.
class LeaderElection {
 public:
  // No two live processes may have the same `identity`. The first campaign then replaces a leader with that identity at
  // once, because it is this process's crashed predecessor.
  LeaderElection(CatalogOptions options, std::string identity);

  // Returns null if another process leads. An earlier Leadership must have been destroyed. Throws the errors of
  // EtcdGateway::post().
  std::unique_ptr<Leadership> try_campaign();

  // Returns the identity of the other process that led at the latest campaign that etcd answered, if any.
  const std::optional<std::string>& get_other_leader() const { return other_leader_; }

 private:
  const CatalogOptions options_;
  const std::string identity_;
  EtcdClient client_;
  // The lease of this process's latest attempt, which can outlive a term that ended without a quorum. Zero if none.
  std::int64_t last_lease_id_ = 0;
  std::optional<std::string> other_leader_;
};

}  // namespace pipesort::catalog
