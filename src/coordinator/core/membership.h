#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "coordinator/core/replica_damage.h"
#include "coordinator/core/worker_identities.h"
#include "coordinator/health/uplink_rate_corrector.h"
#include "coordinator/store/term_state.h"

namespace pipesort::coordinator {

// The known workers, their control connections, and failure detection.
//
// A new leader *awaits* the workers that were live under the previous one: for one failure timeout they are neither
// live nor lost.
class Membership {
 public:
  Membership(TermState& term, const std::vector<pb::WorkerRecord>& records);

  const WorkerMap& get_workers() const { return table_.workers; }
  // See WorkerTable.
  std::uint64_t get_version() const { return table_.version; }
  ReplicaDamage& get_damage() { return damage_; }
  bool is_awaiting_workers() const { return !awaited_names_.empty(); }
  bool has_any_registration() const { return !registered_names_.empty(); }
  // Whether at least half of the workers have registered in this term.
  bool has_registration_quorum() const { return 2 * registered_names_.size() >= table_.workers.size(); }
  bool is_awaited(const std::string& name) const { return awaited_names_.contains(name); }
  bool is_connected(const std::string& name) const;
  // Returns null if no worker has registered on `connection`.
  const WorkerInfo* find_worker(ConnectionId connection) const;

  // Makes the worker live, closes its previous connection, and answers the registration.
  // Throws InvalidInputError if it is malformed, and RefusedError if another process may be running under that name.
  const WorkerInfo& register_worker(ConnectionId connection, const pb::Registration& registration);
  // `connection` must be registered.
  void apply_heartbeat(ConnectionId connection, const pb::Heartbeat& heartbeat);
  // The worker stays live until its failure timeout.
  void remove_connection(ConnectionId connection);

  // Shortens the silence of every worker by up to `seconds`.
  void discount_silence(double seconds);
  // Takes how late this process runs. Returns the larger of that and the upper quartile of the live workers' delays,
  // which applies to every worker until the next call: a machine's overload may silence a worker before it reports it.
  double update_cluster_delay(double local_delay_seconds);
  // Returns the failure timeout of the worker, as extended by its own delay or the cluster's.
  double get_timeout_seconds(const std::string& name) const;
  // Returns the workers that have just been lost.
  std::vector<std::string> detect_failures();
  // Adds the changed worker records to the catalog's next commit.
  void stage_changed_records();

  // Sets the leader's header in `message`. Does nothing if the worker is not connected.
  void send(const std::string& name, pb::CoordinatorMessage& message);

  // Increments the catalog's version with the next commit. Each later message tells it to a worker, which can then
  // reveal a copy of etcd that lacks this commit.
  void stage_catalog_version();
  // Sends an empty message to all workers, for a commit that no other message follows.
  void announce_catalog_version();

  // These send their argument to the connected workers, and to each that registers.
  void set_listed_tokens(pb::ListedTokens tokens);
  void set_active_leases(pb::ActiveLeases leases);

  // These throw NotFoundError, and forget_worker() throws RefusedError unless the worker is down.
  void set_slowness(const std::string& name, const std::optional<pb::Slowness>& slowness);
  void set_draining(const std::string& name, bool is_draining);
  void forget_worker(const std::string& name);

 private:
  struct Session {
    ConnectionId connection = 0;
    double received_seconds = 0;
    // From the latest heartbeat.
    double delay_seconds = 0;
    bool has_standby = false;
  };

  double get_timeout_seconds(const Session& session) const;
  bool may_be_isolated() const;
  void update_disks(WorkerInfo& worker, const google::protobuf::RepeatedPtrField<pb::DiskStatus>& disks);
  void close_connection(Session& session);

  TermState& term_;
  WorkerTable table_;
  WorkerIdentities identities_{term_, table_};
  ReplicaDamage damage_{table_};
  UplinkRateCorrector uplink_rate_corrector_;
  std::map<std::string, Session> sessions_;
  std::unordered_map<ConnectionId, WorkerInfo*> workers_by_connection_;
  std::set<std::string> awaited_names_;
  // Of this term. A leader that stalled before it was deposed has extended the time for which all workers stay with it.
  // So the timeouts of the awaited workers start when the first worker has found this leader.
  std::set<std::string> registered_names_;
  // When may_be_isolated() was last true.
  double isolation_seconds_ = 0;
  // It has the listed tokens and the active leases.
  pb::CoordinatorMessage permissions_;
  double cluster_delay_seconds_ = 0;
};

}  // namespace pipesort::coordinator
