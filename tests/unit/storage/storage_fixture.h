#pragma once

#include <fstream>

#include "io/disk/disk_emulation.h"
#include "io/small_file.h"
#include "net/network_fixture.h"
#include "record/generator.h"
#include "storage/file_writer.h"
#include "storage/partition/partition_reader.h"
#include "storage/peer_client.h"
#include "storage/peer_service.h"
#include "storage/replica_reader.h"

namespace pipesort::storage {

inline constexpr std::uint64_t kDatasetId = 0xda7a;

// The storage layer of one worker, with emulated disks below `root`.
struct StorageNode {
  static constexpr std::uint32_t kDiskCount = 2;

  StorageNode(const std::filesystem::path& root, const net::Credentials& credentials)
      : root(root),
        transport({.credentials = credentials, .listen_address = net::Address{.host = "127.0.0.1"}}),
        disks(create_disks(root)),
        store(root.filename(), disks, {root / "import"}) {}

  static std::vector<io::DiskOptions> create_disks(const std::filesystem::path& root) {
    std::filesystem::create_directories(root / "import");
    std::vector<io::DiskOptions> options;
    for (std::uint32_t index = 0; index < kDiskCount; ++index) {
      const std::filesystem::path directory = root / fmt::format("disk{}", index);
      std::filesystem::create_directory(directory);
      io::write_disk_emulation(directory / "emulation.toml", {});
      options.push_back({directory, directory / "emulation.toml"});
    }
    return options;
  }

  ReplicaTarget get_target(std::uint32_t disk_index) const {
    return {store.get_worker_name(), net::get_address(transport), disk_index};
  }

  std::filesystem::path get_data_path(std::uint64_t file_id, std::uint32_t disk_index = 0) const {
    return get_managed_path(disks.get_disk(disk_index).get_directory(), kDatasetId, file_id);
  }

  std::vector<std::uint64_t> list_file_ids() const {
    std::vector<std::uint64_t> file_ids;
    for (const pb::StoredDataset& dataset : store.list_datasets()) {
      file_ids.insert(file_ids.end(), dataset.file_ids().begin(), dataset.file_ids().end());
    }
    return file_ids;
  }

  const std::filesystem::path root;
  const std::shared_ptr<MemoryArena> arena = std::make_shared<MemoryArena>(64 * kMiB);
  net::Transport transport;
  io::DiskSet disks;
  FileStore store;
  std::optional<PeerService> service{std::in_place, transport, store, arena};
  PeerClient peers{transport};
  PeerClient parity_peers{transport};
  StorageContext context{arena, &transport, &peers, &store, &parity_peers};
};

inline std::string make_records(std::size_t record_size, std::uint64_t record_count, std::uint64_t seed = 1) {
  const std::vector<std::byte> records =
      record::generate_records({.record_size = record_size, .record_count = record_count, .seed = seed});
  return {reinterpret_cast<const char*>(records.data()), records.size()};
}

inline void flip_byte(const std::filesystem::path& path, std::streamoff offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const auto byte = static_cast<char>(~file.seekg(offset).get());
  file.seekp(offset).put(byte);
}

inline pb::DatasetCommand make_command(pb::DatasetCommand::Action action,
                                       const std::vector<std::uint64_t>& file_ids = {}) {
  pb::DatasetCommand command;
  command.set_dataset_id(kDatasetId);
  command.set_action(action);
  command.mutable_file_ids()->Assign(file_ids.begin(), file_ids.end());
  return command;
}

class StorageTest : public net::NetworkTest {
 protected:
  std::unique_ptr<StorageNode> start_node(const std::string& name) {
    auto node = std::make_unique<StorageNode>(directory.get_path() / name, credentials);
    addresses[name] = net::get_address(node->transport);
    return node;
  }

  Buffer copy_to_buffer(std::string_view bytes) const {
    Buffer buffer = arena->allocate(bytes.size());
    std::ranges::copy(bytes, reinterpret_cast<char*>(buffer.data()));
    return buffer;
  }

  pb::DataFile write_file(const StorageNode& node, std::uint64_t file_id, std::string_view records,
                          const std::vector<ReplicaTarget>& targets, std::size_t record_size = 100) const {
    FileWriter writer(node.context, {kDatasetId, file_id, record_size, records.size() / record_size}, targets);
    writer.append(copy_to_buffer(records));
    return writer.finish({});
  }

  std::string read_partition(const StorageNode& node, const pb::Partition& partition,
                             PartitionReader::Options options = {.record_size = 100}) const {
    options.dataset_id = kDatasetId;
    StorageContext context = node.context;
    context.arena = arena;
    PartitionReader reader(context, options, partition, addresses, {});
    std::string records;
    while (const Buffer buffer = reader.read_next({})) records += net::convert_to_string(buffer);
    return records;
  }

  std::string read_file(const StorageNode& node, const pb::DataFile& file) const {
    return read_partition(node, make_single_file_partition(file));
  }

  WorkerAddresses addresses;
};

}  // namespace pipesort::storage
