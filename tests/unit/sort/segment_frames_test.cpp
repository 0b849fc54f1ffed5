#include "sort/buckets/segment_frames.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sort/sort_test_support.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::sort {
namespace {

// Returns records in stretches of random and of nearly constant ones.
ByteVector draw_mixed_records(Random& random, std::size_t record_size, std::size_t record_count) {
  ByteVector records(record_size * record_count);
  for (std::size_t offset = 0; offset < records.size();) {
    const std::size_t end_offset = std::min<std::size_t>(records.size(), offset + draw_between(random, 1, 200'000));
    const unsigned mask = random() % 3 == 0 ? 0xff : 1;
    for (; offset < end_offset; ++offset) records[offset] = static_cast<std::byte>(random() & mask);
  }
  return records;
}

std::vector<Buffer> copy_to_pages(Bytes records, std::size_t record_size, std::size_t page_bytes, MemoryArena& arena) {
  std::vector<Buffer> pages;
  while (!records.empty()) {
    Buffer& page = pages.emplace_back(arena.allocate(page_bytes));
    page.resize(std::min(records.size(), round_down(page_bytes, record_size)));
    std::ranges::copy(records.first(page.size()), page.data());
    records = records.subspan(page.size());
  }
  return pages;
}

TEST(SegmentPackerTest, FramesOfAnyShapeDecodeToTheRecordsInOrder) {
  const auto arena = std::make_shared<MemoryArena>(8 * kMiB);
  std::size_t plain_size = 0;
  std::size_t stored_size = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const std::size_t record_size = draw_between(random, 7, seed % 4 == 0 ? 70'000 : 300);
    const std::size_t page_bytes =
        round_up(record_size, kIoAlignment) + kIoAlignment * draw_between(random, 0, seed % 2 == 0 ? 3 : 60);
    const ByteVector records =
        draw_mixed_records(random, record_size, draw_between(random, 1, 1'000'000 / record_size));
    std::vector<Buffer> pages = copy_to_pages(records, record_size, page_bytes, *arena);
    SegmentPacker packer(record_size, page_bytes, CompressionMode::kAlways);
    ByteVector decoded;
    ByteVector scratch;
    for (const SegmentFrame& frame : packer.pack_pages(pages, /*disk_bytes_per_second=*/1)) {
      ASSERT_LE(frame.offset + frame.size, pages.size() * page_bytes) << seed;
      const Bytes frame_records = record::FrameCodec::get_thread_instance().decode_frame(
          gather_frame(pages, page_bytes, frame, scratch), record_size,
          frame.end_record - decoded.size() / record_size);
      ASSERT_LE(frame_records.size(), std::max(record_size, kMaxSegmentFrameBytes)) << seed;
      decoded.insert(decoded.end(), frame_records.begin(), frame_records.end());
    }
    ASSERT_EQ(decoded, records) << seed;
    plain_size += records.size();
    stored_size += pages.size() * page_bytes;
  }
  EXPECT_LT(stored_size, plain_size * 9 / 10);
}

TEST(SegmentPackerTest, RecordsStayPlainIfCompressionWouldBeSlowerThanTheDisks) {
  const auto arena = std::make_shared<MemoryArena>(8 * kMiB);
  const ByteVector records(4'000'000);
  for (const double disk_bytes_per_second : {1.0, 1e18}) {
    std::vector<Buffer> pages = copy_to_pages(records, 100, 64 * kKiB, *arena);
    const std::size_t plain_page_count = pages.size();
    SegmentPacker(100, 64 * kKiB, CompressionMode::kAuto).pack_pages(pages, disk_bytes_per_second);
    EXPECT_EQ(pages.size() == plain_page_count, disk_bytes_per_second > 1);
  }
}

}  // namespace
}  // namespace pipesort::sort
