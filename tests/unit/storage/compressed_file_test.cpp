#include <gmock/gmock.h>

#include <random>

#include "storage/files/buffers.h"
#include "storage/frame_fetcher.h"
#include "storage/partition/framed_partition_reader.h"
#include "storage/partition/striped_partition_writer.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

// A quarter of them is incompressible, so that plain and compressed frames meet.
std::string make_mixed_records(std::size_t record_size, std::uint64_t record_count) {
  const std::vector<std::byte> bytes = record::generate_records({"transactions", record_size, record_count});
  std::string records(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const std::string random_records = make_records(record_size, record_count / 4);
  return records.replace(record_count / 2 * record_size, random_records.size(), random_records);
}

std::string_view view_as_text(Bytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

class CompressedFileTest : public StorageTest, public testing::WithParamInterface<std::size_t> {
 protected:
  // Appends pieces of random sizes.
  pb::DataFile write_compressed_file(std::uint64_t file_id, const std::vector<ReplicaTarget>& targets,
                                     CompressionThreads* threads = nullptr) {
    FileWriter writer(node->context, {kDatasetId, file_id, record_size}, targets);
    writer.enable_compression(threads);
    for (std::string_view rest = records; !rest.empty();) {
      const std::string_view piece = rest.substr(0, (1 + random() % (record_count >> random() % 6)) * record_size);
      writer.append(copy_to_buffer(piece));
      rest.remove_prefix(piece.size());
    }
    return writer.finish({});
  }

  // Returns the first record and the count of a range that is not empty, and often short.
  std::pair<std::uint64_t, std::uint64_t> choose_range() {
    const std::uint64_t first = random() % record_count;
    return {first, 1 + (random() % (record_count - first) >> random() % 12)};
  }

  std::string_view get_records(std::uint64_t first, std::uint64_t count) const {
    return std::string_view(records).substr(first * record_size, count * record_size);
  }

  std::string read_stored_bytes(std::uint64_t file_id) const {
    const std::filesystem::path path = node->get_data_path(file_id);
    return io::read_file_range(path, 0, std::filesystem::file_size(path));
  }

  ReplicaReader create_reader(const pb::DataFile& file) const {
    return {node->store, make_file_info(kDatasetId, file.id(), record_size, file), file.replicas(0)};
  }

  const std::size_t record_size = GetParam();
  const std::uint64_t record_count = 7'000'003 / record_size;
  const std::string records = make_mixed_records(record_size, record_count);
  const std::unique_ptr<StorageNode> node = start_node("node");
  const std::unique_ptr<StorageNode> peer = start_node("peer");
  std::mt19937_64 random{GetParam()};
};

TEST_P(CompressedFileTest, BytesDependNeitherOnTheAppendsNorOnTheThreads) {
  CompressionThreads threads(3);
  const pb::DataFile file = write_compressed_file(1, {node->get_target(0)});
  write_compressed_file(2, {node->get_target(0)}, &threads);
  EXPECT_EQ(file.record_count(), record_count);
  EXPECT_EQ(file.frames().stored_size(), std::filesystem::file_size(node->get_data_path(1)));
  EXPECT_LT(file.frames().stored_size(), records.size());
  EXPECT_TRUE(read_stored_bytes(1) == read_stored_bytes(2));
}

TEST_P(CompressedFileTest, ReplicaReaderReturnsAndVisitsAnyRange) {
  const ReplicaReader reader = create_reader(write_compressed_file(1, {node->get_target(0)}));
  for (int attempt = 0; attempt < 30; ++attempt) {
    const auto [first, count] = choose_range();
    PendingRead sample =
        reader.read(first, count, arena->allocate(get_sample_read_capacity(count * record_size)), ReadMode::kSample);
    const PendingRead scan = reader.read(first, count, arena->allocate(get_read_capacity(count * record_size)));
    ASSERT_TRUE(view_as_text(sample.wait({}).records) == get_records(first, count));
    scan.wait_for_disk({});
    std::string visited;
    scan.visit_records([&](Bytes piece) {
      EXPECT_EQ(piece.size() % record_size, 0);
      visited += view_as_text(piece);
    });
    ASSERT_TRUE(visited == get_records(first, count));
  }
}

TEST_P(CompressedFileTest, FetcherReadsTheIndexOnce) {
  const pb::DataFile file = write_compressed_file(1, {node->get_target(0)});
  const std::string stored = read_stored_bytes(1);
  FrameFetcher fetcher;
  int fetch_count = 0;
  for (int attempt = 0; attempt < 10; ++attempt) {
    const auto [first, count] = choose_range();
    std::vector<std::byte> fetched(count * record_size);
    fetcher.fetch_records(
        make_file_info(kDatasetId, 1, record_size, file), first, fetched, [&](std::uint64_t offset, const auto& bytes) {
          EXPECT_EQ(stored.copy(reinterpret_cast<char*>(bytes->data()), bytes->size(), offset), bytes->size());
          ++fetch_count;
        });
    ASSERT_TRUE(view_as_text(fetched) == get_records(first, count));
  }
  EXPECT_EQ(fetch_count, 11);
}

TEST_P(CompressedFileTest, DamagedFrameAndIndexAreReportedAndReadFromAnotherReplica) {
  const pb::DataFile file = write_compressed_file(1, {node->get_target(0), peer->get_target(0)});
  for (const std::uint64_t offset : {std::uint64_t{5}, file.frames().stored_size() - 20}) {
    flip_byte(node->get_data_path(1), static_cast<std::streamoff>(offset));
    EXPECT_THROW(create_reader(file).read(0, 1, arena->allocate(kMiB)).wait({}), BadReplicaError);
    const pb::DamagedFile damage =
        node->store.get_directory(0).get_damage_log().find_file(1).value_or(pb::DamagedFile());
    EXPECT_TRUE(is_range_damaged(damage, offset, offset + 1));
    EXPECT_TRUE(read_partition(*node, make_single_file_partition(file), {.record_size = record_size}) == records);
  }
}

TEST_P(CompressedFileTest, MalformedFrameWithValidChecksumsIsAnError) {
  const pb::DataFile file = write_compressed_file(1, {node->get_target(0)});
  std::string stored = read_stored_bytes(1);
  stored[0] = 9;
  write_file(*node, 1, stored, {node->get_target(0)}, /*record_size=*/1);
  EXPECT_THROW(read_partition(*node, make_single_file_partition(file), {.record_size = record_size}), CorruptionError);
  EXPECT_THROW(create_reader(file).read(0, 1, arena->allocate(kMiB)).wait({}), CorruptionError);
}

TEST_P(CompressedFileTest, StripesThatAreNotWholeFramesAreReadInWindowsOfAnySize) {
  const std::uint64_t stripe_record_count = record_count / 23;
  StripedPartitionWriter writer(node->context,
                                {.dataset_id = kDatasetId,
                                 .record_size = record_size,
                                 .stripe_record_count = stripe_record_count,
                                 .compression_thread_count = 2},
                                std::make_shared<BufferPool>(arena, stripe_record_count * record_size, 4),
                                {{node->get_target(0)}, {node->get_target(1)}, {peer->get_target(0)}});
  for (std::uint64_t first = 0; first < record_count; first += stripe_record_count) {
    Buffer stripe = writer.acquire({});
    stripe.resize(records.copy(reinterpret_cast<char*>(stripe.data()), stripe.size(), first * record_size));
    writer.submit(std::move(stripe));
    if (first == 10 * stripe_record_count) writer.start_new_files();
  }
  const pb::Partition partition = writer.finish({});
  for (const std::uint64_t window_bytes : {50'000, 777'777, 7'000'000}) {
    FramedPartitionReader reader(node->context,
                                 {.dataset_id = kDatasetId, .record_size = record_size, .memory_bytes = kMiB},
                                 partition, list_extents(partition), addresses, {}, window_bytes);
    std::string content;
    while (const Buffer buffer = reader.read_next({})) content += view_as_text(buffer.get_bytes());
    EXPECT_TRUE(content == records) << "window_bytes=" << window_bytes;
  }
  for (int attempt = 0; attempt < 30; ++attempt) {
    const auto [first, count] = choose_range();
    ASSERT_TRUE(read_partition(*peer, partition, {0, record_size, first, count, 200 * kKiB + random() % (4 * kMiB)}) ==
                get_records(first, count));
  }
  CompressionThreads threads(3);
  EXPECT_TRUE(read_partition(*peer, partition, {.record_size = record_size, .decoding_threads = &threads}) == records);
  FrameIndexCache cache;
  for (int attempt = 0; attempt < 60; ++attempt) {
    const auto [first, count] = choose_range();
    const PartitionReader::Options options{.record_size = record_size,
                                           .first_record = first,
                                           .record_count = count,
                                           .memory_bytes = kMiB,
                                           .frame_indexes = &cache};
    ASSERT_TRUE(read_partition(*peer, partition, options) == get_records(first, count));
  }
}

INSTANTIATE_TEST_SUITE_P(, CompressedFileTest, testing::Values(17, 100, 1001, 150'000));

TEST(FileCompressorTest, EncodingIsChosenAgainAtTheSameFrameForAnyAppends) {
  constexpr std::size_t kFrameSize = 512 * 100;
  std::vector<std::byte> records = record::generate_records({"transactions", 100, 270 * 512});
  for (std::size_t offset = 250 * kFrameSize; offset < records.size(); ++offset)
    records[offset] = records[offset % 3000];
  const auto compress_records = [&](std::size_t append_size) {
    CompressionThreads threads(2);
    FileCompressor compressor({.record_size = 100, .threads = &threads});
    std::string stored;
    for (std::size_t offset = 0; offset < records.size(); offset += append_size) {
      Buffer buffer = allocate_heap_buffer(std::min(append_size, records.size() - offset));
      std::copy_n(&records[offset], buffer.size(), buffer.data());
      stored += view_as_text(compressor.compress(std::move(buffer)).get_bytes());
    }
    return stored += view_as_text(compressor.finish().get_bytes());
  };
  const std::string stored = compress_records(records.size());
  EXPECT_TRUE(compress_records(777'700) == stored);
  const record::FramedFileShape shape{100, 270 * 512, 512, stored.size()};
  const auto index =
      record::FrameIndex::parse_whole(shape, std::as_bytes(std::span(stored)).last(shape.get_index_size()));
  const auto get_encoding = [&](std::size_t frame_index) {
    return static_cast<record::FrameEncoding>(stored[index.locate_records(frame_index * 512, 1).offset]);
  };
  EXPECT_EQ(get_encoding(255), record::FrameEncoding::kPackedColumns);
  EXPECT_NE(get_encoding(256), record::FrameEncoding::kPackedColumns);
}

TEST_F(StorageTest, CompressorRefusesRecordsThatDifferFromTheirProducersChecksums) {
  const std::string records = make_mixed_records(128, 128);
  const std::array<std::optional<std::uint32_t>, 1> block_crcs{compute_crc32(std::as_bytes(std::span(records)))};
  for (const bool is_changed : {false, true}) {
    FileCompressor compressor({.record_size = 128});
    Buffer buffer = copy_to_buffer(records);
    if (is_changed) buffer.data()[500] ^= std::byte{1};
    compressor.compress(std::move(buffer), block_crcs);
    if (is_changed) {
      EXPECT_THROW(compressor.finish(), CorruptionError);
    } else {
      EXPECT_NO_THROW(compressor.finish());
    }
  }
}

}  // namespace
}  // namespace pipesort::storage
