#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "plan/pipeline_settings.h"
#include "proto/common.pb.h"
#include "proto/merge_groups.pb.h"
#include "sort/buckets/bucket_store.h"

// How a member of a merge group divides its memory between its bucket store and its rounds.
namespace pipesort::plan {

// Returns the shape of a round of `kind` for the same sort as the direct round `shape`, without a bucket store.
// `target_count` is as in RoundShape. `min_memory_bytes` is as for choose_page_bytes().
RoundShape make_group_round_shape(RoundShape shape, pb::RoundKind kind, std::size_t target_count,
                                  std::size_t min_memory_bytes);

// The rounds of a sort with merge groups.
struct GroupRoundShapes {
  RoundShape distribution;
  RoundShape merge;
};

// `direct` is the shape of a direct round for the same sort.
GroupRoundShapes make_group_round_shapes(const RoundShape& direct, std::size_t group_count, std::size_t max_group_size,
                                         std::size_t min_memory_bytes);

// Returns the number of buckets for each member. Throws RefusedError if the one of `nodes` with the least memory
// cannot be a holder.
std::uint32_t choose_bucket_step_count(std::span<const pb::NodeHardware> nodes, const GroupRoundShapes& shapes);

// Sets all fields but the key. Throws RefusedError if the memory is too small.
pb::HolderSpec choose_holder_settings(const pb::NodeHardware& hardware, const GroupRoundShapes& shapes,
                                      std::uint32_t step_count);

sort::BucketStoreSettings get_store_settings(const pb::HolderSpec& spec);

// Returns what it adds to the time for reading a segment if that takes one more read: a seek and a frame.
double estimate_split_read_fraction(const pb::NodeHardware& hardware, const pb::HolderSpec& spec);

// Returns RoundShape::bucket_store_bytes.
inline std::size_t get_bucket_store_bytes(const pb::HolderSpec& spec) {
  return spec.page_bytes() * spec.page_count() + spec.heap_bytes();
}

}  // namespace pipesort::plan
