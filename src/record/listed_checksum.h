#pragma once

#include "record/tally.h"

namespace pipesort::record {

// `tally` is that of one read of the whole dataset. Throws Error if it contradicts a listed checksum in `header`.
void check_listed_checksum(const pb::DatasetHeader& header, const Tally& tally);

}  // namespace pipesort::record
