#include "sort/buckets/bucket_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "io/disk/disk_emulation.h"
#include "io/io_error.h"
#include "sort/buckets/bucket_writer.h"
#include "sort/sort_test_support.h"
#include "temporary_directory.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {
namespace {

// Holds records in a store with far less memory than they need. The parameter is the number of the four steps whose
// records are compressible.
class BucketStoreTest : public testing::TestWithParam<unsigned> {
 protected:
  static constexpr std::size_t kRecordSize = 50;
  static constexpr std::size_t kRecordCount = 60'000;
  static constexpr std::uint32_t kStepCount = 4;
  static constexpr std::uint32_t kRangeCount = 8;
  static constexpr BucketStoreSettings kSettings{.step_count = kStepCount,
                                                 .page_bytes = 8 * kKiB,
                                                 .page_count = 80,
                                                 .segment_page_count = 5,
                                                 .queued_page_count = 10,
                                                 .lane_count = 2,
                                                 .compression = CompressionMode::kAlways};

  BucketStoreTest() {
    spiller_.spawn("spill",
                   [this](const std::stop_token& stop) { store_->run(std::make_shared<MemoryArena>(kMiB), stop); });
    store_->wait_for_memory({});
  }

  std::filesystem::path get_emulation_path() const { return directory_.get_path() / "emulation"; }

  io::DiskOptions make_disk_options() const {
    io::write_disk_emulation(get_emulation_path(), {});
    return {directory_.get_path(), get_emulation_path()};
  }

  ByteVector make_records() {
    ByteVector records = draw_records(random_, kRecordSize, kRecordCount, 300, 256);
    for (std::size_t offset = 0; offset < records.size(); offset += kRecordSize) {
      const bool is_compressible = std::to_integer<unsigned>(records[offset]) / 8 % kStepCount < GetParam();
      for (std::size_t index = 1; index < kRecordSize; ++index)
        records[offset + index] = static_cast<std::byte>(is_compressible && index > 20 ? 0 : random_());
    }
    return records;
  }

  static std::string make_bound(unsigned first_byte) {
    return first_byte % 256 == 0 ? "" : std::string(1, static_cast<char>(first_byte));
  }

  // Each bucket has 8 values of the first byte.
  static std::vector<Bucket> make_buckets() {
    std::vector<Bucket> buckets;
    for (std::uint32_t index = 0; index < kRangeCount * kStepCount; ++index)
      buckets.push_back({make_key_range(make_bound(8 * index), make_bound(8 * index + 8)), index % kStepCount});
    return buckets;
  }

  BucketContents write_records() {
    store_->expect_bytes(tagged_.size());
    BucketWriter writer(*store_, layout_, {});
    ThreadGroup threads;
    for (std::size_t lane = 0; lane < kSettings.lane_count; ++lane) {
      threads.spawn("add", [&, lane](const std::stop_token& /*stop*/) {
        writer.add_records(lane, Bytes(tagged_).subspan(lane * tagged_.size() / 2, tagged_.size() / 2));
      });
    }
    threads.join();
    return writer.finish();
  }

  // Returns the ordinals that a merge round would send for `range`, ascending, and checks their records.
  std::vector<std::uint64_t> read_ordinals(const BucketContents& contents, const pb::KeyRange& range) {
    KeyRangeMessages ranges;
    *ranges.Add() = range;
    const RangeTable table(format_, ranges);
    std::vector<std::uint64_t> ordinals;
    Partitioner partitioner(
        1, [this] { return arena_->allocate(kIoAlignment); },
        [&](std::uint32_t /*member_index*/, const Buffer& page) {
          for (Bytes rest = page.get_bytes(); !rest.empty(); rest = rest.subspan(format_.get_tagged_size())) {
            ordinals.push_back(record::load_ordinal(&rest[kRecordSize]));
            EXPECT_TRUE(std::ranges::equal(rest.first(kRecordSize),
                                           Bytes(records_).subspan(ordinals.back() * kRecordSize, kRecordSize)));
          }
        });
    for (const SegmentRead& read :
         list_segment_reads(*store_, layout_, contents, ranges, /*max_bytes=*/20 * kKiB, /*max_gap_bytes=*/4 * kKiB)) {
      const std::shared_ptr<const Buffer> buffer = read.pages ? nullptr : read_frames(read);
      EXPECT_LE(read.get_bytes(),
                read.end_frame_index - read.first_frame_index > 1 ? 20 * kKiB : kSettings.get_min_read_bytes());
      store_->visit_frames(read, buffer.get(), [&](const StoredFrame& frame) {
        const Bytes records = record::FrameCodec::get_thread_instance().decode_frame(
            frame.bytes, format_.get_tagged_size(), frame.record_count);
        if (frame.slot && !contents.dropped_slices &&
            layout_.find_bucket_owner(read.segment->get_step(), *frame.slot, ranges)) {
          EXPECT_EQ(partitioner.add_tagged_records(table, records), frame.record_count);
          return;
        }
        partitioner.add_tagged_records(table, records, contents.dropped_slices ? &*contents.dropped_slices : nullptr);
      });
    }
    partitioner.flush();
    std::ranges::sort(ordinals);
    return ordinals;
  }

