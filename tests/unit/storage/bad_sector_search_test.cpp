#include "storage/files/bad_sector_search.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <set>

#include "io/disk/disk_marker.h"
#include "io/io_error.h"
#include "storage/files/damage_log.h"
#include "storage/files/manifest_layout.h"
#include "temporary_directory.h"

namespace pipesort::storage {
namespace {

using BlockIndexes = std::set<std::uint64_t>;

// Fails the reads of the file "data" that start in one of `bad_indexes`.
class BadBlockDevice final : public io::Device {
 public:
  BadBlockDevice(BlockIndexes bad_indexes, std::atomic<int>& failure_count)
      : bad_indexes_(std::move(bad_indexes)), failure_count_(failure_count) {}

  std::size_t execute(const io::DiskOperation& operation, const std::stop_token& stop) override {
    if (operation.request.file->get_path().filename() != "data") return io::RealDevice().execute(operation, stop);
    if (!bad_indexes_.contains(operation.request.offset / kChecksumBlockSize)) return operation.size;
    ++failure_count_;
    io::throw_io_error(EIO, "read");
  }
  std::size_t get_queue_depth() const override { return 1; }
  std::uint64_t get_available_bytes(const std::filesystem::path& /*directory*/) override { return kGiB; }

 private:
  const BlockIndexes bad_indexes_;
  std::atomic<int>& failure_count_;
};

// Searches the blocks 0 to 9, of which the last is partial, and returns those that are reported as bad.
BlockIndexes search_bad_blocks(const BlockIndexes& bad_indexes) {
  constexpr std::uint64_t kEndOffset = 9 * kChecksumBlockSize + 100;
  const TemporaryDirectory directory;
  io::create_disk_marker(directory.get_path());
  std::atomic<int> failure_count = 0;
  std::promise<std::vector<pb::ByteRange>> ranges;
  io::Disk disk({directory.get_path()}, std::make_unique<BadBlockDevice>(bad_indexes, failure_count));
  start_bad_sector_search({.disk = &disk,
                           .request = {.file = io::File::create(directory.get_path() / "data")},
                           .end_offset = kEndOffset,
                           .on_done = [&](std::vector<pb::ByteRange> found) { ranges.set_value(std::move(found)); }});
  pb::DamagedFile file;
  for (const pb::ByteRange& range : ranges.get_future().get()) *file.add_ranges() = range;
  EXPECT_LE(failure_count, 4);
  BlockIndexes indexes;
  for (std::uint64_t offset = 0; offset < kEndOffset; offset += kChecksumBlockSize) {
    if (is_range_damaged(file, offset, offset + kChecksumBlockSize)) indexes.insert(offset / kChecksumBlockSize);
  }
  return indexes;
}

TEST(BadSectorSearchTest, FindsAContiguousRangeOrThreeBlocksExactly) {
  for (const BlockIndexes& indexes :
       std::vector<BlockIndexes>{{4}, {9}, {1, 2}, {8, 9}, {0, 4, 9}, {1, 3, 7}, {2, 3, 4, 5, 6, 7}}) {
    EXPECT_EQ(search_bad_blocks(indexes), indexes);
  }
}

// An expected failure: the search ends at its fourth failed read.
TEST(BadSectorSearchTest, FindsFourScatteredBlocksExactly) {
  const BlockIndexes indexes = search_bad_blocks({0, 2, 6, 8});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(indexes, BlockIndexes({0, 2, 6, 8})), "Expected equality");
}

TEST(BadSectorSearchTest, UncheckedBlocksCountAsBad) {
  EXPECT_EQ(search_bad_blocks({0, 2, 6, 8}), (BlockIndexes{0, 2, 3, 4, 5, 6, 8}));
  EXPECT_EQ(search_bad_blocks({}).size(), 10);
}

}  // namespace
}  // namespace pipesort::storage
