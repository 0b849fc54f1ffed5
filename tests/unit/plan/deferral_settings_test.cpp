#include "plan/deferral_settings.h"

#include <gtest/gtest.h>

#include "plan/profiles.h"
#include "plan/range_sizes.h"

namespace pipesort::plan {
namespace {

struct DeferringMember {
  DeferringMember(const std::string& profile_name, std::size_t member_count, std::size_t record_size = 100)
      : hardware(find_profile(profile_name).to_hardware()),
        shape{.record_size = record_size,
              .member_count = member_count,
              .bytes_per_member = find_profile(profile_name).input_bytes_per_node,
              .min_memory_bytes = hardware.memory_bytes()},
        pipeline(choose_pipeline_settings(hardware, shape)),
        deferral(choose_deferral_settings(hardware, shape, pipeline)) {}

  pb::NodeHardware hardware;
  RoundShape shape;
  PipelineSettings pipeline;
  DeferralSettings deferral;
};

TEST(DeferralSettingsTest, BothHalvesFitInAThirdOfTheRunMemory) {
  for (const DeferringMember& member :
       {DeferringMember("standin", 2), DeferringMember("standin", 8, 8), DeferringMember("ratio", 16, 65'536),
        DeferringMember("ratio", 24), DeferringMember("ledger", 1000)}) {
    const DeferralSettings& settings = member.deferral;
    ASSERT_GT(settings.memory_bytes, 0);
    EXPECT_LE(settings.memory_bytes, member.pipeline.run_memory_bytes / 3);
    const std::size_t free_bytes = settings.memory_bytes - settings.store_buffer_count * settings.piece_bytes;
    EXPECT_LE(settings.page_count * member.pipeline.page_bytes + settings.sort_heap_bytes, free_bytes);
    EXPECT_LT(2 * settings.max_fetched_run_count * settings.piece_bytes, free_bytes);
    EXPECT_GT(settings.page_count, settings.held_page_count + member.shape.member_count);
  }
}

TEST(DeferralSettingsTest, SingleMembersAndSmallMembersOfLargeClustersCannotDefer) {
  EXPECT_EQ(DeferringMember("standin", 1).deferral.memory_bytes, 0);
  EXPECT_EQ(DeferringMember("ratio", 200).deferral.memory_bytes, 0);
}

TEST(PipelineSettingsTest, OnlySmallMembersOfLargeClustersUseSmallPages) {
  EXPECT_EQ(DeferringMember("ledger", 400).pipeline.page_bytes, kExchangeBatchBytes);
  EXPECT_EQ(DeferringMember("ratio", 400).pipeline.page_bytes, 8 * kKiB);
}

TEST(SustainedRateTest, LiveRateCountsOnlyFarBelowTheCalibration) {
  EXPECT_EQ(estimate_sustained_rate(900, 100, 1.7), 100);
  EXPECT_EQ(estimate_sustained_rate(70, 100, 1.7), 100);
  EXPECT_EQ(estimate_sustained_rate(50, 100, 1.7), 50);
  EXPECT_EQ(estimate_sustained_rate(70, 0, 1.7), 70);
}

}  // namespace
}  // namespace pipesort::plan
