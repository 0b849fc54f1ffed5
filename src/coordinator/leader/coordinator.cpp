#include "coordinator/leader/coordinator.h"

#include <algorithm>

#include "coordinator/core/imported_file_set.h"
#include "coordinator/core/lease_table.h"
#include "coordinator/core/literals.h"
#include "coordinator/health/protection.h"
#include "coordinator/health/slow_parts.h"
#include "coordinator/leader/drain_monitor.h"
#include "coordinator/leader/expiry.h"
#include "coordinator/leader/import_monitor.h"
#include "coordinator/leader/input_repair_trigger.h"
#include "coordinator/leader/job_identity.h"
#include "coordinator/leader/job_queue.h"
#include "coordinator/leader/removal_log.h"
#include "coordinator/leader/repair_trigger.h"
#include "coordinator/leader/slow_worker_prober.h"
#include "coordinator/leader/ticket_table.h"
#include "coordinator/leader/worker_protocol.h"
#include "coordinator/sort/sort_admission.h"
#include "util/version.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxTermStartCount = 64;

TermState begin_term(catalog::CatalogStore& store, CoordinatorEnvironment& environment, std::int64_t leader_revision,
                     const CoordinatorOptions& options, const catalog::CatalogEntries& entries) {
  TermState term{environment, options, leader_revision, CatalogWriter(store),
                 TimeoutClock(environment.get_monotonic_seconds())};
  pb::CatalogHeader header =
      entries.empty() ? make_catalog_header(environment.generate_id()) : read_catalog_header(entries);
  term.catalog_id = header.catalog_id();
  term.catalog_version = header.version();
  term.term_starts.assign(header.term_starts().begin(), header.term_starts().end());
  if (term.term_starts.size() >= kMaxTermStartCount) term.term_starts.erase(term.term_starts.begin());
  term.term_starts.emplace_back().set_leader_revision(leader_revision);
  term.term_starts.back().set_catalog_version(header.version());
  header.mutable_term_starts()->Assign(term.term_starts.begin(), term.term_starts.end());
  term.catalog.put(kCatalogHeaderKey, header);
  return term;
}

pb::NodeStatus make_node_status(const WorkerInfo& worker) {
  pb::NodeStatus status;
  status.set_name(worker.name);
  if (!worker.is_live) status.set_state(pb::NodeStatus::down);
  status.set_address(worker.address);
  status.set_host(worker.host);
  status.set_version(worker.version);
  status.set_process_id(worker.process_id);
  status.set_failure_domain(worker.failure_domain);
  status.set_rack(worker.rack);
  *status.mutable_hardware() = worker.hardware;
  status.mutable_disks()->Add(worker.disks.begin(), worker.disks.end());
  *status.mutable_usage() = worker.usage;
  if (worker.slowness) status.set_slowness(describe_slowness(*worker.slowness));
  return status;
}

}  // namespace

struct Coordinator::State {
  State(catalog::CatalogStore& store, CoordinatorEnvironment& environment, std::int64_t leader_revision,
        const CoordinatorOptions& options, catalog::CatalogEntries entries)
      : term(begin_term(store, environment, leader_revision, options, entries)),
        cluster(term, entries),
        leases(term, cluster.membership, cluster.datasets,
               take_catalog_entries<pb::LeaseRecord>(entries, kLeasePrefix)),
        removals(term, take_catalog_entries<pb::RemovalRecord>(entries, kRemovalPrefix)),
        queue(cluster, entries),
        repair_trigger(cluster, queue) {}

  ~State() { cluster.tasks.clear(); }

  void begin_input() { term.clock.advance(term.environment.get_monotonic_seconds()); }

  // Carries out everything that follows from the input without waiting.
  void end_input() {
    while (cluster.tasks.deliver_losses() || queue.schedule_jobs()) {
    }
  }

  void commit_with_deletions() {
    cluster.datasets.stage_unpinned_deletions();
    term.catalog.commit();
  }

  void commit_removal(std::uint64_t request_id, const std::string& subject, const pb::DatasetList& datasets) {
    for (const pb::DatasetStatus& dataset : datasets.datasets()) cluster.datasets.stage_retirement(dataset.name());
    removals.stage_result(request_id, subject, datasets);
    commit_with_deletions();
    queue.request_scheduling();
    end_input();
  }

  // Jobs look up the workers of their plans without a check. Throws RefusedError.
  void refuse_referenced_worker(const std::string& name) const {
    const auto worker = cluster.membership.get_workers().find(name);
    if (worker == cluster.membership.get_workers().end() || worker->second.is_live) return;
    for (const auto& [job_id, job] : queue.get_jobs()) {
      if (!job->may_refer_to(worker->second)) continue;
      throw RefusedError("job {} has been running since before the loss of worker {}: wait for its end, or cancel it",
                         job_id, name);
    }
  }

