#include "sort/runs/resident_buckets.h"

#include "sort/partition/key_range.h"
#include "sort/run_store_fixture.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kBucketTestRecordCount = 60'000;

// Interrupts the merge when it starts to write.
class InterruptingSink : public CollectingSink {
 public:
  InterruptingSink(std::size_t record_size, RunStore& store) : CollectingSink(record_size, 500), store_(store) {}

  Buffer acquire(const std::stop_token& stop) override {
    store_.interrupt_merge();
    return CollectingSink::acquire(stop);
  }

 private:
  RunStore& store_;
};

class ResidentBucketsTest : public RunStoreTest {
 protected:
  // The keys are random bytes below `byte_value_count`.
  void draw_input(std::size_t record_count = kBucketTestRecordCount, std::size_t byte_value_count = 256) {
    records_.resize(record_count * format_.get_record_size());
    for (std::byte& byte : records_) byte = static_cast<std::byte>(random_() % byte_value_count);
    tag_input();
  }

  void tag_input() { tagged_ = tag_records(records_, format_.get_record_size()); }

  void open_bucket_store() {
    open_store({.memory_bytes = 16 * kMiB,
                .batch_bytes = 3 * kMiB,
                .thread_count = 3,
                .merge_thread_count = 4,
                .slice_memory_divisor = 34,
                .seek_bytes = 0,
                .expected_bytes = kBucketTestRecordCount * format_.get_tagged_size(),
                .may_use_buckets = true});
    settings_.batch_bytes = 8000 * format_.get_tagged_size();
  }

  bool is_distributing() { return store_->try_add_to_buckets({}); }

  Bytes get_tagged(std::size_t first_index, std::size_t count = std::dynamic_extent) const {
    const Bytes rest = Bytes(tagged_).subspan(first_index * format_.get_tagged_size());
    return count == std::dynamic_extent ? rest : rest.first(count * format_.get_tagged_size());
  }

  // Returns the records whose sort keys are below `limit`, in input order.
  ByteVector select_below(const std::string& limit) const {
    const std::size_t size = format_.get_record_size();
    ByteVector selected;
    for (std::size_t offset = 0; offset < records_.size(); offset += size) {
      if (format_.encode(&records_[offset], offset / size) < limit)
        selected.insert(selected.end(), &records_[offset], &records_[offset] + size);
    }
    return selected;
  }

  Random random_{46};
  ByteVector records_;
  ByteVector tagged_;
};

TEST_F(ResidentBucketsTest, SortsRandomFormatsStablyWithoutRuns) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    random_.seed(seed);
    const std::size_t record_size = draw_between(random_, 8, 110);
    const auto length = static_cast<std::uint32_t>(draw_between(random_, 4, std::min<std::size_t>(record_size, 24)));
    const auto offset = static_cast<std::uint32_t>(draw_between(random_, 0, record_size - length));
    format_ = record::SortKeyFormat(record_size, {{.offset = offset, .length = length, .descending = seed % 3 == 0}});
    draw_input(kBucketTestRecordCount, /*byte_value_count=*/seed % 2 == 0 ? 256 : 10);
    open_bucket_store();
    add_records(tagged_, /*thread_count=*/1 + seed % 4);
    EXPECT_TRUE(is_distributing());
    EXPECT_EQ(merge_and_compare(records_).run_count, 0);
  }
}

TEST_F(ResidentBucketsTest, SortsFarFewerRecordsThanExpected) {
  draw_input(8000);
  open_bucket_store();
  add_records(tagged_);
  EXPECT_TRUE(is_distributing());
  merge_and_compare(records_);
}

TEST_F(ResidentBucketsTest, TakesSinglePagesOnlyAfterTheFirstBatch) {
  draw_input();
  open_bucket_store();
  EXPECT_FALSE(store_->try_add_to_buckets(get_tagged(0, 1)));
  EXPECT_EQ(store_->get_preferred_batch_bytes(), 3 * kMiB);
  add_records(get_tagged(0, 8000));
  EXPECT_LT(store_->get_preferred_batch_bytes(), 3 * kMiB);
  for (std::size_t index = 8000; index < kBucketTestRecordCount; index += 500)
    ASSERT_TRUE(store_->try_add_to_buckets(get_tagged(index, 500)));
  merge_and_compare(records_);
}

TEST_F(ResidentBucketsTest, FrequentKeysUseRunsFromTheStart) {
  draw_input();
  for (std::size_t index = 0; index < kBucketTestRecordCount; index += 3)
    std::fill_n(&records_[index * format_.get_record_size()], format_.get_key_size(), std::byte{7});
  tag_input();
  open_bucket_store();
  add_records(get_tagged(0, 8000));
  EXPECT_FALSE(is_distributing());
  add_records(get_tagged(8000), /*thread_count=*/3);
  merge_and_compare(records_);
}

