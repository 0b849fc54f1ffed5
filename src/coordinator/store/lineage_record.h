#pragma once

#include "coordinator/store/catalog.h"
#include "proto/lineage.pb.h"

namespace pipesort::coordinator {

inline constexpr const char* kLineageKey = "lineage";

// Throws CorruptionError.
inline pb::LineageRecord read_lineage_record(const catalog::CatalogEntries& entries) {
  const auto entry = entries.find(kLineageKey);
  return entry == entries.end() ? pb::LineageRecord() : parse_catalog_entry<pb::LineageRecord>(*entry);
}

}  // namespace pipesort::coordinator
