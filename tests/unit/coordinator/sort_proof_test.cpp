#include "coordinator/sort/sort_proof.h"

#include <gtest/gtest.h>

#include "coordinator/sort/unique_keys.h"
#include "sort/partition/key_range.h"

namespace pipesort::coordinator {
namespace {

// Two ranges that meet at "m", with ten records each.
class SortProofTest : public testing::Test {
 protected:
  SortProofTest() {
    add_range(sort::make_key_range("", "m"), "a", "l", {.record_count = 10, .checksum = 100, .ordinal_hash = 1});
    add_range(sort::make_key_range("m", ""), "m", "z", {.record_count = 10, .checksum = 200, .ordinal_hash = 2});
  }

  void add_range(const pb::KeyRange& range, const std::string& first_key, const std::string& last_key,
                 const record::Tally& tally) {
    pb::FinishedRange& finished = *ranges_.Add();
    *finished.mutable_range() = range;
    finished.set_first_sort_key(first_key);
    finished.set_last_sort_key(last_key);
    finished.mutable_partition()->add_files()->set_record_count(tally.record_count);
    *finished.mutable_partition()->mutable_tally() = tally.to_message();
    input_tally_ += tally;
  }

  pb::Manifest run_proof() const { return prove_output({}, ranges_, input_tally_); }

  record::Tally input_tally_;
  FinishedRanges ranges_;
};

TEST_F(SortProofTest, AcceptsAnOrderedPermutation) {
  const pb::Manifest manifest = run_proof();
  EXPECT_EQ(manifest.partitions_size(), 2);
  EXPECT_EQ(manifest.header().tally().record_count(), 20);
  EXPECT_EQ(manifest.header().tally().checksum_low(), 300);
}

TEST_F(SortProofTest, TotalsMustHaveTheWeightOfTheInput) {
  const auto filter = std::make_shared<pb::RoundFilter>();
  filter->mutable_definition()->mutable_options()->set_counts_records(true);
  const SortParameters parameters{.filter = filter};
  for (pb::FinishedRange& finished : ranges_) finished.mutable_dropped()->mutable_totals()->set_checksum_low(7);
  EXPECT_TRUE(prove_output(parameters, ranges_, {.record_count = 1000, .checksum = 14}).has_filter());
  EXPECT_THROW(prove_output(parameters, ranges_, {.record_count = 1000, .checksum = 15}), ProofError);
}

TEST_F(SortProofTest, RejectsAnAlteredRecord) {
  ranges_[0].mutable_partition()->mutable_tally()->set_checksum_low(101);
  EXPECT_THROW(run_proof(), ProofError);
}

TEST_F(SortProofTest, RejectsARecordWithAnotherOrdinal) {
  ranges_[0].mutable_partition()->mutable_tally()->set_ordinal_hash(5);
  EXPECT_THROW(run_proof(), ProofError);
}

TEST_F(SortProofTest, RejectsFilesThatAreShorterThanTheTally) {
  ranges_[1].mutable_partition()->mutable_files(0)->set_record_count(9);
  EXPECT_THROW(run_proof(), ProofError);
}

TEST_F(SortProofTest, RejectsARecordAboveItsRange) {
  ranges_[0].set_last_sort_key("m");
  EXPECT_THROW(run_proof(), ProofError);
}

TEST_F(SortProofTest, RejectsARecordBelowItsRange) {
  ranges_[1].set_first_sort_key("l");
  EXPECT_THROW(run_proof(), ProofError);
}

TEST_F(SortProofTest, RejectsGapsAndOverlaps) {
  for (const char* upper : {"lz", "n", ""}) {
    ranges_[0].mutable_range()->set_upper(upper);
    EXPECT_THROW(run_proof(), ProofError) << upper;
  }
}

// Keys of one byte. The bound between the two ranges divides the key "5", at ordinal 100.
class KeyProofTest : public SortProofTest {
 protected:
  KeyProofTest() {
    parameters_.key.Add()->set_length(1);
    ranges_[0].mutable_range()->set_upper(make_sort_key("5", 100));
    ranges_[1].mutable_range()->set_lower(make_sort_key("5", 100));
    set_keys(ranges_[0], "1", "5", /*ordinal=*/50);
    set_keys(ranges_[1], "5", "9", /*ordinal=*/150);
  }

  static std::string make_sort_key(const std::string& key, std::uint64_t ordinal) {
    return record::SortKeyFormat(1, {{.length = 1}}).encode_concatenated(key, ordinal);
  }

  static void set_keys(pb::FinishedRange& finished, const std::string& first_key, const std::string& last_key,
                       std::uint64_t ordinal) {
    finished.mutable_partition()->set_first_key(first_key);
    finished.mutable_partition()->set_last_key(last_key);
    finished.set_first_sort_key(make_sort_key(first_key, ordinal));
    finished.set_last_sort_key(make_sort_key(last_key, ordinal));
  }

