#include "record/frames/page_compression.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "record/generator.h"
#include "util/concurrency/memory_arena.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

class PageCompressionTest : public testing::Test {
 protected:
  static constexpr std::size_t kPageCapacity = 16 * kKiB;
  static constexpr PageFormat kFormat{100, 52};
  static constexpr std::size_t kFullSize = 160 * 100 + 52;
  static constexpr double kNetworkBytesPerSecond = 100.0 * kFullSize;

  Buffer make_page(const PageFormat& format, std::size_t record_count,
                   const std::string& distribution = "transactions") const {
    Buffer page = arena_->allocate(kPageCapacity);
    page.resize(record_count * format.record_size + format.trailer_size);
    RecordGenerator({distribution, format.record_size, 1'000'000})
        .generate(0, page.get_bytes().first(record_count * format.record_size));
    RecordGenerator({"uniform", 1}).generate(0, page.get_bytes().last(format.trailer_size));
    return page;
  }

  // Offers 200 pages at a multiple of the network's rate, and returns how many are compressed.
  int count_compressed_pages(double load, bool has_waits, const std::string& distribution = "transactions") {
    int count = 0;
    for (int index = 0; index < 200; ++index) {
      now_ += std::chrono::duration_cast<Clock::duration>(Seconds(kFullSize / kNetworkBytesPerSecond / load));
      if (has_waits) compressor_.record_wait(1);
      Buffer page = make_page(kFormat, 160, distribution);
      compressor_.prepare_page(page, now_);
      count += page.size() < kFullSize ? 1 : 0;
    }
    return count;
  }

 private:
  const std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kMiB);
  PageCompressor compressor_{kFormat, kNetworkBytesPerSecond};
  Clock::time_point now_ = Clock::now();
};

TEST_F(PageCompressionTest, PagesOfEverySizeAreRestoredWithTheirTrailer) {
  int compressed_count = 0;
  for (const PageFormat format : {PageFormat{2, 0}, PageFormat{7, 52}, PageFormat{106, 0}, PageFormat{106, 52}}) {
    for (std::size_t record_count = 0; record_count <= 150; ++record_count) {
      const Buffer expected = make_page(format, record_count, "all-zero");
      Buffer page = make_page(format, record_count, "all-zero");
      compress_page(format, record_count % 2 == 0 ? FrameEncoding::kRows : FrameEncoding::kColumns, page);
      compressed_count += page.size() < expected.size() ? 1 : 0;
      decompress_page(format, page);
      ASSERT_TRUE(std::ranges::equal(page.get_bytes(), expected.get_bytes())) << "record_count=" << record_count;
    }
  }
  EXPECT_GT(compressed_count, 300);
}

TEST_F(PageCompressionTest, PageThatStatesMoreRecordsThanItsCapacityIsAnError) {
  Buffer page = make_page(kFormat, 160);
  compress_page(kFormat, FrameEncoding::kColumns, page);
  const auto padding_size = std::to_integer<std::size_t>(page.get_bytes().back());
  page.data()[page.size() - padding_size - kFormat.trailer_size - 6] = std::byte{0xff};
  EXPECT_THROW(decompress_page(kFormat, page), CorruptionError);
  page.resize(3);
  EXPECT_THROW(decompress_page(kFormat, page), CorruptionError);
}

TEST_F(PageCompressionTest, PageOfSeveralFramesIsRestoredInTheirOrder) {
  constexpr PageFormat kFormatWithoutTrailer{100, 0};
  const Buffer expected = make_page(kFormatWithoutTrailer, 160);
  CompressedPageBuilder builder(kFormatWithoutTrailer, make_page(kFormatWithoutTrailer, 0));
  const auto try_add_records = [&](std::size_t first_index, std::size_t count) {
    const Bytes records = expected.get_bytes().subspan(first_index * 100, count * 100);
    return builder.try_add_frame(FrameCodec::get_thread_instance().encode_frame(records, 100, FrameEncoding::kColumns),
                                 count);
  };
  ASSERT_TRUE(try_add_records(0, 70));
  ASSERT_TRUE(try_add_records(70, 20));
  ASSERT_TRUE(try_add_records(90, 70));
  EXPECT_FALSE(try_add_records(0, 70));
  Buffer page = builder.finish();
  EXPECT_LT(page.size(), expected.size() * 2 / 3);
  decompress_page(kFormatWithoutTrailer, page);
  EXPECT_TRUE(std::ranges::equal(page.get_bytes(), expected.get_bytes()));
}

TEST_F(PageCompressionTest, MutatedPageIsAnErrorOrStaysWithinItsCapacity) {
  int error_count = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    Buffer page = make_page(kFormat, 160);
    compress_page(kFormat, seed % 2 == 0 ? FrameEncoding::kRows : FrameEncoding::kColumns, page);
    const std::uint64_t bits = mix_bits(seed);
    if (seed % 5 == 0) page.resize(1 + (bits >> 40) % page.size());
    // Half of the changes are near the footer.
    const std::size_t distance = (bits >> 8) % std::min(page.size(), seed % 4 < 2 ? 64 : page.size());
    page.data()[page.size() - 1 - distance] = static_cast<std::byte>(bits);
    try {
      decompress_page(kFormat, page);
      ASSERT_LE(page.size(), kPageCapacity) << seed;
      ASSERT_EQ(page.size() % kFormat.record_size, kFormat.trailer_size) << seed;
    } catch (const CorruptionError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 400);
}

TEST_F(PageCompressionTest, PagesAreCompressedOnlyIfSendersWaitAndTheNetworkIsBusy) {
  EXPECT_EQ(count_compressed_pages(/*load=*/0.6, /*has_waits=*/false), 0);
  EXPECT_EQ(count_compressed_pages(/*load=*/3, /*has_waits=*/false), 0);
  EXPECT_EQ(count_compressed_pages(/*load=*/3, /*has_waits=*/true), 200);
  count_compressed_pages(/*load=*/0.6, /*has_waits=*/true);
  EXPECT_EQ(count_compressed_pages(/*load=*/0.6, /*has_waits=*/true), 0);
}

TEST_F(PageCompressionTest, MostlyEmptyPageOfManyRecordsIsCompressed) {
  constexpr std::size_t kSize = 50'000;
  const auto arena = std::make_shared<MemoryArena>(2 * kMiB);
  PageCompressor compressor({100, 0}, kNetworkBytesPerSecond);
  compressor.record_wait(1);
  const Clock::time_point now = Clock::now();
  for (const bool is_network_busy : {false, true}) {
    Buffer page = arena->allocate(kMiB);
    page.resize(kSize);
    RecordGenerator({"transactions", 100, 1'000'000}).generate(0, page.get_bytes());
    compressor.prepare_page(page, now);
    EXPECT_EQ(page.size() < kSize * 2 / 3, is_network_busy);
  }
}

TEST_F(PageCompressionTest, CompressionStartsWhenTheRecordsBecomeCompressible) {
  EXPECT_EQ(count_compressed_pages(/*load=*/3, /*has_waits=*/true, "uniform"), 0);
  EXPECT_GE(count_compressed_pages(/*load=*/3, /*has_waits=*/true), 200 - kFramesPerEncodingChoice);
}

}  // namespace
}  // namespace pipesort::record
