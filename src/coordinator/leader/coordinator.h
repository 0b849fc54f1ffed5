#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog_store.h"
#include "catalog/revision_offset.h"
#include "coordinator/core/lease_info.h"
#include "coordinator/store/environment.h"
#include "net/security/client_identity.h"

namespace pipesort::coordinator {

class CatalogLineage;
class ClientTable;

enum class ImportCheckScope : std::uint8_t {
  kAllWorkers,
  // Those whose latest check has failed, or is outdated by a restart or a newly found bad replica.
  kSuspectWorkers,
};

// All decisions of the leading coordinator, as a deterministic state machine without I/O. Not thread-safe.
//
// Requests throw Error, whose code is the client's exit code. Every method may block in CatalogStore::commit() and
// throw LeadershipLost, after which the object may only be destroyed.
class Coordinator {
 public:
  // Call handle_tick() at about this interval. A longer gap between two inputs is not counted against any timeout.
  static constexpr double kTickSeconds = 0.25;

  // Loads the catalog and resumes its unfinished jobs. `leader_revision` is the creation revision of the leader key.
  // Throws CorruptionError if the catalog has an unknown format.
  Coordinator(catalog::CatalogStore& store, CoordinatorEnvironment& environment, std::int64_t leader_revision,
              const CoordinatorOptions& options = {}, catalog::RevisionOffset revision_offset = {});
  ~Coordinator();

  // The first message of a connection must be a registration. A protocol violation closes the connection.
  void handle_worker_message(ConnectionId connection, const pb::WorkerMessage& message);
  void handle_connection_closed(ConnectionId connection);
  void handle_tick();
  // The workers' messages were `seconds` late because this process is overloaded, so that time is not their silence.
  void handle_input_delay(double seconds);
  // Takes how late this process's event loop runs. Returns the delay by which all workers should extend their timeouts.
  double update_cluster_delay(double local_delay_seconds);

  // See TicketTable.
  std::uint64_t issue_ticket(std::uint64_t replaced_ticket);
  std::shared_ptr<void> redeem_ticket(std::uint64_t ticket);

  // Queues an attempt, or returns the earlier one that answers the request. Throws RefusedError if the job has
  // succeeded, is outdated, and may not run again.
  pb::JobStatus submit_job(const pb::JobRequest& request, const std::string& client_name = "",
                           const std::vector<std::string>& path_prefixes = {});
  // Returns whether any client has a job with that ID.
  bool has_job(const std::string& job_id) const;
  // Returns the full JobReference of the attempt that `reference` names for the client. Throws NotFoundError. The
  // methods below resolve their `reference` as for a client without jobs.
  std::string resolve_job(const std::string& reference, const std::string& client_name) const;
  // Returns the terminal status, which is that of the job's own outcome if it had finished already.
  pb::JobStatus cancel_job(const std::string& reference);
  pb::JobStatus get_job_status(const std::string& reference) const;
  // Cheaper than get_job_status(), for waiting.
  bool is_job_finished(const std::string& reference) const;
  // Oldest first.
  pb::JobList list_jobs() const;
  // Dry run of a sort: applies all checks of submission and admission, and changes nothing.
  pb::Prediction predict_sort(const pb::SortRequest& submitted, double deadline_seconds = 0) const;

  pb::PutAllocation allocate_put_files(const std::string& reference, const pb::PutAllocationRequest& request);
  // Starts the commit, whose outcome is the job's. May be repeated.
  pb::JobStatus commit_put(const std::string& reference, const pb::PutCommitRequest& request);

  // Has workers confirm their imported files now. Returns the argument for are_imports_checked().
  std::uint64_t request_import_check(ImportCheckScope scope);
  bool are_imports_checked(std::uint64_t request_number) const;

  pb::DatasetList list_datasets() const;
  // Returns the datasets that have imported a file with the inode, size and modification time of `file`.
  pb::DatasetList find_importing_datasets(const pb::ImportedFile& file) const;
  pb::Manifest get_manifest(const std::string& name) const;
  // Frees the name at once. The files are deleted when no job or lease pins them. Does nothing if `dataset_id` is
  // given and the name refers to another dataset. Returns the name if it was removed. A call that repeats a nonzero
  // `request_id` removes nothing, and returns the first call's names, here and below.
  pb::DatasetList remove_dataset(const std::string& name, std::optional<std::uint64_t> dataset_id = std::nullopt,
                                 std::uint64_t request_id = 0);
  // Removes the datasets that select_expired_datasets() chooses. Returns them, and removes nothing if `dry_run`.
  pb::DatasetList expire_datasets(const std::string& prefix, double min_age_seconds, std::uint32_t keep_count,
                                  bool dry_run, std::uint64_t request_id = 0);

  // Leases survive a failover. `client_name` is empty for an administrator.
  pb::ReadLease acquire_lease(const std::string& name, const std::string& client_name = "");
  // Returns the lease, with its manifest only if `update` asks for it. Throws NotFoundError if it has expired.
  pb::ReadLease renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update = {});
  std::optional<LeaseInfo> find_lease(std::uint64_t lease_id) const;
  // Ignores an unknown lease.
  void release_lease(std::uint64_t lease_id);

  pb::NodeList list_nodes() const;
  // A draining worker serves its replicas, but gets no new data, and repair moves its replicas to other workers.
  void set_node_draining(const std::string& worker, bool is_draining);
  // Forgets a worker that is down. Throws RefusedError if it is up, or, without `force`, was draining and held a part
  // of an export, or holds files of an unavailable dataset.
  void forget_node(const std::string& worker, bool force = false);

  // The parts that admit clients and workers.
  ClientTable& get_clients();
  CatalogLineage& get_lineage();
  // Revokes the tokens with `name`, and cancels their unfinished uploads.
  pb::ClientStatus revoke_client(const std::string& name);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace pipesort::coordinator
