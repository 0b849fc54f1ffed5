#include "client/key_search.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "storage/partition/key_index.h"
#include "storage/piece_read.h"
#include "util/clock.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::uint64_t kRecordCount = 400'000;
constexpr std::uint64_t kSecondIndexStart = 250'001;
constexpr std::uint64_t kHeavyKey = 700'000;

// One partition with two indexes. Most keys occur at most once, and one takes a tenth of the records.
class KeySearchTest : public testing::Test {
 protected:
  KeySearchTest() {
    std::mt19937_64 random(1);
    while (keys.size() < kRecordCount) keys.push_back(random() % 10 == 0 ? kHeavyKey : 5 + random() % 1'000'000);
    std::ranges::sort(keys);
    for (std::size_t index = 0; index < keys.size(); ++index)
      files[0] += fmt::format("{:010}{:90}", keys[index], index);
    manifest.mutable_header()->set_record_size(kRecordSize);
    manifest.mutable_header()->add_key()->set_length(10);
    pb::Partition& partition = *manifest.add_partitions();
    partition.add_files()->set_record_count(kRecordCount);
    partition.set_first_key(format_key(keys.front()));
    partition.set_last_key(format_key(keys.back()));
    add_index(0, kSecondIndexStart);
    add_index(kSecondIndexStart, kRecordCount - kSecondIndexStart);
  }

  static std::string format_key(std::uint64_t key) { return fmt::format("{:010}", key); }

  void add_index(std::uint64_t first_record, std::uint64_t record_count) {
    const std::vector<record::KeyField> fields = record::convert_key_fields(manifest.header().key());
    pb::KeyIndex& index = *manifest.mutable_partitions(0)->add_key_indexes();
    index.set_first_record(first_record);
    index.set_record_count(record_count);
    index.set_stride_record_count(storage::choose_index_stride(fields, kRecordSize));
    index.set_first_key(format_key(keys[first_record]));
    index.mutable_file()->set_id(files.size());
    index.mutable_file()->add_replicas()->set_worker("worker-0");
    std::string& file = files[index.file().id()];
    storage::KeyIndexEncoder encoder(fields, kRecordSize, index, /*buffer_bytes=*/5000, [&](Buffer bytes) {
      file.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    });
    const Bytes records =
        std::as_bytes(std::span(files[0])).subspan(first_record * kRecordSize, record_count * kRecordSize);
    for (std::size_t offset = 0; offset < records.size(); offset += 77 * kRecordSize) {
      encoder.add_records(records.subspan(offset, std::min(77 * kRecordSize, records.size() - offset)));
    }
    encoder.finish();
  }

  // Checks the result of a search with an empty cache, and returns its number of reads.
  int search_key(std::uint64_t key) {
    int read_count = 0;
    KeySearch search(manifest, [&](const pb::Partition& partition, std::uint64_t first, std::uint64_t count,
                                   const std::stop_token&) {
      ++read_count;
      if (!files.contains(partition.files(0).id())) throw UnavailableError("the worker is down");
      return files.at(partition.files(0).id()).substr(first * kRecordSize, count * kRecordSize);
    });
    const FoundRecords found = search.find_records(KeyRange(manifest.header(), {{format_key(key)}}), 0, {});
    const auto [begin, end] = std::equal_range(keys.begin(), keys.end(), key);
    EXPECT_EQ(found.range.record_count, end - begin) << "key=" << key;
    if (begin == end) return read_count;
    EXPECT_EQ(found.range.first_record, begin - keys.begin()) << "key=" << key;
    if (found.content.empty()) return read_count + 1;
    EXPECT_EQ(found.content, files[0].substr((begin - keys.begin()) * kRecordSize, (end - begin) * kRecordSize));
    return read_count;
  }

  // Searches the keys of `record_indexes` with one cache, and returns the number of reads of index files. Each of
  // those first calls `inject_fault` with its ordinal, which starts at 1.
  int count_index_reads(const std::vector<std::size_t>& record_indexes, const std::function<void(int)>& inject_fault) {
    int read_count = 0;
    KeySearch search(manifest, [&](const pb::Partition& partition, std::uint64_t first, std::uint64_t count,
                                   const std::stop_token&) {
      if (partition.files(0).id() != 0) inject_fault(++read_count);
      return files.at(partition.files(0).id()).substr(first * kRecordSize, count * kRecordSize);
    });
    for (const std::size_t record_index : record_indexes) {
      const std::uint64_t key = keys[record_index];
      const FoundRecords found = search.find_records(KeyRange(manifest.header(), {{format_key(key)}}), 0, {});
      EXPECT_EQ(found.range.first_record, std::ranges::lower_bound(keys, key) - keys.begin()) << "key=" << key;
      EXPECT_EQ(found.range.record_count, std::ranges::count(keys, key)) << "key=" << key;
    }
    return read_count;
  }

