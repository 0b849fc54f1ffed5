#include "client/read_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace pipesort::client {
namespace {

// Returns the bytes of section `index` that may be stored while the output is at section `current_index`.
std::uint64_t count_storable_bytes(const ReadSchedule& schedule, std::size_t index, std::uint64_t size,
                                   std::size_t current_index) {
  std::uint64_t byte_count = 0;
  while (byte_count < size && schedule.find_required_section(index, size - byte_count - 1) <= current_index) {
    ++byte_count;
  }
  return byte_count;
}

TEST(ReadScheduleTest, DelaysNothingIfAllStreamsFit) {
  const std::vector<std::uint64_t> sizes(20, 100);
  const ReadSchedule schedule(sizes, {.stream_count = 4, .shared_bytes = 300});
  for (std::size_t index = 0; index < sizes.size(); ++index) EXPECT_EQ(schedule.find_required_section(index, 0), 0);
}

TEST(ReadScheduleTest, NearerSectionsGetMoreOfTheMemory) {
  const ReadSchedule schedule(std::vector<std::uint64_t>(100, 100), {.stream_count = 5, .shared_bytes = 200});
  EXPECT_NEAR(count_storable_bytes(schedule, 1, 100, 0), 80, 1);
  EXPECT_NEAR(count_storable_bytes(schedule, 2, 100, 0), 60, 2);
  EXPECT_NEAR(count_storable_bytes(schedule, 4, 100, 0), 20, 4);
}

TEST(ReadScheduleTest, UnevenSectionsFitTheMemoryAndWaitOnlyForPredecessors) {
  constexpr ReadSchedule::Options kOptions{.stream_count = 6, .shared_bytes = 500};
  std::mt19937 random(1);
  std::vector<std::uint64_t> sizes(60);
  for (std::uint64_t& size : sizes) size = 1 + random() % 800;
  const ReadSchedule schedule(sizes, kOptions);
  for (std::size_t current_index = 0; current_index < sizes.size(); ++current_index) {
    EXPECT_LE(schedule.find_required_section(current_index, 0), current_index);
    std::uint64_t stored_bytes = 0;
    const std::size_t end_index = std::min(current_index + kOptions.stream_count, sizes.size());
    for (std::size_t index = current_index + 1; index < end_index; ++index) {
      stored_bytes += count_storable_bytes(schedule, index, sizes[index], current_index);
    }
    EXPECT_LE(stored_bytes, kOptions.shared_bytes);
  }
}

}  // namespace
}  // namespace pipesort::client
