#include "storage/files/damage_log.h"

#include <algorithm>

#include "util/numeric.h"

namespace pipesort::storage {
namespace {

// Bounds the size of a heartbeat. Beyond it, the two closest ranges are joined.
constexpr int kMaxRangeCount = 256;

using Ranges = google::protobuf::RepeatedPtrField<pb::ByteRange>;

void sort_and_join_ranges(Ranges& ranges) {
  std::sort(ranges.pointer_begin(), ranges.pointer_end(),
            [](const auto* left, const auto* right) { return left->start() < right->start(); });
  const auto get_gap = [&](int index) { return subtract_saturating(ranges[index + 1].start(), ranges[index].end()); };
  while (ranges.size() > 1) {
    int closest = 0;
    for (int index = 1; index + 1 < ranges.size(); ++index) closest = std::ranges::min(closest, index, {}, get_gap);
    if (get_gap(closest) > 0 && ranges.size() <= kMaxRangeCount) return;
    ranges[closest].set_end(std::max(ranges[closest].end(), ranges[closest + 1].end()));
    ranges.DeleteSubrange(closest + 1, 1);
  }
}

}  // namespace

bool is_range_damaged(const pb::DamagedFile& file, std::uint64_t start, std::uint64_t end) {
  return std::ranges::any_of(file.ranges(),
                             [&](const pb::ByteRange& range) { return range.start() < end && start < range.end(); });
}

pb::DamagedFile merge_damaged_ranges(pb::DamagedFile file, const pb::DamagedFile& other) {
  file.set_is_unstored(file.is_unstored() || other.is_unstored());
  file.mutable_ranges()->MergeFrom(other.ranges());
  sort_and_join_ranges(*file.mutable_ranges());
  return file;
}

bool DamageLog::add_range(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t start, std::uint64_t end) {
  const MutexLock lock(mutex_);
  pb::DamagedFile& file = files_[file_id];
  const std::string previous = file.SerializeAsString();
  file.set_dataset_id(dataset_id);
  file.set_file_id(file_id);
  pb::ByteRange& range = *file.add_ranges();
  range.set_start(start);
  range.set_end(end);
  sort_and_join_ranges(*file.mutable_ranges());
  changed_file_ids_.insert(file_id);
  return file.SerializeAsString() != previous;
}

void DamageLog::mark_unstored(std::uint64_t file_id) {
  const MutexLock lock(mutex_);
  const auto entry = files_.find(file_id);
  if (entry == files_.end()) return;
  entry->second.set_is_unstored(true);
  changed_file_ids_.insert(file_id);
}

void DamageLog::remove_file(std::uint64_t file_id) {
  const MutexLock lock(mutex_);
  files_.erase(file_id);
}

void DamageLog::remove_dataset(std::uint64_t dataset_id) {
  const MutexLock lock(mutex_);
  std::erase_if(files_, [&](const auto& entry) { return entry.second.dataset_id() == dataset_id; });
}

void DamageLog::replace_files(std::map<std::uint64_t, pb::DamagedFile> files) {
  const MutexLock lock(mutex_);
  files_ = std::move(files);
}

std::optional<pb::DamagedFile> DamageLog::find_file(std::uint64_t file_id) const {
  const MutexLock lock(mutex_);
  return files_.contains(file_id) ? std::optional(files_.at(file_id)) : std::nullopt;
}

bool DamageLog::has_file(std::uint64_t file_id) const {
  const MutexLock lock(mutex_);
  return files_.contains(file_id);
}

std::uint64_t DamageLog::find_range_end(std::uint64_t file_id, std::uint64_t offset) const {
  const MutexLock lock(mutex_);
  if (!files_.contains(file_id)) return UINT64_MAX;
  const Ranges& ranges = files_.at(file_id).ranges();
  const auto range = std::ranges::upper_bound(ranges, offset, {}, &pb::ByteRange::end);
  return range == ranges.end() ? UINT64_MAX : range->end();
}

std::vector<pb::DamagedFile> DamageLog::list_files() const {
  const MutexLock lock(mutex_);
  std::vector<pb::DamagedFile> files;
  files.reserve(files_.size());
  for (const auto& [file_id, file] : files_) files.push_back(file);
  return files;
}

std::vector<pb::DamagedFile> DamageLog::take_changed_files() {
  const MutexLock lock(mutex_);
  std::vector<pb::DamagedFile> files;
  for (const std::uint64_t file_id : std::exchange(changed_file_ids_, {})) {
    if (files_.contains(file_id)) files.push_back(files_.at(file_id));
  }
  return files;
}

}  // namespace pipesort::storage
