#include "storage/write_streams.h"

#include <gtest/gtest.h>

namespace pipesort::storage {
namespace {

TEST(WriteStreamsTest, OnlyAFastDiskWithoutSeeksAndWithSpareThreadsGetsSeveral) {
  pb::NodeHardware hardware;
  hardware.set_thread_count(16);
  for (const double rate : {200e6, 1300e6, 9000e6, 9000e6}) hardware.add_disks()->set_write_bytes_per_second(rate);
  hardware.mutable_disks(3)->set_is_hard_disk(true);
  for (std::uint32_t disk_index = 0; const std::size_t expected_count : {1, 3, 4, 1, 1})
    EXPECT_EQ(count_write_streams(hardware, disk_index++, /*disk_count=*/4), expected_count);
  hardware.set_thread_count(2);
  EXPECT_EQ(count_write_streams(hardware, 2, /*disk_count=*/4), 1);
}

}  // namespace
}  // namespace pipesort::storage
