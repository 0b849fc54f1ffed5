#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "coordinator/sort/finished_output.h"
#include "coordinator/sort/sort_admission.h"
#include "coordinator/sort/sort_reservation.h"
#include "plan/bucket_settings.h"
#include "proto/catalog.pb.h"

// Creates a sort's pb::BucketPlan, and keeps it in step with the workers and with the unfinished keys.
namespace pipesort::coordinator {

// Returns a plan with a holder for each of `receivers`, without ranges and without store IDs. Throws RefusedError if a
// receiver has too little memory.
pb::BucketPlan create_bucket_plan(const plan::SortShape& shape, WorkerList receivers);

plan::GroupRoundShapes make_group_round_shapes(const plan::SortShape& shape, WorkerList receivers,
                                               const pb::BucketPlan& buckets);

// Appends a holder without a store ID for each of `receivers` that has none.
void add_missing_holders(WorkerList receivers, pb::BucketPlan& buckets);

// Returns the parts of `unfinished_ranges` that belong to groups, ascending. Their member_index is the group's index.
std::vector<pb::KeyRange> list_group_ranges(const pb::BucketPlan& buckets,
                                            std::span<const pb::KeyRange> unfinished_ranges);

// Returns why the groups cannot finish the sort, or could only much more slowly than new ones. Otherwise returns
// nothing. If `keeps_partitions`, only the worker that has begun a partition may continue it.
std::string find_obstacle(const pb::BucketPlan& buckets, const UnfinishedRanges& unfinished, bool keeps_partitions);

// Returns whether new groups, whose ranges fit their present members, save more than the loss of the pieces costs.
// Those are `held_fraction` of the input, and no output is finished.
bool is_regrouping_faster(const pb::BucketPlan& buckets, double held_fraction);

// Removes from each holder the rounds that lack records of its group's `unfinished_ranges`, because those were finished
// then, and returns whether there were any. Removes the distributions that no holder has.
bool remove_incomplete_rounds(std::span<const pb::KeyRange> unfinished_ranges, pb::BucketPlan& buckets);

// Returns null if `worker` is no holder.
const pb::Holder* find_holder(const pb::BucketPlan& buckets, const std::string& worker);

}  // namespace pipesort::coordinator
