#pragma once

#include <set>

#include "proto/dataset.pb.h"

namespace pipesort::storage {

// Sorts of releases 0.4.0 and 0.4.1 could send stripes that are not whole units to the accumulators. Rows then hold
// other bytes of a file than their unit indexes say, with valid checksums. The manifest cannot tell them from rows that
// were encoded from the stored file, so this sets is_unverified of each group that has a file with several such
// stripes.
void mark_unverified_groups(pb::Manifest& manifest);

// Returns the IDs of the data files in groups with is_unverified.
std::set<std::uint64_t> list_unverified_file_ids(const pb::Manifest& manifest);

}  // namespace pipesort::storage
