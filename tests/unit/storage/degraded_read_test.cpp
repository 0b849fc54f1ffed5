#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <deque>
#include <numeric>
#include <random>

#include "net/tcp_proxy.h"
#include "storage/parity/codec.h"
#include "storage/parity/piece_rebuild.h"
#include "storage/parity/scrub.h"
#include "storage/partition/extent_reader.h"
#include "storage/storage_fixture.h"

namespace pipesort::storage {
namespace {

struct Layout {
  std::size_t node_count;
  std::size_t record_size;
  std::uint64_t unit_record_count;
  std::uint64_t seed;
  // The size of a data file is unrelated to its record count.
  bool has_arbitrary_sizes = false;
};

// A dataset with one partition of a random size per node, and groups with holes and short units.
class DegradedReadTest : public StorageTest {
 protected:
  void write_dataset(const Layout& layout) {
    random_.seed(layout.seed);
    pb::DatasetHeader& header = *manifest_.mutable_header();
    header.set_dataset_id(kDatasetId);
    header.set_record_size(layout.record_size);
    header.set_parity_unit_record_count(layout.unit_record_count);
    std::vector<UnitQueue> queues(layout.node_count);
    for (UnitQueue& queue : queues) {
      nodes_.push_back(start_node(fmt::format("w{}", nodes_.size())));
      pb::Partition& partition = *manifest_.add_partitions();
      for (std::uint64_t count = 1 + random_() % 2; count > 0; --count) {
        const std::uint64_t record_count = 1 + random_() % (3 * layout.unit_record_count);
        std::string content = make_records(layout.record_size, record_count, random_());
        if (layout.has_arbitrary_sizes) content.resize(1 + random_() % content.size());
        pb::DataFile& file = *partition.add_files() = store_file(*nodes_.back(), contents_.size() + 1, content);
        file.set_record_count(record_count);
        if (layout.has_arbitrary_sizes) file.mutable_frames()->set_stored_size(content.size());
        for (std::uint32_t index = 0; index < count_parity_units(file, header); ++index) {
          queue.emplace_back(file.id(), index);
        }
      }
    }
    for (std::size_t holder = 0; !std::ranges::all_of(queues, &UnitQueue::empty); holder += 3) {
      add_group(holder += random_() % 2, queues);
    }
  }

  pb::DataFile store_file(const StorageNode& node, std::uint64_t file_id, const std::string& content) {
    contents_[file_id] = content;
    return write_file(node, file_id, content, {node.get_target(0)}, manifest_.header().record_size());
  }

  StorageNode& get_holder(const pb::DataFile& file) { return *nodes_[std::stoul(file.replicas(0).worker().substr(1))]; }

  // Flips one byte in each block of each file of the node. A second call restores them.
  void corrupt_node(std::size_t node_index) {
    const StorageNode& node = *nodes_[node_index];
    for (const pb::DataFile* file : list_files(manifest_)) {
      if (&get_holder(*file) != &node) continue;
      const std::uint64_t file_id = file->id();
      for (std::size_t offset = 0; offset < contents_.at(file_id).size(); offset += kChecksumBlockSize) {
        flip_byte(node.get_data_path(file_id), static_cast<std::streamoff>(offset));
      }
    }
  }

  // Writes a parity file again with one wrong byte, and with block checksums that match it.
  void falsify_parity(const pb::DataFile& file, std::size_t offset) {
    std::string content = contents_.at(file.id());
    content[offset] ^= 1;
    store_file(get_holder(file), file.id(), content);
  }

  SkippedColumns choose_skipped_columns(const pb::Partition& partition) {
    SkippedColumns columns;
    for (const pb::DataFile& file : partition.files()) {
      columns[file.id()].resize(random_() % 4);
      for (char& number : columns[file.id()]) number = static_cast<char>(random_() % (nodes_.size() + 1));
    }
    return columns;
  }

