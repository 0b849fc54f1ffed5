#include "worker/round/presorted_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sort/partition/key_range.h"

namespace pipesort::worker {
namespace {

// One sorted file of 25,600 records, which have their ordinal as their key. Every hundredth is a probe.
class PresortedIndexTest : public testing::Test {
 protected:
  static pb::RoundSpec make_spec() {
    pb::RoundSpec spec;
    spec.set_record_size(4096);
    spec.add_inputs()->set_is_presorted(true);
    spec.add_unfinished_ranges();
    pb::InputFile& file = *spec.add_input_files();
    file.set_record_count(25'600);
    file.set_stripe_record_count(25'600);
    file.add_stripe_first_ordinals(0);
    return spec;
  }

  PresortedIndexTest() {
    for (const Chunk& probe : index_.get_probes()) index_.set_sort_key(probe, fmt::format("{:05}", probe.first_record));
    update_.mutable_reread()->set_step_count(2);
    add_range("", "10000", {"02000", "04050"});
    add_range("10000", "", {"12", "14"});
  }

  void add_range(const std::string& lower, const std::string& upper, const std::vector<std::string>& cuts) {
    *update_.add_ranges() = sort::make_key_range(lower, upper, update_.reread().ranges_size());
    update_.mutable_reread()->add_ranges()->mutable_keys()->Add(cuts.begin(), cuts.end());
  }

  std::uint32_t find_step(std::uint64_t first_record, std::uint64_t record_count) const {
    return index_.find_step({0, first_record, record_count}, update_);
  }

  const pb::RoundSpec spec_ = make_spec();
  const InputLayout input_{spec_};
  PresortedIndex index_{input_};
  pb::RoundUpdate update_;
};

TEST_F(PresortedIndexTest, ChunkGetsTheStepOfThePrecedingProbe) {
  EXPECT_EQ(find_step(1999, 500), 0);
  EXPECT_EQ(find_step(2000, 500), 1);
  EXPECT_EQ(find_step(4060, 10), 1);
  EXPECT_EQ(find_step(4100, 10), 2);
  EXPECT_EQ(find_step(12'000, 10), 1);
  EXPECT_EQ(find_step(25'590, 10), 2);
}

TEST_F(PresortedIndexTest, ChunkThatMayReachTheNextRangeGetsStepZero) {
  EXPECT_EQ(find_step(9800, 101), 2);
  EXPECT_EQ(find_step(9800, 102), 0);
}

TEST_F(PresortedIndexTest, TruncatedKeyMayLieAboveALongerBound) {
  update_.mutable_ranges(0)->set_upper("099005");
  update_.mutable_ranges(1)->set_lower("099005");
  EXPECT_EQ(find_step(9800, 101), 0);
}

TEST_F(PresortedIndexTest, ChunkMayHaveAnyKeyBetweenItsProbes) {
  sort::KeyRangeMessages ranges;
  *ranges.Add() = sort::make_key_range("050005", "06000");
  EXPECT_FALSE(index_.may_have_key_in({0, 4800, 101}, ranges));
  EXPECT_TRUE(index_.may_have_key_in({0, 4800, 102}, ranges));
  EXPECT_TRUE(index_.may_have_key_in({0, 5999, 100}, ranges));
  EXPECT_FALSE(index_.may_have_key_in({0, 6000, 100}, ranges));
}

TEST_F(PresortedIndexTest, QuantilesWeighAllRecords) {
  pb::SampleSummary summary;
  index_.summarize(summary);
  EXPECT_EQ(summary.presorted_inputs(0).quantiles().size(), 256 * 5);
  EXPECT_EQ(summary.presorted_inputs(0).quantile_weight(), 100);
}

}  // namespace
}  // namespace pipesort::worker
