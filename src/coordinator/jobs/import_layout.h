#pragma once

#include <functional>
#include <vector>

#include "coordinator/jobs/import_sources.h"
#include "util/numeric.h"

namespace pipesort::coordinator {

// Returns the manifest of an import, with the imported replicas only. `request` must have record_size and
// replica_count, and `worker_count` is the number of addressed workers. Files that several workers will read, because
// they are shared, mirrored or to be replicated, are cut into pieces so that the reads can be balanced. Consecutive
// files with the same first holder form a partition. Empty files are left out.
pb::Manifest lay_out_import(const pb::ImportRequest& request, const std::vector<ImportSource>& sources,
                            std::size_t worker_count, const WorkerMap& workers,
                            const std::function<std::uint64_t()>& generate_id);

// Adds `file`, whose records have `checksum`, to the last partition if that has the same first holder, or else to a new
// one.
void append_imported_file(pb::Manifest& manifest, pb::DataFile file, Uint128 checksum = 0);

}  // namespace pipesort::coordinator
