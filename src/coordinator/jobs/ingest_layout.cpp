#include "coordinator/jobs/ingest_layout.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "storage/parity/codec.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxTriedHolderCount = 3;
// The open rows of the parity accumulators absorb a smaller difference.
constexpr double kMinBottleneckFactor = 1.05;

// The ranks of one disk that have no file yet.
struct TargetDisk {
  const WorkerInfo* worker = nullptr;
  std::uint32_t disk_index = 0;
  std::vector<std::uint32_t> free_ranks;
  // They get the ranks that the arriving files leave.
  std::vector<IngestFile*> staying_files;

  bool is_full() const { return free_ranks.size() == staying_files.size(); }

  void assign_rank(IngestFile& file, std::uint32_t rank) {
    std::erase(free_ranks, rank);
    file.rank = rank;
    file.target.set_worker(worker->name);
    file.target.set_disk_index(disk_index);
  }
};

// A file that has to leave its disk. Until it is placed, its rank is the preferred one.
struct MovingFile {
  IngestFile* file = nullptr;
  const WorkerInfo* origin = nullptr;
};

// Returns false if none of `disks` is eligible.
template <typename Predicate>
bool place_moving_file(IngestFile& file, std::vector<TargetDisk*>& disks, Predicate is_eligible) {
  const auto get_distance = [&](std::uint32_t rank) { return std::max(rank, file.rank) - std::min(rank, file.rank); };
  TargetDisk* best_disk = nullptr;
  std::uint32_t best_rank = 0;
  for (TargetDisk* disk : disks) {
    if (!is_eligible(*disk->worker)) continue;
    const std::uint32_t rank = std::ranges::min(disk->free_ranks, {}, get_distance);
    if (best_disk != nullptr && get_distance(rank) >= get_distance(best_rank)) continue;
    best_disk = disk;
    best_rank = rank;
    if (rank == file.rank) break;
  }
  if (best_disk == nullptr) return false;
  best_disk->assign_rank(file, best_rank);
  std::erase(disks, best_disk);
  if (!best_disk->is_full()) disks.push_back(best_disk);
  return true;
}

void place_moving_files(std::vector<MovingFile> files, std::vector<TargetDisk*> disks) {
  // The last files in this order have to leave their rack. Multiples of the golden ratio spread them over the ranks.
  constexpr std::uint32_t kGoldenFraction = 0x9E3779B9;
  std::ranges::stable_sort(files, {}, [](const MovingFile& moving) { return moving.file->rank * kGoldenFraction; });
  const auto place_near = [&](auto is_near) {
    std::erase_if(files, [&](const MovingFile& moving) {
      return place_moving_file(*moving.file, disks, std::bind_front(is_near, std::cref(*moving.origin)));
    });
  };
  place_near([](const WorkerInfo& origin, const WorkerInfo& target) { return &origin == &target; });
  place_near([](const WorkerInfo& origin, const WorkerInfo& target) { return origin.rack == target.rack; });
  place_near([](const WorkerInfo&, const WorkerInfo&) { return true; });
}

std::uint64_t choose_file_count(const pb::DatasetHeader& header, const ReplicaPlacement& placement) {
  std::uint64_t disk_count = 0;
  for (const PlacementNode& node : placement.get_nodes()) disk_count += node.disk_indexes.size();
  const std::uint64_t node_disk_count = placement.get_nodes().front().disk_indexes.size();
  const std::uint64_t node_bytes = header.tally().record_count() * header.record_size() / disk_count * node_disk_count;
  return divide_rounding_up(
      disk_count * placement.choose_file_count(0, node_bytes, /*replica_count=*/1, /*has_parity=*/true),
      node_disk_count);
}

// Returns the ordinal after each file. A file has whole units, unless it can end where the input changes disks: a few
// records from another disk would wait in that disk's queue, while their target disk is idle.
std::vector<std::uint64_t> choose_end_ordinals(const std::vector<ImportSource>& sources,
                                               std::uint64_t unit_record_count, std::uint64_t file_count) {
  std::set<std::uint64_t> disk_changes;
  std::uint64_t record_count = 0;
  DiskId disk;
  for (const ImportSource& source : sources) {
    const DiskId next_disk(source.holders.front().worker(), source.holders.front().disk_index());
    if (std::exchange(disk, next_disk) != next_disk) disk_changes.insert(record_count);
    record_count += source.record_count;
  }
  disk_changes.insert(record_count);
  std::vector<std::uint64_t> ordinals;
  for (std::uint64_t index = 1, start = 0; index <= file_count; ++index) {
    const auto even_end = static_cast<std::uint64_t>(Uint128{record_count} * index / file_count);
    std::uint64_t end = *disk_changes.lower_bound(subtract_saturating(even_end, unit_record_count / 2));
    if (end > even_end + unit_record_count / 2) {
      end = start + round_down(subtract_saturating(even_end + unit_record_count / 2, start), unit_record_count);
    }
    if (index == file_count) end = record_count;
    if (end > start) ordinals.push_back(start = end);
  }
  return ordinals;
}

