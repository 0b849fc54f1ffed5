#pragma once

#include <cstdint>

#include "catalog/catalog_store.h"

// What the restore of a catalog does to its records of exports. Functions throw CorruptionError.
namespace pipesort::coordinator {

// Keeps the files of the exports that were unfinished, because their jobs may have succeeded later, and cancels the
// deletions that a leader with at least `min_outdated_revision` has decided.
void renew_export_records(catalog::CatalogEntries& entries, std::int64_t min_outdated_revision);

// For a catalog that moves to another etcd cluster, whose revisions are not comparable.
void clear_export_revisions(catalog::CatalogEntries& entries);

}  // namespace pipesort::coordinator
