#pragma once

#include <optional>
#include <string>

#include "coordinator/store/catalog.h"

namespace pipesort::coordinator {

// The catalog entries of one unfinished sort. Its finished output has an entry of its own, because that takes a second
// to write for 400 workers, and stays the same in most of the commits that a fault needs.
class StoredSortProgress {
 public:
  // Returns nothing if the sort has committed no progress. Throws CorruptionError.
  static std::optional<pb::SortProgress> parse(const catalog::CatalogEntries& entries, const std::string& job_key);

  // The caller commits these changes before the next call.
  void stage_put(CatalogWriter& catalog, const std::string& job_key, pb::SortProgress progress);
  void stage_erase(CatalogWriter& catalog, const std::string& job_key);

 private:
  // As this object has last staged it.
  std::optional<std::string> serialized_output_;
};

}  // namespace pipesort::coordinator
