#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "coordinator/health/cluster_view.h"
#include "coordinator/health/uplink_rate_corrector.h"
#include "coordinator/store/term_state.h"

namespace pipesort::coordinator {

// The known workers, their control connections, and failure detection.
//
// A new leader *awaits* the workers that were live under the previous one: for one failure timeout they are neither
// live nor lost.
//
// Only a registration can reveal that etcd has been restored from a snapshot, and any one worker may have missed the
// later commits. The catalog is *confirmed* once more of its workers have registered than are *missing*. Those are the
// awaited ones, also after their timeout and under later leaders.
class Membership {
 public:
  Membership(TermState& term, const std::vector<pb::WorkerRecord>& records,
             const std::vector<pb::WorkerRecord>& removed_records = {});

  const WorkerMap& get_workers() const { return workers_; }
  // Changes whenever a worker or a replica may have become usable or unusable.
  std::uint64_t get_version() const { return version_; }
  bool is_awaiting_workers() const { return !awaited_names_.empty(); }
  bool may_catalog_be_outdated() const {
    return is_awaiting_workers() || !missing_names_.empty() || is_awaiting_confirmation();
  }
  // Unlike may_catalog_be_outdated(), it ends with one registration and the timeouts of the other workers.
  bool is_awaiting_confirmation() const {
    return has_any_registration_ ? !missing_names_.empty() && is_awaiting_workers() : !workers_.empty();
  }
  bool has_any_registration() const { return has_any_registration_; }
  bool is_awaited(const std::string& name) const { return awaited_names_.contains(name); }
  bool is_connected(const std::string& name) const;
  // Returns null if no worker has registered on `connection`.
  const WorkerInfo* find_worker(ConnectionId connection) const;

  // Returns the catalog_prefix of a restored catalog that the worker has joined since this one, if that prefix differs.
  std::optional<std::string> find_successor_prefix(const pb::Registration& registration) const;
  // Throws UnavailableError if a worker has been refused for such a prefix, and none has registered.
  void require_current_prefix() const;
  // Makes the worker live, closes its previous connection, and answers the registration.
  // Throws InvalidInputError if it is malformed, and RefusedError if another process may be running under that name,
  // or if find_successor_prefix() finds one.
  const WorkerInfo& register_worker(ConnectionId connection, const pb::Registration& registration);
  // Adds the unknown workers of another catalog as down, so that no import omits their files. For a restored catalog.
  // Skips those whose removal this catalog has recorded, unless they have joined again since.
  void adopt_workers(const pb::WorkerNames& names);
  // For a catalog that began empty: records the unknown workers of another catalog as removed.
  void stage_foreign_workers(const pb::WorkerNames& names);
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
  // Sends the names of all workers to those that lack them. The worker records must have been committed.
  void announce_worker_names();

  void mark_catalog_restored(std::int64_t restored_unix_ms) {
    permissions_.set_restored_prefix(term_.options.catalog_prefix);
    permissions_.set_restored_unix_ms(restored_unix_ms);
  }

  // These send their argument to the connected workers, and to each that registers.
  void set_revocations(pb::Revocations revocations);
  void set_active_leases(pb::ActiveLeases leases);

  void set_replica_bad(const std::string& name, std::uint64_t file_id, bool is_bad);
  // Marks the replica bad, and adds the ranges to its known ones. Returns whether this is its first report to this
  // leader.
  bool record_damage(const std::string& name, const pb::DamagedFile& file);
  // Records why an imported replica that is marked bad cannot be read. The worker must be known.
  void record_import_failure(const std::string& name, const pb::FileResult& result);
  // These throw NotFoundError, and forget_worker() throws RefusedError unless the worker is down.
  void set_slowness(const std::string& name, const std::optional<pb::Slowness>& slowness);
  void set_draining(const std::string& name, bool is_draining);
  void forget_worker(const std::string& name);

 private:
  // Name and membership ID.
  using MembershipKey = std::pair<std::string, std::uint64_t>;

  struct Session {
    ConnectionId connection = 0;
    double received_seconds = 0;
    // From the latest heartbeat.
    double delay_seconds = 0;
    std::deque<std::uint64_t> superseded_incarnations;
    std::deque<std::uint64_t> former_disk_ids;
    // Refused since the latest heartbeat. The next one proves that this process is no restart.
    std::uint64_t refused_incarnation = 0;
    bool has_current_names = false;
    bool has_standby = false;
    std::uint64_t membership_id = 0;
    // The damaged files in the catalog that the worker has not reported to this leader.
    std::set<std::uint64_t> unreported_damage_ids;

    void supersede_incarnation(std::uint64_t incarnation);
  };

  double get_timeout_seconds(const Session& session) const;
  bool may_be_isolated() const;
  void erase_missing_worker(const std::string& name);
  // Returns the workers of another catalog that this one neither lists nor has removed.
  std::vector<MembershipKey> list_unknown_workers(const pb::WorkerNames& names) const;
  void stage_removal(const MembershipKey& key);
  bool is_other_machine(const WorkerInfo& worker, const pb::Registration& registration) const;
  bool has_disks_newer_than_backup(const pb::Registration& registration) const;
  void check_name_conflict(const pb::Registration& registration);
  WorkerInfo& get_worker(const std::string& name);
  void replace_incarnation(WorkerInfo& worker, std::uint64_t incarnation);
  void update_disks(WorkerInfo& worker, const google::protobuf::RepeatedPtrField<pb::DiskStatus>& disks);
  void close_connection(Session& session);
  void mark_changed(const std::string& name);

  TermState& term_;
  WorkerMap workers_;
  UplinkRateCorrector uplink_rate_corrector_;
  std::map<std::string, Session> sessions_;
  std::unordered_map<ConnectionId, WorkerInfo*> workers_by_connection_;
  std::set<std::string> awaited_names_;
  // A leader that stalled before it was deposed has extended the time for which all workers stay with it. So the
  // timeouts of the awaited workers start when the first worker has found this leader.
  bool has_any_registration_ = false;
  // The message of the latest refusal for a successor prefix.
  std::string prefix_refusal_;
  // When may_be_isolated() was last true.
  double isolation_seconds_ = 0;
  // Empty once the catalog is confirmed.
  std::set<std::string> missing_names_;
  // The workers of the catalog that have registered with this leader.
  std::size_t confirmation_count_ = 0;
  std::set<MembershipKey> removed_workers_;
  std::set<std::string> changed_names_;
  std::vector<std::string> announced_names_;
  // It has the revocations, the active leases and the restored_prefix.
  pb::CoordinatorMessage permissions_;
  double cluster_delay_seconds_ = 0;
  std::uint64_t version_ = 1;
};

}  // namespace pipesort::coordinator
