#pragma once

#include <cstdint>

#include "catalog/catalog_store.h"

namespace pipesort::coordinator {

// Returns the entries to write when the backup `entries` is restored. They have the ID `new_catalog_id`.
// Unfinished jobs are marked failed without a tombstone or a cleanup, since they may have succeeded after the backup.
// Client tokens created until `unix_ms` are revoked, since the backup lacks later revocations. Only the leases of
// administrators stay. Provisional retirements become final.
// Throws CorruptionError if the backup has an unknown format.
catalog::CatalogEntries prepare_restored_catalog(catalog::CatalogEntries entries, std::uint64_t new_catalog_id,
                                                 std::int64_t unix_ms);

// Applies prepare_restored_catalog() to the entries of `store`, in one commit, but keeps the retirements
// provisional. Drops the tombstones and cleanups of the leaders from `min_outdated_revision` on, which have had a
// snapshot. Throws LeadershipLost.
void commit_restored_catalog(catalog::CatalogStore& store, std::uint64_t new_catalog_id, std::int64_t unix_ms,
                             std::int64_t min_outdated_revision);

}  // namespace pipesort::coordinator