  // Skips the column that `worker` has in the row of each unit of `file`.
  SkippedColumns skip_worker(const pb::DataFile& file, const std::string& worker) const {
    const ParityIndex index(std::make_shared<pb::Manifest>(manifest_));
    SkippedColumns columns;
    for (std::uint64_t unit = 0; unit * manifest_.header().parity_unit_record_count() < file.record_count(); ++unit) {
      const pb::ParityGroup& group = *index.find_unit(file.id(), unit).at(0).group;
      std::vector<std::uint64_t> file_ids;
      for (const pb::ParityColumn& column : group.columns())
        file_ids.push_back(column.file_ids().empty() ? 0 : column.file_ids(0));
      for (const pb::DataFile& parity : group.files()) file_ids.push_back(parity.id());
      const auto position = std::ranges::find_if(
          file_ids, [&](std::uint64_t id) { return id != 0 && index.find_file(id)->replicas(0).worker() == worker; });
      columns[file.id()].push_back(static_cast<char>(position - file_ids.begin() + 1));
    }
    return columns;
  }

  // Reads a random range with a random amount of memory, on a worker or in a client. Throws if the reader does.
  void expect_exact_read(int partition_index, bool is_whole = true) {
    const pb::Partition& partition = manifest_.partitions(partition_index);
    const std::size_t record_size = manifest_.header().record_size();
    const std::uint64_t first_record = is_whole ? 0 : random_() % count_records(partition);
    const std::uint64_t record_count = is_whole ? count_records(partition) : 1 + random_() % count_records(partition);
    StorageContext context = nodes_[random_() % nodes_.size()]->context;
    if (!addresses.contains(context.store->get_worker_name())) context.store = nullptr;
    context.arena = arena;
    PartitionReader reader(
        context,
        {kDatasetId, record_size, first_record, record_count, (random_() % 3) * (random_() % 2000) * kKiB + 200 * kKiB,
         create_parity_sources(context, manifest_, addresses, choose_skipped_columns(partition))},
        partition, addresses, {});
    std::string expected;
    for (const pb::DataFile& file : partition.files()) expected += contents_.at(file.id());
    expected = expected.substr(first_record * record_size, record_count * record_size);
    std::size_t offset = 0;
    while (const Buffer buffer = reader.read_next({})) {
      EXPECT_TRUE(net::convert_to_string(buffer) == expected.substr(offset, buffer.size())) << "offset=" << offset;
      offset += buffer.size();
    }
    EXPECT_EQ(offset, expected.size());
  }

  // Reads a file from a random offset on, in a client.
  void expect_exact_bytes(const pb::DataFile& file) {
    StorageContext context = nodes_[0]->context;
    context.store = nullptr;
    const std::uint64_t offset = random_() % contents_.at(file.id()).size();
    ExtentReader reader(context,
                        {.dataset_id = kDatasetId,
                         .record_size = manifest_.header().record_size(),
                         .memory_bytes = 200 * kKiB + random_() % kMiB,
                         .parity = create_parity_sources(context, manifest_, addresses)},
                        file, {offset, UINT64_MAX}, addresses, {});
    std::string bytes;
    while (const Buffer buffer = reader.read_next({})) bytes += net::convert_to_string(buffer);
    EXPECT_TRUE(bytes == contents_.at(file.id()).substr(offset)) << "offset=" << offset;
  }

  // Destroys or corrupts `count` nodes that are close enough to share groups, and calls `check` with each.
  void inject_faults(std::size_t count, const std::function<void(int node_index)>& check) {
    std::vector<int> damaged_indexes(std::min<std::size_t>(nodes_.size(), kMaxColumnCount / 2));
    std::iota(damaged_indexes.begin(), damaged_indexes.end(), random_() % (nodes_.size() - damaged_indexes.size() + 1));
    std::ranges::shuffle(damaged_indexes, random_);
    damaged_indexes.resize(count);
    const WorkerAddresses all_addresses = addresses;
    std::vector<int> corrupt_indexes;
    for (const int index : damaged_indexes) {
      if (random_() % 2 == 0) {
        addresses.erase(fmt::format("w{}", index));
      } else {
        corrupt_node(corrupt_indexes.emplace_back(index));
      }
    }
    for (const int index : damaged_indexes) check(index);
    for (const int index : corrupt_indexes) corrupt_node(index);
    addresses = all_addresses;
  }

  std::map<std::uint64_t, std::string> scrub_groups() {
    ParitySources sources(nodes_[0]->context, std::make_shared<pb::Manifest>(manifest_), addresses);
    std::map<std::uint64_t, std::string> differences;
    for (const pb::ParityGroup& group : sources.get_index().get_manifest().parity_groups()) {
      differences.merge(scrub_parity_group(sources, group, arena, random_() % (2 * kMiB), [](std::size_t) {}, {}));
    }
    return differences;
  }