  const pb::JobRecord& get_attempt(const std::string& reference, const std::string& client_name = "") const {
    const pb::JobRecord* attempt = queue.find_attempt(reference, client_name);
    if (attempt == nullptr) throw NotFoundError("job {:?} does not exist", reference);
    return *attempt;
  }

  pb::JobStatus get_status(const std::string& key) const {
    const JobRunner* job = queue.find_job(key);
    return hide_literals(job != nullptr ? queue.get_status(*job) : cluster.history.get_status(key));
  }

  // Returns null if the attempt has succeeded. Throws its error if it has ended otherwise.
  JobRunner* find_put_job(const pb::JobRecord& attempt) const {
    const pb::JobStatus& status = attempt.status();
    if (!describe_job(status.request()).is_upload())
      throw InvalidInputError("job {} has kind={}, expected put", status.job_id(), status.kind());
    if (status.has_error()) throw Error(static_cast<ErrorCode>(status.error().code()), "{}", status.error().message());
    return queue.find_job(attempt.key());
  }

  TermState term;
  ClusterState cluster;
  LeaseTable leases;
  RemovalLog removals;
  JobQueue queue;
  RepairTrigger repair_trigger;
  InputRepairTrigger input_repair_trigger{cluster, queue};
  ImportMonitor import_monitor{cluster};
  DrainMonitor drain_monitor{cluster, queue};
  TicketTable tickets{term.environment};
  SlowWorkerProber slow_worker_prober{cluster};
};

Coordinator::Coordinator(catalog::CatalogStore& store, CoordinatorEnvironment& environment,
                         std::int64_t leader_revision, const CoordinatorOptions& options,
                         catalog::RevisionOffset revision_offset)
    : state_(std::make_unique<State>(store, environment, leader_revision, options, store.load())) {
  state_->cluster.lineage.stage_revision_offset(revision_offset);
  state_->term.catalog.commit();
  state_->end_input();
}

Coordinator::~Coordinator() = default;

void Coordinator::handle_worker_message(ConnectionId connection, const pb::WorkerMessage& message) {
  state_->begin_input();
  const bool was_awaiting_workers = state_->cluster.membership.is_awaiting_workers();
  apply_worker_message(state_->cluster, connection, message);
  state_->end_input();
  if (was_awaiting_workers && !state_->cluster.membership.is_awaiting_workers()) handle_tick();
}

void Coordinator::handle_connection_closed(ConnectionId connection) {
  state_->cluster.membership.remove_connection(connection);
}

void Coordinator::handle_input_delay(double seconds) {
  state_->begin_input();
  state_->cluster.membership.discount_silence(seconds);
}

double Coordinator::update_cluster_delay(double local_delay_seconds) {
  return state_->cluster.membership.update_cluster_delay(local_delay_seconds);
}

void Coordinator::handle_tick() {
  state_->begin_input();
  apply_failure_timeouts(state_->cluster);
  state_->end_input();
  state_->input_repair_trigger.handle_tick();
  state_->queue.handle_tick();
  state_->import_monitor.handle_tick();
  state_->slow_worker_prober.handle_tick();
  state_->cluster.datasets.update_conditions();
  state_->repair_trigger.handle_tick();
  state_->cluster.export_collector.handle_tick();
  state_->drain_monitor.handle_tick();
  state_->tickets.erase_expired_tickets();
  state_->leases.stage_expirations();
  state_->cluster.membership.stage_changed_records();
  state_->commit_with_deletions();
  state_->end_input();
}

std::uint64_t Coordinator::issue_ticket(std::uint64_t replaced_ticket) {
  return state_->tickets.issue_ticket(replaced_ticket);
}

std::shared_ptr<void> Coordinator::redeem_ticket(std::uint64_t ticket) { return state_->tickets.redeem_ticket(ticket); }

pb::JobStatus Coordinator::submit_job(const pb::JobRequest& request, const std::string& client_name,
                                      const std::vector<std::string>& path_prefixes) {
  state_->begin_input();
  state_->cluster.lineage.require_known_workers(request);
  // Workers that have registered since the last tick are committed with the job, so that a new leader awaits them.
  state_->cluster.membership.stage_changed_records();
  const std::string key = state_->queue.submit_job(request, client_name, path_prefixes);
  state_->end_input();
  return state_->get_status(key);
}

bool Coordinator::has_job(const std::string& job_id) const { return !state_->queue.list_attempts(job_id).empty(); }

