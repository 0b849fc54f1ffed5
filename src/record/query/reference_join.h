#pragma once

#include "record/query/filtered_join.h"

namespace pipesort::record {

// Evaluates a join again, for `verify`, and returns the tally that its output must have. It takes one record at a time,
// and shares only the layout and the parsers with the join, so that a defect there cannot hide itself. Throws
// InvalidKeyError if the condition depends on an invalid value.
Tally tally_reference_join(const JoinDefinition& definition, const JoinSources& sources,
                           const FilteredJoin::ProgressHandler& report_progress);

}  // namespace pipesort::record
