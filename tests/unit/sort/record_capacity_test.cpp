#include "record/generator.h"
#include "sort/run_store_fixture.h"

namespace pipesort::sort {
namespace {

class RecordCapacityTest : public RunStoreTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::size_t kRangeCount = 256;

  // Adds random records of the first of kRangeCount key ranges, until the store has got `total_count`.
  void add_until(std::uint64_t total_count) {
    const std::size_t tagged_size = format_.get_tagged_size();
    while (added_count_ < total_count) {
      // Batches of one size would all waste the same part of their last page.
      const std::size_t batch_size = settings_.batch_bytes - random_() % (32 * kKiB);
      ByteVector batch(std::min(batch_size / tagged_size, total_count - added_count_) * tagged_size);
      for (std::size_t offset = 0; offset < batch.size(); offset += tagged_size) {
        const std::array<std::uint64_t, 2> key = {random_() << 8, random_()};
        std::memcpy(&batch[offset], key.data(), 10);
        record::store_ordinal(&batch[offset + format_.get_record_size()], random_() % settings_.input_record_count);
      }
      store_->add_batch(std::array{Bytes(batch)}, {});
      added_count_ += batch.size() / tagged_size;
    }
  }

  Random random_{GetParam()};
  std::uint64_t added_count_ = 0;
};

TEST_P(RecordCapacityTest, EstimatesAreWithinThreeThousandthsOfTheFirstSpill) {
  format_ = record::SortKeyFormat(GetParam(), {{.offset = 0, .length = 10}});
  const RunStoreSettings settings{.memory_bytes = 128 * kMiB,
                                  .batch_bytes = 2 * kMiB,
                                  .compression = CompressionMode::kOff,
                                  .expected_bytes = 120 * kMiB,
                                  .input_record_count = 120 * kMiB / format_.get_tagged_size() * kRangeCount};
  const std::uint64_t capacity = estimate_record_capacity(format_, settings);
  open_store(settings);
  add_until(capacity / 4);
  const std::uint64_t measured_capacity = store_->estimate_record_capacity();
  add_until(std::max(capacity, measured_capacity) * 997 / 1000);
  EXPECT_EQ(store_->get_progress_bytes(), 0);
  add_until(std::min(capacity, measured_capacity) * 1003 / 1000);
  EXPECT_GT(store_->get_progress_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(RecordSizes, RecordCapacityTest, testing::Values(16, 100, 1000));

TEST_F(RunStoreTest, MeasuredCapacityIncludesCompression) {
  open_store({.memory_bytes = 64 * kMiB, .batch_bytes = kMiB, .compression = CompressionMode::kAlways});
  const std::uint64_t initial_capacity = store_->estimate_record_capacity();
  EXPECT_EQ(initial_capacity, estimate_record_capacity(format_, settings_));
  add_records(tag_records(record::generate_records({.distribution = "payments", .record_count = 50'000}), 100));
  EXPECT_GT(store_->estimate_record_capacity(), initial_capacity * 3 / 2);
}

}  // namespace
}  // namespace pipesort::sort
