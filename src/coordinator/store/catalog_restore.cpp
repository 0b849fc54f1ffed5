#include "coordinator/store/catalog_restore.h"

#include <algorithm>
#include <functional>
#include <limits>

#include "coordinator/store/job_history.h"
#include "coordinator/store/restored_exports.h"
#include "net/security/client_identity.h"

namespace pipesort::coordinator {
namespace {

catalog::CatalogEntries renew_catalog(catalog::CatalogEntries entries, std::uint64_t new_catalog_id,
                                      std::int64_t unix_ms, std::int64_t min_outdated_revision) {
  if (!entries.empty()) read_catalog_header(entries);
  entries[kCatalogHeaderKey] = make_catalog_header(new_catalog_id).SerializeAsString();
  pb::ClientStatus revocation;
  revocation.set_name(net::kAllClientNames);
  revocation.set_revoked_unix_ms(unix_ms);
  revocation.set_created_unix_ms(unix_ms);
  for (pb::ClientStatus& client : take_catalog_entries<pb::ClientStatus>(entries, kClientPrefix)) {
    // The token's creator may have had a fast clock.
    client.set_revoked_unix_ms(std::max(client.revoked_unix_ms(), client.created_unix_ms()));
    entries[make_catalog_key(kClientPrefix, client.name())] = client.SerializeAsString();
    // This time orders the restores, and the host of the previous one may have had a faster clock.
    if (client.name() == net::kAllClientNames)
      revocation.set_created_unix_ms(std::max(unix_ms, client.revoked_unix_ms() + 1));
  }
  entries[make_catalog_key(kClientPrefix, revocation.name())] = revocation.SerializeAsString();
  renew_export_records(entries, min_outdated_revision);
  for (const pb::Tombstone& tombstone : take_catalog_entries<pb::Tombstone>(entries, kTombstonePrefix)) {
    if (tombstone.leader_revision() >= min_outdated_revision) continue;
    entries[make_catalog_key(kTombstonePrefix, tombstone.command().dataset_id())] = tombstone.SerializeAsString();
  }
  for (const pb::LeaseRecord& lease : take_catalog_entries<pb::LeaseRecord>(entries, kLeasePrefix)) {
    if (lease.client().empty()) entries[make_catalog_key(kLeasePrefix, lease.lease_id())] = lease.SerializeAsString();
  }
  // A repair may have rewritten those files since. Each worker reports its stored damage when it registers.
  for (pb::WorkerRecord& worker : take_catalog_entries<pb::WorkerRecord>(entries, kWorkerPrefix)) {
    auto& files = *worker.mutable_damaged_files();
    files.erase(std::remove_if(files.begin(), files.end(), std::not_fn(&pb::DamagedFile::is_unstored)), files.end());
    entries[make_catalog_key(kWorkerPrefix, worker.name())] = worker.SerializeAsString();
  }
  take_catalog_entries<pb::SortProgress>(entries, kSortPrefix);
  for (auto& entry : entries) {
    if (!entry.first.starts_with(kJobPrefix)) continue;
    auto record = parse_catalog_entry<pb::JobRecord>(entry);
    pb::JobStatus& status = *record.mutable_status();
    if (!is_terminal_state(status.state())) {
      status.set_state(pb::JobStatus::failed);
      status.mutable_error()->set_code(static_cast<std::uint32_t>(ErrorCode::kFailed));
      status.mutable_error()->set_message("the catalog was restored from a backup in which the job was unfinished");
    }
    entry.second = record.SerializeAsString();
  }
  return entries;
}

// The revisions of another etcd cluster are not comparable with those of the restored catalog's leaders.
void clear_leader_revisions(catalog::CatalogEntries& entries) {
  for (pb::Tombstone& tombstone : take_catalog_entries<pb::Tombstone>(entries, kTombstonePrefix)) {
    tombstone.clear_leader_revision();
    entries[make_catalog_key(kTombstonePrefix, tombstone.command().dataset_id())] = tombstone.SerializeAsString();
  }
  clear_export_revisions(entries);
}

}  // namespace

catalog::CatalogEntries prepare_restored_catalog(catalog::CatalogEntries entries, std::uint64_t new_catalog_id,
                                                 std::int64_t unix_ms) {
  for (pb::RetiredDataset& retired : take_catalog_entries<pb::RetiredDataset>(entries, kRetiredPrefix)) {
    retired.clear_provisional_catalog_id();
    entries[make_catalog_key(kRetiredPrefix, retired.dataset_id())] = retired.SerializeAsString();
  }
  clear_leader_revisions(entries);
  return renew_catalog(std::move(entries), new_catalog_id, unix_ms, std::numeric_limits<std::int64_t>::max());
}

void commit_restored_catalog(catalog::CatalogStore& store, std::uint64_t new_catalog_id, std::int64_t unix_ms,
                             std::int64_t min_outdated_revision) {
  const catalog::CatalogEntries entries = store.load();
  catalog::CatalogEntries puts = renew_catalog(entries, new_catalog_id, unix_ms, min_outdated_revision);
  std::vector<std::string> deletes;
  for (const auto& [key, value] : entries) {
    const auto entry = puts.find(key);
    if (entry == puts.end()) {
      deletes.push_back(key);
    } else if (entry->second == value) {
      puts.erase(entry);
    }
  }
  store.commit(puts, deletes);
}

}  // namespace pipesort::coordinator