  std::shared_ptr<const Buffer> read_frames(const SegmentRead& read) {
    auto buffer = std::make_shared<const Buffer>(arena_->allocate(read.get_bytes()));
    const io::DiskFuture future;
    store_->submit_read(read, buffer, {}, future.make_callback());
    future.wait();
    read_bytes_ += read.get_bytes();
    return buffer;
  }

  std::vector<std::uint64_t> list_expected_ordinals(const pb::KeyRange& range) const {
    std::vector<std::uint64_t> ordinals;
    for (std::uint64_t ordinal = 0; ordinal < kRecordCount; ++ordinal) {
      const std::string key = format_.encode(&records_[ordinal * kRecordSize], ordinal);
      if (key >= range.lower() && is_below_upper_bound(key, range)) ordinals.push_back(ordinal);
    }
    return ordinals;
  }

  Random random_{1};
  const record::SortKeyFormat format_{kRecordSize, {{.offset = 0, .length = 10}}};
  const ByteVector records_ = make_records();
  const ByteVector tagged_ = tag_records(Bytes(records_), kRecordSize);
  const BucketLayout layout_{format_, make_buckets(), kStepCount};
  TemporaryDirectory directory_;
  io::DiskSet disks_{{make_disk_options(), make_disk_options()}};
  const std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kMiB);
  const std::shared_ptr<BucketStore> store_ = std::make_shared<BucketStore>(format_, disks_, kSettings);
  std::size_t read_bytes_ = 0;
  ThreadGroup spiller_;
};

TEST_P(BucketStoreTest, AnyKeyRangeReturnsExactlyItsRecords) {
  const BucketContents contents = write_records();
  EXPECT_GT(store_->get_spilled_bytes(), tagged_.size() / (GetParam() == 0 ? 2 : 6));
  if (GetParam() == kStepCount) {
    EXPECT_LT(store_->get_spilled_bytes(), tagged_.size() / 2);
  }
  for (int trial = 0; trial < 20; ++trial) {
    const unsigned lower = draw_between(random_, 0, 255);
    const pb::KeyRange range = make_key_range(make_bound(lower), make_bound(draw_between(random_, lower + 1, 256)));
    ASSERT_EQ(read_ordinals(contents, range), list_expected_ordinals(range)) << trial;
  }
  const std::vector<Bucket> buckets = make_buckets();
  for (std::size_t index = 0; index < buckets.size(); ++index)
    EXPECT_EQ(contents.record_counts[index], list_expected_ordinals(buckets[index].range).size()) << index;
}

TEST_P(BucketStoreTest, RangeOfOneMemberReadsOnlyAPartOfEachSegment) {
  const BucketContents contents = write_records();
  read_ordinals(contents, make_key_range(make_bound(64), make_bound(96)));
  EXPECT_LT(read_bytes_, tagged_.size() / 2);
}

TEST_P(BucketStoreTest, RecordsOfDroppedSlicesAreNotSent) {
  BucketContents contents = write_records();
  pb::SliceLayout layout;
  layout.set_record_count(kRecordCount);
  layout.set_slice_record_count(1000);
  contents.dropped_slices.emplace(SliceMap(layout), std::vector<std::uint32_t>{1, 4});
  std::vector<std::uint64_t> expected_ordinals = list_expected_ordinals({});
  std::erase_if(expected_ordinals, [](std::uint64_t ordinal) { return ordinal / 1000 == 1 || ordinal / 1000 == 4; });
  EXPECT_EQ(read_ordinals(contents, {}), expected_ordinals);
}

