#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "record/generator.h"
#include "sort/runs/block_codec.h"

namespace pipesort::sort {
namespace {

// Benchmarks of run compression are comparable only while the data is no more compressible than this.
TEST(PaymentsDistributionTest, SortedAndTransposedRecordsCompressAboutTwofold) {
  constexpr std::size_t kRecordSize = 100;
  std::vector<std::array<char, kRecordSize>> records(2000);
  const MutableBytes bytes = std::as_writable_bytes(std::span(records));
  record::RecordGenerator({.distribution = "payments"}).generate(0, bytes);
  std::ranges::sort(records);
  const std::size_t compressed_size = BlockCodec(kRecordSize).compress(bytes).size();
  EXPECT_NEAR(static_cast<double>(bytes.size()) / static_cast<double>(compressed_size), 2.1, 0.05);
}

}  // namespace
}  // namespace pipesort::sort
