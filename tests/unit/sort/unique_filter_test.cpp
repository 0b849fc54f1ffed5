#include "sort/merge/unique_filter.h"

#include <gtest/gtest.h>

#include "record/order_checker.h"
#include "sort/partition/key_range.h"
#include "sort/sort_test_support.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

using Pointers = std::vector<const std::byte*>;

struct FilterOutput {
  // Tagged.
  ByteVector records;
  pb::DroppedRecords dropped;
};

// Passes `records` through a filter, in slices of random sizes.
FilterOutput filter_records(const record::SortKeyFormat& format, const UniqueOptions& options, Pointers records,
                            Random& random, const std::string& limit = "") {
  UniqueFilter filter(format, options);
  FilterOutput output;
  const auto append = [&](const UniqueFilter::Selection& selection) {
    output.records.insert(output.records.end(), selection.carried_record.begin(), selection.carried_record.end());
    for (const std::byte* record : selection.records)
      output.records.insert(output.records.end(), record, record + format.get_tagged_size());
  };
  for (std::span remaining(records); !remaining.empty();) {
    const std::size_t count = std::min(remaining.size(), draw_between(random, 0, random() % 2 == 0 ? 3 : 600));
    UniqueFilter::Selection selection = filter.select(remaining.first(count));
    const std::size_t expected_size = output.records.size() + filter.join(selection) * format.get_tagged_size();
    append(selection);
    EXPECT_EQ(output.records.size(), expected_size);
    remaining = remaining.subspan(count);
  }
  append(filter.finish(limit.empty() ? MergeLimit::make_infinite(format) : MergeLimit(format, limit)));
  output.dropped = filter.get_dropped_records();
  return output;
}

Pointers sort_tagged(const record::SortKeyFormat& format, Bytes tagged_records) {
  RecordSorter sorter(format);
  sorter.add(tagged_records);
  const RecordPointers records = sorter.sort();
  return {records.begin(), records.end()};
}

std::uint64_t get_ordinal(const record::SortKeyFormat& format, const std::byte* record) {
  return record::load_ordinal(record + format.get_record_size());
}

// Returns the tagged records to keep, and adds the others to `dropped_tally`.
ByteVector select_expected(const record::SortKeyFormat& format, pb::UniqueMode mode, const Pointers& records,
                           record::Tally& dropped_tally) {
  ByteVector expected;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const std::byte* record = records[index];
    const std::size_t neighbour = mode == pb::first ? index - 1 : index + 1;
    if (neighbour < records.size() &&
        record::compare_record_keys(format.get_fields(), record, records[neighbour]) == 0) {
      dropped_tally.add_consecutive({record, format.get_record_size()}, format.get_record_size(),
                                    get_ordinal(format, record));
    } else {
      expected.insert(expected.end(), record, record + format.get_tagged_size());
    }
  }
  return expected;
}

TEST(UniqueFilterTest, RangesTogetherKeepOneRecordOfEachKeyAndTallyTheRest) {
  std::size_t divided_count = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const bool is_large = seed % 50 == 0;
    const record::SortKeyFormat format = draw_format(random, is_large ? 50'000 : 40);
    const std::size_t record_size = format.get_record_size();
    const ByteVector tagged = tag_records(
        draw_records(random, record_size, draw_between(random, 1, is_large ? 20 : 1000), seed % 4, 3), record_size);
    const Pointers records = sort_tagged(format, tagged);
    const pb::UniqueMode mode = seed % 2 == 0 ? pb::first : pb::last;
    ByteVector output;
    record::Tally dropped_tally;
    std::string lower;
    for (std::size_t begin = 0, end = 0; begin < records.size(); begin = end) {
      end = std::min(records.size(), begin + draw_between(random, 1, 400));
      // Each bound lies next to a record on the side of the one that is kept.
      const std::byte* sampled = end == records.size() ? nullptr : records[mode == pb::first ? end - 1 : end];
      const std::string upper =
          sampled == nullptr ? "" : format.encode(sampled, get_ordinal(format, sampled) + (mode == pb::first ? 1 : 0));
      const bool is_truncated = random() % 2 == 0;
      const FilterOutput part =
          filter_records(format, {mode, make_key_range(lower, is_truncated ? "" : upper)},
                         {&records[begin], &records[end - 1] + 1}, random, is_truncated ? upper : "");
      output.insert(output.end(), part.records.begin(), part.records.end());
      dropped_tally += record::Tally::from_message(part.dropped.tally());
      divided_count += part.dropped.divided_key().empty() ? 0 : 1;
      lower = upper;
    }
    record::Tally expected_tally;
    ASSERT_TRUE(output == select_expected(format, mode, records, expected_tally));
    ASSERT_EQ(dropped_tally, expected_tally);
  }
  EXPECT_GT(divided_count, 100);
}

// The records have a key of one byte and a payload of one byte.
class UniqueFilterExampleTest : public testing::Test {
 protected:
  const record::SortKeyFormat format_{2, {{.length = 1}}};
  const ByteVector tagged_ = tag_records(std::as_bytes(std::span(std::string_view("a1a2b3b4"))), 2);
  Pointers records_ = sort_tagged(format_, tagged_);
  Random random_{1};
};

TEST_F(UniqueFilterExampleTest, ReportsTheRecordThatADividedKeyWouldHaveKept) {
  const pb::KeyRange range = make_key_range(format_.encode(records_[1], 1), format_.encode(records_[3], 9));
  records_.erase(records_.begin());
  const pb::DroppedRecords first = filter_records(format_, {pb::first, range}, records_, random_).dropped;
  EXPECT_EQ(first.divided_key(), "a");
  EXPECT_EQ(first.divided_key_ordinal(), 1);
  const pb::DroppedRecords last = filter_records(format_, {pb::last, range}, records_, random_).dropped;
  EXPECT_EQ(last.divided_key(), "b");
  EXPECT_EQ(last.divided_key_ordinal(), 3);
}

TEST_F(UniqueFilterExampleTest, BoundWithoutAnOrdinalDividesNoKey) {
  for (const std::string& lower : {std::string("a"), std::string("a\0\0", 3)}) {
    const FilterOutput output = filter_records(format_, {pb::first, make_key_range(lower, "")}, records_, random_);
    EXPECT_EQ(output.dropped.tally().record_count(), 2);
  }
}

TEST_F(UniqueFilterExampleTest, DuplicatesOutOfInputOrderFailTheProof) {
  std::swap(records_[2], records_[3]);
  EXPECT_THROW(filter_records(format_, {pb::last}, records_, random_), ProofError);
}

TEST_F(UniqueFilterExampleTest, OrderCheckRejectsADuplicateThatIsLeft) {
  record::OrderChecker checker(2, format_.get_fields(), /*first_index=*/0, record::EqualKeys::kForbidden);
  checker.check_without_ordinals(std::as_bytes(std::span(std::string_view("a1b2"))));
  EXPECT_THROW(checker.check_without_ordinals(std::as_bytes(std::span(std::string_view("b3")))), ProofError);
}

}  // namespace
}  // namespace pipesort::sort