  // The range without the record to keep drops three records of the divided key.
  pb::DroppedRecords& drop_divided_key(pb::UniqueMode mode) {
    parameters_.unique = mode;
    const bool keeps_first = mode == pb::first;
    pb::FinishedRange& finished = ranges_[keeps_first ? 1 : 0];
    const std::uint64_t ordinal = keeps_first ? 150 : 50;
    set_keys(finished, keeps_first ? "6" : "1", keeps_first ? "9" : "4", ordinal);
    const record::Tally tally{.record_count = 3, .checksum = 30, .ordinal_hash = 7};
    input_tally_ += tally;
    *finished.mutable_dropped()->mutable_tally() = tally.to_message();
    finished.mutable_dropped()->set_divided_key("5");
    finished.mutable_dropped()->set_divided_key_ordinal(ordinal);
    return *finished.mutable_dropped();
  }

  pb::Manifest prove_keys() const { return prove_output(parameters_, ranges_, input_tally_); }
  std::vector<int> find_lost_keys() const {
    return find_ranges_with_lost_keys(parameters_.key, parameters_.unique, ranges_);
  }

  SortParameters parameters_;
};

TEST_F(KeyProofTest, ComparesRawKeysWhateverTheirEncoding) {
  EXPECT_NO_THROW(prove_keys());
  ranges_[1].mutable_partition()->set_first_key("4");
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST_F(KeyProofTest, RejectsEqualKeysWhoseOrdinalsDescend) {
  ranges_[0].set_last_sort_key(make_sort_key("4", 151));
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST_F(KeyProofTest, RejectsAUniqueKeyInTwoPartitions) {
  parameters_.unique = pb::first;
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST_F(KeyProofTest, AccountsForEachDroppedRecord) {
  pb::DroppedRecords& dropped = drop_divided_key(pb::last);
  const pb::DatasetHeader header = prove_keys().header();
  EXPECT_EQ(header.tally().record_count(), 20);
  EXPECT_EQ(record::Tally::from_message(header.dropped_tally()), (record::Tally{.record_count = 3, .checksum = 30}));
  dropped.mutable_tally()->set_ordinal_hash(8);
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST_F(KeyProofTest, RejectsADroppedKeyThatNoRangeHasKept) {
  drop_divided_key(pb::first);
  EXPECT_NO_THROW(prove_keys());
  set_keys(ranges_[0], "1", "4", /*ordinal=*/50);
  EXPECT_EQ(find_lost_keys(), (std::vector{0, 1}));
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST_F(KeyProofTest, RejectsAKeptRecordThatIsNotTheLast) {
  drop_divided_key(pb::last).set_divided_key_ordinal(151);
  EXPECT_EQ(find_lost_keys(), (std::vector{0, 1}));
  EXPECT_THROW(prove_keys(), ProofError);
}

TEST(UniqueQuantileTest, BoundForFirstFollowsItsSampledRecordOrDividesNoKey) {
  const record::SortKeyFormat format(1, {{.length = 1}});
  pb::SampleSummary summary;
  summary.set_quantiles(format.encode_concatenated("a", 0x1FFFF) + format.encode_concatenated("b", 0));
  summary.set_quantile_size(7);
  place_quantiles_for_unique(format, pb::first, summary);
  EXPECT_EQ(summary.quantiles(), format.encode_concatenated("a", 0x20000) + format.encode_concatenated("b", 1));
  summary.set_quantiles("a12b34");
  summary.set_quantile_size(3);
  place_quantiles_for_unique(format, pb::first, summary);
  EXPECT_EQ(summary.quantiles(), std::string("a\0\0b\0\0", 6));
}

TEST(InputTallyTest, EachInputMustMatchItsManifestIfThatHasAChecksum) {
  pb::RoundResult result;
  std::vector<SortInput> inputs;
  for (const bool has_checksum : {false, true}) {
    const auto manifest = std::make_shared<pb::Manifest>();
    manifest->mutable_header()->set_has_checksum(has_checksum);
    *manifest->mutable_header()->mutable_tally() = record::Tally{.record_count = 10, .checksum = 100}.to_message();
    (*result.mutable_input_scan_tallies())[inputs.size()] = manifest->header().tally();
    inputs.push_back({manifest});
  }
  const std::vector<const pb::RoundResult*> results{&result};
  result.mutable_input_scan_tallies()->at(0).set_checksum_low(101);
  EXPECT_NO_THROW(check_scanned_inputs(inputs, results));
  result.mutable_input_scan_tallies()->at(1).set_checksum_low(99);
  EXPECT_THROW(check_scanned_inputs(inputs, results), ProofError);
}

TEST(InputTallyTest, NeedsEachRecordScannedExactlyOnce) {
  pb::RoundResult head;
  head.set_scan_coverage(record::get_ordinal_coverage(0, 4));
  pb::RoundResult tail;
  tail.set_scan_coverage(record::get_ordinal_coverage(4, 6));
  using Results = std::vector<const pb::RoundResult*>;
  EXPECT_TRUE(find_input_tally(Results{&tail, &head}, 10));
  EXPECT_FALSE(find_input_tally(Results{&head}, 10));
  EXPECT_FALSE(find_input_tally(Results{&head, &tail, &tail}, 10));
}

}  // namespace
}  // namespace pipesort::coordinator
