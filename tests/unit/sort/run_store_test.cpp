#include "sort/merge/run_store.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "record/generator.h"
#include "sort/run_store_fixture.h"

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;

std::uint64_t get_allocated_bytes(const fs::path& path) {
  struct stat status {};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return status.st_blocks * 512;
}

class SeededRunStoreTest : public RunStoreTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(SeededRunStoreTest, MatchesStableSortForRandomFormatsAndSettings) {
  constexpr std::array<std::size_t, 4> kMaxRecordSizes = {16, 130, 2000, 40'000};
  const std::uint64_t seed = GetParam();
  Random random(seed);
  format_ = draw_format(random, kMaxRecordSizes[seed % kMaxRecordSizes.size()]);
  const std::size_t record_size = format_.get_record_size();
  const std::size_t record_count = std::min<std::size_t>(draw_between(random, 0, 8 * kMiB) / record_size, 120'000);
  const ByteVector records =
      draw_records(random, record_size, record_count, draw_between(random, 0, record_size / (1 + seed % 5)), 256);
  const ByteVector tagged = tag_records(records, record_size);
  open_store({.memory_bytes = get_min_run_store_bytes(format_) * (seed % 3 == 0 ? 2 : draw_between(random, 2, 6)) / 2,
              .batch_bytes = draw_between(random, 8 * kKiB, 400 * kKiB),
              .thread_count = draw_between(random, 1, 2),
              .merge_thread_count = 1 + seed % 5,
              .spill_request_bytes = draw_between(random, 1, 500 * kKiB),
              .spill_queue_bytes = draw_between(random, 0, kMiB),
              .read_request_bytes = draw_between(random, 1, kMiB),
              .seek_bytes = draw_between(random, 0, 1) * kMiB,
              .compression = static_cast<CompressionMode>(draw_between(random, 0, 2)),
              .expected_bytes = tagged.size() * draw_between(random, 0, 4) / 2},
             draw_between(random, 1, 3));
  add_records(tagged, draw_between(random, 1, 3));
  merge_and_compare(records, draw_between(random, 0, 1) * kExtraMemoryBytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededRunStoreTest, testing::Range<std::uint64_t>(0, 32));

class DistributionRunStoreTest : public RunStoreTest, public testing::WithParamInterface<std::string> {};

TEST_P(DistributionRunStoreTest, SortsWithManyRuns) {
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = kMiB;
  EXPECT_GE(sort_and_compare(record::generate_records({GetParam(), 100, 50'000, 1}), settings).run_count, 5);
}

INSTANTIATE_TEST_SUITE_P(All, DistributionRunStoreTest, testing::ValuesIn(record::get_distribution_names()));

TEST_F(RunStoreTest, SortsRecordsOfTheMaximumSizeInTheMinimumMemory) {
  Random random(1);
  format_ = record::SortKeyFormat(record::kMaxRecordSize, {{.offset = 0, .length = record::kMaxRecordSize}});
  const ByteVector records = draw_records(random, record::kMaxRecordSize, 50, 1, 256);
  EXPECT_GE(sort_and_compare(records, {.memory_bytes = get_min_run_store_bytes(format_)}).run_count, 1);
}

TEST_F(RunStoreTest, SortsNoRecords) {
  open_store(kSmallSettings);
  store_->add_batch({}, {});
  EXPECT_EQ(merge_and_compare({}).outputs.front().first_sort_key, "");
}

TEST_F(RunStoreTest, SpillsOnlyWhatMemoryCannotRetain) {
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = 16 * kMiB;
  settings.batch_bytes = 512 * kKiB;
  EXPECT_EQ(sort_and_compare(record::generate_records({.record_count = 140'000}), settings).spilled_bytes, 0);
  const MergeResult result = sort_and_compare(record::generate_records({.record_count = 220'000}), settings);
  const std::size_t excess_bytes = 220'000 * format_.get_record_size() - settings.memory_bytes;
  EXPECT_GE(result.spilled_bytes, excess_bytes);
  EXPECT_LE(result.spilled_bytes, excess_bytes + settings.memory_bytes / 4);
  EXPECT_EQ(result.run_count, 1);
}

TEST_F(RunStoreTest, CompressionRetainsDataThatExceedsMemory) {
  RunStoreSettings settings = kSmallSettings;
  settings.compression = CompressionMode::kAlways;
  settings.batch_bytes = 512 * kKiB;
  const ByteVector records = record::generate_records({.distribution = "payments", .record_count = 45'000});
  EXPECT_GT(sort_and_compare(records, kSmallSettings).spilled_bytes, 0);
  EXPECT_EQ(sort_and_compare(records, settings).spilled_bytes, 0);
}

TEST_F(RunStoreTest, SortsDataWhoseCompressibilityVaries) {
  Random random(1);
  ByteVector records;
  for (int part_index = 0; part_index < 60; ++part_index) {
    const ByteVector part =
        draw_records(random, 100, draw_between(random, 1, 3000), random() % 2 * (random() % 300), 256);
    records.insert(records.end(), part.begin(), part.end());
  }
  const RunStoreSettings settings{.memory_bytes = kMiB, .batch_bytes = kMiB, .compression = CompressionMode::kAlways};
  EXPECT_GE(sort_and_compare(records, settings).run_count, 2);
}

TEST_F(RunStoreTest, MergesInSeveralPassesWhenRunsAreTooMany) {
  const ByteVector records = record::generate_records({.record_count = 150'000});
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = get_min_run_store_bytes(format_);
  EXPECT_GT(sort_and_compare(records, settings).spilled_bytes, records.size() * 3 / 2);
}

TEST_F(RunStoreTest, RejectsRepeatedSortKeyWithAnotherPayload) {
  const ByteVector tagged = tag_records(record::generate_records({.record_count = 60'000}), 100);
  ByteVector altered(tagged.begin(), tagged.begin() + 106);
  altered[50] ^= std::byte{1};
  open_store(kSmallSettings);
  add_records(tagged);
  add_records(altered);
  EXPECT_THROW(merge_and_discard(), ProofError);
}

// The disk's thread verifies the blocks for three merge threads, and a single one does that itself.
TEST_F(RunStoreTest, DetectsCorruptRun) {
  for (const std::size_t merge_thread_count : {1, 3}) {
    RunStoreSettings settings = kSmallSettings;
    settings.merge_thread_count = merge_thread_count;
    open_store(settings, 1);
    add_records(tag_records(record::generate_records({.record_count = 100'000}), 100));
    std::fstream(list_scratch_files().at(0), std::ios::in | std::ios::out).seekp(100'000) << "corrupt";
    EXPECT_THROW(merge_and_discard(), CorruptionError) << "merge_thread_count=" << merge_thread_count;
  }
}

TEST_F(RunStoreTest, SpillsOnSeveralThreadsOnlyIfSeeksAreCheap) {
  const ByteVector records = record::generate_records({.record_count = 300'000});
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = 10 * kMiB;
  settings.merge_thread_count = 8;
  settings.spill_request_bytes = 16 * kKiB;
  const std::uint32_t parallel_run_count = sort_and_compare(records, settings).run_count;
  settings.seek_bytes = 2 * kMiB;
  const std::uint32_t serial_run_count = sort_and_compare(records, settings).run_count;
  EXPECT_LE(serial_run_count, 5);
  EXPECT_GT(parallel_run_count, 6);
}

TEST_F(RunStoreTest, ReturnsMemoryAndLeavesNoFiles) {
  EXPECT_GT(sort_and_compare(record::generate_records({.record_count = 100'000}), kSmallSettings).spilled_bytes, 0);
  EXPECT_TRUE(fs::is_empty(directory_.get_path()));
  store_.reset();
  disks_.reset();
  EXPECT_TRUE(list_scratch_files().empty());
  EXPECT_EQ(arena_->get_free_bytes(), arena_->get_capacity());
}

TEST_F(RunStoreTest, ReleasesTheSpaceOfConsumedRuns) {
  open_store(kSmallSettings, 1);
  add_records(tag_records(record::generate_records({.record_count = 100'000}), 100));
  const fs::path path = list_scratch_files().at(0);
  EXPECT_GT(get_allocated_bytes(path), 5 * kMiB);
  merge_and_discard();
  const Stopwatch stopwatch;
  while (get_allocated_bytes(path) > 64 * kKiB && stopwatch.get_seconds() < 30) std::this_thread::yield();
  EXPECT_LE(get_allocated_bytes(path), 64 * kKiB);
}

TEST_F(RunStoreTest, StaggeredReadsExceedMemoryPerRun) {
  RunStoreSettings settings = kSmallSettings;
  settings.memory_bytes = 3 * kMiB / 2;
  settings.batch_bytes = 64 * kKiB;
  settings.spill_queue_bytes = 0;
  settings.seek_bytes = 200 * kKiB;
  open_store(settings, 1);
  const ByteVector records = record::generate_records({.record_count = 250'000});
  add_records(tag_records(records, 100));
  const std::uint64_t initial_seek_count = disks_->get_disk(0).get_usage().seek_count();
  const MergeResult result = merge_and_compare(records, kExtraMemoryBytes);
  const pb::DiskUsage usage = disks_->get_disk(0).get_usage();
  EXPECT_GE(result.run_count, 20);
  EXPECT_GT(usage.bytes_read() / (usage.seek_count() - initial_seek_count), arena_->get_capacity() / result.run_count);
}

TEST_F(RunStoreTest, ReportsFailedSpill) {
  open_store_with_disk_fault(io::DiskFault::kIoError);
  EXPECT_THROW(add_records(tag_records(record::generate_records({.record_count = 200'000}), 100)), IoError);
}

TEST_F(RunStoreTest, CancelsWhileTheDiskHangs) {
  open_store_with_disk_fault(io::DiskFault::kHang);
  std::stop_source stop;
  const std::jthread canceller([&] {
    while (disks_->get_disk(0).get_queued_bytes() == 0) std::this_thread::yield();
    stop.request_stop();
  });
  const ByteVector tagged = tag_records(record::generate_records({.record_count = 100'000}), 100);
  EXPECT_THROW(add_records(tagged, 2, stop.get_token()), CancelledError);
}

TEST_F(RunStoreTest, RefusesTooLittleMemory) {
  EXPECT_THROW(open_store({.memory_bytes = get_min_run_store_bytes(format_) - 1}), RefusedError);
}

}  // namespace
}  // namespace pipesort::sort
