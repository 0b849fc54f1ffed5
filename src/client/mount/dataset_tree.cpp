#include "client/mount/dataset_tree.h"

#include <algorithm>
#include <numeric>

#include "client/api_client.h"
#include "client/mount/partition_owner.h"
#include "io/process_status.h"
#include "net/transport/address.h"
#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/hex.h"
#include "util/json.h"
#include "util/random_id.h"

namespace pipesort::client {
namespace {

// The upper half of an inode is the index of a generation, and the lower half one of these slots. Index 0 stands for
// the two directories of datasets.
constexpr std::uint32_t kDirectorySlot = 1;
constexpr std::uint32_t kLocalDirectorySlot = 2;
constexpr std::uint32_t kManifestSlot = 3;
constexpr std::uint32_t kFirstPartitionSlot = 4;
constexpr Inode kLocalRootInode = kLocalDirectorySlot;
static_assert(kRootInode == kDirectorySlot);

// No dataset name begins with a dot.
constexpr std::string_view kLocalRootName = ".local";
constexpr std::string_view kManifestName = ".manifest.json";
// A list of datasets pins none of them, so it answers only the lookups that follow it at once.
constexpr double kMaxDatasetListAgeSeconds = 1;
// Spares a consumer that opens one file after another a lease for each.
constexpr double kLeaseLingerSeconds = 2;
// The kernel sends the lookups of one directory one at a time, so those that follow a timeout have waited for it too.
constexpr double kSharedTimeoutSeconds = 1;

Inode make_inode(std::uint32_t generation_index, std::uint32_t slot) { return Inode{generation_index} << 32 | slot; }
std::uint32_t get_generation_index(Inode inode) { return inode >> 32; }
std::uint32_t get_slot(Inode inode) { return static_cast<std::uint32_t>(inode); }
bool is_file(Inode inode) { return get_slot(inode) >= kManifestSlot; }
bool is_partition(Inode inode) { return get_slot(inode) >= kFirstPartitionSlot; }
int get_partition_index(Inode inode) { return static_cast<int>(get_slot(inode) - kFirstPartitionSlot); }
std::string format_file_name(int partition_index) { return fmt::format("part-{:07}.dat", partition_index); }

// The kernel gives the ID zero for a thread in another PID namespace. The result is empty then.
std::string read_start_ticks(pid_t thread_id) {
  const std::vector<std::string> fields = io::read_stat_fields(thread_id);
  return fields.empty() ? "" : fields.at(io::kStartTicksField);
}

// It has only what never changes within a generation.
std::string format_manifest(const pb::Manifest& manifest) {
  Json partitions = Json::object();
  for (int index = 0; index < manifest.partitions_size(); ++index) {
    const pb::Partition& partition = manifest.partitions(index);
    partitions[format_file_name(index)] = {{"record_count", storage::count_records(partition)},
                                           {"first_key", encode_hex(partition.first_key())},
                                           {"last_key", encode_hex(partition.last_key())}};
  }
  const pb::DatasetHeader& header = manifest.header();
  const Json document{{"format_version", 1},
                      {"name", header.name()},
                      {"dataset_id", format_id(header.dataset_id())},
                      {"record_size", header.record_size()},
                      {"record_count", header.tally().record_count()},
                      {"key", convert_to_json(header).at("key")},
                      {"group_prefix", header.group_prefix()},
                      {"partitions", partitions}};
  return format_json(document) + "\n";
}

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

template <typename Request>
auto DatasetTree::call_leader(const Request& request) {
  MutexLock lock(mutex_);
  if (!timeout_message_.empty() && since_timeout_.get_seconds() < kSharedTimeoutSeconds) {
    throw UnavailableError("{}", timeout_message_);
  }
  try {
    return run_unlocked(lock, request);
  } catch (const UnavailableError& error) {
    timeout_message_ = error.what();
    since_timeout_.restart();
    throw;
  }
}

std::optional<TreeEntry> DatasetTree::find_in_listings(Inode directory, const std::string& name, pid_t thread_id) {
  const bool is_root = get_generation_index(directory) == 0;
  const std::string start_ticks = is_root ? read_start_ticks(thread_id) : "";
  if (is_root && start_ticks.empty()) return std::nullopt;
  const MutexLock lock(mutex_);
  for (const auto& [number, handle] : handles_) {
    // Inside a generation, a name stands for the same inode for all threads.
    if (is_root && (handle.listing_thread_id != thread_id || handle.listing_thread_start_ticks != start_ticks))
      continue;
    if (is_root && handle.pin && handle.pin->get_manifest().header().name() == name) {
      return make_entry(make_inode(get_generation_index(handle.inode), get_slot(directory)));
    }
    if (handle.inode != directory || (is_root && handle.age.get_seconds() > kMaxDatasetListAgeSeconds)) continue;
    const auto entry = std::ranges::find(*handle.entries, name, &TreeEntry::name);
    if (entry != handle.entries->end()) return *entry;
  }
  return std::nullopt;
}

TreeEntry DatasetTree::look_up(Inode directory, const std::string& name, pid_t thread_id) {
  if (directory == kRootInode && name == kLocalRootName) return describe(kLocalRootInode);
  if (get_generation_index(directory) != 0 && name == kManifestName) {
    const std::shared_ptr<PinnedDataset> pin = pin_generation(directory);
    return describe(make_inode(get_generation_index(directory), kManifestSlot));
  }
  if (std::optional<TreeEntry> entry = find_in_listings(directory, name, thread_id)) return std::move(*entry);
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
          .size = is_file(inode) ? generation->file_sizes.at(get_slot(inode) - kManifestSlot) : 0,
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
  const pb::DatasetList list =
      run_unlocked(lock, [this] { return call_leader([this] { return api_.list_datasets(stop_); }); });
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
  const std::shared_ptr<PinnedDataset> pin = pin_generation(directory);
  std::vector<int> indexes(pin->get_manifest().partitions_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (is_local) {
    // The mounts of all hosts agree only if none of them caches the workers or the placement.
    const pb::NodeList nodes = call_leader([this] { return api_.list_nodes(stop_); });
    const std::shared_ptr<const pb::Manifest> manifest = call_leader([&] { return pin->fetch_manifest(stop_); });
    const std::set<std::string> local_workers = find_local_workers(nodes);
    std::set<std::string> workers;
    for (const pb::NodeStatus& node : nodes.nodes()) workers.insert(node.name());
    if (workers.empty()) throw Error(ErrorCode::kFailed, "the cluster has no worker");
    std::erase_if(
        indexes, [&](int index) { return !local_workers.contains(choose_partition_owner(*manifest, index, workers)); });
  }
  std::vector<TreeEntry> entries;
  const MutexLock lock(mutex_);
  for (const int index : indexes) {
    entries.push_back(make_entry(make_inode(get_generation_index(directory), kFirstPartitionSlot + index)));
    entries.back().name = format_file_name(index);
    entries.back().is_permanent = !is_local;
  }
  return entries;
}

// An empty directory would let a consumer on a host with another name succeed without reading anything.
std::set<std::string> DatasetTree::find_local_workers(const pb::NodeList& nodes) const {
  if (!local_workers_.empty()) return local_workers_;
  const std::string host_name = net::get_host_name();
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
      return call_leader(
          [&] { return std::make_shared<PinnedDataset>(api_, context_, status.name(), status.dataset_id(), stop_); });
    });
    // A listing may have dropped it meanwhile.
    generations_[get_generation_index(inode)] = generation;
    generation->manifest_json = format_manifest(generation->pin->get_manifest());
    generation->file_sizes = {generation->manifest_json.size()};
    for (const pb::Partition& partition : generation->pin->get_manifest().partitions()) {
      generation->file_sizes.push_back(storage::count_records(partition) * status.record_size());
    }
  }
  generation->idle_time.restart();
  return generation->pin;
}

