#include "coordinator/store/restored_exports.h"

#include <algorithm>

#include "coordinator/store/catalog.h"

namespace pipesort::coordinator {

void renew_export_records(catalog::CatalogEntries& entries, std::int64_t min_outdated_revision) {
  if (const auto entry = entries.find(kExportLedgerKey); entry != entries.end()) {
    auto ledger = parse_catalog_entry<pb::ExportLedgerRecord>(*entry);
    auto& cleanups = *ledger.mutable_cleanups();
    const auto may_be_outdated = [&](const pb::ExportCleanup& cleanup) {
      return !cleanup.has_job_ended() || cleanup.has_ended_before_registration() ||
             cleanup.leader_revision() >= min_outdated_revision;
    };
    cleanups.erase(std::remove_if(cleanups.begin(), cleanups.end(), may_be_outdated), cleanups.end());
    entry->second = ledger.SerializeAsString();
  }
}

void clear_export_revisions(catalog::CatalogEntries& entries) {
  if (const auto entry = entries.find(kExportLedgerKey); entry != entries.end()) {
    auto ledger = parse_catalog_entry<pb::ExportLedgerRecord>(*entry);
    for (pb::ExportCleanup& cleanup : *ledger.mutable_cleanups()) cleanup.clear_leader_revision();
    entry->second = ledger.SerializeAsString();
  }
}

}  // namespace pipesort::coordinator
