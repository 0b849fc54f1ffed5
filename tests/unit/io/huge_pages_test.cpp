#include "io/huge_pages.h"

#include <gtest/gtest.h>

#include "io/file.h"
#include "io/paths.h"
#include "util/concurrency/memory_arena.h"

namespace pipesort::io {
namespace {

constexpr std::uint64_t kExtent = kHugePageExtentBytes;

class HugePagesTest : public testing::Test {
 protected:
  void SetUp() override {
    if (get_space_bytes("/dev/shm").available < 2 * kGiB) GTEST_SKIP() << "/dev/shm has less than 2 GiB free";
    file_ = File::create_anonymous("/dev/shm");
    ASSERT_TRUE(file_->is_on_tmpfs());
  }

  std::shared_ptr<File> file_;
};

TEST_F(HugePagesTest, EachCallAddsTheNextWholeExtentWithinItsRange) {
  EXPECT_FALSE(file_->try_add_huge_pages(1, 2 * kExtent - 1));
  EXPECT_EQ(file_->get_status().size, 0);
  for (const std::uint64_t extent_count : {2, 3}) {
    EXPECT_TRUE(file_->try_add_huge_pages(1, 3 * kExtent));
    EXPECT_EQ(file_->get_status().size, extent_count * kExtent);
  }
  EXPECT_FALSE(file_->try_add_huge_pages(0, 3 * kExtent));
}

TEST_F(HugePagesTest, KeepsTheContentsAndTheSizeOfALongerFile) {
  const auto arena = std::make_shared<MemoryArena>(2 * kMiB);
  const Buffer written = arena->allocate(kMiB);
  for (std::size_t index = 0; index < written.size(); ++index)
    written.data()[index] = static_cast<std::byte>(mix_bits(index));
  const std::array offsets{3 * kMiB / 2, kExtent};
  for (const std::uint64_t offset : offsets)
    file_->transfer(IoDirection::kWrite, offset, std::array{written.get_bytes()});
  EXPECT_TRUE(file_->try_add_huge_pages(0, kExtent));
  EXPECT_EQ(file_->get_status().size, kExtent + kMiB);
  const Buffer read = arena->allocate(kMiB);
  for (const std::uint64_t offset : offsets) {
    file_->transfer(IoDirection::kRead, offset, std::array{read.get_bytes()});
    EXPECT_TRUE(std::ranges::equal(read.get_bytes(), written.get_bytes())) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace pipesort::io
