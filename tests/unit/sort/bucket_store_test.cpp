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

// Holds random records in a store with far less memory than they need.
class BucketStoreTest : public testing::Test {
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
                                                 .lane_count = 2};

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
         list_segment_reads(*store_, layout_, contents, ranges, /*max_page_count=*/3, /*max_gap_page_count=*/1)) {
      const std::shared_ptr<const Buffer> buffer = read.pages ? nullptr : read_pages(read);
      store_->visit_pages(read, buffer.get(), [&](Bytes records) {
        partitioner.add_tagged_records(table, records, contents.dropped_slices ? &*contents.dropped_slices : nullptr);
      });
    }
    partitioner.flush();
    std::ranges::sort(ordinals);
    return ordinals;
  }

  std::shared_ptr<const Buffer> read_pages(const SegmentRead& read) {
    auto buffer = std::make_shared<const Buffer>(arena_->allocate(read.page_count * kSettings.page_bytes));
    const io::DiskFuture future;
    store_->submit_read(read, buffer, {}, future.make_callback());
    future.wait();
    read_page_count_ += read.page_count;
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
  const ByteVector records_ = draw_records(random_, kRecordSize, kRecordCount, 300, 256);
  const ByteVector tagged_ = tag_records(Bytes(records_), kRecordSize);
  const BucketLayout layout_{format_, make_buckets(), kStepCount};
  TemporaryDirectory directory_;
  io::DiskSet disks_{{make_disk_options(), make_disk_options()}};
  const std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kMiB);
  const std::shared_ptr<BucketStore> store_ = std::make_shared<BucketStore>(format_, disks_, kSettings);
  std::size_t read_page_count_ = 0;
  ThreadGroup spiller_;
};

TEST_F(BucketStoreTest, AnyKeyRangeReturnsExactlyItsRecords) {
  const BucketContents contents = write_records();
  EXPECT_GT(store_->get_spilled_bytes(), tagged_.size() / 2);
  for (int trial = 0; trial < 20; ++trial) {
    const unsigned lower = draw_between(random_, 0, 255);
    const pb::KeyRange range = make_key_range(make_bound(lower), make_bound(draw_between(random_, lower + 1, 256)));
    ASSERT_EQ(read_ordinals(contents, range), list_expected_ordinals(range)) << trial;
  }
  const std::vector<Bucket> buckets = make_buckets();
  for (std::size_t index = 0; index < buckets.size(); ++index)
    EXPECT_EQ(contents.record_counts[index], list_expected_ordinals(buckets[index].range).size()) << index;
}

TEST_F(BucketStoreTest, RangeOfOneMemberReadsOnlyAPartOfEachSegment) {
  const BucketContents contents = write_records();
  read_ordinals(contents, make_key_range(make_bound(64), make_bound(96)));
  EXPECT_LT(read_page_count_ * kSettings.page_bytes, tagged_.size() / 2);
}

TEST_F(BucketStoreTest, RecordsOfDroppedSlicesAreNotSent) {
  BucketContents contents = write_records();
  pb::SliceLayout layout;
  layout.set_record_count(kRecordCount);
  layout.set_extent_record_count(1000);
  layout.set_extents_per_slice(2);
  layout.set_slices_per_zone(3);
  contents.dropped_slices.emplace(SliceMap(layout), std::vector<std::uint32_t>{1});
  std::vector<std::uint64_t> expected_ordinals = list_expected_ordinals({});
  std::erase_if(expected_ordinals, [](std::uint64_t ordinal) { return ordinal / 1000 == 1 || ordinal / 1000 == 4; });
  EXPECT_EQ(read_ordinals(contents, {}), expected_ordinals);
}

TEST_F(BucketStoreTest, LaterRoundDisplacesTheSegmentsOfAnEarlierOne) {
  const BucketContents first = write_records();
  const BucketContents second = write_records();
  EXPECT_EQ(read_ordinals(first, {}), list_expected_ordinals({}));
  EXPECT_EQ(read_ordinals(second, {}), list_expected_ordinals({}));
}

TEST_F(BucketStoreTest, ChangedPageFailsItsChecksum) {
  const BucketContents contents = write_records();
  KeyRangeMessages all_keys;
  all_keys.Add();
  const std::vector<SegmentRead> reads = list_segment_reads(*store_, layout_, contents, all_keys, 1, 0);
  const auto read = std::ranges::find_if(reads, [](const SegmentRead& candidate) { return !candidate.pages; });
  ASSERT_NE(read, reads.end());
  const std::shared_ptr<const Buffer> buffer = read_pages(*read);
  buffer->data()[17] ^= std::byte{1};
  EXPECT_THROW(store_->visit_pages(*read, buffer.get(), [](Bytes /*records*/) {}), CorruptionError);
}

TEST_F(BucketStoreTest, FailedDisksFailTheWriterInsteadOfBlockingIt) {
  for (std::size_t index = 0; index < disks_.get_disk_count(); ++index) disks_.get_disk(index).mark_failed("injected");
  EXPECT_THROW(write_records(), io::DiskFailedError);
}

}  // namespace
}  // namespace pipesort::sort
