#pragma once

#include "proto/dataset.pb.h"

namespace pipesort::storage {

// Sorts of releases 0.4.0 and 0.4.1 could send stripes that are not whole units to the accumulators. Rows then hold
// other bytes of a file than their unit indexes say, with valid checksums. Each stripe was sent from the index of the
// unit in which it starts, so such a file has a unit with a stripe boundary in two rows.
//
// Turns all units of these files into erasures, which no reader uses and a repair encodes again.
void erase_misplaced_units(pb::Manifest& manifest);

}  // namespace pipesort::storage