  pb::Manifest manifest_;
  std::mt19937_64 random_;
  std::map<std::uint64_t, std::string> contents_;

 private:
  // File IDs and unit indexes.
  using UnitQueue = std::deque<std::pair<std::uint64_t, std::uint32_t>>;

  // The columns are the nodes after the two holders.
  void add_group(std::size_t holder, std::vector<UnitQueue>& queues) {
    constexpr std::size_t kRowCount = 2;
    const std::size_t record_size = manifest_.header().record_size();
    const std::size_t unit_size = manifest_.header().parity_unit_record_count() * record_size;
    const std::size_t data_count = std::min<std::size_t>(nodes_.size() - 2, 14);
    const std::size_t row_size = get_parity_size(unit_size);
    std::vector<std::string> parity(2, std::string(round_up(kRowCount * row_size, record_size), '\0'));
    const ParityCodec codec(data_count, 2);
    pb::ParityGroup& group = *manifest_.add_parity_groups();
    for (std::uint32_t column_index = 0; column_index < data_count; ++column_index) {
      pb::ParityColumn& column = *group.add_columns();
      UnitQueue& queue = queues[(holder + 2 + column_index) % nodes_.size()];
      for (std::size_t row_index = 0; row_index < kRowCount; ++row_index) {
        const bool is_hole = queue.empty() || random_() % 5 == 0;
        const auto [file_id, unit_index] = is_hole ? UnitQueue::value_type() : queue.front();
        if (!is_hole && std::ranges::count(column.file_ids(), file_id) == 0) column.add_file_ids(file_id);
        column.add_file_numbers(is_hole ? 0 : column.file_ids_size());
        column.add_unit_indexes(unit_index);
        if (is_hole) continue;
        queue.pop_front();
        const std::string unit = contents_.at(file_id).substr(unit_index * unit_size, unit_size);
        const auto get_row = [&](std::string& file) {
          return std::as_writable_bytes(std::span(file)).subspan(row_index * row_size);
        };
        codec.add_data(column_index, 0, std::as_bytes(std::span(unit)),
                       std::array{get_row(parity[0]), get_row(parity[1])});
      }
    }
    for (const std::string& content : parity) {
      *group.add_files() = store_file(*nodes_[holder++ % nodes_.size()], contents_.size() + 1, content);
    }
  }

