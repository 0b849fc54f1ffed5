#pragma once

#include <set>
#include <string>

#include "proto/dataset.pb.h"

namespace pipesort::client {

// Returns the one of `workers`, which is not empty, whose `.local` has the partition. A manifest may list workers that
// have been removed from the cluster. The result depends only on the arguments, so all mounts agree on it.
std::string choose_partition_owner(const pb::Manifest& manifest, int partition_index,
                                   const std::set<std::string>& workers);

}  // namespace pipesort::client
