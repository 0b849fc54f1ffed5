#include "worker/round/source_policy.h"

#include <algorithm>

#include "storage/slow_disks.h"
#include "util/slowness.h"

namespace pipesort::worker {

SourcePolicy::SourcePolicy(const InputLayout& input, std::size_t disk_count, std::uint64_t extent_bytes)
    : input_(input),
      extent_bytes_(extent_bytes),
      advice_(input.get_spec().read_advice()),
      disks_(disk_count, {.bytes_per_second = advice_.typical_bytes_per_second()}) {}

void SourcePolicy::advance_time(double seconds, std::span<const double> disk_rates) {
  seconds_ += seconds;
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    DiskState& disk = disks_[index];
    disk.bytes_per_second = disk_rates[index];
    if (!disk.pending_reads.empty()) disk.read_seconds[disk.pending_reads.begin()->second.step] += seconds;
  }
}

void SourcePolicy::add_pending_read(const ChunkRead& read) {
  const std::size_t disk_index = input_.get_disk_index(read.chunk.file_index);
  const std::uint64_t bytes = input_.get_size(read.chunk);
  const double seconds = is_late(disk_index, read.step, bytes / 2) ? 0 : estimate_read_seconds(disk_index, bytes);
  disks_[disk_index].pending_reads[read.id] = {read.step, bytes, seconds_ + seconds + estimate_fetch_seconds()};
}

void SourcePolicy::remove_pending_read(const ChunkRead& read) {
  disks_[input_.get_disk_index(read.chunk.file_index)].pending_reads.erase(read.id);
}

bool SourcePolicy::is_stalled(std::size_t disk_index) const {
  const auto is_overdue = [&](const auto& entry) { return seconds_ > entry.second.deadline_seconds; };
  return is_disk_slow(disk_index) && std::ranges::any_of(disks_[disk_index].pending_reads, is_overdue);
}

bool SourcePolicy::has_faster_source(std::size_t file_index) const {
  const std::size_t disk_index = input_.get_disk_index(file_index);
  if (!is_disk_slow(disk_index)) return false;
  if (input_.is_fetched_from_parity(file_index))
    return is_slow(get_disk_rate(disk_index), advice_.column_bytes_per_second());
  // is_stalled() does not see the sampler's reads, so a hung disk also yields to a replica that is less slow.
  const int own_rank = storage::get_slowness_rank(advice_.slow_disks(), input_.get_file(file_index).replica());
  return has_replica_below_rank(file_index, std::max(1, own_rank)) ||
         (input_.has_other_source(file_index) && is_stalled(disk_index));
}

// A replica costs no more than the read that it replaces, so it also shortens the last first reads of a healthy disk.
// Parity does so only for a long backlog, because a rebuild waits for the slowest of many disks.
bool SourcePolicy::should_fetch(const ChunkRead& read, std::uint64_t bytes) const {
  const std::size_t file_index = read.chunk.file_index;
  const std::size_t disk_index = input_.get_disk_index(file_index);
  if (read.step == 0 && advice_.has_idle_columns() && input_.is_fetched_from_parity(file_index) &&
      estimate_read_seconds(disk_index, bytes) > std::max(kRateWindowSeconds, 2 * estimate_fetch_seconds())) {
    return true;
  }
  const bool has_idle_replica =
      read.step == 0 && advice_.has_idle_disks() && has_replica_below_rank(file_index, /*slowness_rank=*/1);
  return (has_idle_replica || has_faster_source(file_index)) && is_late(disk_index, read.step, bytes);
}

bool SourcePolicy::should_duplicate(const ChunkRead& read) const {
  const auto& reads = disks_[input_.get_disk_index(read.chunk.file_index)].pending_reads;
  const auto entry = reads.find(read.id);
  return entry != reads.end() && seconds_ > entry->second.deadline_seconds && has_faster_source(read.chunk.file_index);
}

// The advice follows a slowdown only a second or two later.
double SourcePolicy::get_reread_weight(std::size_t disk_index, std::uint64_t unread_bytes) const {
  if (is_disk_slow(disk_index) && is_late(disk_index, 0, unread_bytes)) return 0;
  const auto index = static_cast<int>(disk_index);
  return index < advice_.reread_weights_size() ? advice_.reread_weights(index) : 1;
}

bool SourcePolicy::is_disk_slow(std::size_t disk_index) const {
  return is_slow(get_disk_rate(disk_index), advice_.typical_bytes_per_second());
}

bool SourcePolicy::has_replica_below_rank(std::size_t file_index, int slowness_rank) const {
  const auto is_below_rank = [&](const pb::Replica& replica) {
    return storage::get_slowness_rank(advice_.slow_disks(), replica) < slowness_rank;
  };
  return std::ranges::any_of(input_.get_file(file_index).other_replicas(), is_below_rank);
}

bool SourcePolicy::is_late(std::size_t disk_index, std::uint32_t step, std::uint64_t bytes) const {
  if (is_stalled(disk_index)) return true;
  const std::map<std::uint32_t, double>& read_seconds = disks_[disk_index].read_seconds;
  const double spent_seconds = read_seconds.contains(step) ? read_seconds.at(step) : 0;
  const double seconds = estimate_read_seconds(disk_index, bytes);
  // Later steps are fetched ahead, which hides the time that a fetch takes.
  if (step > 0) {
    // The steps last about as long as the scan.
    const DiskState& disk = disks_[disk_index];
    const double run_fraction =
        static_cast<double>(disk.run_bytes) / (disk.bytes_per_second * advice_.scan_seconds() + 1);
    return spent_seconds + seconds > (1 - run_fraction) * std::max(advice_.step_seconds(), kMinFetchSeconds);
  }
  const double remaining_seconds = advice_.has_idle_disks() ? 0 : advice_.scan_seconds() - spent_seconds;
  return seconds > std::max(remaining_seconds, estimate_fetch_seconds());
}

double SourcePolicy::estimate_read_seconds(std::size_t disk_index, std::uint64_t bytes) const {
  const DiskState& disk = disks_[disk_index];
  for (const auto& [id, read] : disk.pending_reads) bytes += read.bytes;
  return disk.bytes_per_second > 0 ? static_cast<double>(bytes) / disk.bytes_per_second : HUGE_VAL;
}

// The sources first finish their running requests.
double SourcePolicy::estimate_fetch_seconds() const {
  const double rate = advice_.typical_bytes_per_second();
  return std::max(kMinFetchSeconds, rate > 0 ? 2 * static_cast<double>(extent_bytes_) / rate : 0);
}

}  // namespace pipesort::worker
