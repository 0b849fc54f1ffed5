#include "coordinator/sort/sort_proof.h"

#include <gtest/gtest.h>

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
