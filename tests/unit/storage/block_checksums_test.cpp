#include "storage/files/block_checksums.h"

#include <gtest/gtest.h>

#include "record/generator.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

class BlockChecksumsTest : public testing::Test {
 protected:
  // Three blocks and a partial one.
  const std::vector<std::byte> bytes_ = record::generate_records({.record_count = 2000});
  pb::ChecksumFile checksums_ = create_checksums(/*file_id=*/1);
};

TEST_F(BlockChecksumsTest, ComputesTheCrcsThatAreNotKnown) {
  const std::vector<std::optional<std::uint32_t>> known_crcs = {
      std::nullopt, compute_crc32(Bytes(bytes_).subspan(kChecksumBlockSize, kChecksumBlockSize))};
  extend_checksums(checksums_, bytes_, known_crcs);
  EXPECT_NO_THROW(verify_blocks(checksums_, 0, bytes_));
}

TEST_F(BlockChecksumsTest, DetectsBlockThatChangedAfterItsCrcWasComputed) {
  const std::vector<std::optional<std::uint32_t>> known_crcs = {compute_crc32(Bytes(bytes_).last(kChecksumBlockSize))};
  extend_checksums(checksums_, bytes_, known_crcs);
  EXPECT_THROW(verify_blocks(checksums_, 0, bytes_), CorruptionError);
}

TEST_F(BlockChecksumsTest, UsesKnownCrc32cValues) {
  DualCrc crc;
  crc.add_bytes(Bytes(bytes_).first(kChecksumBlockSize));
  const std::vector<std::optional<std::uint32_t>> known_crcs = {crc.crc32};
  const std::vector<std::uint32_t> crc32c_values = {crc.crc32c};
  const std::vector<std::byte> other_bytes(kChecksumBlockSize);
  extend_checksums(checksums_, other_bytes, {known_crcs, crc32c_values});
  verify_blocks(checksums_, 0, Bytes(bytes_).first(kChecksumBlockSize));
}

TEST_F(BlockChecksumsTest, IgnoresKnownCrcsAfterAPartialBlock) {
  const std::vector<std::optional<std::uint32_t>> known_crcs = {
      compute_crc32(Bytes(bytes_).subspan(100, kChecksumBlockSize))};
  extend_checksums(checksums_, Bytes(bytes_).first(100));
  extend_checksums(checksums_, Bytes(bytes_).subspan(100), known_crcs);
  EXPECT_NO_THROW(verify_blocks(checksums_, 0, bytes_));
}

TEST_F(BlockChecksumsTest, ReadsThePlainCrcOfVersionOne) {
  const std::string text = "123456789";
  extend_checksums(checksums_, std::as_bytes(std::span(text)));
  // The published check values of CRC-32 and CRC-32C.
  EXPECT_EQ(checksums_.block_crcs(0), 0xcbf43926 ^ 0xe3069283);
  checksums_.set_format_version(1);
  EXPECT_THROW(verify_blocks(checksums_, 0, std::as_bytes(std::span(text))), CorruptionError);
  checksums_.set_block_crcs(0, 0xcbf43926);
  const pb::ChecksumFile parsed = parse_checksums(serialize_checksums(checksums_).get_bytes(), /*file_id=*/1);
  EXPECT_NO_THROW(verify_blocks(parsed, 0, std::as_bytes(std::span(text))));
}

// Both CRCs are linear, so the result holds for any content, and for shorter blocks.
TEST_F(BlockChecksumsTest, NoFlippedBitChangesBothCrcsEqually) {
  std::vector<std::byte> block(kChecksumBlockSize);
  const std::uint32_t intact_crc = compute_dual_crc(block, compute_crc32(block));
  for (std::size_t bit_index = 0; bit_index < 8 * block.size(); ++bit_index) {
    block[bit_index / 8] = std::byte{1} << (bit_index % 8);
    ASSERT_NE(compute_dual_crc(block, compute_uncached_crc32(block)), intact_crc) << bit_index;
    block[bit_index / 8] = std::byte{0};
  }
}

}  // namespace
}  // namespace pipesort::storage