std::string Coordinator::resolve_job(const std::string& reference, const std::string& client_name) const {
  return format_job_reference(state_->get_attempt(reference, client_name).status());
}

pb::JobStatus Coordinator::cancel_job(const std::string& reference) {
  state_->begin_input();
  const std::string key = state_->get_attempt(reference).key();
  if (JobRunner* job = state_->queue.find_job(key)) job->cancel();
  pb::JobStatus status = state_->get_status(key);
  state_->end_input();
  return status;
}

pb::JobStatus Coordinator::get_job_status(const std::string& reference) const {
  return state_->get_status(state_->get_attempt(reference).key());
}

bool Coordinator::is_job_finished(const std::string& reference) const {
  const pb::JobRecord* attempt = state_->queue.find_attempt(reference);
  return attempt == nullptr || is_terminal_state(attempt->status().state());
}

pb::JobList Coordinator::list_jobs() const {
  std::map<std::uint64_t, pb::JobStatus> statuses = state_->queue.list_statuses();
  for (const std::string& job_id : state_->cluster.history.get_job_ids()) {
    const pb::JobRecord& record = *state_->cluster.history.find_record(job_id);
    statuses[record.sequence()] = record.status();
  }
  pb::JobList list;
  for (auto& [sequence, status] : statuses) {
    status = hide_literals(std::move(status));
    status.clear_nodes();
    status.clear_events();
    status.clear_utilization();
    status.clear_slowdowns();
    status.clear_breakdown();
    *list.add_jobs() = std::move(status);
  }
  return list;
}

pb::Prediction Coordinator::predict_sort(const pb::SortRequest& submitted, double deadline_seconds) const {
  const ClusterState& cluster = state_->cluster;
  if (cluster.membership.is_awaiting_workers()) throw UnavailableError("the new leader is waiting for the workers");
  if (cluster.network.is_pending(/*has_job=*/!state_->queue.get_jobs().empty()) && cluster.network.lacks_most_rates()) {
    throw UnavailableError("the workers are measuring their links");
  }
  pb::JobRequest job_request;
  *job_request.mutable_sort() = submitted;
  job_request = state_->queue.expand_patterns(job_request);
  const pb::SortRequest& request = job_request.sort();
  state_->queue.check_names(job_request);
  const auto get_manifest = [&](const std::string& name) { return cluster.datasets.get_by_name(name)->get_manifest(); };
  const WorkerMap& workers = cluster.membership.get_workers();
  const ManifestPointer replaced =
      cluster.datasets.has_name(request.output()) ? get_manifest(request.output()) : nullptr;
  SortParameters parameters = resolve_sort_parameters(request, get_manifest, workers, {}, replaced);
  parameters.shape.deadline_seconds = deadline_seconds;
  return check_and_predict_sort(parameters, replaced, workers,
                                state_->queue.has_budget_holder() ? SpaceLedger(workers) : cluster.space);
}

pb::PutAllocation Coordinator::allocate_put_files(const std::string& reference,
                                                  const pb::PutAllocationRequest& request) {
  state_->begin_input();
  const pb::JobRecord& attempt = state_->get_attempt(reference);
  if (JobRunner* job = state_->find_put_job(attempt)) return job->allocate_put_files(request);
  throw InvalidInputError("job {} has been committed, and can allocate no more files", attempt.status().job_id());
}

pb::JobStatus Coordinator::commit_put(const std::string& reference, const pb::PutCommitRequest& request) {
  state_->begin_input();
  const pb::JobRecord& attempt = state_->get_attempt(reference);
  const std::string key = attempt.key();
  if (JobRunner* job = state_->find_put_job(attempt)) {
    job->commit_put(request);
  } else {
    check_repeated_commit(attempt, request);
  }
  state_->end_input();
  return state_->get_status(key);
}

std::uint64_t Coordinator::request_import_check(ImportCheckScope scope) {
  state_->begin_input();
  return state_->import_monitor.request_check(scope);
}

bool Coordinator::are_imports_checked(std::uint64_t request_number) const {
  return state_->import_monitor.is_checked(request_number);
}

pb::DatasetList Coordinator::list_datasets() const {
  pb::DatasetList list;
  for (const DatasetPin& dataset : state_->cluster.datasets.list_named()) {
    *list.add_datasets() = dataset->get_status(state_->cluster.membership);
  }
  return list;
}

pb::DatasetList Coordinator::find_importing_datasets(const pb::ImportedFile& file) const {
  const ImportedFileSet files({&file, 1});
  pb::DatasetList list;
  for (const DatasetPin& dataset : state_->cluster.datasets.list_all()) {
    if (files.find_replica(*dataset->get_manifest()) == nullptr) continue;
    *list.add_datasets() = dataset->get_status(state_->cluster.membership);
  }
  return list;
}

