#include "record/formats/read_ahead_source.h"

#include <gtest/gtest.h>

#include <atomic>
#include <numeric>

#include "record/formats/source_helpers.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

// Fills `full_read_count` reads, and calls `on_end` in the next one.
class ScriptedSource final : public ByteSource {
 public:
  ScriptedSource(int full_read_count, std::function<void(const std::stop_token&)> on_end)
      : full_read_count_(full_read_count), on_end_(std::move(on_end)) {}

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    if (read_count_++ < full_read_count_) return destination.size();
    on_end_(stop);
    return 0;
  }

  int get_read_count() const { return read_count_; }

 private:
  const int full_read_count_;
  const std::function<void(const std::stop_token&)> on_end_;
  std::atomic<int> read_count_ = 0;
};

TEST(ReadAheadSourceTest, ReturnsTheBytesOfItsInputForAllSizes) {
  for (const std::size_t input_size : {0, 1, 63, 64, 65, 640, 1000}) {
    std::string text(input_size, '\0');
    std::iota(text.begin(), text.end(), '\0');
    for (const std::size_t chunk_count : {1, 2, 30}) {
      for (const std::size_t read_size : {1, 64, 150}) {
        MemorySource input(std::as_bytes(std::span(text)));
        ReadAheadSource source(input, /*chunk_size=*/64, chunk_count);
        EXPECT_EQ(read_all(source, read_size), text) << "chunk_count=" << chunk_count << " read_size=" << read_size;
        EXPECT_EQ(read_all(source, read_size), "");
      }
    }
  }
}

TEST(ReadAheadSourceTest, ThrowsTheErrorOfItsInputAfterTheEarlierChunks) {
  ScriptedSource input(/*full_read_count=*/3, [](const std::stop_token&) { throw IoError("read failed"); });
  ReadAheadSource source(input, /*chunk_size=*/10, /*chunk_count=*/8);
  std::array<std::byte, 30> bytes{};
  EXPECT_EQ(source.read(bytes, {}), bytes.size());
  EXPECT_THROW(source.read(bytes, {}), IoError);
}

TEST(ReadAheadSourceTest, ReadsAtMostChunkCountChunksAhead) {
  ScriptedSource input(/*full_read_count=*/1000, {});
  ReadAheadSource source(input, /*chunk_size=*/10, /*chunk_count=*/4);
  std::array<std::byte, 10> bytes{};
  for (int consumed_count = 0; consumed_count < 100; ++consumed_count) {
    source.read(bytes, {});
    ASSERT_LE(input.get_read_count(), consumed_count + 4);
  }
}

TEST(ReadAheadSourceTest, StopsWhileItsInputBlocks) {
  std::stop_source stop;
  ScriptedSource input(/*full_read_count=*/0, [&](const std::stop_token& input_stop) {
    stop.request_stop();
    sleep_for(Seconds(3600), input_stop);
  });
  ReadAheadSource source(input, /*chunk_size=*/10, /*chunk_count=*/2);
  std::array<std::byte, 10> bytes{};
  EXPECT_THROW(source.read(bytes, stop.get_token()), CancelledError);
}

}  // namespace
}  // namespace pipesort::record
