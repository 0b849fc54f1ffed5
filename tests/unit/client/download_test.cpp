#include <gmock/gmock.h>

#include "client/download_output.h"
#include "client/key_range.h"
#include "client/key_search.h"
#include "io/small_file.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

// Records have 3 bytes. The key is byte 2, ascending, and then byte 0, descending.
class KeyRangeTest : public testing::Test {
 protected:
  KeyRangeTest() {
    manifest.mutable_header()->set_record_size(3);
    for (const std::uint32_t offset : {2, 0}) {
      pb::KeyField& field = *manifest.mutable_header()->add_key();
      field.set_offset(offset);
      field.set_length(1);
      field.set_descending(offset == 0);
    }
    for (const char major : {'\x01', 'b', '\xfe'}) {
      for (const char minor : {'\xfe', 'b', 'b', '\x01'}) records.push_back({minor, '-', major});
    }
    pb::Partition& partition = *manifest.add_partitions();
    partition.add_files()->set_record_count(records.size());
    partition.set_first_key("\x01\xfe");
    partition.set_last_key("\xfe\x01");
  }

  RecordRange find_range(const std::string& start_key, const std::string& end_key) {
    return find_range({.from_key = start_key, .to_key = end_key});
  }

  RecordRange find_range(const KeyQuery& query) {
    KeySearch search(manifest,
                     [&](const pb::Partition&, std::uint64_t first, std::uint64_t count, const std::stop_token&) {
                       ++fetch_count;
                       return fmt::format("{}", fmt::join(std::span(records).subspan(first, count), ""));
                     });
    return search.find_records(KeyRange(manifest.header(), query), 0, {}).range;
  }

  pb::Manifest manifest;
  std::vector<std::string> records;
  int fetch_count = 0;
};

TEST_F(KeyRangeTest, StartIsInclusiveAndEndIsExclusiveInTheDatasetsOrder) {
  EXPECT_EQ(find_range("bb", "b\x01"), (RecordRange{0, 5, 2}));
  EXPECT_EQ(find_range("b", "c"), (RecordRange{0, 4, 4}));
  EXPECT_EQ(find_range("\xfe\x01", ""), (RecordRange{0, 11, 1}));
  EXPECT_EQ(find_range("b", "b").record_count, 0);
}

TEST_F(KeyRangeTest, EndMustNotPrecedeStartInTheDatasetsOrder) {
  EXPECT_THROW(find_range("c", "a"), InvalidInputError);
  EXPECT_THROW(find_range("ba", "bc"), InvalidInputError);
  EXPECT_THROW(find_range("bb", "b"), InvalidInputError);
  EXPECT_EQ(find_range("bc", "ba"), (RecordRange{0, 5, 2}));
}

TEST_F(KeyRangeTest, PartitionInsideOrOutsideTheRangeIsNotRead) {
  EXPECT_EQ(find_range("", "\xff").record_count, 12);
  EXPECT_EQ(find_range("\xff", "").record_count, 0);
  EXPECT_EQ(fetch_count, 0);
}

TEST_F(KeyRangeTest, EqualFieldsConfineTheRange) {
  EXPECT_EQ(find_range({.equal_values = {"b"}}), (RecordRange{0, 4, 4}));
  EXPECT_EQ(find_range({.equal_values = {"b", "b"}}), (RecordRange{0, 5, 2}));
  EXPECT_EQ(find_range({.equal_values = {"b"}, .from_values = {"b"}}), (RecordRange{0, 5, 3}));
  EXPECT_EQ(find_range({.equal_values = {"b"}, .to_values = {"b"}}), (RecordRange{0, 4, 1}));
  EXPECT_EQ(find_range({.equal_values = {"fe", "01"}, .is_hex = true}), (RecordRange{0, 11, 1}));
  EXPECT_EQ(find_range({.equal_values = {"c"}}).record_count, 0);
}

TEST_F(KeyRangeTest, BothBoundsShareTheirFetchesAndEndWithOneBlock) {
  records.insert(records.begin(), kMaxFetchBytes, records.front());
  manifest.mutable_partitions(0)->mutable_files(0)->set_record_count(records.size());
  EXPECT_EQ(find_range({.equal_values = {"b", "b"}}), (RecordRange{0, kMaxFetchBytes + 5, 2}));
  EXPECT_EQ(fetch_count, 3);
}

TEST_F(KeyRangeTest, KeysMustFitASortedDataset) {
  EXPECT_THROW(find_range("abc", ""), InvalidInputError);
  manifest.mutable_header()->clear_key();
  manifest.mutable_partitions(0)->clear_first_key();
  EXPECT_THROW(find_range("", "a"), InvalidInputError);
  EXPECT_EQ(find_range("", "").record_count, 12);
}

TEST(DownloadOutputTest, FileIsReplacedOnlyByACommit) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "output";
  io::write_file_atomically(path, "old");
  const Bytes bytes = std::as_bytes(std::span("abcd", 4));
  DownloadOutput(path).write(0, bytes);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
  DownloadOutput output(path);
  output.write(2, bytes.subspan(2));
  output.write(0, bytes.first(2));
  EXPECT_EQ(io::read_small_file(path), "old");
  output.commit();
  EXPECT_EQ(io::read_small_file(path), "abcd");
}

TEST(DownloadOutputTest, DirectoryOrMissingParentIsInvalid) {
  const TemporaryDirectory directory;
  EXPECT_THROW(DownloadOutput{directory.get_path()}, InvalidInputError);
  EXPECT_THROW(DownloadOutput{directory.get_path() / "missing/output"}, InvalidInputError);
}

}  // namespace
}  // namespace pipesort::client
