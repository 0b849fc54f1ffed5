#pragma once

#include <map>
#include <set>
#include <string>

#include "coordinator/store/catalog.h"

namespace pipesort::coordinator {

// Each worker, with the part ID of each directory in which it has a confirmed export.
using ExportParts = std::set<std::pair<std::string, std::uint64_t>>;

// Records which workers have the files of each confirmed export, because a worker that has died cannot be asked.
class ExportHolders {
 public:
  ExportHolders(CatalogWriter& catalog, const catalog::CatalogEntries& entries);

  // `task` is that of the attempt which has completed `parts`.
  void stage_export(const pb::ExportTask& task, const ExportParts& parts);
  // Forgets the exports that `task` has removed or replaced.
  void stage_removal(const pb::ExportTask& task);
  // Returns the exports that `task` selects, but whose originals it has not found. A user has deleted or renamed them.
  std::set<std::uint64_t> list_unlocated_exports(const pb::ExportTask& task) const;
  // Returns the holders of each export that `task` selects, but that lies on none of `inspected_workers`. No cleanup
  // removes such an export, because a user may have moved it.
  std::set<std::string> list_uninspected_holders(const pb::ExportTask& task,
                                                 const std::set<std::string>& inspected_workers) const;
  // Forgets an export that is below no root of `searched_workers`, if one of them has had a part of it.
  void stage_absence(std::uint64_t export_id, const std::set<std::string>& searched_workers);
  // For a worker that is removed, or whose listing has shown that no export needs it.
  void stage_worker_release(const std::string& worker);

  // Returns the directories of the exports that have a part on `worker` alone.
  std::set<std::string> list_exclusive_exports(const std::string& worker) const;

 private:
  CatalogWriter& catalog_;
  // By catalog key.
  std::map<std::string, pb::ExportRecord> records_;
  // No record names them.
  std::set<std::string> released_workers_;
};

}  // namespace pipesort::coordinator
