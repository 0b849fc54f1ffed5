#include "coordinator/protection/parity_tasks.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include <numeric>
#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/protection/rebuild_reads.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "storage/parity/codec.h"

namespace pipesort::coordinator {
namespace {

// Writes start only after the first rows, and end with syncs, so a worker that only writes must get fewer bytes.
constexpr std::uint64_t kWriteSurchargeDivisor = 5;
// A link that is six times as fast as a disk rebuilds at 6/14 of the disk's rate, so this many keep the target busy.
constexpr std::size_t kMaxPartCount = 4;

// The file IDs of each data column and each parity file.
std::vector<std::vector<std::uint64_t>> list_columns(const pb::ParityGroup& group) {
  std::vector<std::vector<std::uint64_t>> columns;
  for (const pb::ParityColumn& column : group.columns()) {
    columns.emplace_back(column.file_ids().begin(), column.file_ids().end());
  }
  for (const pb::DataFile& file : group.files()) columns.push_back({file.id()});
  return columns;
}

class RebuildPlanner {
 public:
  RebuildPlanner(const storage::ParityIndex& index, const WorkerMap& workers,
                 const std::set<std::string>& avoided_workers, const DiskIdSet& avoided_disks, double max_home_seconds)
      : index_(index),
        header_(index.get_manifest().header()),
        workers_(workers),
        avoided_workers_(avoided_workers),
        avoided_disks_(avoided_disks),
        max_home_seconds_(max_home_seconds) {}

  CopyPlan plan(DrainPolicy policy, const std::function<std::uint64_t()>& generate_write_id,
                const std::set<std::uint64_t>& excluded_file_ids) && {
    const Protection protection(index_, workers_);
    std::vector<const pb::DataFile*> files;
    for (const pb::DataFile* file : list_files(index_.get_manifest())) {
      const std::vector<pb::Replica> replicas = list_usable_replicas(workers_, *file);
      for (const pb::Replica& replica : replicas) {
        const WorkerInfo& holder = workers_.at(replica.worker());
        if (policy == DrainPolicy::kKeep || !holder.is_draining) holders_[file->id()] = &holder;
      }
      if (holders_.contains(file->id()) || excluded_file_ids.contains(file->id())) continue;
      if (!replicas.empty() || protection.can_rebuild(file->id())) files.push_back(file);
    }
    add_source_reads(files);
    scan_partitions(policy);
    // In the manifest's order the files of a column are adjacent, so its target has them all before the next choice.
    std::vector<std::pair<const pb::DataFile*, pb::Replica>> targets;
    for (const pb::DataFile* file : files) {
      if (const std::optional<pb::Replica> target = choose_target(*file)) targets.emplace_back(file, *target);
    }
    const std::size_t workers_per_file = list_writable_workers(workers_).size() / (targets.size() + 1);
    for (const auto& [file, target] : targets) {
      const std::uint64_t file_size = get_stored_size(*file);
      const std::uint64_t part_size = generate_write_id ? choose_part_size(file_size, workers_per_file) : file_size;
      if (part_size >= file_size) {
        add_copy(*file, target);
      } else {
        add_parts(*file, target, part_size, generate_write_id());
      }
      add_required_space(plan_.space, target, file_size);
      plan_.byte_count += file_size;
    }
    const storage::SkippedColumns skipped_columns = reads_.choose_skipped_columns();
    for (const auto& [worker, file_ids] : rebuilt_file_ids_) {
      pb::DatasetTaskSpec& spec = plan_.specs.at(worker);
      add_source_addresses(*spec.mutable_worker_addresses(), workers_,
                           *spec.mutable_copy()->mutable_parity_sources() = index_.extract_sources(file_ids));
      for (const std::uint64_t file_id : file_ids) {
        if (!skipped_columns.contains(file_id)) continue;
        (*spec.mutable_copy()->mutable_skipped_columns())[file_id] = skipped_columns.at(file_id);
      }
    }
    return std::move(plan_);
  }

