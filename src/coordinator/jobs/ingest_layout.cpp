#include "coordinator/jobs/ingest_layout.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "coordinator/health/racks.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "storage/parity/codec.h"
#include "storage/parity/ring_assignment.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxTriedHolderCount = 3;
// The open rows of the parity accumulators absorb a smaller difference.
constexpr double kMinBottleneckFactor = 1.05;
// Of a rack's bytes. Fewer moved bytes need no bandwidth on its uplink.
constexpr double kMinMovedFraction = 0.01;
// The rest lets the moved files catch up with the lead that the other disks start with.
constexpr double kMaxUplinkUtilization = 0.9;
// Consecutive multiples of this are spread evenly over the 32-bit integers.
constexpr std::uint32_t kGoldenFraction = 0x9E3779B9;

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
  // Set by interleave_ranks().
  std::size_t index_in_rank = 0;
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

// Orders `files` so that in each suffix, the files of one `group` are spread evenly over the ranks.
void interleave_ranks(std::vector<MovingFile>& files, const std::string WorkerInfo::*group) {
  std::map<std::pair<std::string_view, std::uint32_t>, std::size_t> counts;
  for (MovingFile& moving : files) moving.index_in_rank = counts[{moving.origin->*group, moving.file->rank}]++;
  std::ranges::stable_sort(files, std::greater(), [](const MovingFile& moving) {
    return std::pair(moving.index_in_rank, moving.file->rank * kGoldenFraction);
  });
}

// Places files within their `group`, which is the worker's name or its rack, and leaves the others in `files`. Those
// cross its link or uplink, which would idle during some ranks and delay the others unless all ranks have equally many.
void place_within_group(std::vector<MovingFile>& files, std::vector<TargetDisk*>& disks,
                        const std::string WorkerInfo::*group) {
  interleave_ranks(files, group);
  std::erase_if(files, [&](const MovingFile& moving) {
    return place_moving_file(*moving.file, disks,
                             [&](const WorkerInfo& target) { return target.*group == moving.origin->*group; });
  });
}

