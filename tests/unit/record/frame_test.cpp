#include <gmock/gmock.h>

#include <algorithm>
#include <bit>
#include <random>

#include "record/frames/frame_codec.h"
#include "record/frames/frame_index.h"
#include "record/generator.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

constexpr FrameEncoding kFrameEncodings[] = {FrameEncoding::kRows, FrameEncoding::kColumns,
                                             FrameEncoding::kPackedColumns};

std::vector<std::byte> encode_copy(Bytes records, std::size_t record_size, FrameEncoding encoding) {
  const Bytes stored = FrameCodec::get_thread_instance().encode_frame(records, record_size, encoding);
  return {stored.begin(), stored.end()};
}

TEST(FrameCodecTest, FramesOfAllShapesDecodeToTheirRecords) {
  FrameCodec codec;
  for (const char* distribution : {"transactions", "transactions-encrypted", "uniform", "all-zero"}) {
    for (const std::size_t record_size : {1, 7, 16, 100, 1001, 20'000, 1 << 20}) {
      const std::uint64_t max_count = choose_frame_record_count(record_size);
      for (const std::uint64_t record_count : {std::uint64_t{1}, max_count / 3 + 1, max_count}) {
        const std::vector<std::byte> records = generate_records({distribution, record_size, record_count});
        for (const FrameEncoding encoding : kFrameEncodings) {
          const std::vector<std::byte> stored = encode_copy(records, record_size, encoding);
          EXPECT_LE(stored.size(), records.size());
          EXPECT_TRUE(std::ranges::equal(codec.decode_frame(stored, record_size, record_count), records))
              << distribution << " record_size=" << record_size << " record_count=" << record_count;
        }
      }
    }
  }
}

TEST(FrameCodecTest, IncompressibleFrameIsItsRecords) {
  const std::vector<std::byte> records = generate_records({"uniform", 100, 512});
  for (const FrameEncoding encoding : kFrameEncodings) EXPECT_EQ(encode_copy(records, 100, encoding), records);
}

TEST(FrameCodecTest, PackingSuitsCodesColumnsSuitSkewedValuesAndRowsSuitRepeatedValues) {
  FrameCodec codec;
  std::vector<std::byte> records(512 * 100);
  RecordGenerator({"transactions", 100, 10'000'000}).generate(0, records);
  EXPECT_EQ(codec.choose_encoding(records, 100), FrameEncoding::kPackedColumns);
  for (const FrameEncoding encoding : {FrameEncoding::kColumns, FrameEncoding::kPackedColumns})
    EXPECT_LT(encode_copy(records, 100, encoding).size(), records.size() * 42 / 100);

  std::mt19937_64 random(1);
  for (std::size_t offset = 0; offset < records.size(); ++offset)
    records[offset] = static_cast<std::byte>(offset % 10 == 0 ? random() : std::countr_zero(random()));
  EXPECT_EQ(codec.choose_encoding(records, 100), FrameEncoding::kColumns);

  const std::vector<std::byte> values = generate_records({"uniform", 100, 30});
  for (std::size_t offset = 0; offset < records.size(); offset += 100)
    std::copy_n(&values[random() % 30 * 100], 100, &records[offset]);
  EXPECT_EQ(codec.choose_encoding(records, 100), FrameEncoding::kRows);
}

TEST(FrameCodecTest, TruncatedFrameOrAnotherRecordCountIsAnError) {
  FrameCodec codec;
  const std::vector<std::byte> records = generate_records({"transactions", 100, 512});
  for (const FrameEncoding encoding : kFrameEncodings) {
    std::vector<std::byte> stored = encode_copy(records, 100, encoding);
    for (std::size_t size = 0; size < stored.size(); size += 1 + size / 8) {
      EXPECT_THROW(codec.decode_frame(Bytes(stored).first(size), 100, 512), CorruptionError) << "size=" << size;
    }
    for (const std::size_t record_count : {511, 513})
      EXPECT_THROW(codec.decode_frame(stored, 100, record_count), CorruptionError);
    stored[0] = std::byte{4};
    EXPECT_THROW(codec.decode_frame(stored, 100, 512), CorruptionError);
  }
}

TEST(FrameIndexTest, ShapeCannotStateLargeFramesOrAnImpossibleSize) {
  EXPECT_NO_THROW(FramedFileShape({100, 1000, 512, 100'028}).validate());
  for (const FramedFileShape& shape : std::vector<FramedFileShape>{{100, 1000, 0, 5000},
                                                                   {100, 1'000'000, 1'000'000, 5000},
                                                                   {100, 1000, 512, 29},
                                                                   {100, 1000, 512, 100'029},
                                                                   {100, UINT64_MAX, 1, 5000}}) {
    EXPECT_THROW(shape.validate(), CorruptionError);
  }
}

TEST(FrameIndexTest, OnlyTheSelectedRecordsOfAPlainFrameAreRead) {
  const FramedFileShape shape{100, 25, 10, 1800 + 36};
  const FrameIndex index =
      FrameIndex::parse_whole(shape, serialize_frame_index(std::vector<std::uint64_t>{0, 1000, 1300, 1800}));
  const FrameRange range = index.locate_records(7, 15);
  EXPECT_EQ(range.offset, 700);
  EXPECT_EQ(range.size, 300 + 300 + 200);
  EXPECT_EQ(index.locate_records(12, 1).size, 300);
}

TEST(FrameIndexTest, ChangedOrImpossibleOffsetsAreErrors) {
  const FramedFileShape shape{100, 20, 10, 1500 + 28};
  std::vector<std::byte> bytes = serialize_frame_index(std::vector<std::uint64_t>{0, 700, 1500});
  bytes[8] ^= std::byte{1};
  EXPECT_THROW(FrameIndex::parse_whole(shape, bytes), CorruptionError);
  for (const auto& offsets :
       std::vector<std::vector<std::uint64_t>>{{0, 1001, 1500}, {0, 700, 700}, {0, 700, 1501}, {900, 700, 1500}}) {
    EXPECT_THROW(FrameIndex::parse_whole(shape, serialize_frame_index(offsets)), CorruptionError);
  }
}

}  // namespace
}  // namespace pipesort::record