 private:
  // Where the files of a file's groups are, or will be.
  struct Neighbors {
    // The most other columns of one group in each failure domain, or rack.
    std::map<std::string_view, int> column_counts;
    // The holders of the other files of its own columns.
    std::set<const WorkerInfo*> column_holders;
    std::size_t max_column_count = 0;
  };

  std::uint64_t get_stored_size(const pb::DataFile& file) const {
    return storage::get_stored_size(file, header_.record_size());
  }

  Neighbors find_neighbors(std::uint64_t file_id,
                           Protection::DomainField domain_field = &WorkerInfo::failure_domain) const {
    Neighbors neighbors;
    for (const int group_index : index_.get_group_indexes(file_id)) {
      const pb::ParityGroup& group = index_.get_manifest().parity_groups(group_index);
      neighbors.max_column_count = std::max<std::size_t>(neighbors.max_column_count, group.columns_size());
      std::map<std::string_view, int> counts;
      for (const std::vector<std::uint64_t>& column : list_columns(group)) {
        const bool is_own_column = std::ranges::count(column, file_id) > 0;
        std::set<std::string_view> domains;
        for (const std::uint64_t other_id : column) {
          const auto holder = holders_.find(other_id);
          if (holder == holders_.end()) continue;
          if (is_own_column) neighbors.column_holders.insert(holder->second);
          if (!is_own_column) domains.insert(holder->second->*domain_field);
        }
        for (const std::string_view domain : domains) {
          neighbors.column_counts[domain] = std::max(neighbors.column_counts[domain], ++counts[domain]);
        }
      }
    }
    return neighbors;
  }

  void scan_partitions(DrainPolicy policy) {
    for (const pb::Partition& partition : index_.get_manifest().partitions()) {
      const auto home = workers_.find(storage::find_home_worker(partition));
      for (const pb::DataFile& file : partition.files()) {
        if (home != workers_.end() && !holders_.contains(file.id())) home_workers_[file.id()] = &home->second;
        if (policy == DrainPolicy::kVacate && header_.group_prefix() > 0 && !holders_.contains(file.id()))
          grouped_partitions_[file.id()] = &partition;
        for (const pb::Replica& replica : list_usable_replicas(workers_, file)) {
          data_bytes_[{replica.worker(), replica.disk_index()}] += get_stored_size(file);
        }
      }
    }
  }

  void add_source_reads(const std::vector<const pb::DataFile*>& files) {
    for (const pb::DataFile* file : files) {
      if (list_usable_replicas(workers_, *file).empty()) reads_.add_lost_file(index_, file->id());
    }
    reads_.add_lost_parity(index_);
    // A first choice, which shows the workers that have time for writes.
    reads_.choose_skipped_columns();
    disk_bytes_ = reads_.get_worker_bytes();
  }

  // Returns the worker that has, or will have, most of the file's partition. Null unless that is to stay on one worker.
  const WorkerInfo* find_partition_holder(std::uint64_t file_id) const {
    if (!grouped_partitions_.contains(file_id)) return nullptr;
    std::map<std::string, std::uint64_t> record_counts;
    for (const pb::DataFile& file : grouped_partitions_.at(file_id)->files()) {
      if (holders_.contains(file.id())) record_counts[holders_.at(file.id())->name] += file.record_count();
    }
    const auto holder = std::ranges::max_element(record_counts, {}, [](const auto& entry) { return entry.second; });
    return holder == record_counts.end() || avoided_workers_.contains(holder->first) ? nullptr
                                                                                     : &workers_.at(holder->first);
  }

  bool exceeds_home_time(const WorkerInfo& home, std::uint64_t byte_count) {
    double rate = 0;
    for (const std::uint32_t index : home.list_writable_disks({})) {
      if (std::cmp_less(index, home.hardware.disks_size()))
        rate += home.hardware.disks(static_cast<int>(index)).write_bytes_per_second();
    }
    return rate > 0 && static_cast<double>(written_bytes_[home.name] + byte_count) / rate > max_home_seconds_;
  }