OpenedEntry DatasetTree::open_handle(Inode inode, const std::string& local_user) {
  Handle handle{inode, local_user};
  if (get_generation_index(inode) != 0) handle.pin = pin_generation(inode);
  if (!is_file(inode)) handle.entries = std::make_shared<const std::vector<TreeEntry>>(list_directory(inode));
  if (is_file(inode)) handle.pin->record_read(local_user, /*byte_count=*/0);
  const MutexLock lock(mutex_);
  handles_[++last_handle_] = std::move(handle);
  return {last_handle_,
          is_file(inode) && std::exchange(find_generation(inode)->last_users[inode], local_user) != local_user};
}

void DatasetTree::close_handle(std::uint64_t handle) {
  const MutexLock lock(mutex_);
  const Handle closed = std::move(handles_.extract(handle).mapped());
  if (!closed.pin) return;
  find_generation(closed.inode)->idle_time.restart();
  const auto has_same_inode = [&](const auto& entry) { return entry.second.inode == closed.inode; };
  if (!is_partition(closed.inode) || std::ranges::any_of(handles_, has_same_inode)) return;
  streams_.close_streams(closed.pin->get_manifest().header().dataset_id(), get_partition_index(closed.inode));
}

DatasetTree::Handle DatasetTree::get_handle(std::uint64_t handle) {
  const MutexLock lock(mutex_);
  return handles_.at(handle);
}

bool DatasetTree::has_outdated_entries(std::uint64_t handle) {
  const Handle directory = get_handle(handle);
  // The kernel does not report a rewinddir(), which may also precede the first listing.
  return get_generation_index(directory.inode) == 0 &&
         (directory.has_been_listed || directory.age.get_seconds() > kMaxDatasetListAgeSeconds);
}

void DatasetTree::refresh_entries(std::uint64_t handle) {
  auto entries = std::make_shared<const std::vector<TreeEntry>>(list_directory(get_handle(handle).inode));
  const MutexLock lock(mutex_);
  Handle& directory = handles_.at(handle);
  directory.entries = std::move(entries);
  directory.age.restart();
}

std::shared_ptr<const std::vector<TreeEntry>> DatasetTree::list_entries(std::uint64_t handle, std::size_t entry_index,
                                                                        pid_t thread_id) {
  std::string start_ticks = read_start_ticks(thread_id);
  const MutexLock lock(mutex_);
  Handle& directory = handles_.at(handle);
  directory.has_been_listed = true;
  directory.listing_thread_start_ticks = std::move(start_ticks);
  directory.listing_thread_id = entry_index < directory.entries->size() ? thread_id : 0;
  return directory.entries;
}

StreamPool::PendingRead DatasetTree::start_read(std::uint64_t handle, std::uint64_t offset, std::size_t size) {
  const Handle file = get_handle(handle);
  if (!is_partition(file.inode)) {
    const MutexLock lock(mutex_);
    const std::string& json = find_generation(file.inode)->manifest_json;
    return [text = json.substr(std::min(offset, json.size()), size)](const std::stop_token&) {
      Buffer bytes = storage::allocate_heap_buffer(text.size());
      std::ranges::copy(std::as_bytes(std::span(text)), bytes.data());
      return bytes;
    };
  }
  return [file, read = streams_.start_read(file.pin, get_partition_index(file.inode), offset, size)](
             const std::stop_token& stop) {
    Buffer bytes = read(stop);
    file.pin->record_read(file.local_user, bytes.size());
    return bytes;
  };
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
