#pragma once

#include "coordinator/sort/sort_inputs.h"

namespace pipesort::coordinator {

// Returns `request` with its schema, resolved key and group_prefix. What it lacks comes from its inputs; a group prefix
// only from those whose group fields begin the key. Without a sorted input, the key is 0:10. Throws InvalidInputError
// if the inputs disagree, or the key has an unknown name.
pb::SortRequest inherit_order(pb::SortRequest request, const ManifestLookup& get_manifest);

}  // namespace pipesort::coordinator
