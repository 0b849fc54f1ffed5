#include "plan/parity_settings.h"

#include <gtest/gtest.h>

#include "plan/pipeline_settings.h"
#include "storage/parity/codec.h"
#include "storage/partition/striped_partition_writer.h"

namespace pipesort::plan {
namespace {

pb::NodeHardware make_node(std::size_t memory_bytes, double disk_rate) {
  pb::NodeHardware node;
  node.set_memory_bytes(memory_bytes);
  node.set_thread_count(2);
  for (int index = 0; index < 4; ++index) {
    pb::DiskRates& disk = *node.add_disks();
    disk.set_read_bytes_per_second(disk_rate);
    disk.set_write_bytes_per_second(disk_rate);
    disk.set_seek_seconds(0.008);
  }
  return node;
}

RoundShape make_shape(const std::vector<pb::NodeHardware>& nodes, std::uint64_t node_bytes, std::size_t record_size) {
  const std::uint64_t record_count = node_bytes * nodes.size() / record_size;
  return {.record_size = record_size,
          .member_count = nodes.size(),
          .bytes_per_member = node_bytes,
          .parity_unit_bytes = choose_parity_unit_record_count(nodes, record_count, record_size) * record_size,
          .page_bytes =
              choose_page_bytes({.record_size = record_size, .member_count = nodes.size()}, nodes[0].memory_bytes())};
}

TEST(ParitySettingsTest, AccumulatorTakesLittleMemoryFromRecords) {
  for (const auto& [nodes, node_bytes, max_fraction] :
       {std::tuple(std::vector(16, make_node(256 * kMiB, 5e6)), 420'000'000ULL, 0.045),
        std::tuple(std::vector(16, make_node(6'400'000'000, 20e6)), 10'000'000'000ULL, 0.015),
        std::tuple(std::vector(400, make_node(64'000'000'000, 200e6)), 100'000'000'000ULL, 0.011)}) {
    RoundShape shape = make_shape(nodes, node_bytes, 100);
    const std::size_t protected_bytes = choose_pipeline_settings(nodes[0], shape).run_memory_bytes;
    shape.parity_unit_bytes = 0;
    const std::size_t plain_bytes = choose_pipeline_settings(nodes[0], shape).run_memory_bytes;
    EXPECT_LT(protected_bytes, plain_bytes);
    EXPECT_LT(static_cast<double>(plain_bytes - protected_bytes), max_fraction * static_cast<double>(plain_bytes));
  }
}

TEST(ParitySettingsTest, EveryStripeHasWholeUnitsWithLittlePadding) {
  const std::vector nodes(16, make_node(256 * kMiB, 20e6));
  for (const std::size_t record_size : {1, 37, 100, 101, 250, 1001}) {
    for (const std::uint64_t node_bytes : {1'000ULL, 5'000'000ULL, 20'000'000ULL, 2'000'000'000ULL}) {
      const RoundShape shape = make_shape(nodes, node_bytes, record_size);
      const std::uint64_t unit_record_count = shape.parity_unit_bytes / record_size;
      const std::uint64_t stripe_record_count = storage::choose_stripe_record_count(
          record_size, choose_pipeline_settings(nodes[0], shape).stripe_buffer_bytes, unit_record_count);
      EXPECT_GE(stripe_record_count, unit_record_count);
      EXPECT_EQ(stripe_record_count % unit_record_count, 0);
      EXPECT_LT(storage::get_parity_size(shape.parity_unit_bytes), shape.parity_unit_bytes * 104 / 100);
    }
  }
}

TEST(ParitySettingsTest, OnlyDisksWhoseTimeSliceCoversARequestGetSmallStripeBuffers) {
  const auto choose_settings = [](double disk_rate) {
    const std::vector nodes(5, make_node(4'000'000'000, disk_rate));
    return choose_pipeline_settings(nodes[0], make_shape(nodes, 6'250'000'000, /*record_size=*/100));
  };
  const PipelineSettings fast = choose_settings(200e6);
  EXPECT_LT(fast.stripe_buffer_bytes, fast.request_bytes / 3);
  EXPECT_EQ(fast.stripe_buffer_count, 10);
  const PipelineSettings slow = choose_settings(20e6);
  EXPECT_GT(slow.stripe_buffer_bytes, slow.request_bytes * 2 / 3);
  EXPECT_EQ(slow.stripe_buffer_count, 6);
}

TEST(ParitySettingsTest, WorkerWithoutRoomForAAccumulatorStillSorts) {
  std::set<bool> outcomes;
  for (std::size_t memory_bytes = kMinWorkerMemoryBytes; memory_bytes < 128 * kMiB; memory_bytes += kMiB) {
    const std::vector nodes(5, make_node(memory_bytes, 20e6));
    RoundShape shape = make_shape(nodes, 20'000'000, kMiB);
    try {
      outcomes.insert(choose_pipeline_settings(nodes[0], shape).parity_row_count > 0);
    } catch (const RefusedError&) {
      shape.parity_unit_bytes = 0;
      EXPECT_THROW(choose_pipeline_settings(nodes[0], shape), RefusedError);
    }
  }
  EXPECT_EQ(outcomes, std::set({false, true}));
}

pb::ParityPlan make_segmented_plan(int member_count, std::uint64_t member_megabytes, EarlierOutput earlier = {}) {
  pb::ParityPlan plan;
  plan.set_record_size(100);
  plan.set_unit_record_count(4096);
  for (int index = 0; index < member_count; ++index) plan.add_members()->set_domain_index(index);
  choose_parity_segments(member_count * member_megabytes * 10'000, plan, storage::kMaxLayoutCount, earlier);
  return plan;
}

// Returns the segment count and the layout count.
std::pair<std::uint32_t, std::uint32_t> count_segments(int member_count, std::uint64_t member_megabytes) {
  const pb::ParityPlan plan = make_segmented_plan(member_count, member_megabytes);
  return {plan.segment_count(), plan.layout_count()};
}

TEST(ParitySettingsTest, OneRingHasOneLayoutAndSegmentsThatTheSurvivorsShareEvenly) {
  EXPECT_EQ(count_segments(16, 1000), std::pair(8U, 1U));
  EXPECT_EQ(count_segments(16, 50), std::pair(3U, 1U));
  EXPECT_EQ(count_segments(8, 1000), std::pair(7U, 1U));
  EXPECT_EQ(count_segments(5, 1000), std::pair(4U, 1U));
}

TEST(ParitySettingsTest, LayoutsAreLimitedByTheDataAndByTheFilesOfTheManifest) {
  EXPECT_EQ(count_segments(24, 1000), std::pair(12U, 12U));
  EXPECT_EQ(count_segments(24, 50), std::pair(3U, 3U));
  EXPECT_EQ(count_segments(24, 10), std::pair(1U, 1U));
  EXPECT_EQ(count_segments(100, 1000), std::pair(32U, 32U));
  EXPECT_EQ(count_segments(400, 1000), std::pair(16U, 16U));
  EXPECT_EQ(count_segments(1000, 1000), std::pair(8U, 8U));
}

TEST(ParitySettingsTest, LaterRoundKeepsTheSegmentSizeOfTheDataset) {
  const pb::ParityPlan first = make_segmented_plan(400, 6400);
  const pb::ParityPlan later = make_segmented_plan(400, 1600, {.record_count = 400ULL * 4800 * 10'000});
  EXPECT_EQ(later.layout_count(), 4);
  EXPECT_EQ(later.segment_record_count(), first.segment_record_count());
  EXPECT_EQ(make_segmented_plan(400, 0, {.record_count = 1000}).layout_count(), 1);
}

TEST(ParitySettingsTest, LaterRoundHasOtherRings) {
  const pb::ParityPlan first = make_segmented_plan(400, 6400);
  const pb::ParityPlan later = make_segmented_plan(400, 6400, {.record_count = 1000, .round_count = 2});
  const auto is_ring_peer = [](const pb::ParityPlan& plan, int index) {
    return plan.members(index).ring_indexes(0) == plan.members(0).ring_indexes(0);
  };
  int common_count = 0;
  for (int index = 1; index < 400; ++index) common_count += is_ring_peer(first, index) && is_ring_peer(later, index);
  EXPECT_LE(common_count, 3);
}

}  // namespace
}  // namespace pipesort::plan
