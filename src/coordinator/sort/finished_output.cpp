#include "coordinator/sort/finished_output.h"

#include <algorithm>
#include <numeric>

#include "coordinator/health/protection.h"
#include "sort/partition/key_range.h"
#include "storage/files/manifest_layout.h"
#include "storage/files/stored_files.h"
#include "util/error.h"

namespace pipesort::coordinator {
namespace {

std::vector<const pb::DataFile*> list_unreachable_files(const pb::FinishedRange& finished, const WorkerMap& workers) {
  std::vector<const pb::DataFile*> files;
  for (const pb::DataFile& file : finished.partition().files()) {
    const auto is_usable = [&](const pb::Replica& replica) { return is_replica_usable(workers, file.id(), replica); };
    if (std::ranges::none_of(file.replicas(), is_usable)) files.push_back(&file);
  }
  return files;
}

pb::Manifest make_manifest_without_parity(const pb::SortProgress& progress) {
  pb::Manifest manifest;
  for (const pb::FinishedRange& finished : progress.finished_ranges())
    *manifest.add_partitions() = finished.partition();
  return manifest;
}

}  // namespace

pb::Manifest make_partial_manifest(const pb::SortProgress& progress) {
  pb::Manifest manifest = make_manifest_without_parity(progress);
  manifest.mutable_header()->set_parity_unit_record_count(progress.parity_unit_record_count());
  *manifest.mutable_parity_groups() = progress.parity_groups();
  return manifest;
}

bool is_continuation(const pb::FinishedRange& previous, const pb::FinishedRange& next) {
  return previous.is_truncated() && previous.range().upper() == next.range().lower() &&
         previous.worker() == next.worker();
}

int remove_finished_partitions(pb::SortProgress& progress,
                               const std::function<bool(const pb::FinishedRange&)>& is_lost) {
  const FinishedRanges& ranges = progress.finished_ranges();
  FinishedRanges kept_ranges;
  for (auto first = ranges.begin(), end = first; first != ranges.end(); first = end) {
    ++end;
    while (end != ranges.end() && is_continuation(*std::prev(end), *end)) ++end;
    if (std::none_of(first, end, is_lost)) kept_ranges.Add(first, end);
  }
  const int removed_count = ranges.size() - kept_ranges.size();
  progress.mutable_finished_ranges()->Swap(&kept_ranges);
  return removed_count;
}

bool is_range_unreachable(const pb::FinishedRange& finished, const WorkerMap& workers) {
  return !list_unreachable_files(finished, workers).empty();
}

int remove_lost_partitions(const WorkerMap& workers, std::uint32_t record_size, pb::SortProgress& progress) {
  const int initial_count = progress.finished_ranges_size();
  const auto is_unreachable = [&](const pb::FinishedRange& range) { return is_range_unreachable(range, workers); };
  // The files of a removed partition become erasures in the rows of others.
  for (int removed_count = 1; removed_count > 0 && std::ranges::any_of(progress.finished_ranges(), is_unreachable);) {
    const auto manifest = std::make_shared<pb::Manifest>(make_partial_manifest(progress));
    manifest->mutable_header()->set_record_size(record_size);
    const storage::ParityIndex index(manifest);
    const Protection protection(index, workers);
    removed_count = remove_finished_partitions(progress, [&](const pb::FinishedRange& finished) {
      std::uint64_t lost_count = 0;
      for (const pb::DataFile* file : list_unreachable_files(finished, workers)) {
        if (!protection.can_rebuild(file->id())) return true;
        lost_count += file->record_count();
      }
      return 2 * lost_count > storage::count_records(finished.partition());
    });
  }
  return initial_count - progress.finished_ranges_size();
}

int remove_orphaned_prefixes(std::span<const WorkerInfo* const> receivers, pb::SortProgress& progress) {
  const UnfinishedRanges unfinished = find_unfinished_ranges(progress);
  std::set<std::string> cuts;
  for (const auto& [index, worker] : unfinished.continuing_workers) {
    if (std::ranges::count(receivers, worker, &WorkerInfo::name) == 0) cuts.insert(unfinished.ranges[index].lower());
  }
  return remove_finished_partitions(
      progress, [&](const pb::FinishedRange& finished) { return cuts.contains(finished.range().upper()); });
}

std::vector<pb::KeyRange> find_missing_ranges(std::span<const pb::KeyRange> ranges) {
  std::vector<pb::KeyRange> missing_ranges;
  std::string_view position;
  bool has_reached_end = false;
  for (const pb::KeyRange& range : ranges) {
    if (has_reached_end || range.lower() < position || !sort::is_below_upper_bound(range.lower(), range)) {
      throw ProofError("range {} of {} is empty or overlaps its predecessor", &range - ranges.data(), ranges.size());
    }
    if (position < range.lower()) missing_ranges.push_back(sort::make_key_range(position, range.lower()));
    position = range.upper();
    has_reached_end = position.empty();
  }
  if (!has_reached_end) missing_ranges.push_back(sort::make_key_range(position, ""));
  return missing_ranges;
}

UnfinishedRanges find_unfinished_ranges(const pb::SortProgress& progress) {
  std::vector<pb::KeyRange> finished_ranges;
  std::map<std::string_view, const pb::FinishedRange*> prefixes_by_cut;
  for (const pb::FinishedRange& finished : progress.finished_ranges()) {
    finished_ranges.push_back(finished.range());
    if (finished.is_truncated()) prefixes_by_cut[finished.range().upper()] = &finished;
  }
  UnfinishedRanges unfinished;
  for (pb::KeyRange& range : find_missing_ranges(finished_ranges)) {
    if (const auto prefix = prefixes_by_cut.find(range.lower()); prefix != prefixes_by_cut.end()) {
      unfinished.continuing_workers[unfinished.ranges.size()] = prefix->second->worker();
      const std::string& rest_upper = prefix->second->planned_upper();
      if (!rest_upper.empty() && sort::is_below_upper_bound(rest_upper, range)) {
        unfinished.ranges.push_back(sort::make_key_range(range.lower(), rest_upper));
        range.set_lower(rest_upper);
      }
    }
    unfinished.ranges.push_back(std::move(range));
  }
  return unfinished;
}

std::uint64_t count_finished_records(const pb::SortProgress& progress) {
  std::uint64_t record_count = 0;
  for (const pb::FinishedRange& finished : progress.finished_ranges()) {
    record_count += finished.partition().tally().record_count() + finished.dropped().tally().record_count();
  }
  return record_count;
}

std::map<std::string, WorkerOutput> list_worker_outputs(const pb::SortProgress& progress) {
  std::map<std::string, WorkerOutput> outputs;
  // A copy of the groups' columns would take most of a second for 400 workers.
  pb::Manifest manifest = make_manifest_without_parity(progress);
  for (const pb::ParityGroup& group : progress.parity_groups())
    *manifest.add_parity_groups()->mutable_files() = group.files();
  for (const pb::DataFile* file : storage::list_stored_files(manifest)) {
    for (const pb::Replica& replica : file->replicas())
      outputs[replica.worker()].finished_file_ids.push_back(file->id());
  }
  for (const pb::FinishedRange& finished : progress.finished_ranges()) {
    if (finished.partition().files().empty()) continue;
    std::uint64_t& record_count = outputs[finished.worker()].stripe_record_count;
    record_count = std::gcd(record_count, finished.partition().stripe_record_count());
  }
  return outputs;
}

}  // namespace pipesort::coordinator
