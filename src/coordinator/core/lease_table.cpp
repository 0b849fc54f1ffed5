#include "coordinator/core/lease_table.h"

#include "coordinator/core/literals.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxLeaseCount = 65536;
// Each announcement goes to every worker, and each lookup ends a lease.
constexpr double kMinAnnouncementIntervalSeconds = 1;

}  // namespace

LeaseTable::LeaseTable(TermState& term, Membership& membership, const DatasetRegistry& datasets,
                       const std::vector<pb::LeaseRecord>& records)
    : term_(term), membership_(membership) {
  for (const pb::LeaseRecord& record : records) add_lease(record, datasets.find_by_id(record.dataset_id()));
  announce_active_leases();
}

LeaseTable::Lease& LeaseTable::add_lease(const pb::LeaseRecord& record, DatasetPin dataset) {
  Lease& lease = leases_[record.lease_id()] = {std::move(dataset), record.client()};
  lease.grant.set_lease_id(record.lease_id());
  return lease;
}

void LeaseTable::announce_active_leases() {
  pb::ActiveLeases active;
  active.set_leader_revision(term_.leader_revision);
  active.set_granted_count(granted_count_);
  active.set_max_silence_seconds(term_.options.lease_ttl_seconds + term_.options.failure_timeout_seconds);
  for (const auto& [lease_id, lease] : leases_) {
    if (!lease.client_name.empty()) active.add_lease_ids(lease_id);
  }
  membership_.set_active_leases(std::move(active));
  is_announcement_outdated_ = false;
  announced_seconds_ = term_.get_seconds();
}

pb::ReadLease LeaseTable::stage_lease(DatasetPin dataset, const std::string& client_name) {
  if (leases_.size() >= kMaxLeaseCount) throw RefusedError("there are max_lease_count={} readers", kMaxLeaseCount);
  pb::LeaseRecord record;
  record.set_lease_id(term_.environment.generate_id());
  record.set_dataset_id(dataset->get_id());
  record.set_client(client_name);
  term_.catalog.put(make_catalog_key(kLeasePrefix, record.lease_id()), record);
  Lease& lease = add_lease(record, std::move(dataset));
  lease.grant.set_leader_revision(term_.leader_revision);
  lease.grant.set_granted_count(++granted_count_);
  pb::ReadLease reply = renew_lease(record.lease_id());
  *reply.mutable_manifest() = hide_literals(*lease.dataset->get_manifest());
  lease.placement_version = lease.dataset->acknowledge_placement();
  return reply;
}

pb::ReadLease LeaseTable::renew_lease(std::uint64_t lease_id, const pb::LeaseUpdate& update) {
  const auto entry = leases_.find(lease_id);
  if (entry == leases_.end()) throw NotFoundError("read lease {} has expired", format_id(lease_id));
  Lease& lease = entry->second;
  lease.renewed_seconds = term_.get_seconds();
  pb::ReadLease reply;
  const bool has_moved =
      update.has_placement_version() && update.placement_version() != lease.dataset->get_header().placement_version();
  if (has_moved || update.needs_manifest()) *reply.mutable_manifest() = hide_literals(*lease.dataset->get_manifest());
  if (update.has_placement_version()) lease.placement_version = lease.dataset->acknowledge_placement();
  reply.set_lease_id(lease_id);
  reply.set_ttl_seconds(term_.options.lease_ttl_seconds);
  for (const auto& [name, worker] : membership_.get_workers()) {
    // Reading needs no coordinator, so a worker that has not found the new leader yet can serve it.
    if (worker.is_live || membership_.is_awaited(name)) (*reply.mutable_worker_addresses())[name] = worker.address;
  }
  return reply;
}

std::optional<LeaseInfo> LeaseTable::find_lease(std::uint64_t lease_id) const {
  const auto entry = leases_.find(lease_id);
  if (entry == leases_.end()) return std::nullopt;
  return LeaseInfo{entry->second.client_name, entry->second.dataset->get_header().name(), entry->second.grant};
}

void LeaseTable::stage_release(std::uint64_t lease_id) {
  const auto released = leases_.extract(lease_id);
  if (!released) return;
  term_.catalog.erase(make_catalog_key(kLeasePrefix, lease_id));
  is_announcement_outdated_ |= !released.mapped().client_name.empty();
}

void LeaseTable::stage_expirations() {
  std::vector<std::uint64_t> expired_ids;
  for (const auto& [lease_id, lease] : leases_) {
    if (term_.get_seconds() - lease.renewed_seconds > term_.options.lease_ttl_seconds) expired_ids.push_back(lease_id);
  }
  for (const std::uint64_t lease_id : expired_ids) {
    term_.record_event("", "lease_expired", fmt::format("read lease {} was not renewed", format_id(lease_id)));
    stage_release(lease_id);
  }
  if (is_announcement_outdated_ && term_.get_seconds() - announced_seconds_ >= kMinAnnouncementIntervalSeconds) {
    term_.catalog.run_after_commit([this] { announce_active_leases(); });
  }
}

}  // namespace pipesort::coordinator