  // Makes the second read fail, which is that of the first key's leaf.
  template <typename ErrorType>
  int count_reads_with_a_failed_leaf(std::chrono::seconds failure_delay) {
    return count_index_reads({1000, 240'000}, [&](int read_ordinal) {
      if (read_ordinal != 2) return;
      std::this_thread::sleep_for(failure_delay);
      throw ErrorType("the leaf cannot be read");
    });
  }

  std::vector<std::uint64_t> keys;
  // By ID. File 0 has the records.
  std::map<std::uint64_t, std::string> files;
  pb::Manifest manifest;
};

TEST_F(KeySearchTest, FramesOfACompressedPartitionAreLocatedBesideTheLeafOnce) {
  manifest.mutable_partitions(0)->mutable_files(0)->mutable_frames();
  // Read after the search has waited for the thread that adds to it.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> located_ranges;
  int located_read_count = 0;
  KeySearch search(
      manifest,
      [&](const pb::Partition& partition, std::uint64_t first, std::uint64_t count, const std::stop_token&) {
        const auto contains_read = [&](const auto& range) {
          return range.first <= first && first + count <= range.second;
        };
        if (partition.files(0).id() == 0 && std::ranges::any_of(located_ranges, contains_read)) ++located_read_count;
        return files.at(partition.files(0).id()).substr(first * kRecordSize, count * kRecordSize);
      },
      [&](const pb::Partition&, std::uint64_t first, std::uint64_t count, const std::stop_token&) {
        located_ranges.emplace_back(first, first + count);
      });
  for (std::size_t index = 1000; index < 200'000; index += 1000)
    search.find_records(KeyRange(manifest.header(), {{format_key(keys[index])}}), 0, {});
  EXPECT_EQ(located_read_count, 199);
  EXPECT_LE(located_ranges.size(), 10);
}

TEST_F(KeySearchTest, KeyWithinOneIndexTakesAtMostThreeReads) {
  for (const pb::KeyIndex& index : manifest.partitions(0).key_indexes()) {
    for (std::uint64_t offset = 0; offset < index.record_count(); offset += index.stride_record_count()) {
      const std::uint64_t indexed_key = keys[index.first_record() + offset];
      for (const std::uint64_t key : {indexed_key - 1, indexed_key, indexed_key + 1, indexed_key + 100}) {
        ASSERT_LE(search_key(key), key == kHeavyKey || key == keys[kSecondIndexStart] ? 7 : 3) << "key=" << key;
      }
    }
  }
  EXPECT_LE(search_key(keys.back()), 3);
  EXPECT_EQ(search_key(keys.back() + 1), 0);
}

TEST_F(KeySearchTest, UnreadableOrMissingIndexIsReplacedByBinarySearch) {
  files.erase(1);
  manifest.mutable_partitions(0)->mutable_key_indexes()->RemoveLast();
  for (std::size_t index = 0; index < keys.size(); index += 997) EXPECT_GT(search_key(keys[index]), 3);
}

TEST_F(KeySearchTest, BadBlockDoesNotDisableTheRestOfItsIndex) {
  EXPECT_EQ(count_reads_with_a_failed_leaf<storage::RemoteReplicaError>(std::chrono::seconds(1)), 3);
}

TEST_F(KeySearchTest, BrokenConnectionDoesNotDisableAnIndex) {
  // The failure of a search that the machine has delayed for a second rightly counts as a timeout.
  while (true) {
    const Clock::time_point start_time = Clock::now();
    const int read_count = count_reads_with_a_failed_leaf<UnavailableError>(std::chrono::seconds(0));
    if (read_count == 3) return;
    ASSERT_GE(Clock::now() - start_time, std::chrono::seconds(1)) << "read_count=" << read_count;
  }
}

TEST_F(KeySearchTest, TimeoutDisablesAnIndex) {
  EXPECT_EQ(count_reads_with_a_failed_leaf<UnavailableError>(std::chrono::seconds(1)), 2);
}

TEST_F(KeySearchTest, SilentWorkerIsAwaitedOnlyOnceForAllOfItsIndexes) {
  const int timeout_count = count_index_reads({1000, kRecordCount - 1000}, [](int) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    throw UnavailableError("the worker is silent");
  });
  EXPECT_EQ(timeout_count, 1);
}

TEST_F(KeySearchTest, IndexOfOtherRecordsIsReportedAsCorruption) {
  manifest.mutable_partitions(0)->mutable_key_indexes(0)->set_first_record(500);
  EXPECT_THROW(search_key(keys[100'000]), CorruptionError);
}

}  // namespace
}  // namespace pipesort::client
