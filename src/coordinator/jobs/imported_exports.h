#pragma once

#include <optional>
#include <set>
#include <string>

#include "coordinator/tasks/task_group.h"

// The checks of an import whose files are those of exports. `outcomes` are those of its list tasks.
namespace pipesort::coordinator {

struct FileOfExport {
  std::uint64_t export_id = 0;
  // Its worker and path.
  std::string description;
};

// Returns a listed file that lies in one of the generations `export_ids`.
std::optional<FileOfExport> find_file_of_exports(const TaskOutcomes& outcomes,
                                                 const std::set<std::uint64_t>& export_ids);

// Throws InvalidInputError if a pattern matches different exports under one directory name, or only a part of an export
// although the request selects no part.
void validate_imported_exports(const pb::ImportRequest& request, const TaskOutcomes& outcomes);

}  // namespace pipesort::coordinator
