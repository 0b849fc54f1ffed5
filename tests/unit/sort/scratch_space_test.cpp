#include "sort/runs/scratch_space.h"

#include <gtest/gtest.h>

#include "io/disk/disk_emulation.h"
#include "io/io_error.h"
#include "temporary_directory.h"
#include "util/concurrency/buffer_pool.h"
#include "util/concurrency/wait.h"

namespace pipesort::sort {
namespace {

class ScratchSpaceTest : public testing::Test {
 protected:
  static constexpr std::size_t kPageSize = 16 * kKiB;

  std::filesystem::path get_emulation_path(std::size_t disk_index) const {
    return directory_.get_path() / fmt::format("emulation-{}", disk_index);
  }

  io::DiskOptions make_disk_options(std::size_t disk_index) const {
    io::write_disk_emulation(get_emulation_path(disk_index), {});
    return {directory_.get_path(), get_emulation_path(disk_index)};
  }

  ScratchExtent write_block() {
    std::vector<Block> blocks(1);
    blocks.front().page = pool_->acquire();
    std::ranges::fill(blocks.front().page.get_bytes(), std::byte{});
    seal_block(blocks.front());
    const ScratchExtent extent = scratch_.write(std::move(blocks), /*is_urgent=*/false);
    EXPECT_FALSE(write_errors_.pop({}).value());
    return extent;
  }

  void read_block(const ScratchExtent& extent) {
    std::vector<Buffer> pages(1);
    pages.front() = pool_->acquire();
    const PendingScratchRead read = scratch_.read(extent, std::move(pages), /*is_urgent=*/false);
    read.completion.wait({});
    scratch_.take_block(read, 0);
  }

  // Repeats `operation` for up to 30 s, and returns whether it has thrown DiskFailedError.
  static bool repeat_until_disk_error(const std::function<void()>& operation) {
    for (const Stopwatch stopwatch; stopwatch.get_seconds() < 30; sleep_for(Seconds(0.01), {})) {
      try {
        operation();
      } catch (const io::DiskFailedError&) {
        return true;
      }
    }
    return false;
  }

  const TemporaryDirectory directory_;
  const std::shared_ptr<BufferPool> pool_ =
      std::make_shared<BufferPool>(std::make_shared<MemoryArena>(kMiB), kPageSize, /*buffer_count=*/4);
  BlockingQueue<std::exception_ptr> write_errors_;
  io::DiskSet disks_{{make_disk_options(0), make_disk_options(1)}};
  ScratchSpace scratch_{disks_, kPageSize, [this](std::size_t /*page_count*/, const std::exception_ptr& error) {
                          write_errors_.push(error);
                        }};
};

TEST_F(ScratchSpaceTest, FailedReleaseCancelsNoRequestOfAnotherDisk) {
  const ScratchExtent lost_extent = write_block();
  io::write_disk_emulation(get_emulation_path(lost_extent.disk_index), {.fault = io::DiskFault::kIoError});
  ASSERT_TRUE(repeat_until_disk_error([&] { read_block(lost_extent); }));
  const ScratchExtent intact_extent = write_block();
  ASSERT_NE(intact_extent.disk_index, lost_extent.disk_index);

  // A release reports the error of an earlier one.
  scratch_.release(lost_extent);
  ASSERT_TRUE(repeat_until_disk_error([&] { scratch_.release({.disk_index = lost_extent.disk_index}); }));
  EXPECT_NO_THROW(read_block(intact_extent));
  EXPECT_NO_THROW(read_block(write_block()));
}

}  // namespace
}  // namespace pipesort::sort
