#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/health/worker_load.h"
#include "proto/common.pb.h"
#include "proto/dataset.pb.h"
#include "proto/storage.pb.h"

namespace pipesort::coordinator {

// Holding a ManifestPointer from a JobContext does not pin the dataset.
using ManifestPointer = std::shared_ptr<const pb::Manifest>;

// The result does not own `manifest`. A copy would delay the commit of a large sort by tenths of a second.
inline ManifestPointer borrow_manifest(const pb::Manifest& manifest) { return {ManifestPointer(), &manifest}; }

// Worker name and disk index.
using DiskId = std::pair<std::string, std::uint32_t>;
using DiskIdSet = std::set<DiskId>;

struct ImportFailure {
  std::string message;
  // The file is corrupt or has changed. Otherwise it may return with its file system.
  bool is_damaged = false;
};

// What the coordinator knows about one worker.
struct WorkerInfo {
  std::string name;
  // Zero until the worker has registered with this leader.
  std::uint64_t incarnation = 0;
  std::uint32_t process_id = 0;
  std::string version;
  std::string address;
  std::string host;
  std::string failure_domain;
  // Workers of one rack share an uplink. Empty if the worker's configuration has no rack.
  std::string rack;
  pb::NodeHardware hardware;
  std::vector<pb::DiskStatus> disks;
  // Cumulative since process start, as of the job clock's `usage_seconds`.
  pb::NodeUsage usage;
  double usage_seconds = 0;
  WorkerLoad load;
  // Present from when its link or processor has delayed a sort until a probe finds that it has recovered.
  std::optional<pb::Slowness> slowness;
  // Registered, and heard from within the failure timeout.
  bool is_live = false;
  // Unless zero, another process with its name and its address or disks has been refused since its latest heartbeat,
  // so the worker may have restarted.
  std::uint64_t refused_incarnation = 0;
  // On the job clock. Zero if this leader has not declared the worker lost.
  double lost_seconds = 0;
  bool is_draining = false;
  // See WorkerRecord.
  std::string displaced_address;
  // Files of published datasets whose replica on this worker is missing or corrupt.
  std::set<std::uint64_t> bad_file_ids;
  // Why those of them that are imported could not be read, once the worker has checked them.
  std::map<std::uint64_t, ImportFailure> import_failures;
  // Those of them whose bad blocks are known. Their other blocks still protect the dataset.
  std::map<std::uint64_t, pb::DamagedFile> damaged_files;

  bool is_disk_usable(std::size_t disk_index) const;
  // Returns the indexes of the usable disks that are neither stalled nor in `full_disks`.
  std::vector<std::uint32_t> list_writable_disks(const DiskIdSet& full_disks) const;
  // Returns null if `import_failures` has no such file.
  const ImportFailure* find_import_failure(std::uint64_t file_id) const;
  // Damage without a position, such as a missing file, does not count.
  bool has_bad_blocks(std::uint64_t file_id) const;
  // Live, not draining, and with at least one usable disk that is not stalled.
  bool accepts_data() const;
};

using WorkerMap = std::map<std::string, WorkerInfo>;

// Bytes by worker name and disk index.
using SpaceRequirement = std::map<std::string, std::vector<std::uint64_t>>;

// Returns whether the replica of `file_id` is on a live worker, not on a failed disk, and not known to be bad.
bool is_replica_usable(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica);

// Returns the bad blocks of a replica that is unusable only because of them, and otherwise null.
const pb::DamagedFile* find_replica_damage(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica);

// Returns the workers that accept data, in name order.
std::vector<const WorkerInfo*> list_writable_workers(const WorkerMap& workers);

// Returns the number of distinct failure domains among the workers that accept data.
std::uint32_t count_writable_failure_domains(const WorkerMap& workers);

}  // namespace pipesort::coordinator
