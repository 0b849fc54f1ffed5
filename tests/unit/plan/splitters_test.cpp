#include "plan/ranges/splitters.h"

#include <gmock/gmock.h>

#include <functional>

#include "plan/reread_plan.h"
#include "sort/partition/sample.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::plan {
namespace {

using testing::DoubleNear;
using testing::Each;

constexpr std::uint64_t kRecordsPerMember = 20'000'000;
constexpr std::size_t kRecordSize = 100;
constexpr std::size_t kBlockCount = 64;
constexpr std::size_t kRecordsPerBlock = 750;

// Returns the key of the record with an ordinal.
using KeyFunction = std::function<std::uint64_t(std::uint64_t)>;

std::vector<pb::SampleSummary> sample_members(std::size_t member_count, const KeyFunction& get_key,
                                              const std::vector<pb::KeyRange>& ranges) {
  const record::SortKeyFormat format(sizeof(std::uint64_t), {{0, sizeof(std::uint64_t)}});
  const auto arena = std::make_shared<MemoryArena>(kMiB);
  std::mt19937_64 random(member_count);
  std::vector<pb::SampleSummary> summaries;
  for (std::size_t member = 0; member < member_count; ++member) {
    sort::Sample sample(format, format.get_sort_key_size(), kBlockCount, kRecordsPerBlock, arena->allocate(kMiB));
    for (std::size_t block = 0; block < kBlockCount; ++block) {
      constexpr std::uint64_t kStratumSize = kRecordsPerMember / kBlockCount;
      const std::uint64_t ordinal = (member * kBlockCount + block) * kStratumSize + random() % kStratumSize;
      std::vector<std::uint64_t> records(kRecordsPerBlock);
      for (std::size_t index = 0; index < records.size(); ++index) {
        records[index] = __builtin_bswap64(get_key(ordinal + index));
      }
      sample.store_records(block * kRecordsPerBlock, std::as_bytes(std::span(records)), ordinal);
    }
    sample.sort();
    summaries.push_back(
        sample.summarize({ranges.begin(), ranges.end()}, kRecordsPerMember, member_count, 1024, random));
    summaries.back().set_seconds_per_block(0.003);
    summaries.back().mutable_capacity()->set_disk_bytes_per_second(80e6);
  }
  return summaries;
}

// Returns the part of the key space that each range covers.
std::vector<double> get_key_space_fractions(const std::vector<pb::KeyRange>& ranges) {
  const auto get_position = [](std::string bound) {
    bound.resize(sizeof(Uint128));
    return static_cast<double>(record::SortKeyFormat::load_big_endian(reinterpret_cast<std::byte*>(bound.data()))) /
           0x1p128;
  };
  std::vector<double> fractions;
  fractions.reserve(ranges.size());
  for (const pb::KeyRange& range : ranges) {
    fractions.push_back((range.upper().empty() ? 1 : get_position(range.upper())) - get_position(range.lower()));
  }
  return fractions;
}

TEST(SplittersTest, BalancesUniformKeysWithOneSampleStage) {
  const std::vector<pb::KeyRange> all_keys(1);
  const auto summaries = sample_members(16, mix_bits, all_keys);
  EXPECT_EQ(choose_sample_block_count(summaries, kRecordSize), 0);
  const auto ranges = select_ranges(summaries, all_keys);
  EXPECT_THAT(get_key_space_fractions(ranges), Each(DoubleNear(1.0 / 16, 0.03 / 16)));
}

TEST(SplittersTest, AsksForMoreBlocksIfInputIsClustered) {
  const auto get_key = [](std::uint64_t ordinal) { return mix_bits(ordinal / 10'000); };
  EXPECT_GT(choose_sample_block_count(sample_members(8, get_key, {{}}), kRecordSize), 4 * kBlockCount);
}

TEST(SplittersTest, RereadingLeavesMoreMemoryFreeIfInputIsClustered) {
  const auto plan_retained_fraction = [](const KeyFunction& get_key) {
    constexpr std::size_t kMemberCount = 8;
    const std::vector<pb::KeyRange> all_keys(1);
    std::vector<pb::SampleSummary> summaries = sample_members(kMemberCount, get_key, all_keys);
    for (pb::SampleSummary& summary : summaries)
      summary.mutable_capacity()->set_retained_bytes(kRecordsPerMember * kRecordSize * 6 / 10);
    const SortShape shape{.record_count = kMemberCount * kRecordsPerMember,
                          .record_size = kRecordSize,
                          .exchange_route = pb::ExchangeRoute::deferred};
    return plan_rereading(summaries, select_ranges(summaries, all_keys), shape, {}).retained_fraction();
  };
  EXPECT_NEAR(plan_retained_fraction(mix_bits), 0.592, 0.003);
  EXPECT_NEAR(plan_retained_fraction([](std::uint64_t ordinal) { return mix_bits(ordinal / 10'000); }), 0.564, 0.003);
  const KeyFunction get_frequent_key = [](std::uint64_t ordinal) {
    return mix_bits(ordinal) % 10 < 3 ? mix_bits(mix_bits(ordinal) % 10) : mix_bits(ordinal);
  };
  EXPECT_NEAR(plan_retained_fraction(get_frequent_key), plan_retained_fraction(mix_bits), 0.001);
}

std::vector<double> get_member_fractions(const std::vector<pb::KeyRange>& ranges, std::size_t member_count) {
  const std::vector<double> range_fractions = get_key_space_fractions(ranges);
  std::vector<double> fractions(member_count);
  for (std::size_t index = 0; index < ranges.size(); ++index)
    fractions.at(ranges[index].member_index()) += range_fractions[index];
  return fractions;
}

TEST(SplittersTest, DividesSeveralUnfinishedRangesEvenly) {
  const std::vector unfinished = {sort::make_key_range("\x10", "\x24"), sort::make_key_range("\xd4", "")};
  const auto ranges = select_ranges(sample_members(8, mix_bits, unfinished), unfinished);
  EXPECT_THAT(get_member_fractions(ranges, 8), Each(DoubleNear(1.0 / 32, 0.1 / 32)));
  EXPECT_EQ(ranges[0].lower(), "\x10");
  EXPECT_EQ(ranges[2].upper(), "\x24");
  EXPECT_EQ(ranges[3].lower(), "\xd4");
  EXPECT_EQ(ranges[8].upper(), "");
}

// Four members had a quarter of the keys each. Member 1 was lost, and the others have merged half of theirs.
class ContinuationTest : public testing::Test {
 protected:
  const std::vector<pb::KeyRange> unfinished_{sort::make_key_range("\x20", "\x40"),
                                              sort::make_key_range("\x40", "\x80"),
                                              sort::make_key_range("\xa0", "\xc0"), sort::make_key_range("\xe0", "")};
  const std::vector<pb::SampleSummary> summaries_ = sample_members(3, mix_bits, unfinished_);
  RangeConstraints constraints_{.continuing_member_indexes = {{0, 0}, {2, 1}, {3, 2}}};
};

TEST_F(ContinuationTest, SurvivorsKeepTheirRestsAndShareTheLostRange) {
  const auto ranges = select_ranges(summaries_, unfinished_, constraints_);
  EXPECT_THAT(get_member_fractions(ranges, 3), Each(DoubleNear(0.625 / 3, 0.01)));
  std::vector<std::uint32_t> member_indexes(ranges.size());
  std::ranges::transform(ranges, member_indexes.begin(), &pb::KeyRange::member_index);
  EXPECT_THAT(member_indexes, testing::ElementsAre(0, 1, 2, 1, 2));
  EXPECT_EQ(ranges[3].lower() + ranges[3].upper(), "\xa0\xc0");
}

TEST_F(ContinuationTest, SlowMemberKeepsOnlyTheStartOfItsRest) {
  constraints_.choose_sizes = [](double /*record_count*/) { return std::vector<double>{12, 1, 12}; };
  const auto ranges = select_ranges(summaries_, unfinished_, constraints_);
  EXPECT_THAT(get_member_fractions(ranges, 3),
              testing::ElementsAre(DoubleNear(0.3, 0.01), DoubleNear(0.025, 0.003), DoubleNear(0.3, 0.01)));
  EXPECT_EQ(std::ranges::find(ranges, "\xa0", &pb::KeyRange::lower)->member_index(), 1);
}

TEST(SplittersTest, SmallRestGoesToFewMembers) {
  const std::vector unfinished = {sort::make_key_range("\x10", "\x20")};
  const auto ranges = select_ranges(sample_members(16, mix_bits, unfinished), unfinished,
                                    {.piece_record_count = kRecordsPerMember / 4.5});
  EXPECT_THAT(get_key_space_fractions(ranges), testing::AllOf(testing::SizeIs(5), Each(DoubleNear(1.0 / 80, 0.001))));
}

TEST(SplittersTest, GivesAllKeysToOneMemberIfTheSampleIsEmpty) {
  const auto ranges = select_ranges(std::vector<pb::SampleSummary>(3), std::vector<pb::KeyRange>(1));
  EXPECT_THAT(get_key_space_fractions(ranges), testing::ElementsAre(1));
}

TEST(GroupSplittersTest, FrequentGroupGetsItsOwnRangeAndTheRestIsBalanced) {
  // Half of the records have the group 0x20.
  const KeyFunction get_key = [](std::uint64_t ordinal) {
    return ordinal % 2 == 0 ? mix_bits(ordinal) : std::uint64_t{0x20} << 56 | mix_bits(ordinal) >> 8;
  };
  const std::vector<pb::KeyRange> all_keys(1);
  const std::vector<pb::SampleSummary> summaries = sample_members(8, get_key, all_keys);
  const std::vector<pb::KeyRange> ranges = select_ranges(summaries, all_keys, {.group_key_size = 1});
  EXPECT_EQ(ranges[1].lower(), "\x20");
  EXPECT_EQ(ranges[1].upper(), "\x21");
  const std::vector<double> record_counts = estimate_record_counts(summaries, ranges);
  const double expected_count = 4.0 * kRecordsPerMember * (256 - 0x21) / 256 / 6;
  EXPECT_THAT(std::vector(record_counts.begin() + 2, record_counts.end()),
              Each(DoubleNear(expected_count, 0.05 * expected_count)));
}

}  // namespace
}  // namespace pipesort::plan