// Each rack with space takes its files at regular intervals from the rest, in the order of their ranks.
void place_across_racks(std::vector<MovingFile> files, const std::vector<TargetDisk*>& disks) {
  std::map<std::string_view, std::vector<TargetDisk*>> disks_by_rack;
  for (TargetDisk* disk : disks) disks_by_rack[disk->worker->rack].push_back(disk);
  std::multimap<double, std::vector<TargetDisk*>*> vacancies;
  for (auto& [rack, rack_disks] : disks_by_rack) {
    std::size_t count = 0;
    for (const TargetDisk* disk : rack_disks) count += disk->free_ranks.size() - disk->staying_files.size();
    for (std::size_t index = 0; index < count; ++index)
      vacancies.emplace((static_cast<double>(index) + 0.5) / static_cast<double>(count), &rack_disks);
  }
  std::ranges::stable_sort(files, {}, [](const MovingFile& moving) { return moving.file->rank; });
  auto vacancy = vacancies.begin();
  for (const MovingFile& moving : files)
    place_moving_file(*moving.file, *(vacancy++)->second, [](const WorkerInfo&) { return true; });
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

// Returns the time of the busiest uplink that carries moved files. Unless the pace leaves them bandwidth, the many
// connections of the parity take its bandwidth, and the few disks that wait for those files finish long after the rest.
double estimate_uplink_seconds(std::span<const IngestFile> files, std::size_t record_size, const WorkerMap& workers) {
  struct RackBytes {
    double written = 0;
    double moved_in = 0;
    double moved_out = 0;
  };
  std::map<std::string, RackBytes> racks;
  for (const IngestFile& file : files) {
    const std::string& target_rack = workers.at(file.target.worker()).rack;
    for (const SourceRange& range : file.ranges) {
      const std::string& source_rack = workers.at(range.list_holders(file.target.worker()).front()->worker()).rack;
      const auto bytes = static_cast<double>(range.record_count * record_size);
      racks[target_rack].written += bytes;
      if (source_rack == target_rack) continue;
      racks[target_rack].moved_in += bytes;
      racks[source_rack].moved_out += bytes;
    }
  }
  const std::vector<const WorkerInfo*> members = list_writable_workers(workers);
  // An accumulator forwards one of a row's two parity units.
  const double parity_factor = 1 + estimate_ingest_parity_fraction(workers) / 2;
  // A ring then has at most one other worker of the sender's rack.
  const double max_local_fraction =
      can_parity_survive_rack_loss(workers) ? 1.0 / (storage::kMaxRingDomainCount - 1) : 1;
  double max_seconds = 0;
  for (const auto& [rack, rate] : find_uplink_rates(members)) {
    const RackBytes& bytes = racks[rack];
    const double moved_bytes = std::max(bytes.moved_in, bytes.moved_out);
    if (moved_bytes <= kMinMovedFraction * bytes.written) continue;
    const double local_fraction =
        divide_or_zero(static_cast<double>(std::ranges::count(members, rack, &WorkerInfo::rack) - 1),
                       static_cast<double>(members.size() - 1));
    const double parity_bytes = bytes.written * parity_factor * (1 - std::min(local_fraction, max_local_fraction));
    max_seconds = std::max(max_seconds, divide_or_zero(parity_bytes + moved_bytes, kMaxUplinkUtilization * rate));
  }
  return max_seconds;
}

// At the calibrated rates.
struct IngestLoad {
  // Without the slow disks.
  std::map<DiskId, double> disk_seconds;
  std::map<std::string, double> link_seconds;
};

IngestLoad estimate_ingest_load(std::span<const IngestFile> files, std::size_t record_size, const WorkerMap& workers) {
  const double parity_fraction = estimate_ingest_parity_fraction(workers);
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
  std::uint32_t disk_number = 0;
  for (auto& [origin, own_files] : files_by_origin) {
    const std::size_t staying_count = disks.contains(origin) ? std::min(rank_count, own_files.size()) : 0;
    const std::span leaving_files = std::span(own_files).subspan(staying_count);
    // The phase keeps the disks with few leaving files from all choosing the same ranks.
    const std::size_t phase = (std::uint64_t{disk_number++ * kGoldenFraction} * rank_count) >> 32;
    for (std::size_t index = 0; index < leaving_files.size(); ++index) {
      leaving_files[index]->rank = (index * rank_count + phase) / leaving_files.size();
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
  place_within_group(moving_files, open_disks, &WorkerInfo::name);
  place_within_group(moving_files, open_disks, &WorkerInfo::rack);
  place_across_racks(std::move(moving_files), open_disks);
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
  max_seconds = std::max(max_seconds, estimate_uplink_seconds(files, record_size, workers));
  return max_seconds > kMinBottleneckFactor * mean_seconds ? max_seconds : 0;
}

storage::CopiedFileList list_copied_files(const std::vector<ImportSource>& sources) {
  storage::CopiedFileList list;
  for (const ImportSource& source : sources) {
    list.add_file(source.holders.front().imported().path(), source.holders.front().worker(), source.record_count);
  }
  return list;
}

pb::DataFile describe_source_range(const SourceRange& range, const std::string& reader, std::size_t record_size,
                                   const WorkerMap& workers) {
  pb::DataFile file;
  file.set_record_count(range.record_count);
  for (const pb::Replica* holder : range.list_holders(reader)) {
    // An object does not depend on its holder.
    if (!holder->imported().has_etag() &&
        (!workers.contains(holder->worker()) || !workers.at(holder->worker()).is_live))
      continue;
    pb::ImportedFile& imported = *(*file.add_replicas() = *holder).mutable_imported();
    imported.set_offset(imported.offset() + range.first_record * record_size);
  }
  if (!file.replicas().empty()) return file;
  const pb::Replica& holder = range.source->holders[range.holder_index];
  throw Error(ErrorCode::kFailed, "worker {} went down before its file {} was copied; start it, and import again",
              holder.worker(), holder.imported().path());
}

ReplicaPlacement exclude_disks(const ReplicaPlacement& placement, const DiskIdSet& disks) {
  std::vector<PlacementNode> nodes = placement.get_nodes();
  for (PlacementNode& node : nodes) {
    std::erase_if(node.disk_indexes, [&](std::uint32_t index) { return disks.contains({node.name, index}); });
  }
  std::erase_if(nodes, [](const PlacementNode& node) { return node.disk_indexes.empty(); });
  return nodes.empty() ? placement : ReplicaPlacement(std::move(nodes));
}

double estimate_ingest_parity_fraction(const WorkerMap& workers) {
  return plan::estimate_parity_fraction(
      std::max<std::size_t>(count_writable_failure_domains(workers), storage::kMaxParityCount + 1));
}

}  // namespace pipesort::coordinator