pb::Manifest Coordinator::get_manifest(const std::string& name) const {
  return hide_literals(*state_->cluster.datasets.get_by_name(name)->get_manifest());
}

pb::DatasetList Coordinator::remove_dataset(const std::string& name, std::optional<std::uint64_t> dataset_id,
                                            std::uint64_t request_id) {
  state_->begin_input();
  if (const pb::DatasetList* result = state_->removals.find_result(request_id, name)) return *result;
  pb::DatasetList removed;
  if (dataset_id && state_->cluster.datasets.get_by_name(name)->get_id() != *dataset_id) return removed;
  removed.add_datasets()->set_name(name);
  state_->commit_removal(request_id, name, removed);
  return removed;
}

pb::DatasetList Coordinator::expire_datasets(const std::string& prefix, double min_age_seconds,
                                             std::uint32_t keep_count, bool dry_run, std::uint64_t request_id) {
  state_->begin_input();
  if (!(min_age_seconds >= 0)) throw InvalidInputError("min_age_seconds={} is negative", min_age_seconds);
  if (const pb::DatasetList* result = state_->removals.find_result(request_id, prefix)) return *result;
  const auto now_unix_ms = static_cast<double>(state_->term.environment.get_unix_ms());
  pb::DatasetList expired =
      select_expired_datasets(list_datasets(), prefix, now_unix_ms - min_age_seconds * 1000, keep_count);
  if (dry_run) return expired;
  state_->commit_removal(request_id, prefix, expired);
  return expired;
}

pb::ReadLease Coordinator::acquire_lease(const std::string& name, const std::string& client_name) {
  state_->begin_input();
  pb::ReadLease lease = state_->leases.stage_lease(state_->cluster.datasets.get_by_name(name), client_name);
  state_->term.catalog.commit();
  return lease;
}

pb::ReadLease Coordinator::renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update) {
  state_->begin_input();
  return state_->leases.renew_lease(lease_id, update);
}

std::optional<LeaseInfo> Coordinator::find_lease(std::uint64_t lease_id) const {
  return state_->leases.find_lease(lease_id);
}

void Coordinator::release_lease(std::uint64_t lease_id) {
  state_->begin_input();
  state_->leases.stage_release(lease_id);
  state_->commit_with_deletions();
}

pb::NodeList Coordinator::list_nodes() const {
  const ClusterState& cluster = state_->cluster;
  const WorkerMap& workers = cluster.membership.get_workers();
  pb::NodeList list;
  list.set_coordinator_version(get_version());
  list.set_is_measuring_network(cluster.network.is_pending(/*has_job=*/!state_->queue.get_jobs().empty()));
  for (const auto& [name, worker] : workers) {
    pb::NodeStatus& status = *list.add_nodes() = make_node_status(worker);
    if (worker.is_draining) state_->drain_monitor.fill_node_status(worker, status);
    cluster.utilization.fill_node_status(name, status);
  }
  return list;
}

void Coordinator::set_node_draining(const std::string& worker, bool is_draining) {
  state_->cluster.membership.set_draining(worker, is_draining);
  state_->cluster.membership.stage_changed_records();
  state_->term.catalog.commit();
  state_->drain_monitor.discard_listing(worker);
  state_->drain_monitor.handle_tick();
}

void Coordinator::forget_node(const std::string& worker, bool force) {
  if (!force) state_->drain_monitor.refuse_remaining_exports(worker);
  state_->refuse_referenced_worker(worker);
  if (!force) state_->drain_monitor.refuse_unavailable_datasets(worker);
  state_->cluster.membership.forget_worker(worker);
  state_->drain_monitor.discard_listing(worker);
  state_->cluster.membership.stage_changed_records();
  state_->term.catalog.commit();
}

ClientTable& Coordinator::get_clients() { return state_->cluster.clients; }

CatalogLineage& Coordinator::get_lineage() { return state_->cluster.lineage; }

pb::ClientStatus Coordinator::revoke_client(const std::string& name) {
  pb::ClientStatus status = state_->cluster.clients.revoke_tokens(name);
  std::vector<std::string> upload_ids;
  for (const auto& [job_id, job] : state_->queue.get_jobs()) {
    const pb::JobRecord& record = job->get_record();
    if (record.status().submitted_by() == name && job->get_descriptor().is_upload() && !record.has_put_commit()) {
      upload_ids.push_back(format_job_reference(record.status()));
    }
  }
  for (const std::string& job_id : upload_ids) cancel_job(job_id);
  return status;
}

}  // namespace pipesort::coordinator
