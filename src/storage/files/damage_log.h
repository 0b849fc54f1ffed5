#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "proto/storage.pb.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// Returns whether any of the bytes [start, end) of the file is damaged.
bool is_range_damaged(const pb::DamagedFile& file, std::uint64_t start, std::uint64_t end);

// Returns `file` with the union of its ranges and those of `other`. It is unstored if either is.
pb::DamagedFile merge_damaged_ranges(pb::DamagedFile file, const pb::DamagedFile& other);

// The bytes in which reads have met a bad checksum or sector, for the files of one disk. A damaged file stays readable,
// because its other blocks may be the only copy. Thread-safe.
class DamageLog {
 public:
  // The default range is for damage that has no position, such as a malformed checksum file. Returns whether the
  // ranges have changed.
  bool add_range(std::uint64_t dataset_id, std::uint64_t file_id, std::uint64_t start = 0,
                 std::uint64_t end = UINT64_MAX);
  // Sets DamagedFile.is_unstored if the file has an entry.
  void mark_unstored(std::uint64_t file_id);
  // For a file that has been written again, deleted, or read whole without an error.
  void remove_file(std::uint64_t file_id);
  void remove_dataset(std::uint64_t dataset_id);
  void replace_files(std::map<std::uint64_t, pb::DamagedFile> files);
  bool has_file(std::uint64_t file_id) const;
  std::optional<pb::DamagedFile> find_file(std::uint64_t file_id) const;
  // Returns the first end of a damaged range that lies after `offset`, or UINT64_MAX.
  std::uint64_t find_range_end(std::uint64_t file_id, std::uint64_t offset) const;

  // Returns the files, without disk_index.
  std::vector<pb::DamagedFile> list_files() const;
  // The same for the files that add_range() or mark_unstored() has named since the previous call.
  std::vector<pb::DamagedFile> take_changed_files();

 private:
  mutable Mutex mutex_;
  std::map<std::uint64_t, pb::DamagedFile> files_ GUARDED_BY(mutex_);
  std::set<std::uint64_t> changed_file_ids_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