  std::vector<std::unique_ptr<StorageNode>> nodes_;
};

class SeededLayoutTest : public DegradedReadTest, public testing::WithParamInterface<Layout> {};

TEST_F(DegradedReadTest, WithoutFailoverToParityOnlyAFileWithoutReplicasIsRebuilt) {
  write_dataset({.node_count = 5, .record_size = 100, .unit_record_count = 1000, .seed = 1});
  corrupt_node(0);
  pb::DataFile file = manifest_.partitions(0).files(0);
  const StorageContext& context = get_holder(file).context;
  const auto read_file = [&] {
    PartitionReader reader(context,
                           {.dataset_id = kDatasetId,
                            .record_size = 100,
                            .memory_bytes = 200 * kKiB,
                            .parity = create_parity_sources(context, manifest_, addresses),
                            .can_fail_over_to_parity = false},
                           make_single_file_partition(file), addresses, {});
    std::string content;
    while (const Buffer buffer = reader.read_next({})) content += net::convert_to_string(buffer);
    return content;
  };
  EXPECT_THROW(read_file(), BadReplicaError);
  file.clear_replicas();
  EXPECT_TRUE(read_file() == contents_.at(file.id()));
}

TEST_F(DegradedReadTest, NoColumnIsReplacedWhileAllAreLate) {
  write_dataset({.node_count = 16, .record_size = 100, .unit_record_count = 1000, .seed = 1});
  asio::io_context io_context;
  const asio::ip::tcp::acceptor silent_server(io_context, {asio::ip::address_v4::loopback(), 0});
  for (auto& [worker, address] : addresses)
    address = fmt::format("127.0.0.1:{}", silent_server.local_endpoint().port());
  const StorageContext& context = get_holder(manifest_.partitions(0).files(0)).context;
  const auto sources = create_parity_sources(context, manifest_, addresses);
  const pb::Manifest& manifest = sources->get_index().get_manifest();
  const auto pool = std::make_shared<BufferPool>(context.arena, get_rebuild_capacity(100), kRebuildBufferCount);
  PieceRebuild rebuild(*sources, {&manifest.partitions(0).files(0), 0, 100}, pool->try_acquire());
  ASSERT_TRUE(rebuild.start_reads(*pool));
  EXPECT_FALSE(rebuild.wait_or_replace_column(Seconds(0.01), {}));
  EXPECT_TRUE(rebuild.has_pending_read());
  for (const pb::DataFile* file : list_files(manifest)) EXPECT_FALSE(sources->is_suspect(file->replicas(0)));
}

TEST_F(DegradedReadTest, LateColumnIsReplacedOnlyForOnePiece) {
  write_dataset({.node_count = 5, .record_size = 100, .unit_record_count = 1000, .seed = 1});
  const pb::DataFile& file = manifest_.partitions(0).files(0);
  const StorageContext& context = get_holder(file).context;
  const auto pool = std::make_shared<BufferPool>(context.arena, get_rebuild_capacity(100), kRebuildBufferCount);
  int replaced_count = 0;
  for (const std::string worker : {"w1", "w2", "w3", "w4"}) {
    net::TcpProxy proxy(net::parse_address(addresses.at(worker)).port);
    proxy.is_paused = true;
    WorkerAddresses proxied_addresses = addresses;
    proxied_addresses[worker] = proxy.get_address();
    const auto sources = create_parity_sources(context, manifest_, proxied_addresses);
    PieceRebuild rebuild(*sources, {sources->get_index().find_file(file.id()), 0, 100}, pool->acquire({}));
    Buffer piece;
    while (!piece) {
      rebuild.start_reads(*pool);
      if (rebuild.wait_or_replace_column(Seconds(0.2), {})) piece = rebuild.advance(*pool, {});
    }
    EXPECT_EQ(net::convert_to_string(piece), contents_.at(file.id()).substr(0, 100));
    replaced_count += proxy.connection_count;
    for (const pb::DataFile* source : list_files(sources->get_index().get_manifest()))
      EXPECT_FALSE(sources->is_suspect(source->replicas(0)));
  }
  EXPECT_GT(replaced_count, 0);
}

TEST_F(DegradedReadTest, ColumnWithoutReplacementIsReadAgainAfterItsConnectionFails) {
  write_dataset({.node_count = 5, .record_size = 100, .unit_record_count = 1000, .seed = 1});
  const pb::DataFile& file = manifest_.partitions(0).files(0);
  addresses.erase("w0");
  std::deque<net::TcpProxy> proxies;
  for (auto& [worker, address] : addresses) {
    proxies.emplace_back(net::parse_address(address).port).disconnect_offset = 1;
    address = proxies.back().get_address();
  }
  StorageContext context = get_holder(file).context;
  context.store = nullptr;
  const auto sources = create_parity_sources(context, manifest_, addresses);
  const auto pool = std::make_shared<BufferPool>(context.arena, get_rebuild_capacity(100), kRebuildBufferCount);
  PieceRebuild rebuild(*sources, {sources->get_index().find_file(file.id()), 0, 100}, pool->try_acquire());
  Buffer piece;
  while (!piece) piece = rebuild.advance(*pool, {});
  EXPECT_EQ(net::convert_to_string(piece), contents_.at(file.id()).substr(0, 100));
  EXPECT_TRUE(std::ranges::any_of(proxies, [](const net::TcpProxy& proxy) { return proxy.connection_count == 2; }));
}

TEST_F(DegradedReadTest, SkippedColumnIsReadOnlyIfAnotherSourceFails) {
  write_dataset({.node_count = 5, .record_size = 100, .unit_record_count = 1000, .seed = 1});
  const pb::DataFile& file = manifest_.partitions(0).files(0);
  const StorageNode& reader = get_holder(manifest_.partitions(4).files(0));
  addresses.erase("w0");
  // Returns whether the rebuild has read a corrupt file.
  const auto rebuild_file = [&](std::size_t skipped_index) {
    const SkippedColumns skipped_columns = skip_worker(file, fmt::format("w{}", skipped_index));
    const auto sources = create_parity_sources(reader.context, manifest_, addresses, skipped_columns);
    EXPECT_TRUE(read_partition(reader, make_single_file_partition(file), {.record_size = 100, .parity = sources}) ==
                contents_.at(file.id()));
    return std::ranges::any_of(list_files(sources->get_index().get_manifest()), [&](const pb::DataFile* source) {
      return source->replicas(0).worker() != "w0" && sources->is_suspect(source->replicas(0));
    });
  };
  int failover_count = 0;
  for (std::size_t corrupt_index = 1; corrupt_index <= 4; ++corrupt_index) {
    corrupt_node(corrupt_index);
    EXPECT_FALSE(rebuild_file(corrupt_index));
    failover_count += rebuild_file(corrupt_index % 4 + 1) ? 1 : 0;
    corrupt_node(corrupt_index);
  }
  EXPECT_GT(failover_count, 0);
}

TEST_F(DegradedReadTest, FilesOfArbitrarySizesAreScrubbedAndSurviveTwoFaults) {
  write_dataset(
      {.node_count = 9, .record_size = 1001, .unit_record_count = 70, .seed = 8, .has_arbitrary_sizes = true});
  EXPECT_THAT(scrub_groups(), testing::IsEmpty());
  for (int trial = 0; trial < 12; ++trial) {
    inject_faults(2, [&](int index) {
      for (const pb::DataFile& file : manifest_.partitions(index).files()) expect_exact_bytes(file);
    });
  }
}

TEST_P(SeededLayoutTest, TwoFaultsLeaveEveryReadExactAndThreeGiveNoWrongByte) {
  constexpr int kTrialCount = 12;
  write_dataset(GetParam());
  EXPECT_THAT(scrub_groups(), testing::IsEmpty());
  int error_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    inject_faults(2, [&](int index) {
      expect_exact_read(index);
      expect_exact_read(index, /*is_whole=*/false);
    });
    inject_faults(3, [&](int index) {
      try {
        expect_exact_read(index);
      } catch (const Error&) {
        ++error_count;
      }
    });
  }
  EXPECT_GT(error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, SeededLayoutTest,
                         testing::Values(Layout{5, 100, 1024, 1}, Layout{6, 7, 5000, 2}, Layout{9, 20'000, 2, 3},
                                         Layout{16, 128, 256, 4}, Layout{17, 100, 30, 5}, Layout{40, 100, 400, 6}),
                         [](const auto& info) { return fmt::format("{}Nodes", info.param.node_count); });

// Finds the partition that has the first unit of the first group.
class WrongParityTest : public DegradedReadTest {
 protected:
  void SetUp() override {
    write_dataset({6, 100, 400, 7});
    const pb::ParityColumn& column = get_group().columns(0);
    ASSERT_EQ(column.file_numbers(0), 1);
    while (manifest_.partitions(partition_index_).files(0).id() != column.file_ids(0)) ++partition_index_;
  }

  const pb::ParityGroup& get_group() const { return manifest_.parity_groups(0); }
  void lose_partition() { addresses.erase(fmt::format("w{}", partition_index_)); }

  int partition_index_ = 0;
};

TEST_F(WrongParityTest, ReaderUsesTheOtherParityFile) {
  falsify_parity(get_group().files(0), 1);
  lose_partition();
  expect_exact_read(partition_index_);
}

TEST_F(WrongParityTest, ReaderFailsIfBothParityFilesAreWrong) {
  falsify_parity(get_group().files(0), 1);
  falsify_parity(get_group().files(1), 1);
  lose_partition();
  EXPECT_THAT([&] { expect_exact_read(partition_index_); },
              testing::ThrowsMessage<UnavailableError>(testing::HasSubstr("does not match the checksums")));
}

TEST_F(WrongParityTest, ScrubNamesTheFileWithAWrongByteOrChecksum) {
  const pb::DataFile& other_file = manifest_.parity_groups(1).files(0);
  falsify_parity(get_group().files(1), 1);
  falsify_parity(other_file, kCellSize);
  EXPECT_THAT(scrub_groups(),
              testing::UnorderedElementsAre(testing::Pair(get_group().files(1).id(), testing::EndsWith("offset=1")),
                                            testing::Pair(other_file.id(), testing::EndsWith("offset=16384"))));
}

TEST_F(WrongParityTest, UnitOfAbandonedRangeIsAnErasure) {
  manifest_.mutable_partitions(partition_index_ + 1)->clear_files();
  ASSERT_EQ(get_group().columns(1).file_numbers(0), 1);
  lose_partition();
  expect_exact_read(partition_index_);
  addresses.erase(get_group().files(0).replicas(0).worker());
  EXPECT_THROW(expect_exact_read(partition_index_), UnavailableError);
}

}  // namespace
}  // namespace pipesort::storage