  // Keeping a column on one worker leaves the other free domains to other columns.
  std::optional<pb::Replica> choose_target(const pb::DataFile& file) {
    const std::uint64_t byte_count = get_stored_size(file);
    Neighbors neighbors = find_neighbors(file.id());
    Neighbors rack_neighbors = covers_racks_ ? find_neighbors(file.id(), &WorkerInfo::rack) : Neighbors();
    // A third column in a rack also makes the group be encoded again, but weakens it less until then.
    const auto count_conflicts = [&](const WorkerInfo& worker) {
      const bool is_rack_full =
          std::cmp_greater_equal(rack_neighbors.column_counts[worker.rack], storage::kMaxParityCount);
      return 2 * neighbors.column_counts[worker.failure_domain] + (is_rack_full ? 1 : 0);
    };
    const bool is_data = home_workers_.contains(file.id());
    if (neighbors.column_holders.empty()) neighbors.column_holders.insert(home_workers_[file.id()]);
    const WorkerInfo* const home = is_data ? home_workers_.at(file.id()) : nullptr;
    const WorkerInfo* const partition_holder = find_partition_holder(file.id());
    using Cost = std::tuple<bool, bool, int, bool, bool, std::uint64_t, std::uint64_t, std::uint64_t, std::uint64_t>;
    std::optional<std::pair<Cost, DiskId>> best;
    for (const WorkerInfo* worker : list_writable_workers(workers_)) {
      const int conflict_count = count_conflicts(*worker);
      const bool is_apart = conflict_count > 0 || !neighbors.column_holders.contains(worker) ||
                            (worker == home && exceeds_home_time(*worker, byte_count));
      // Groups with two columns in one domain are encoded again, which reads all data of all their disks.
      const std::uint64_t load_bytes = conflict_count > 0 ? 0 : disk_bytes_[worker->name];
      // Every later sort waits for the worker with the most input, which matters more than this repair's time.
      const std::uint64_t added_data_bytes = conflict_count == 0 && is_data ? received_bytes_[worker->name] : 0;
      for (const std::uint32_t disk_index : worker->list_writable_disks({})) {
        const DiskId disk{worker->name, disk_index};
        if (!space_.has_space(disk, byte_count)) continue;
        const bool is_avoided = avoided_workers_.contains(worker->name) || slow_disks_.contains(disk);
        const Cost cost{avoided_disks_.contains(disk),
                        worker != partition_holder,
                        conflict_count,
                        is_avoided,
                        is_apart,
                        added_data_bytes,
                        load_bytes,
                        data_bytes_[disk],
                        received_bytes_[worker->name]};
        if (!best || cost < best->first) best.emplace(cost, disk);
      }
    }
    if (!best) {
      plan_.space_shortage = space_.describe_shortage();
      return std::nullopt;
    }
    const DiskId& disk = best->second;
    plan_.has_target_in_own_group |= count_conflicts(workers_.at(disk.first)) > 0;
    space_.add_file(disk, byte_count);
    received_bytes_[disk.first] += byte_count;
    written_bytes_[disk.first] += byte_count;
    disk_bytes_[disk.first] += byte_count + byte_count / kWriteSurchargeDivisor;
    reads_.add_bytes(disk, byte_count);
    data_bytes_[disk] += byte_count;
    holders_[file.id()] = &workers_.at(disk.first);
    pb::Replica target;
    target.set_worker(disk.first);
    target.set_disk_index(disk.second);
    return target;
  }