double divide_or_zero(double bytes, double rate) { return rate > 0 ? bytes / rate : 0; }

// At the calibrated rates.
struct IngestLoad {
  // Without the slow disks.
  std::map<DiskId, double> disk_seconds;
  std::map<std::string, double> link_seconds;
};

IngestLoad estimate_ingest_load(std::span<const IngestFile> files, std::size_t record_size, const WorkerMap& workers) {
  const double parity_fraction = plan::estimate_parity_fraction(
      std::max<std::size_t>(count_writable_failure_domains(workers), storage::kMaxParityCount + 1));
  IngestLoad load;
  const auto add_transfer = [&](const pb::Replica& replica, double bytes, bool is_write, bool is_sent) {
    const pb::NodeHardware& hardware = workers.at(replica.worker()).hardware;
    if (is_sent) load.link_seconds[replica.worker()] += divide_or_zero(bytes, hardware.link_bytes_per_second());
    if (replica.imported().is_external() || std::cmp_greater_equal(replica.disk_index(), hardware.disks_size())) return;
    const pb::DiskRates& rates = hardware.disks(static_cast<int>(replica.disk_index()));
    load.disk_seconds[{replica.worker(), replica.disk_index()}] +=
        rates.seek_seconds() +
        divide_or_zero(bytes, is_write ? rates.write_bytes_per_second() : rates.read_bytes_per_second());
  };
  for (const IngestFile& file : files) {
    add_transfer(file.target, static_cast<double>(file.record_count * record_size) * (1 + parity_fraction),
                 /*is_write=*/true, /*is_sent=*/true);
    for (const SourceRange& range : file.ranges) {
      const pb::Replica& holder = *range.list_holders(file.target.worker()).front();
      add_transfer(holder, static_cast<double>(range.record_count * record_size), /*is_write=*/false,
                   holder.worker() != file.target.worker());
    }
  }
  for (const DiskId& disk : select_slow_disks(workers)) load.disk_seconds.erase(disk);
  return load;
}

}  // namespace

std::vector<const pb::Replica*> SourceRange::list_holders(const std::string& worker) const {
  const std::vector<pb::Replica>& holders = source->holders;
  const auto own = std::ranges::find(holders, worker, &pb::Replica::worker);
  const std::size_t first_index = own != holders.end() ? own - holders.begin() : holder_index;
  std::vector<const pb::Replica*> list(std::min(holders.size(), kMaxTriedHolderCount));
  for (std::size_t index = 0; index < list.size(); ++index)
    list[index] = &holders[(first_index + index) % holders.size()];
  return list;
}

std::vector<IngestFile> cut_ingest_files(const std::vector<ImportSource>& sources, const pb::DatasetHeader& header,
                                         const ReplicaPlacement& placement) {
  const std::vector<std::uint64_t> end_ordinals =
      choose_end_ordinals(sources, header.parity_unit_record_count(), choose_file_count(header, placement));
  std::vector<IngestFile> files(end_ordinals.size());
  auto source = sources.begin();
  std::uint64_t first_record = 0;
  std::uint64_t ordinal = 0;
  for (std::size_t index = 0; index < files.size(); ++index) {
    const std::uint64_t end_ordinal = end_ordinals[index];
    files[index].record_count = end_ordinal - ordinal;
    while (ordinal < end_ordinal) {
      for (; first_record == source->record_count; ++source) first_record = 0;
      const std::uint64_t count = std::min(end_ordinal - ordinal, source->record_count - first_record);
      files[index].ranges.push_back({&*source, first_record, count, index % source->holders.size()});
      first_record += count;
      ordinal += count;
    }
  }
  return files;
}

