#pragma once

#include <cstdint>

#include "catalog/catalog_store.h"

namespace pipesort::coordinator {

// Returns the entries to write when the backup `entries` is restored at `unix_ms`. They have the ID `new_catalog_id`,
// and accept the workers of the backup's catalog.
// Unfinished jobs are marked failed without a tombstone or a cleanup, since they may have succeeded after the backup.
// No token is listed, since the backup lacks later revocations. Only the leases of administrators stay. If the catalog
// was outdated, the deletions that its leaders have decided since are dropped.
// Throws CorruptionError if the backup has an unknown format.
catalog::CatalogEntries prepare_restored_catalog(catalog::CatalogEntries entries, std::uint64_t new_catalog_id,
                                                 std::int64_t unix_ms);

}  // namespace pipesort::coordinator
