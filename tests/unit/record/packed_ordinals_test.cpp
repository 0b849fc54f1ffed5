#include "record/packed_ordinals.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "record/frames/page_compression.h"
#include "record/sort_key.h"
#include "util/concurrency/memory_arena.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

class PackedOrdinalsTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacity = 32 * kKiB;

  // Returns random records of two chunks, the second of which has the lower ordinals. Ordinals within a chunk differ by
  // up to `max_gap`.
  Buffer make_page(const PageFormat& format, std::size_t record_count, std::uint64_t max_gap) {
    Buffer page = arena_->allocate(kCapacity);
    page.resize(record_count * format.record_size + format.trailer_size);
    std::ranges::generate(page.get_bytes(), [this] { return static_cast<std::byte>(random_()); });
    std::uint64_t ordinal = std::uint64_t{1} << 47;
    for (std::size_t index = 0; index < record_count; ++index) {
      ordinal = (index == record_count / 2 ? 0 : ordinal) + 1 + random_() % max_gap;
      store_ordinal(page.data() + (index + 1) * format.record_size - kOrdinalSize, ordinal);
    }
    return page;
  }

  // Passes `page` through a compressor whose senders wait for a full network, and that has probed random records.
  void prepare_page(const PageFormat& format, Buffer& page) {
    PageCompressor compressor(format, /*network_bytes_per_second=*/1);
    const Clock::time_point now = Clock::now();
    for (int count = 0; count < 2; ++count) {
      compressor.record_wait(1);
      Buffer probe = make_page(format, (kCapacity - format.trailer_size) / format.record_size, std::uint64_t{1} << 48);
      compressor.prepare_page(probe, now);
    }
    compressor.record_wait(1);
    compressor.prepare_page(page, now);
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.

 private:
  const std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kMiB);
};

TEST_F(PackedOrdinalsTest, PagesOfEverySizeAreRestoredWithTheirTrailer) {
  int packed_count = 0;
  for (const PageFormat format : {PageFormat{7, 0}, PageFormat{14, 92}, PageFormat{106, 92}}) {
    for (std::size_t record_count = 0; record_count <= 100; ++record_count) {
      Buffer page = make_page(format, record_count, std::uint64_t{1} << record_count % 25);
      const std::vector expected(page.data(), page.data() + page.size());
      prepare_page(format, page);
      packed_count += page.size() < expected.size() ? 1 : 0;
      decompress_page(format, page);
      ASSERT_TRUE(std::ranges::equal(page.get_bytes(), expected)) << "record_count=" << record_count;
    }
  }
  EXPECT_GT(packed_count, 200);
}

TEST_F(PackedOrdinalsTest, OrdinalOfAPageForOneOfEightGroupsTakesOneByte) {
  constexpr PageFormat kFormat{106, 92};
  Buffer page = make_page(kFormat, 300, /*max_gap=*/16);
  prepare_page(kFormat, page);
  EXPECT_LE(page.size(), 300 * 101 + 92 + 20);
}

TEST_F(PackedOrdinalsTest, UnrelatedOrdinalsStayAsTheyAre) {
  Buffer page = make_page({106, 0}, 300, /*max_gap=*/std::uint64_t{1} << 40);
  const std::vector expected(page.data(), page.data() + page.size());
  EXPECT_EQ(pack_ordinals(page.get_bytes(), 106, /*min_saved_bytes=*/0), std::nullopt);
  EXPECT_TRUE(std::ranges::equal(page.get_bytes(), expected));
}

TEST_F(PackedOrdinalsTest, MutatedPageIsAnErrorOrStaysWithinItsCapacity) {
  constexpr PageFormat kFormat{14, 4};
  int error_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    Buffer page = make_page(kFormat, 20, /*max_gap=*/1000);
    prepare_page(kFormat, page);
    page.data()[page.size() - 1 - random_() % 16] = static_cast<std::byte>(random_());
    try {
      decompress_page(kFormat, page);
      ASSERT_LE(page.size(), kCapacity) << trial;
      ASSERT_EQ(page.size() % kFormat.record_size, kFormat.trailer_size) << trial;
    } catch (const CorruptionError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 100);
}

}  // namespace
}  // namespace pipesort::record
