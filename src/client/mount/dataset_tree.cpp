#include "client/mount/dataset_tree.h"

#include <algorithm>

#include "client/api_client.h"
#include "net/transport/address.h"
#include "storage/manifest_layout.h"

namespace pipesort::client {
namespace {

// The upper half of an inode is the index of a generation, and the lower half one of these slots. Index 0 stands for
// the two directories of datasets.
constexpr std::uint32_t kDirectorySlot = 1;
constexpr std::uint32_t kLocalDirectorySlot = 2;
constexpr std::uint32_t kFirstPartitionSlot = 3;
constexpr Inode kLocalRootInode = kLocalDirectorySlot;
static_assert(kRootInode == kDirectorySlot);

// No dataset name begins with a dot.
constexpr std::string_view kLocalRootName = ".local";
// Spares a consumer that opens one file after another a lease for each.
constexpr double kLeaseLingerSeconds = 2;

Inode make_inode(std::uint32_t generation_index, std::uint32_t slot) { return Inode{generation_index} << 32 | slot; }
std::uint32_t get_generation_index(Inode inode) { return inode >> 32; }
std::uint32_t get_slot(Inode inode) { return static_cast<std::uint32_t>(inode); }
bool is_file(Inode inode) { return get_slot(inode) >= kFirstPartitionSlot; }
int get_partition_index(Inode inode) { return static_cast<int>(get_slot(inode) - kFirstPartitionSlot); }

}  // namespace

DatasetTree::DatasetTree(ApiClient& api, net::Transport& transport, std::set<std::string> local_workers,
                         std::stop_token stop)
    : api_(api),
      local_workers_(std::move(local_workers)),
      stop_(std::move(stop)),
      peers_(transport),
      context_{.arena = std::make_shared<MemoryArena>(kStreamArenaBytes), .transport = &transport, .peers = &peers_} {
  const pb::NodeList nodes = api_.list_nodes(stop_);
  for (const std::string& worker : local_workers_) {
    if (std::ranges::count(nodes.nodes(), worker, &pb::NodeStatus::name) > 0) continue;
    throw NotFoundError("worker {:?} does not exist", worker);
  }
}

TreeEntry DatasetTree::look_up(Inode directory, const std::string& name) {
  if (directory == kRootInode && name == kLocalRootName) return describe(kLocalRootInode);
  for (TreeEntry& entry : list_directory(directory)) {
    if (entry.name == name) return std::move(entry);
  }
  throw NotFoundError("{:?} does not exist", name);
}

TreeEntry DatasetTree::describe(Inode inode) {
  const MutexLock lock(mutex_);
  return make_entry(inode);
}

TreeEntry DatasetTree::make_entry(Inode inode) {
  if (get_generation_index(inode) == 0) return {.inode = inode, .is_permanent = true};
  const std::shared_ptr<Generation> generation = find_generation(inode);
  return {.inode = inode,
          .is_directory = !is_file(inode),
          .size = is_file(inode) ? generation->partition_sizes.at(get_partition_index(inode)) : 0,
          .modified_unix_ms = generation->status.created_unix_ms()};
}

std::shared_ptr<DatasetTree::Generation> DatasetTree::find_generation(Inode inode) {
  const auto entry = generations_.find(get_generation_index(inode));
  if (entry == generations_.end()) throw StaleDatasetError("the dataset has been removed or replaced");
  return entry->second;
}

std::vector<TreeEntry> DatasetTree::list_directory(Inode directory) {
  return get_generation_index(directory) == 0 ? list_datasets(get_slot(directory)) : list_partitions(directory);
}

// Names are never cached, so that a consumer sees the result of a job as soon as that has succeeded.
std::vector<TreeEntry> DatasetTree::list_datasets(std::uint32_t slot) {
  MutexLock lock(mutex_);
  const std::uint32_t last_known_index = last_generation_index_;
  const pb::DatasetList list = run_unlocked(lock, [this] { return api_.list_datasets(stop_); });
  std::map<std::uint64_t, std::uint32_t> unlisted_indexes;
  for (const auto& [index, generation] : generations_) unlisted_indexes[generation->status.dataset_id()] = index;
  std::vector<TreeEntry> entries;
  for (const pb::DatasetStatus& dataset : list.datasets()) {
    const auto known = unlisted_indexes.extract(dataset.dataset_id());
    const std::uint32_t index = known ? known.mapped() : ++last_generation_index_;
    if (!known) generations_[index] = std::make_shared<Generation>(dataset);
    entries.push_back(make_entry(make_inode(index, slot)));
    entries.back().name = dataset.name();
  }
  for (const auto& [dataset_id, index] : unlisted_indexes) {
    // A concurrent call may have added a dataset that is newer than this list.
    if (index <= last_known_index && !generations_.at(index)->pin) generations_.erase(index);
  }
  return entries;
}

std::vector<TreeEntry> DatasetTree::list_partitions(Inode directory) {
  const bool is_local = get_slot(directory) == kLocalDirectorySlot;
  const std::set<std::string> workers = is_local ? find_local_workers() : std::set<std::string>();
  const std::shared_ptr<PinnedDataset> pin = pin_generation(directory);
  std::vector<TreeEntry> entries;
  const MutexLock lock(mutex_);
  for (int index = 0; index < pin->get_manifest().partitions_size(); ++index) {
    if (is_local && !workers.contains(storage::find_home_worker(pin->get_manifest().partitions(index)))) continue;
    entries.push_back(make_entry(make_inode(get_generation_index(directory), kFirstPartitionSlot + index)));
    entries.back().name = fmt::format("part-{:07}.dat", index);
    entries.back().is_permanent = !is_local;
  }
  return entries;
}

// An empty directory would let a consumer on a host with another name succeed without reading anything.
std::set<std::string> DatasetTree::find_local_workers() {
  if (!local_workers_.empty()) return local_workers_;
  const std::string host_name = net::get_host_name();
  const pb::NodeList nodes = api_.list_nodes(stop_);
  std::set<std::string> workers;
  for (const pb::NodeStatus& node : nodes.nodes()) {
    if (node.host() == host_name) workers.insert(node.name());
  }
  if (workers.empty()) throw Error(ErrorCode::kFailed, "no worker runs on host {}; mount with --worker", host_name);
  return workers;
}

std::shared_ptr<PinnedDataset> DatasetTree::pin_generation(Inode inode) {
  MutexLock lock(mutex_);
  const std::shared_ptr<Generation> generation = find_generation(inode);
  lock.unlock();
  const MutexLock pin_lock(generation->pin_mutex);
  lock.lock();
  if (!generation->pin) {
    const pb::DatasetStatus& status = generation->status;
    generation->pin = run_unlocked(lock, [&] {
      return std::make_shared<PinnedDataset>(api_, context_, status.name(), status.dataset_id(), stop_);
    });
    // A listing may have dropped it meanwhile.
    generations_[get_generation_index(inode)] = generation;
    generation->partition_sizes.clear();
    for (const pb::Partition& partition : generation->pin->get_manifest().partitions()) {
      generation->partition_sizes.push_back(storage::count_records(partition) * status.record_size());
    }
  }
  generation->idle_time.restart();
  return generation->pin;
}

std::uint64_t DatasetTree::open_handle(Inode inode) {
  Handle handle{inode};
  if (get_generation_index(inode) != 0) handle.pin = pin_generation(inode);
  if (!is_file(inode)) handle.entries = std::make_shared<const std::vector<TreeEntry>>(list_directory(inode));
  const MutexLock lock(mutex_);
  handles_[++last_handle_] = std::move(handle);
  return last_handle_;
}

void DatasetTree::close_handle(std::uint64_t handle) {
  const MutexLock lock(mutex_);
  const Handle closed = std::move(handles_.extract(handle).mapped());
  if (!closed.pin) return;
  find_generation(closed.inode)->idle_time.restart();
  const auto has_same_inode = [&](const auto& entry) { return entry.second.inode == closed.inode; };
  if (!is_file(closed.inode) || std::ranges::any_of(handles_, has_same_inode)) return;
  streams_.close_streams(closed.pin->get_manifest().header().dataset_id(), get_partition_index(closed.inode));
}

DatasetTree::Handle DatasetTree::get_handle(std::uint64_t handle) {
  const MutexLock lock(mutex_);
  return handles_.at(handle);
}

std::shared_ptr<const std::vector<TreeEntry>> DatasetTree::list_entries(std::uint64_t handle) {
  return get_handle(handle).entries;
}

StreamPool::PendingRead DatasetTree::start_read(std::uint64_t handle, std::uint64_t offset, std::size_t size) {
  const Handle file = get_handle(handle);
  return streams_.start_read(file.pin, get_partition_index(file.inode), offset, size);
}

void DatasetTree::handle_tick() {
  streams_.close_idle_streams();
  // Their leases are released without the lock, and after the renewals.
  std::vector<std::shared_ptr<PinnedDataset>> unused_pins;
  std::vector<std::shared_ptr<PinnedDataset>> used_pins;
  {
    const MutexLock lock(mutex_);
    for (const auto& [index, generation] : generations_) {
      if (!generation->pin) continue;
      if (generation->pin.use_count() == 1 && generation->idle_time.get_seconds() > kLeaseLingerSeconds) {
        unused_pins.push_back(std::move(generation->pin));
      } else {
        used_pins.push_back(generation->pin);
      }
    }
  }
  for (const std::shared_ptr<PinnedDataset>& pin : used_pins) pin->renew_if_due(stop_);
}

}  // namespace pipesort::client