  // Rebuilding a byte means receiving one of each column, so the links of the rebuilding workers are the limit. A
  // worker writes its files for one disk index one after another, and the last ones would leave the target's other
  // disks idle.
  const std::string& choose_rebuilder(const pb::DataFile& file, const pb::Replica& target, std::uint64_t size,
                                      const std::set<std::string>& excluded_workers = {}) {
    const std::uint64_t byte_count = std::max<std::uint64_t>(1, size * find_neighbors(file.id()).max_column_count);
    const WorkerInfo* worker = std::ranges::min(list_writable_workers(workers_), {}, [&](const WorkerInfo* candidate) {
      return std::tuple(excluded_workers.contains(candidate->name), avoided_workers_.contains(candidate->name),
                        received_bytes_[candidate->name] / byte_count,
                        queued_file_counts_[{candidate->name, target.disk_index()}],
                        candidate->name != target.worker());
    });
    ++queued_file_counts_[{worker->name, target.disk_index()}];
    received_bytes_[worker->name] += byte_count;
    rebuilt_file_ids_[worker->name].push_back(file.id());
    return worker->name;
  }

  void add_copy(const pb::DataFile& file, const pb::Replica& target) {
    const bool is_lost = list_usable_replicas(workers_, file).empty();
    const std::uint64_t size = get_stored_size(file);
    add_task_file(is_lost ? choose_rebuilder(file, target, size) : target.worker(), file, target);
  }

  // Parts are whole units and whole checksum blocks.
  std::uint64_t choose_part_size(std::uint64_t file_size, std::size_t worker_count) const {
    return round_up(divide_rounding_up(file_size, std::clamp<std::size_t>(worker_count, 1, kMaxPartCount)),
                    std::lcm(index_.get_unit_size(), storage::kChecksumBlockSize));
  }

  // Each part needs a worker of its own, because results are reported by file.
  void add_parts(const pb::DataFile& file, const pb::Replica& target, std::uint64_t part_size, std::uint64_t write_id) {
    const std::uint64_t file_size = get_stored_size(file);
    std::set<std::string> excluded_workers{target.worker()};
    for (std::uint64_t offset = 0; offset < file_size; offset += part_size) {
      const std::uint64_t size = std::min(part_size, file_size - offset);
      const std::string& worker = choose_rebuilder(file, target, size, excluded_workers);
      excluded_workers.insert(worker);
      pb::FilePart& part = *add_task_file(worker, file, target).mutable_part();
      part.set_write_id(write_id);
      part.set_offset(offset);
      part.set_size(size);
    }
  }

  pb::CopyTask::File& add_task_file(const std::string& worker, const pb::DataFile& file, const pb::Replica& target) {
    const std::vector<pb::Replica> replicas = list_usable_replicas(workers_, file);
    pb::DatasetTaskSpec& spec = get_or_add_spec(plan_.specs, worker, header_);
    pb::CopyTask::File& copy = *spec.mutable_copy()->add_files();
    *copy.mutable_source() = file;
    copy.mutable_source()->mutable_replicas()->Assign(replicas.begin(), replicas.end());
    copy.set_disk_index(target.disk_index());
    if (worker != target.worker()) copy.set_target_worker(target.worker());
    add_holder_addresses(spec, workers_, copy.source());
    (*spec.mutable_worker_addresses())[target.worker()] = workers_.at(target.worker()).address;
    return copy;
  }

