#include "record/window_loader.h"

#include <gtest/gtest.h>

#include <random>

namespace pipesort::record {
namespace {

SortKeyFormat draw_text_and_integer_format(std::mt19937_64& random) {
  constexpr std::array kTypes{pb::KeyField::bytes, pb::KeyField::uint_be, pb::KeyField::uint_le, pb::KeyField::int_be,
                              pb::KeyField::int_le};
  const std::size_t record_size = 2 + random() % 40;
  std::vector<KeyField> fields(1 + random() % 5);
  for (KeyField& field : fields) {
    field.type = kTypes.at(random() % kTypes.size());
    field.offset = random() % record_size;
    field.length = 1 + random() % std::min(record_size - field.offset, kMaxIntegerFieldLength);
    field.descending = random() % 2 == 0;
  }
  return {record_size, fields};
}

TEST(WindowLoaderTest, EqualsTheWindowOfTheFormatAtEveryStart) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const SortKeyFormat format = draw_text_and_integer_format(random);
    std::vector<std::byte> tagged_record(format.get_tagged_size());
    std::ranges::generate(tagged_record, [&] { return static_cast<std::byte>(random()); });
    for (std::size_t start = 0; start < format.get_sort_key_size() + 2; ++start) {
      const std::optional<WindowLoader> loader = WindowLoader::try_create(format, start);
      ASSERT_TRUE(loader && (*loader)(tagged_record.data()) == format.load_tagged_window(tagged_record.data(), start))
          << "seed=" << seed << " start=" << start;
    }
  }
}

TEST(WindowLoaderTest, ExistsOnlyForWindowsWithoutOtherTypes) {
  const SortKeyFormat format(30,
                             {{.offset = 0, .length = 20}, {.offset = 20, .length = 4, .type = pb::KeyField::packed}});
  for (std::size_t start = 0; start < format.get_sort_key_size(); ++start)
    EXPECT_EQ(WindowLoader::try_create(format, start).has_value(), start <= 4 || start >= 24) << "start=" << start;
}

TEST(WindowLoaderTest, DoesNotExistForTaggedRecordsShorterThanAWord) {
  EXPECT_FALSE(WindowLoader::try_create(SortKeyFormat(1, {{.offset = 0, .length = 1}}), 0));
}

}  // namespace
}  // namespace pipesort::record
