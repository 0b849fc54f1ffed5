#include "coordinator/core/lease_table.h"

#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxLeaseCount = 65536;

}  // namespace

LeaseTable::LeaseTable(TermState& term, const Membership& membership, const DatasetRegistry& datasets,
                       const std::vector<pb::LeaseRecord>& records)
    : term_(term), membership_(membership) {
  for (const pb::LeaseRecord& record : records) leases_[record.lease_id()] = {datasets.find_by_id(record.dataset_id())};
}

pb::ReadLease LeaseTable::stage_lease(DatasetPin dataset) {
  if (leases_.size() >= kMaxLeaseCount) throw RefusedError("there are max_lease_count={} readers", kMaxLeaseCount);
  pb::LeaseRecord record;
  record.set_lease_id(term_.environment.generate_id());
  record.set_dataset_id(dataset->get_id());
  term_.catalog.put(make_catalog_key(kLeasePrefix, record.lease_id()), record);
  const Lease& lease = leases_[record.lease_id()] = {std::move(dataset)};
  pb::ReadLease reply = renew_lease(record.lease_id());
  *reply.mutable_manifest() = *lease.dataset->get_manifest();
  return reply;
}

pb::ReadLease LeaseTable::renew_lease(std::uint64_t lease_id) {
  const auto entry = leases_.find(lease_id);
  if (entry == leases_.end()) throw NotFoundError("read lease {} has expired", format_id(lease_id));
  entry->second.renewed_seconds = term_.get_seconds();
  pb::ReadLease reply;
  reply.set_lease_id(lease_id);
  reply.set_ttl_seconds(term_.options.lease_ttl_seconds);
  for (const auto& [name, worker] : membership_.get_workers()) {
    // Reading needs no coordinator, so a worker that has not found the new leader yet can serve it.
    if (worker.is_live || membership_.is_awaited(name)) (*reply.mutable_worker_addresses())[name] = worker.address;
  }
  return reply;
}

void LeaseTable::stage_release(std::uint64_t lease_id) {
  if (leases_.erase(lease_id) > 0) term_.catalog.erase(make_catalog_key(kLeasePrefix, lease_id));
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
}

}  // namespace pipesort::coordinator
