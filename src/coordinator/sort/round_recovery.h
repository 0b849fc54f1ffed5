#pragma once

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/round_members.h"
#include "coordinator/sort/sort_forecast.h"

namespace pipesort::coordinator {

// Decides how `progress.round` goes on after members have left it, changes the plan, and records one of these events:
//
//   (none)                    No remaining member needs more input, or the round has been truncated before.
//   round_abandoned           Sorting all of the round's ranges again is faster than going on. Only if `may_abandon`.
//   files_adopted             Other holders scan the lost members' files again.
//   shares_adopted            The same, and all members rebuild from parity the files that have no other holder.
//   round_truncated           Some file has neither. Unsealed members end their output at a cut.
//   unsealed_members_removed  The same, but none of them has reached a cut.
//   adoption_skipped          Precedes one of the last two if a lost member has restarted, and a new round with its
//                             files is faster than rebuilding them.
void recover_round(ResumableJobContext& context, const SortParameters& parameters, SortForecast& forecast,
                   bool may_abandon, RoundMembers& members, pb::SortProgress& progress);

}  // namespace pipesort::coordinator