TEST_F(ResidentBucketsTest, SortedInputIsDrainedIntoRuns) {
  draw_input();
  records_ = sort_stably(records_, format_);
  tag_input();
  open_bucket_store();
  add_records(tagged_, /*thread_count=*/3);
  EXPECT_FALSE(is_distributing());
  merge_and_compare(records_);
}

TEST_F(ResidentBucketsTest, BucketThatOverflowsOnlyInTheSumOfItsLanesIsDrainedByTheMerge) {
  draw_input();
  // A slice has at most about 1,100 records.
  for (std::size_t index = 8000; index < kBucketTestRecordCount; index += 43)
    std::fill_n(&records_[index * format_.get_record_size()], format_.get_key_size(), std::byte{7});
  tag_input();
  open_bucket_store();
  add_records(get_tagged(0, 34'000));
  const Bytes rest = get_tagged(34'000);
  store_->add_batch({&rest, 1}, {});
  ASSERT_TRUE(is_distributing());
  merge_and_compare(records_);
}

TEST_F(ResidentBucketsTest, FarMoreRecordsThanExpectedAreDrainedAndSpilled) {
  draw_input(4 * kBucketTestRecordCount);
  open_bucket_store();
  add_records(tagged_, /*thread_count=*/3);
  EXPECT_GT(merge_and_compare(records_).spilled_bytes, 0);
}

TEST_F(ResidentBucketsTest, AbandonedInputKeepsTheRecordsBelowTheLimit) {
  draw_input();
  open_bucket_store();
  add_records(tagged_, /*thread_count=*/3);
  ASSERT_TRUE(is_distributing());
  store_->raise_merge_limit("\x60");
  store_->abandon_input();
  CollectingSink sink(format_.get_record_size(), 1000);
  EXPECT_EQ(store_->merge(sink, 0, {}).cut, "\x60");
  EXPECT_TRUE(sink.get_records() == sort_stably(select_below("\x60"), format_));
}

TEST_F(ResidentBucketsTest, SeveralKeyRangesGetTheirOwnOutputs) {
  draw_input();
  open_bucket_store();
  add_records(tagged_, /*thread_count=*/3);
  store_->finish_input();
  CollectingSink sink(format_.get_record_size(), 1000);
  const MergeResult result =
      store_->merge(sink, 0, {}, {.ranges = {make_key_range("", "\x60"), make_key_range("\x60", "")}});
  EXPECT_EQ(result.outputs.at(0).tally.record_count * format_.get_record_size(), select_below("\x60").size());
  EXPECT_TRUE(sink.get_records() == sort_stably(records_, format_));
}

TEST_F(ResidentBucketsTest, InterruptedMergeEndsBetweenTwoKeys) {
  format_ = record::SortKeyFormat(100, {{.offset = 0, .length = 4}});
  draw_input(kBucketTestRecordCount, /*byte_value_count=*/10);
  for (const pb::UniqueMode mode : {pb::keep_all, pb::first, pb::last}) {
    SCOPED_TRACE(pb::UniqueMode_Name(mode));
    open_bucket_store();
    add_records(tagged_, /*thread_count=*/3);
    ASSERT_TRUE(is_distributing());
    store_->finish_input();
    InterruptingSink sink(format_.get_record_size(), *store_);
    const MergeResult result = store_->merge(sink, 0, {}, {.unique = mode});
    ASSERT_EQ(result.cut.value_or("").size(), format_.get_key_size());

    const ByteVector sorted = sort_stably(select_below(result.cut.value_or("")), format_);
    ByteVector expected;
    for (std::size_t offset = 0; offset < sorted.size(); offset += 100) {
      const std::size_t other_offset = mode == pb::first ? offset - 100 : offset + 100;
      if (mode == pb::keep_all || other_offset >= sorted.size() ||
          format_.compare_keys(&sorted[offset], &sorted[other_offset]) != 0) {
        expected.insert(expected.end(), &sorted[offset], &sorted[offset] + 100);
      }
    }
    EXPECT_TRUE(sink.get_records() == expected);
    const OutputSummary& output = result.outputs.at(0);
    EXPECT_EQ(output.tally.record_count + output.dropped.tally().record_count(), sorted.size() / 100);
  }
}

TEST_F(ResidentBucketsTest, RepeatedRecordFailsTheMerge) {
  draw_input();
  open_bucket_store();
  add_records(tagged_);
  ASSERT_TRUE(store_->try_add_to_buckets(get_tagged(5, 1)));
  EXPECT_THROW(merge_and_discard(), ProofError);
}

TEST_F(ResidentBucketsTest, RecordBelowTheLimitIsRefused) {
  draw_input();
  open_bucket_store();
  add_records(get_tagged(0, 8000));
  store_->raise_merge_limit("\x80");
  EXPECT_THROW(add_records(get_tagged(8000)), ProofError);
}

}  // namespace
}  // namespace pipesort::sort
