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

TEST_F(BlockChecksumsTest, IgnoresKnownCrcsAfterAPartialBlock) {
  const std::vector<std::optional<std::uint32_t>> known_crcs = {
      compute_crc32(Bytes(bytes_).subspan(100, kChecksumBlockSize))};
  extend_checksums(checksums_, Bytes(bytes_).first(100));
  extend_checksums(checksums_, Bytes(bytes_).subspan(100), known_crcs);
  EXPECT_NO_THROW(verify_blocks(checksums_, 0, bytes_));
}

}  // namespace
}  // namespace pipesort::storage
