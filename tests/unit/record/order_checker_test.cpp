#include "record/order_checker.h"

#include <gmock/gmock.h>

#include "util/error.h"

namespace pipesort::record {
namespace {

using Ordinals = std::vector<std::uint64_t>;

Bytes to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

// Records of 2 bytes, with the first as the key.
OrderChecker make_checker() { return {2, {{0, 1}}}; }

TEST(OrderCheckerTest, AcceptsEqualKeysAndComparesUnsigned) {
  OrderChecker checker = make_checker();
  checker.check_without_ordinals(to_bytes("azay"));
  checker.check_without_ordinals({});
  checker.check_without_ordinals(to_bytes("ax\xffw"));
  EXPECT_EQ(checker.get_record_count(), 4);
  EXPECT_EQ(checker.get_first_key(), "a");
  EXPECT_EQ(checker.get_last_key(), "\xff");
}

TEST(OrderCheckerTest, NamesTheMisorderedRecordInsideAndAcrossCalls) {
  const auto throws_for_index_2 = testing::ThrowsMessage<ProofError>(testing::HasSubstr("record_index=2 "));
  EXPECT_THAT([] { make_checker().check_without_ordinals(to_bytes("a.c.b.")); }, throws_for_index_2);
  OrderChecker checker = make_checker();
  checker.check_without_ordinals(to_bytes("a.c."));
  EXPECT_THAT([&] { checker.check_without_ordinals(to_bytes("b.")); }, throws_for_index_2);
}

TEST(OrderCheckerTest, DetectsDisorderAtEveryByteOfALongKey) {
  constexpr std::uint32_t kKeySize = 10;
  for (std::size_t index = 0; index < kKeySize; ++index) {
    SCOPED_TRACE(index);
    // All bytes after the deciding one point the other way.
    const std::string small = std::string(index, 'a') + 'b' + std::string(kKeySize - index - 1, '\xff');
    const std::string large = std::string(index, 'a') + '\xff' + std::string(kKeySize - index - 1, 'b');
    const auto check_order = [](const std::string& records, bool descending) {
      OrderChecker(kKeySize, {{0, kKeySize, descending}}).check_without_ordinals(to_bytes(records));
    };
    EXPECT_NO_THROW(check_order(small + large, false));
    EXPECT_NO_THROW(check_order(large + small, true));
    EXPECT_THROW(check_order(large + small, false), ProofError);
    EXPECT_THROW(check_order(small + large, true), ProofError);
  }
}

TEST(OrderCheckerTest, EqualKeysNeedStrictlyAscendingOrdinals) {
  EXPECT_NO_THROW(make_checker().check_with_ordinals(to_bytes("a.a.b."), Ordinals{4, 5, 0}));
  EXPECT_THROW(make_checker().check_with_ordinals(to_bytes("a.a."), Ordinals{5, 4}), ProofError);
  EXPECT_THROW(make_checker().check_with_ordinals(to_bytes("a.a."), Ordinals{5, 5}), ProofError);
  OrderChecker checker = make_checker();
  checker.check_with_ordinals(to_bytes("a."), Ordinals{5});
  EXPECT_THROW(checker.check_with_ordinals(to_bytes("a."), Ordinals{5}), ProofError);
}

TEST(OrderCheckerTest, RejectsPartialRecordAndMissingOrdinals) {
  EXPECT_THROW(make_checker().check_without_ordinals(to_bytes("a.b")), ProofError);
  EXPECT_THROW(make_checker().check_with_ordinals(to_bytes("a.b."), Ordinals{1}), ProofError);
}

TEST(OrderCheckerTest, HonoursFieldOrderAndDescendingFields) {
  const std::vector<KeyField> fields = {{1, 1}, {0, 1, /*descending=*/true}};
  OrderChecker checker(2, fields);
  checker.check_with_ordinals(to_bytes("b1a1z2"), Ordinals{0x010203040506, 0, 7});
  EXPECT_EQ(checker.get_first_key(), "1b");
  EXPECT_EQ(checker.get_first_ordinal(), 0x010203040506);
  EXPECT_EQ(checker.get_last_ordinal(), 7);
  EXPECT_THROW(OrderChecker(2, fields).check_without_ordinals(to_bytes("a1b1")), ProofError);
  EXPECT_LT(compare_concatenated_keys(fields, "1b", "1a"), 0);
  EXPECT_THROW(compare_concatenated_keys(fields, "1b", "1"), CorruptionError);
}

}  // namespace
}  // namespace pipesort::record
