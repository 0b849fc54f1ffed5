#include <gtest/gtest.h>
#include <lz4.h>

#include <algorithm>
#include <array>

#include "record/generator.h"

namespace pipesort::sort {
namespace {

// Benchmarks of run compression are comparable only while the data is no more compressible than this.
TEST(PaymentsDistributionTest, SortedAndTransposedRecordsCompressAboutTwofold) {
  constexpr std::size_t kRecordSize = 100;
  std::vector<std::array<char, kRecordSize>> records(2000);
  record::RecordGenerator({.distribution = "payments"}).generate(0, std::as_writable_bytes(std::span(records)));
  std::ranges::sort(records);
  std::string columns;
  for (std::size_t offset = 0; offset < kRecordSize; ++offset) {
    for (const auto& record : records) columns.push_back(record[offset]);
  }
  std::string compressed(LZ4_compressBound(columns.size()), '\0');
  const int compressed_size =
      LZ4_compress_default(columns.data(), compressed.data(), columns.size(), compressed.size());
  EXPECT_NEAR(static_cast<double>(columns.size()) / compressed_size, 1.95, 0.05);
}

}  // namespace
}  // namespace pipesort::sort
