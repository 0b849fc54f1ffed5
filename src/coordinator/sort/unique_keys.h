#pragma once

#include <vector>

#include "proto/catalog.pb.h"
#include "record/sort_key.h"

// A sort with a UniqueMode may divide a key between ranges. A range then drops all its records of the key if the one to
// keep is beyond its bound, which it knows because each such bound lies next to a sampled record on that side. See
// journal/unique-keys.md.
namespace pipesort::coordinator {

// Changes the quantiles so that each, as a bound, has a record of the key that it divides on the side that `mode`
// keeps.
void place_quantiles_for_unique(const record::SortKeyFormat& format, pb::UniqueMode mode, pb::SampleSummary& summary);

// Returns the ascending indexes of the `ranges` that have dropped a divided key of which no range on the other side has
// kept an earlier (or for `last`, a later) record, and of their neighbours on that side. `ranges` must tile the keys.
std::vector<int> find_ranges_with_lost_keys(const record::KeyFieldMessages& key, pb::UniqueMode mode,
                                            const google::protobuf::RepeatedPtrField<pb::FinishedRange>& ranges);

}  // namespace pipesort::coordinator
