#include "coordinator/store/catalog_restore.h"

#include <algorithm>
#include <functional>
#include <limits>

#include "coordinator/store/job_history.h"
#include "coordinator/store/lineage_record.h"
#include "coordinator/store/restored_exports.h"
#include "coordinator/store/token_records.h"

namespace pipesort::coordinator {
namespace {

void revoke_all_tokens(catalog::CatalogEntries& entries, std::int64_t unix_ms) {
  take_catalog_entries<pb::ListedToken>(entries, kTokenPrefix);
  entries[kDatedTokensKey] = pb::DatedTokenRange().SerializeAsString();
  for (pb::ClientStatus& client : take_catalog_entries<pb::ClientStatus>(entries, kClientPrefix)) {
    set_revocation_time(client, unix_ms);
    entries[make_catalog_key(kClientPrefix, client.name())] = client.SerializeAsString();
  }
  for (const pb::LeaseRecord& lease : take_catalog_entries<pb::LeaseRecord>(entries, kLeasePrefix)) {
    if (lease.client().empty()) entries[make_catalog_key(kLeasePrefix, lease.lease_id())] = lease.SerializeAsString();
  }
}

// Also clears the revisions, because those of another etcd cluster are not comparable with them.
void drop_outdated_deletions(catalog::CatalogEntries& entries, std::int64_t min_outdated_revision) {
  if (min_outdated_revision == 0) min_outdated_revision = std::numeric_limits<std::int64_t>::max();
  for (pb::Tombstone& tombstone : take_catalog_entries<pb::Tombstone>(entries, kTombstonePrefix)) {
    if (tombstone.leader_revision() >= min_outdated_revision) continue;
    tombstone.clear_leader_revision();
    entries[make_catalog_key(kTombstonePrefix, tombstone.command().dataset_id())] = tombstone.SerializeAsString();
  }
  renew_export_records(entries, min_outdated_revision);
  clear_export_revisions(entries);
}

void fail_unfinished_jobs(catalog::CatalogEntries& entries) {
  take_catalog_entries<pb::SortProgress>(entries, kSortPrefix);
  take_catalog_entries<pb::SortProgress>(entries, kSortOutputPrefix);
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
}

}  // namespace

catalog::CatalogEntries prepare_restored_catalog(catalog::CatalogEntries entries, std::uint64_t new_catalog_id,
                                                 std::int64_t unix_ms) {
  const pb::LineageRecord old_lineage = read_lineage_record(entries);
  pb::LineageRecord lineage;
  lineage.set_is_unconfirmed(true);
  *lineage.mutable_predecessor_ids() = old_lineage.predecessor_ids();
  if (!entries.empty()) lineage.add_predecessor_ids(read_catalog_header(entries).catalog_id());
  for (pb::WorkerRecord& worker : take_catalog_entries<pb::WorkerRecord>(entries, kWorkerPrefix)) {
    lineage.add_unjoined_workers(worker.name());
    // A repair may have rewritten those files since. Each worker reports its stored damage when it registers.
    auto& files = *worker.mutable_damaged_files();
    files.erase(std::remove_if(files.begin(), files.end(), std::not_fn(&pb::DamagedFile::is_unstored)), files.end());
    entries[make_catalog_key(kWorkerPrefix, worker.name())] = worker.SerializeAsString();
  }
  entries[kLineageKey] = lineage.SerializeAsString();
  entries[kCatalogHeaderKey] = make_catalog_header(new_catalog_id).SerializeAsString();
  revoke_all_tokens(entries, unix_ms);
  drop_outdated_deletions(entries, old_lineage.min_outdated_revision());
  fail_unfinished_jobs(entries);
  return entries;
}

}  // namespace pipesort::coordinator
