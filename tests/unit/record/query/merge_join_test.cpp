#include <gtest/gtest.h>

#include <random>

#include "record/query/reference_join.h"
#include "util/error.h"

namespace pipesort::record {
namespace {

// The first 16 bytes of all keys are equal.
constexpr std::size_t kJoinKeySize = 20;
constexpr std::array<std::size_t, 2> kJoinKeyOffsets = {0, 4};
constexpr std::size_t kJoinRecordSize = kJoinKeySize + 4;

using JoinRecords = std::array<std::vector<std::string>, 2>;

JoinDefinition define_join(pb::JoinOptions::Type type) {
  std::array<pb::DatasetHeader, 2> headers;
  for (const int side : kJoinSides) {
    headers[side].set_record_size(kJoinRecordSize);
    headers[side].add_key()->set_offset(kJoinKeyOffsets[side]);
    headers[side].mutable_key(0)->set_length(kJoinKeySize);
  }
  pb::JoinOptions options;
  options.set_type(type);
  return {headers[kLeft], headers[kRight], options, {}};
}

std::string make_join_record(int side, std::uint64_t key, std::size_t index) {
  return side == kLeft ? fmt::format("{:020}{:04}", key, index) : fmt::format("{:04}{:020}", index, key);
}

// Each buffer overwrites the previous one.
RecordStream make_record_stream(std::span<const std::string> records, std::mt19937& random) {
  return [records, &random, buffer = std::string()]() mutable {
    const std::size_t count = std::min<std::size_t>(records.size(), 1 + random() % 9);
    std::ranges::fill(buffer, '?');
    buffer.resize(count * kJoinRecordSize);
    for (std::size_t index = 0; index < count; ++index)
      std::ranges::copy(records[index], &buffer[index * kJoinRecordSize]);
    records = records.subspan(count);
    return std::as_bytes(std::span(buffer));
  };
}

JoinSources make_join_sources(const JoinRecords& records, std::size_t max_group_bytes, std::mt19937& random) {
  return {{make_record_stream(records[kLeft], random), make_record_stream(records[kRight], random)},
          [&](std::uint64_t first, std::uint64_t count) {
            return make_record_stream(std::span(records[kRight]).subspan(first, count), random);
          },
          max_group_bytes};
}

std::string join_by_nested_loops(const JoinLayout& layout, const JoinRecords& records, std::uint64_t key_count) {
  std::string output;
  for (std::uint64_t key = 0; key < key_count; ++key) {
    JoinRecords groups;
    for (const int side : kJoinSides) {
      std::ranges::copy_if(records[side], std::back_inserter(groups[side]), [&](const std::string& record) {
        return std::stoull(record.substr(kJoinKeyOffsets[side], kJoinKeySize)) == key;
      });
    }
    for (const std::string& left : groups[kLeft]) {
      for (const std::string& right : groups[kRight]) output += layout.keeps_pairs() ? left + right + "B" : "";
      if (groups[kRight].empty() && layout.keeps_unmatched(kLeft)) output += fmt::format("{:48}L", left);
    }
    for (const std::string& right : groups[kRight]) {
      if (groups[kLeft].empty() && layout.keeps_unmatched(kRight)) output += fmt::format("{:020}    {}R", key, right);
    }
  }
  return output;
}

TEST(MergeJoinTest, AgreesWithNestedLoopsForAnyBuffersAndGroupLimit) {
  constexpr std::uint64_t kKeyCount = 12;
  for (unsigned seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const JoinDefinition definition =
        define_join(static_cast<pb::JoinOptions::Type>(seed % pb::JoinOptions::Type_ARRAYSIZE));
    JoinRecords records;
    for (const int side : kJoinSides) {
      for (std::uint64_t key = 0; key < kKeyCount; ++key) {
        for (std::size_t count = random() % (random() % 5 == 0 ? 30 : 3); count > 0; --count)
          records[side].push_back(make_join_record(side, key, records[side].size()));
      }
    }
    const std::size_t max_group_bytes = random() % (20 * kJoinRecordSize);
    FilteredJoin join(definition, make_join_sources(records, max_group_bytes, random), [](std::uint64_t) {});
    const std::size_t joined_size = definition.get_layout().get_joined_size();
    std::string output;
    for (std::size_t size = 1; size > 0;) {
      std::string buffer((1 + random() % 7) * joined_size, '?');
      size = join.read(std::as_writable_bytes(std::span(buffer)));
      output.append(buffer, 0, size);
    }
    ASSERT_EQ(output, join_by_nested_loops(definition.get_layout(), records, kKeyCount));
    join.prove_conservation();
    for (const int side : kJoinSides) EXPECT_EQ(join.get_join().get_consumed_count(side), records[side].size());
    FilteredJoin counting_join(definition, make_join_sources(records, max_group_bytes, random), [](std::uint64_t) {});
    std::vector<std::byte> first_records(random() % 100 * joined_size);
    const std::size_t first_size = counting_join.read(first_records);
    EXPECT_EQ(first_size + counting_join.count_rest() * joined_size, output.size());
    Tally tally;
    tally.add_without_ordinals(std::as_bytes(std::span(output)), joined_size);
    EXPECT_EQ(
        tally_reference_join(definition, make_join_sources(records, max_group_bytes, random), [](std::uint64_t) {}),
        tally);
  }
}

TEST(MergeJoinTest, ProofNoticesARecordThatIsReadAgainWithAnotherKey) {
  std::mt19937 random(1);
  JoinRecords records;
  for (std::size_t index = 0; index < 40; ++index) {
    for (const int side : kJoinSides) records[side].push_back(make_join_record(side, 1, index));
  }
  const std::vector other_records = {make_join_record(kRight, 2, 0)};
  JoinSources sources = make_join_sources(records, kJoinRecordSize, random);
  sources.reread_right = [&](std::uint64_t, std::uint64_t) { return make_record_stream(other_records, random); };
  const JoinDefinition definition = define_join(pb::JoinOptions::inner);
  FilteredJoin join(definition, sources, [](std::uint64_t) {});
  std::vector<std::byte> buffer(100 * definition.get_layout().get_joined_size());
  EXPECT_THROW(join.read(buffer), ProofError);
}

}  // namespace
}  // namespace pipesort::record
