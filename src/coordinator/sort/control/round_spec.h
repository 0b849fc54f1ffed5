#pragma once

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/groups/grouped_round.h"
#include "coordinator/sort/round_members.h"

// Builds the messages that start the tasks of a round.
namespace pipesort::coordinator {

// Returns the fields that all members of `progress.round` share, except for the unfinished ranges. `groups` is null in
// a direct round.
pb::RoundSpec make_round_spec(ResumableJobContext& context, const SortParameters& parameters,
                              const pb::SortProgress& progress, const SortAdmission& admission,
                              const GroupedRound* groups);

// Describes a file to its owner.
pb::InputFile make_input_file(const SortFile& ordinals, const pb::FilePlan& plan, const RoundMembers& members);

}  // namespace pipesort::coordinator
