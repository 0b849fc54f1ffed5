#include "plan/rebuild_load.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "storage/parity/topology.h"
#include "util/numeric.h"

namespace pipesort::plan {
namespace {

constexpr std::uint32_t kLayoutCount = 8;
constexpr std::uint32_t kColumnCount = 14;

// Returns the mean, over the lost node, of the reads of the node that shares most of its rings.
double compute_busiest_reads(std::uint32_t node_count) {
  pb::ParityPlan plan;
  for (std::uint32_t index = 0; index < node_count; ++index) {
    pb::ParityMember& member = *plan.add_members();
    member.set_domain_index(index);
    member.add_disk_indexes(0);
  }
  std::vector<std::vector<int>> shared_counts(node_count, std::vector<int>(node_count));
  for (std::uint32_t layout_index = 0; layout_index < kLayoutCount; ++layout_index) {
    const storage::ParityTopology topology(plan, layout_index);
    for (std::uint32_t index = 0; index < node_count; ++index) {
      for (const std::uint32_t holder_index : topology.list_holders(index)) ++shared_counts[index][holder_index];
      // The only other member of the ring is the predecessor, whose partner this node is.
      ++shared_counts[topology.get_role(index).value().partner_index.value()][index];
    }
  }
  double total_count = 0;
  for (const std::vector<int>& counts : shared_counts) total_count += std::ranges::max(counts);
  return total_count / node_count / kLayoutCount * kColumnCount / (kColumnCount + 1);
}

TEST(RebuildLoadTest, BusiestSourceMatchesTheTopology) {
  for (const std::uint32_t node_count : {16, 32, 64, 128, 400, 992}) {
    SortShape shape;
    shape.record_count = node_count * 1'000'000'000ULL;
    shape.record_size = 100;
    shape.input_column_count = kColumnCount;
    shape.input_unit_bytes = 16 * kMiB;
    const double expected_reads = compute_busiest_reads(node_count);
    EXPECT_NEAR(estimate_rebuild_load(shape, 1.0 / node_count, node_count - 1).max_reads, expected_reads,
                0.05 * expected_reads)
        << node_count;
  }
}

}  // namespace
}  // namespace pipesort::plan
