#include "sort/runs/deferred_run_store.h"

#include <gtest/gtest.h>

#include "record/generator.h"
#include "sort/sort_test_support.h"
#include "temporary_directory.h"

namespace pipesort::sort {
namespace {

class DeferredRunStoreTest : public testing::Test {
 protected:
  static constexpr std::size_t kPieceBytes = 2 * kIoAlignment;
  static constexpr std::size_t kBufferCount = 3;

  // Returns the run, and its tagged records in order.
  std::pair<pb::DeferredRun, ByteVector> write_run(std::uint64_t record_count) {
    const ByteVector tagged = tag_records(
        record::generate_records({.record_count = record_count, .seed = record_count}), format_.get_record_size());
    RecordSorter sorter(format_);
    sorter.add(tagged);
    return {store_.write_run(sorter.sort(), {}),
            sort_stably(tagged, record::SortKeyFormat(format_.get_tagged_size(), format_.get_fields()))};
  }

  ByteVector read_run(const pb::DeferredRun& run) {
    ByteVector records;
    for (std::uint64_t index = 0; index < run.piece_count(); ++index) {
      const Buffer piece = store_.read_piece(run.first_piece_index() + index, {});
      EXPECT_GT(piece.size(), 0);
      EXPECT_EQ(piece.size() % format_.get_tagged_size(), 0);
      records.insert(records.end(), piece.data(), piece.data() + piece.size());
    }
    return records;
  }

  const TemporaryDirectory directory_;
  const record::SortKeyFormat format_{100, {{.offset = 0, .length = 10}}};
  io::DiskSet disks_{std::vector<io::DiskOptions>(2, {directory_.get_path()})};
  const std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kMiB);
  DeferredRunStore store_{format_, disks_, arena_, kPieceBytes, kBufferCount, {}};
};

TEST_F(DeferredRunStoreTest, ReturnsEachRunInPiecesOfWholeRecords) {
  // A full piece has 77 records.
  const std::array runs = {write_run(77), write_run(1), write_run(78), write_run(2000)};
  store_.finish_writes({});
  for (const auto& [run, expected_records] : runs) {
    EXPECT_EQ(run.record_count() * format_.get_tagged_size(), expected_records.size());
    EXPECT_TRUE(read_run(run) == expected_records) << "record_count=" << run.record_count();
  }
}

TEST_F(DeferredRunStoreTest, RejectsAnUnknownPiece) {
  const pb::DeferredRun run = write_run(200).first;
  store_.finish_writes({});
  EXPECT_THROW(store_.read_piece(run.piece_count(), {}), CorruptionError);
}

}  // namespace
}  // namespace pipesort::sort
