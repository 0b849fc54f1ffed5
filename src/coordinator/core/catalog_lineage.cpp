#include "coordinator/core/catalog_lineage.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "coordinator/core/worker_identities.h"
#include "coordinator/store/lineage_record.h"
#include "util/utf8.h"

namespace pipesort::coordinator {
namespace {

constexpr const char* kOutdatedReason =
    "etcd has lost changes of this catalog, as by the restore of a snapshot: back the catalog up to a new file, and "
    "restore that under a new catalog_prefix";

}  // namespace

CatalogLineage::CatalogLineage(TermState& term, const Membership& membership, const catalog::CatalogEntries& entries)
    : term_(term),
      membership_(membership),
      record_(read_lineage_record(entries)),
      previous_etcd_processes_(record_.etcd_processes().begin(), record_.etcd_processes().end()) {
  for (const auto& [name, worker] : membership.get_workers()) {
    if (membership.is_awaited(name)) previous_live_workers_.insert(name);
  }
}

void CatalogLineage::stage_revision_offset(catalog::RevisionOffset offset) {
  if (is_outdated()) return;
  if (record_.has_max_revision_offset() && offset.lower_bound > record_.max_revision_offset()) {
    record_.set_min_outdated_revision(term_.leader_revision);
    term_.record_event(
        "", "catalog_outdated",
        fmt::format("etcd has been restored from a snapshot: its revision minus its Raft index has risen from {} to {}",
                    record_.max_revision_offset(), offset.lower_bound));
  }
  record_.set_max_revision_offset(offset.upper_bound);
  term_.catalog.put(kLineageKey, record_);
}

void CatalogLineage::observe_etcd_processes(const catalog::EtcdProcesses& processes) {
  etcd_processes_ = processes.identities;
  const auto unchanged_count = static_cast<std::size_t>(std::ranges::count_if(
      previous_etcd_processes_, [&](const std::string& identity) { return etcd_processes_.contains(identity); }));
  has_etcd_kept_running_ |= 2 * unchanged_count > processes.member_count;
  stage_etcd_processes();
  term_.catalog.commit();
}

// A restore into another etcd cluster changes no identity in this one. But the live workers then leave this catalog.
bool CatalogLineage::continues_previous_term() const {
  return has_etcd_kept_running_ && has_previous_live_worker_joined_ && !has_refused_former_worker_;
}

// The commit fails if etcd has lost an earlier one of this term.
void CatalogLineage::stage_etcd_processes() {
  if (membership_.has_registration_quorum() || continues_previous_term()) {
    if (std::ranges::includes(record_.etcd_processes(), etcd_processes_)) return;
    record_.mutable_etcd_processes()->Assign(etcd_processes_.begin(), etcd_processes_.end());
  } else {
    // The next leader would not know of the refusal, and would find the other workers recorded as live.
    const bool may_be_replaced =
        has_refused_former_worker_ || (membership_.has_any_registration() && !has_previous_live_worker_joined_);
    if (!may_be_replaced || record_.etcd_processes().empty()) return;
    record_.clear_etcd_processes();
  }
  term_.catalog.put(kLineageKey, record_);
}

std::optional<std::string> CatalogLineage::find_refusal(const pb::Registration& registration) {
  const std::string& name = registration.worker();
  Refusal refusal{.seconds = term_.get_seconds()};
  bool may_join = registration.known_leaders().empty();
  // A worker with empty disks cannot show that its predecessor of that name has stayed with this catalog.
  if (may_join) previous_live_workers_.erase(name);
  for (const pb::StoredLeader& leader : registration.known_leaders()) {
    const std::uint64_t id = leader.catalog_id();
    if (id == term_.catalog_id && !is_outdated()) end_term_if_outdated(name, leader);
    may_join |= id == term_.catalog_id || std::ranges::count(record_.predecessor_ids(), id) > 0;
    refusal.catalog_ids.push_back(id);
  }
  if (may_join && !is_outdated()) {
    refusals_.erase(name);
    return std::nullopt;
  }
  std::string reason = kOutdatedReason;
  refusal.is_adoptable = !is_outdated() && !has_left_catalog(registration);
  if (refusal.is_adoptable) {
    reason = fmt::format(
        "worker {} obeys another catalog than that at catalog_prefix={}: correct the prefix, restore a backup under a "
        "new one, or run 'pipesort catalog adopt' to give this catalog the worker",
        name, term_.options.catalog_prefix);
  } else if (!is_outdated()) {
    has_refused_former_worker_ = true;
    stage_etcd_processes();
    term_.catalog.commit();
    reason = fmt::format(
        "worker {} has left the catalog at catalog_prefix={} for one that replaces it: correct the prefix, or back "
        "this catalog up, restore it under a new prefix, and run 'pipesort catalog adopt'",
        name, term_.options.catalog_prefix);
  }
  refusal.worker.set_name(name);
  refusal.worker.set_process_id(registration.process_id());
  refusal.worker.set_reason(replace_invalid_utf8(reason));
  if (refusals_[name].worker.reason() != refusal.worker.reason()) term_.record_event("", "worker_refused", reason);
  refusals_[name] = std::move(refusal);
  return reason;
}

// If a worker knows a later leader or version than etcd, either this leader has been deposed, and the commit fails, or
// the catalog is outdated.
void CatalogLineage::end_term_if_outdated(const std::string& worker, const pb::StoredLeader& leader) {
  // A snapshot may have caught up with the worker's version since it was restored, so this is the highest version that
  // the worker's leader can have announced.
  const std::vector<pb::TermStart>& terms = term_.term_starts;
  const auto next_term = std::ranges::upper_bound(terms, leader.leader_revision(), {}, &pb::TermStart::leader_revision);
  const std::uint64_t announced_version =
      membership_.has_any_registration() ? term_.catalog_version : terms.back().catalog_version();
  const std::uint64_t version = next_term == terms.end() ? announced_version : next_term->catalog_version();
  if (leader.leader_revision() <= term_.leader_revision && leader.catalog_version() <= version) return;
  record_.set_min_outdated_revision(std::min(leader.leader_revision() + 1, term_.leader_revision));
  term_.catalog.put(kLineageKey, record_);
  term_.catalog.commit();
  const std::string message = fmt::format(
      "worker {} has seen leader_revision={} and catalog_version={}, but etcd is back at leader_revision={} and "
      "catalog_version={}",
      worker, leader.leader_revision(), leader.catalog_version(), term_.leader_revision, version);
  term_.record_event("", "catalog_outdated", message);
  throw catalog::LeadershipLost(message);
}

// The catalog's tokens and jobs are then older than what the cluster has done since, so only a restore makes it safe.
bool CatalogLineage::has_left_catalog(const pb::Registration& registration) const {
  const auto worker = membership_.get_workers().find(registration.worker());
  return worker != membership_.get_workers().end() && has_common_disk(worker->second, registration) &&
         std::ranges::count(record_.unjoined_workers(), registration.worker()) == 0;
}

void CatalogLineage::stage_join(const std::string& worker) {
  has_previous_live_worker_joined_ |= previous_live_workers_.contains(worker);
  stage_etcd_processes();
  auto& names = *record_.mutable_unjoined_workers();
  const auto name = std::ranges::find(names, worker);
  if (name == names.end()) return;
  names.erase(name);
  term_.catalog.put(kLineageKey, record_);
}

std::vector<const CatalogLineage::Refusal*> CatalogLineage::list_refusals() const {
  std::vector<const Refusal*> refusals;
  for (const auto& [name, refusal] : refusals_) {
    if (term_.get_seconds() - refusal.seconds < membership_.get_timeout_seconds(name)) refusals.push_back(&refusal);
  }
  return refusals;
}

void CatalogLineage::require_current_catalog() const {
  if (is_outdated()) throw UnavailableError("{}", kOutdatedReason);
  if (membership_.has_any_registration()) return;
  const std::vector<const Refusal*> refusals = list_refusals();
  if (!refusals.empty()) throw UnavailableError("{}", refusals.front()->worker.reason());
}

void CatalogLineage::require_current_tokens() const {
  if (membership_.has_registration_quorum()) return;
  if (!continues_previous_term()) {
    throw UnavailableError(
        "the new leader cannot rule out a restore, so it serves this request of a named client only after half of the "
        "worker_count={} have registered",
        membership_.get_workers().size());
  }
  if (membership_.is_awaiting_workers()) throw UnavailableError("the new leader is waiting for the workers");
}

void CatalogLineage::require_known_workers(const pb::JobRequest& request) const {
  const pb::ImportRequest& import = request.import();
  if (!request.has_import() || import.has_expected_file_count() || import.has_expected_record_count() ||
      import.mode() == pb::ImportRequest::shared || !import.workers().empty()) {
    return;
  }
  if (const std::vector<const Refusal*> refusals = list_refusals(); !refusals.empty()) {
    throw RefusedError("import would omit files, because {}", refusals.front()->worker.reason());
  }
  if (!record_.is_unconfirmed()) return;
  throw RefusedError(
      "import would omit the files of a worker that is down and unknown to the restored catalog: confirm the number of "
      "workers with 'pipesort catalog adopt --workers N', or pass --expect-files or --expect-records");
}

void CatalogLineage::check_worker_count(std::uint32_t worker_count) const {
  std::set<std::string> names;
  for (const auto& [name, worker] : membership_.get_workers()) names.insert(name);
  const std::vector<const Refusal*> refusals = list_refusals();
  for (const Refusal* refusal : refusals) names.insert(refusal->worker.name());
  const bool has_heard_worker = membership_.has_any_registration() || !refusals.empty();
  if ((names.size() < worker_count || !has_heard_worker) &&
      term_.get_seconds() < term_.options.failure_timeout_seconds) {
    throw UnavailableError("the new leader is waiting for the workers");
  }
  if (names.size() == worker_count) return;
  throw RefusedError(
      "expected worker_count={}, but the workers that are running or in the catalog are these {}: {}; start the "
      "missing ones, or correct the number",
      worker_count, names.size(), fmt::join(names, ", "));
}

void CatalogLineage::adopt_workers(std::uint32_t worker_count) {
  if (is_outdated()) throw RefusedError("{}", kOutdatedReason);
  const std::vector<const Refusal*> refusals = list_refusals();
  for (const Refusal* refusal : refusals) {
    if (!refusal->is_adoptable) throw RefusedError("{}", refusal->worker.reason());
  }
  check_worker_count(worker_count);
  for (const Refusal* refusal : refusals) {
    for (const std::uint64_t id : refusal->catalog_ids) {
      if (std::ranges::count(record_.predecessor_ids(), id) == 0) record_.add_predecessor_ids(id);
    }
  }
  record_.set_is_unconfirmed(!refusals.empty());
  term_.catalog.put(kLineageKey, record_);
  term_.catalog.commit();
  if (!refusals.empty()) throw UnavailableError("worker_count={} adopted workers have yet to join", refusals.size());
}

pb::CatalogStatus CatalogLineage::get_status() const {
  pb::CatalogStatus status;
  status.set_is_unconfirmed(record_.is_unconfirmed());
  for (const Refusal* refusal : list_refusals()) *status.add_refused_workers() = refusal->worker;
  return status;
}

}  // namespace pipesort::coordinator
