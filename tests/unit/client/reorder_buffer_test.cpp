#include "client/reorder_buffer.h"

#include <gtest/gtest.h>

#include "record/generator.h"
#include "util/concurrency/parallel.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::client {
namespace {

class ReorderBufferTest : public testing::Test {
 protected:
  void write_piece(std::size_t offset, std::size_t size, const std::stop_token& stop = {}) {
    buffer_.write(offset, Bytes(input_).subspan(offset, size), stop);
  }

  const std::vector<std::byte> input_ = record::generate_records({.record_count = 20'000});
  std::vector<std::byte> output_;
  bool should_fail_ = false;
  ReorderBuffer buffer_{2 * kIoAlignment, [this](std::uint64_t offset, Bytes bytes) {
                          if (should_fail_) throw IoError("injected");
                          EXPECT_EQ(offset, output_.size());
                          output_.insert(output_.end(), bytes.begin(), bytes.end());
                        }};
};

TEST_F(ReorderBufferTest, OrdersThePiecesOfConcurrentThreads) {
  // Each segment has an empty piece, and one that exceeds the capacity.
  constexpr std::size_t kSegmentSize = 10000;
  const auto write_segment = [&](std::size_t index, const std::stop_token& stop) {
    std::size_t offset = index * kSegmentSize;
    for (const std::size_t size : {7, 0, 792, 9001, 200}) write_piece(std::exchange(offset, offset + size), size, stop);
  };
  run_in_parallel(input_.size() / kSegmentSize, /*thread_count=*/4, write_segment, {});
  EXPECT_TRUE(output_ == input_);
}

TEST_F(ReorderBufferTest, HoldsEarlyPiecesUntilTheGapIsFilled) {
  write_piece(600, 400);
  write_piece(0, 100);
  EXPECT_EQ(output_.size(), 100);
  write_piece(1000, 100);
  write_piece(100, 500);
  EXPECT_TRUE(std::ranges::equal(output_, Bytes(input_).first(1100)));
}

TEST_F(ReorderBufferTest, WaitEndsOnceTheSizeIsConsumed) {
  const auto write_segment = [&](std::size_t index, const std::stop_token& stop) {
    buffer_.wait_until_consumed(index * 100, stop);
    EXPECT_EQ(output_.size(), index * 100);
    write_piece(index * 100, 100, stop);
  };
  run_in_parallel(/*count=*/200, /*thread_count=*/4, write_segment, {});
  std::stop_source cancellation;
  cancellation.request_stop();
  EXPECT_THROW(buffer_.wait_until_consumed(output_.size() + 1, cancellation.get_token()), CancelledError);
}

TEST_F(ReorderBufferTest, ConsumesNothingAfterAnError) {
  should_fail_ = true;
  EXPECT_THROW(write_piece(0, 100), IoError);
  should_fail_ = false;
  write_piece(100, 100);
  EXPECT_TRUE(output_.empty());
}

}  // namespace
}  // namespace pipesort::client
