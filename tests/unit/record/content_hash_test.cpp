#include "record/content_hash.h"

#include <gtest/gtest.h>

#include <set>
#include <string>

namespace pipesort::record {
namespace {

std::uint64_t hash_text(const std::string& text, std::size_t record_size, std::uint64_t first_ordinal = 0) {
  return compute_content_hash(std::as_bytes(std::span(text)), record_size, first_ordinal);
}

TEST(ContentHashTest, PartsAddUpToTheStoredValue) {
  constexpr std::uint64_t kExpectedHash = 0xa3ad5e1e3d7a5463;
  EXPECT_EQ(hash_text("0123456789abcdefghij", 10), kExpectedHash);
  EXPECT_EQ(hash_text("0123456789", 10) + hash_text("abcdefghij", 10, 1), kExpectedHash);
  EXPECT_NE(hash_text("abcdefghij0123456789", 10), kExpectedHash);
}

TEST(ContentHashTest, HashOfManyRecordsIsTheSumOfTheirOwn) {
  const std::string text =
      "Eleven records of 11 bytes each are hashed in two batches and then one at a time, which must not change any of "
      "their hashes.";
  std::uint64_t expected_hash = 0;
  for (std::size_t index = 0; index < 11; ++index) {
    expected_hash += hash_text(text.substr(index * 11, 11), 11, 5 + index);
  }
  EXPECT_EQ(hash_text(text.substr(0, 121), 11, 5), expected_hash);
}

TEST(ContentHashTest, DependsOnEveryByte) {
  for (std::size_t record_size = 1; record_size <= 33; ++record_size) {
    const std::string original(3 * record_size, '\0');
    std::set<std::uint64_t> hashes{hash_text(original, record_size)};
    for (std::size_t offset = 0; offset < original.size(); ++offset) {
      hashes.insert(hash_text(std::string(original).replace(offset, 1, "x"), record_size));
    }
    EXPECT_EQ(hashes.size(), original.size() + 1) << "record_size=" << record_size;
  }
}

}  // namespace
}  // namespace pipesort::record