  const storage::ParityIndex& index_;
  const pb::DatasetHeader& header_;
  const WorkerMap& workers_;
  const std::set<std::string>& avoided_workers_;
  const DiskIdSet& avoided_disks_;
  const double max_home_seconds_;
  const DiskIdSet slow_disks_ = select_slow_disks(workers_);
  const bool covers_racks_ = can_parity_survive_rack_loss(workers_, get_rack_policy(header_));
  PlannedSpace space_{workers_};
  RebuildReads reads_{workers_};
  // By file ID: a worker that has a usable replica and is not draining, or the planned target.
  std::unordered_map<std::uint64_t, const WorkerInfo*> holders_;
  // By the ID of a file without a holder: the worker that has most of its partition.
  std::unordered_map<std::uint64_t, const WorkerInfo*> home_workers_;
  // By the ID of a file without a holder: its partition, if that is to stay on one worker.
  std::unordered_map<std::uint64_t, const pb::Partition*> grouped_partitions_;
  // What each worker receives over its link, and what it reads and writes.
  std::map<std::string, std::uint64_t> received_bytes_;
  std::map<std::string, std::uint64_t> disk_bytes_;
  std::map<std::string, std::uint64_t> written_bytes_;
  // Of the dataset, without its parity: what each disk reads for this repair and for any later scan.
  std::map<DiskId, std::uint64_t> data_bytes_;
  std::map<std::string, std::vector<std::uint64_t>> rebuilt_file_ids_;
  // By rebuilding worker and the target's disk index.
  std::map<DiskId, int> queued_file_counts_;
  CopyPlan plan_;
};

}  // namespace

void add_source_addresses(storage::WorkerAddresses& addresses, const WorkerMap& workers, const pb::Manifest& sources) {
  for (const pb::DataFile* file : list_files(sources)) {
    for (const pb::Replica& replica : file->replicas()) {
      const auto worker = workers.find(replica.worker());
      if (worker == workers.end() || !worker->second.is_live) continue;
      addresses[replica.worker()] = worker->second.address;
    }
  }
}

CopyPlan plan_rebuilds(const storage::ParityIndex& index, const WorkerMap& workers,
                       const std::set<std::string>& avoided_workers, DrainPolicy policy,
                       const std::function<std::uint64_t()>& generate_write_id, const DiskIdSet& avoided_disks,
                       const std::set<std::uint64_t>& excluded_file_ids, double max_home_seconds) {
  return RebuildPlanner(index, workers, add_slow_workers(workers, avoided_workers), avoided_disks, max_home_seconds)
      .plan(policy, generate_write_id, excluded_file_ids);
}

pb::Manifest remove_lost_columns(const storage::ParityIndex& index, const WorkerMap& workers) {
  const auto is_lost = [&](std::uint64_t file_id) {
    const pb::DataFile* file = index.find_file(file_id);
    return file != nullptr && list_usable_replicas(workers, *file).empty();
  };
  pb::Manifest manifest = index.get_manifest();
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (pb::ParityColumn& column : *group.mutable_columns()) {
      if (std::ranges::any_of(column.file_ids(), is_lost)) column.Clear();
    }
  }
  return manifest;
}

ScrubPlan plan_parity_scrubs(const storage::ParityIndex& index, const WorkerMap& workers) {
  const pb::DatasetHeader& header = index.get_manifest().header();
  const auto is_usable = [&](std::uint64_t file_id) {
    const pb::DataFile* file = index.find_file(file_id);
    return file != nullptr && !list_usable_replicas(workers, *file).empty();
  };
  const auto is_column_usable = [&](const auto& file_ids) { return std::ranges::all_of(file_ids, is_usable); };
  ScrubPlan plan;
  std::map<std::string, std::vector<std::uint64_t>> file_ids_by_worker;
  for (const pb::ParityGroup& group : index.get_manifest().parity_groups()) {
    if (group.files().empty() || !std::ranges::all_of(list_columns(group), is_column_usable)) continue;
    const pb::DataFile& file = group.files(0);
    file_ids_by_worker[list_usable_replicas(workers, file).front().worker()].push_back(file.id());
    plan.byte_count +=
        storage::get_stored_size(file, header.record_size()) * (group.columns_size() + group.files_size());
  }
  for (const auto& [worker, file_ids] : file_ids_by_worker) {
    pb::DatasetTaskSpec& spec = get_or_add_spec(plan.specs, worker, header);
    for (pb::DataFile* file : list_files(*spec.mutable_scrub_parity() = index.extract_sources(file_ids))) {
      remove_replicas(*file,
                      [&](const pb::Replica& replica) { return !is_replica_usable(workers, file->id(), replica); });
      add_holder_addresses(spec, workers, *file);
    }
  }
  return plan;
}

}  // namespace pipesort::coordinator
