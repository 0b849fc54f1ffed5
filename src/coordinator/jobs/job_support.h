#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/core/job.h"
#include "coordinator/jobs/placement.h"
#include "record/sort_key.h"

// Small pieces that several jobs share.
namespace pipesort {

// Bounds the size of a manifest, and the coordinator's memory.
inline constexpr std::size_t kMaxDatasetFileCount = 2'000'000;

// A job gives up after this many attempts at a step that failed for transient causes.
inline constexpr int kMaxAttemptCount = 8;

// Returns the size of part `index` when `total` is divided into `count` parts that differ by at most 1.
constexpr std::uint64_t get_share(std::uint64_t total, std::uint64_t count, std::uint64_t index) {
  return total / count + (index < total % count ? 1 : 0);
}

// Counts failed attempts.
class RetryBudget {
 public:
  explicit RetryBudget(JobContext& context) : context_(context) {}

  // Records the event task_retried. Throws Error with `reason` at the last of kMaxAttemptCount failures.
  void record_failure(const std::string& reason);

 private:
  JobContext& context_;
  int failure_count_ = 0;
};

// Throws InvalidInputError, naming `parameter`, if `path` is empty, too long, or has a NUL byte or a ".." component.
void validate_worker_path(std::string_view parameter, const std::string& path);

// Returns a placement over the workers that accept data and are not in `excluded_workers`, in natural name order.
ReplicaPlacement make_placement(const WorkerMap& workers, const std::set<std::string>& excluded_workers = {});

// Like make_placement(), but throws RefusedError if no worker accepts data.
ReplicaPlacement make_nonempty_placement(const WorkerMap& workers);

// Returns the names of the live workers in natural order. Throws RefusedError if there is none.
std::vector<std::string> list_live_workers(const WorkerMap& workers);

pb::Replica make_replica(const ReplicaPlacement& placement, DiskLocation location);
std::vector<pb::Replica> make_replicas(const ReplicaPlacement& placement, const std::vector<DiskLocation>& locations);

// Returns the files of all partitions in order.
std::vector<pb::DataFile*> list_files(pb::Manifest& manifest);
std::vector<const pb::DataFile*> list_files(const pb::Manifest& manifest);

// Returns the usable replicas of `file`, in the manifest's order.
std::vector<pb::Replica> list_usable_replicas(const WorkerMap& workers, const pb::DataFile& file);

// Returns for each of `files`, which must have a usable replica, the usable replicas with the one to read first. The
// choice balances the reads over the disks.
std::vector<std::vector<pb::Replica>> order_read_replicas(const WorkerMap& workers,
                                                          const std::vector<const pb::DataFile*>& files);

// Returns "file ID on WORKER, WORKER", with the path of an imported file.
std::string describe_file(const pb::DataFile& file);

// Adds the addresses of the holders of `file` to `spec`.
void add_holder_addresses(pb::DatasetTaskSpec& spec, const WorkerMap& workers, const pb::DataFile& file);

void add_required_space(SpaceRequirement& requirement, const pb::Replica& replica, std::uint64_t byte_count);

// Returns done_bytes / total_bytes, at most 1, or 0 if total_bytes is 0.
double get_progress(std::uint64_t done_bytes, std::uint64_t total_bytes);

// Sets record_count and, if the header has one, checksum.
void fill_dataset_status(const pb::DatasetHeader& header, pb::JobStatus& status);

}  // namespace pipesort