void place_ingest_files(std::span<IngestFile* const> files, const ReplicaPlacement& placement,
                        const WorkerMap& workers) {
  std::map<DiskId, TargetDisk> disks;
  for (const PlacementNode& node : placement.get_nodes()) {
    for (const std::uint32_t index : node.disk_indexes) disks[{node.name, index}] = {&workers.at(node.name), index};
  }
  const std::size_t rank_count = divide_rounding_up(files.size(), disks.size());
  std::map<DiskId, std::vector<IngestFile*>> files_by_origin;
  for (IngestFile* file : files) {
    const SourceRange range = std::ranges::max(file->ranges, {}, &SourceRange::record_count);
    const pb::Replica& holder = range.source->holders[range.holder_index];
    files_by_origin[{holder.worker(), holder.disk_index()}].push_back(file);
  }
  std::vector<MovingFile> moving_files;
  for (auto& [origin, own_files] : files_by_origin) {
    const std::size_t staying_count = disks.contains(origin) ? std::min(rank_count, own_files.size()) : 0;
    const std::span leaving_files = std::span(own_files).subspan(staying_count);
    for (std::size_t index = 0; index < leaving_files.size(); ++index) {
      leaving_files[index]->rank = index * rank_count / leaving_files.size();
      moving_files.push_back({leaving_files[index], &workers.at(origin.first)});
    }
    own_files.resize(staying_count);
    if (staying_count > 0) disks.at(origin).staying_files = own_files;
  }
  std::vector<TargetDisk*> open_disks;
  for (auto& [id, disk] : disks) {
    for (std::uint32_t rank = 0; rank < rank_count; ++rank) disk.free_ranks.push_back(rank);
    if (!disk.is_full()) open_disks.push_back(&disk);
  }
  place_moving_files(std::move(moving_files), std::move(open_disks));
  for (auto& [id, disk] : disks) {
    for (IngestFile* file : disk.staying_files) disk.assign_rank(*file, disk.free_ranks.front());
  }
}

void assign_fallback_targets(std::span<IngestFile> files, std::size_t record_size, const WorkerMap& workers,
                             const DiskIdSet& full_disks) {
  const std::map<DiskId, double> disk_seconds = estimate_ingest_load(files, record_size, workers).disk_seconds;
  std::map<DiskId, std::vector<IngestFile*>> files_by_target;
  for (IngestFile& file : files) files_by_target[{file.target.worker(), file.target.disk_index()}].push_back(&file);
  std::map<std::string, std::vector<DiskId>> candidates_by_rack;
  std::size_t max_file_count = 0;
  for (const auto& [disk, own_files] : files_by_target) {
    const WorkerInfo& worker = workers.at(disk.first);
    max_file_count = std::max(max_file_count, own_files.size());
    if (disk_seconds.contains(disk) && !full_disks.contains(disk) && worker.accepts_data() && !worker.slowness)
      candidates_by_rack[worker.rack].push_back(disk);
  }
  for (auto& [rack, candidates] : candidates_by_rack) {
    std::ranges::stable_sort(candidates, {}, [&](const DiskId& disk) { return disk_seconds.at(disk); });
    candidates.resize(std::min(candidates.size(), std::max(candidates.size() / 2, max_file_count + 1)));
    // Consecutive candidates belong to different workers.
    std::ranges::sort(candidates, {}, [](const DiskId& disk) { return std::tie(disk.second, disk.first); });
  }
  std::map<std::string, std::size_t> next_indexes;
  for (const auto& [disk, own_files] : files_by_target) {
    const std::string& rack = workers.at(disk.first).rack;
    const std::vector<DiskId>& candidates = candidates_by_rack[rack];
    std::size_t& index = next_indexes[rack];
    for (IngestFile* file : own_files) {
      file->fallback_target.reset();
      for (std::size_t count = 0; count < candidates.size() && !file->fallback_target; ++count) {
        const DiskId& candidate = candidates[index++ % candidates.size()];
        if (candidate == disk) continue;
        file->fallback_target.emplace().set_worker(candidate.first);
        file->fallback_target->set_disk_index(candidate.second);
      }
    }
  }
}

double estimate_bottleneck_seconds(std::span<const IngestFile> files, std::size_t record_size,
                                   const WorkerMap& workers) {
  const auto [disk_seconds, link_seconds] = estimate_ingest_load(files, record_size, workers);
  double max_seconds = 0;
  double mean_seconds = 0;
  for (const auto& [disk, seconds] : disk_seconds) {
    max_seconds = std::max(max_seconds, seconds);
    mean_seconds += seconds / static_cast<double>(disk_seconds.size());
  }
  for (const auto& [worker, seconds] : link_seconds) max_seconds = std::max(max_seconds, seconds);
  return max_seconds > kMinBottleneckFactor * mean_seconds ? max_seconds : 0;
}

}  // namespace pipesort::coordinator
