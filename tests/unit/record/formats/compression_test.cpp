#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <zlib.h>
#include <zstd.h>

#include <random>

#include "record/formats/compressor.h"
#include "record/formats/decompressor.h"
#include "record/formats/file_encoding.h"
#include "record/formats/source_helpers.h"
#include "record/input_validation.h"

namespace pipesort::record {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string generate_text(std::size_t size, int alphabet_size = 7) {
  std::mt19937 random(size);
  std::string text(size, '\0');
  for (char& character : text) character = static_cast<char>('a' + random() % alphabet_size);
  return text;
}

std::string decompress_text(pb::Compression compression, std::string_view bytes, std::size_t read_size = 70'001,
                            WindowReserver reserve_window = {}) {
  MemorySource input(std::as_bytes(std::span(bytes)));
  return read_all(*create_decompressor(compression, "input x", input, std::move(reserve_window)), read_size);
}

// With all optional fields in the header.
std::string compress_with_zlib(std::string text, std::string name) {
  z_stream stream{};
  deflateInit2(&stream, Z_BEST_COMPRESSION, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY);
  auto* const name_bytes = reinterpret_cast<Bytef*>(name.data());
  gz_header header{.extra = name_bytes, .extra_len = 1, .name = name_bytes, .comment = name_bytes, .hcrc = 1};
  deflateSetHeader(&stream, &header);
  std::string bytes(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_out = bytes.size();
  EXPECT_EQ(deflate(&stream, Z_FINISH), Z_STREAM_END);
  bytes.resize(stream.total_out);
  deflateEnd(&stream);
  return bytes;
}

class CompressionTest : public testing::TestWithParam<pb::Compression> {};
INSTANTIATE_TEST_SUITE_P(, CompressionTest, testing::Values(pb::gzip, pb::zstd));

TEST_P(CompressionTest, RoundTripsAnySizeWithAnyThreadCount) {
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, kMiB, 3 * kMiB + 17}) {
    for (const int alphabet_size : {7, 256}) {
      const std::string text = generate_text(size, alphabet_size);
      for (const std::size_t thread_count : {1, 3})
        EXPECT_TRUE(decompress_text(GetParam(), compress_text(GetParam(), text, thread_count)) == text) << size;
    }
  }
}

TEST_P(CompressionTest, ReadsAllMembers) {
  std::string text;
  std::string bytes;
  for (std::size_t index = 0; index < 1500; ++index) {
    const std::string member = generate_text(index % 700, 200);
    text += member;
    bytes += compress_text(GetParam(), member);
  }
  EXPECT_TRUE(decompress_text(GetParam(), bytes) == text);
  EXPECT_TRUE(decompress_text(GetParam(), bytes, /*read_size=*/7) == text);
}

TEST_P(CompressionTest, RefusesEachTruncation) {
  const std::string member = compress_text(GetParam(), generate_text(600));
  const std::string bytes = member + member;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    if (size == member.size()) continue;
    EXPECT_THAT([&] { decompress_text(GetParam(), bytes.substr(0, size)); },
                ThrowsMessage<InvalidRecordError>(HasSubstr("input x is truncated")))
        << size;
  }
}

TEST_P(CompressionTest, NoFlippedBitChangesTheResult) {
  const std::string text = generate_text(600);
  const std::string bytes = compress_text(GetParam(), text);
  std::size_t refusal_count = 0;
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string changed = bytes;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    try {
      EXPECT_EQ(decompress_text(GetParam(), changed, /*read_size=*/1000), text) << bit;
    } catch (const InvalidRecordError&) {
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 7 * bytes.size());
}

TEST_P(CompressionTest, RefusesOtherData) {
  EXPECT_THAT([&] { decompress_text(GetParam(), generate_text(100)); },
              ThrowsMessage<InvalidRecordError>(HasSubstr("is not in the expected format")));
  EXPECT_THAT([&] { decompress_text(GetParam(), compress_text(GetParam(), "a") + std::string("\0\0\0\0\0text", 9)); },
              ThrowsMessage<InvalidRecordError>(HasSubstr("other data follows")));
}

TEST(GzipTest, ReadsHeadersThatSpanBuffersAndIgnoresPadding) {
  const std::string text = generate_text(5000);
  const std::string bytes = compress_with_zlib(text, generate_text(300'000)) + compress_with_zlib(text, "b");
  EXPECT_EQ(decompress_text(pb::gzip, bytes + std::string(600'000, '\0')), text + text);
}

TEST(ZstdTest, SkipsSkippableFramesAndReservesOnlyLargerWindows) {
  const std::string skippable_frame("\x50\x2A\x4D\x18\x02\0\0\0ab", 10);
  std::string bytes = skippable_frame;
  for (const std::size_t size : {1000, 500, 2000}) {
    const std::string text(size, 'a');
    std::string frame(ZSTD_compressBound(size), '\0');
    frame.resize(ZSTD_compress(frame.data(), frame.size(), text.data(), size, 1));
    bytes += frame + skippable_frame;
  }
  std::vector<std::size_t> windows;
  const auto reserve_window = [&](std::size_t size, const std::stop_token&) {
    return windows.push_back(size), nullptr;
  };
  EXPECT_EQ(decompress_text(pb::zstd, bytes, /*read_size=*/100, reserve_window), std::string(3500, 'a'));
  EXPECT_THAT(windows, testing::ElementsAre(0, 1000, 2000));
}

TEST(FileEncodingTest, FollowsTheExtensionsUnlessAFormatIsGiven) {
  EXPECT_EQ(choose_file_encoding("a.CSV.Gz"), (FileEncoding{pb::csv, pb::gzip}));
  EXPECT_EQ(choose_file_encoding("a.csv.zst", pb::records), (FileEncoding{pb::records, pb::zstd}));
  EXPECT_TRUE(choose_file_encoding("a.gz/part-0").is_plain());
  EXPECT_TRUE(choose_input_encoding("a.csv", pb::by_extension, /*has_schema=*/false).is_plain());
  EXPECT_THROW(choose_input_encoding("a", pb::csv, /*has_schema=*/false), InvalidInputError);
  for (const char* name : {"a.snappy.parquet", "a.parquet.gzip", "a.parquet.snappy"})
    EXPECT_EQ(choose_input_encoding(name, pb::by_extension, /*has_schema=*/false), FileEncoding{pb::parquet});
  EXPECT_EQ(get_file_extensions({pb::csv, pb::zstd}), ".csv.zst");
}

}  // namespace
}  // namespace pipesort::record