TEST_P(BucketStoreTest, LaterRoundDisplacesTheSegmentsOfAnEarlierOne) {
  const BucketContents first = write_records();
  const BucketContents second = write_records();
  EXPECT_EQ(read_ordinals(first, {}), list_expected_ordinals({}));
  EXPECT_EQ(read_ordinals(second, {}), list_expected_ordinals({}));
}

TEST_P(BucketStoreTest, ChangedFrameFailsItsChecksum) {
  const BucketContents contents = write_records();
  KeyRangeMessages all_keys;
  all_keys.Add();
  const std::vector<SegmentRead> reads = list_segment_reads(*store_, layout_, contents, all_keys, 1, 0);
  const auto read = std::ranges::find_if(reads, [](const SegmentRead& candidate) { return !candidate.pages; });
  ASSERT_NE(read, reads.end());
  const std::shared_ptr<const Buffer> buffer = read_frames(*read);
  buffer->data()[17] ^= std::byte{1};
  EXPECT_THROW(store_->visit_frames(*read, buffer.get(), [](const StoredFrame& /*frame*/) {}), CorruptionError);
}

TEST_P(BucketStoreTest, FailedDisksFailTheWriterInsteadOfBlockingIt) {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) disks_.get_disk(index).mark_failed("injected");
  EXPECT_THROW(write_records(), io::DiskFailedError);
}

TEST_P(BucketStoreTest, FrameHasAnOwnerOnlyIfOneRangeContainsItsBucket) {
  KeyRangeMessages ranges;
  *ranges.Add() = make_key_range(make_bound(8), make_bound(20), 3);
  *ranges.Add() = make_key_range(make_bound(20), "", 5);
  EXPECT_EQ(layout_.find_bucket_owner(/*step=*/0, /*slot=*/0, ranges), std::nullopt);
  EXPECT_EQ(layout_.find_bucket_owner(/*step=*/1, /*slot=*/0, ranges), 3);
  EXPECT_EQ(layout_.find_bucket_owner(/*step=*/2, /*slot=*/0, ranges), std::nullopt);
  EXPECT_EQ(layout_.find_bucket_owner(/*step=*/3, /*slot=*/kRangeCount - 1, ranges), 5);
  ranges.RemoveLast();
  EXPECT_EQ(layout_.find_bucket_owner(/*step=*/3, /*slot=*/kRangeCount - 1, ranges), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(CompressibleStepCounts, BucketStoreTest, testing::Values(0, 2, 4));

// The steps fill in turn, and four fifths of the segments are spilled from the start. Even seeds choose the disks in
// turn too, which would put each step on one disk.
TEST(SpillBalanceTest, EachDiskGetsTheSamePartOfEveryStep) {
  constexpr std::size_t kStepCount = 96;
  constexpr std::size_t kDiskCount = 4;
  constexpr std::size_t kSegmentsPerStep = 20;
  for (unsigned seed = 0; seed < 20; ++seed) {
    Random random(seed);
    SpillBalance balance(kStepCount, kDiskCount);
    std::vector<std::size_t> resident_steps;
    std::vector counts_by_disk(kDiskCount, std::vector<int>(kStepCount));
    for (std::size_t index = 0, spilled_count = 0; index < kStepCount * kSegmentsPerStep; ++index) {
      balance.add_stored_pages(resident_steps.emplace_back(index % kStepCount), 1);
      if (index % 5 == 0) continue;
      const std::size_t disk_index = (seed % 2 == 0 ? spilled_count++ : random()) % kDiskCount;
      const std::size_t step = balance.choose_step(resident_steps, disk_index);
      resident_steps.erase(std::ranges::find(resident_steps, step));
      balance.add_spilled_pages(step, disk_index, 1);
      ++counts_by_disk[disk_index][step];
    }
    for (const std::vector<int>& counts : counts_by_disk)
      EXPECT_LE(std::ranges::max(counts) - std::ranges::min(counts), 2) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace pipesort::sort
