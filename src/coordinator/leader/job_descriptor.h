#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/leader/memory_demand.h"
#include "net/security/client_identity.h"

// To add a kind of job, add its request to JobRequest.kind, implement Job, and describe it in job_descriptor.cpp. The
// queue, the scheduler, the runner and the access policy read only the descriptor.
namespace pipesort::coordinator {

struct ClusterState;
class JobRunner;
class NameWriters;

// Bits for the cluster-wide state on which jobs exclude each other, as with readers-writer locks.
using ResourceSet = std::uint8_t;
// The replica lists of published datasets.
inline constexpr ResourceSet kPlacementsResource = 1;
// All export directories, since two different paths can name one directory.
inline constexpr ResourceSet kExportDirectoriesResource = 2;
// The files of finished exports. A job that deletes some first checks that no dataset has imported them.
inline constexpr ResourceSet kExportedFilesResource = 4;

// What a job keeps when the leader changes.
enum class JobRecovery : std::uint8_t {
  // Nothing: it starts again with a new output dataset ID.
  kRestart,
  // Its tasks, budget and reserved space, from its committed SortProgress. Its reservation never shrinks.
  kResume,
  // The files that its client has uploaded, which also outlast a preemption. Such a job never waits for the earlier
  // writers of its output.
  kKeepUpload,
};

// The dataset names in a job request.
struct RequestNames {
  std::vector<std::string> inputs;
  // Those inputs whose records the output contains, in input order.
  std::vector<std::string> merged_inputs;
  bool has_output = false;
  std::string output;
  bool replaces_output = false;
  bool allows_empty_output = false;
};

// The paths on the workers that a request names, for the prefixes of the client's token.
struct RequestPaths {
  net::Access access = net::Access::kWrite;
  // What they are paths of, for an error message.
  std::string_view subject;
  std::vector<std::string> paths;
};

struct JobArguments {
  const pb::JobRequest& request;
  // Implements each of the JobContext interfaces.
  JobRunner& context;
  ClusterState& cluster;
  // Empty unless an earlier leader has committed some.
  pb::SortProgress& progress;
};

// All that the coordinator knows about a request without constructing its job.
struct JobDescriptor {
  RequestNames names;
  RequestPaths paths;
  net::ClientRole required_role = net::ClientRole::kWriter;

  ResourceSet shared_resources = 0;
  ResourceSet exclusive_resources = 0;
  // Its tasks get the disks' weight for repairs, it ignores the space for which other jobs wait, and it prefers the
  // main pool to the reserve.
  bool is_repair = false;
  // Data is at risk until it has run, so it goes ahead of the queue, and is preempted only once.
  bool restores_protection = false;
  // It stays queued while an input is unavailable, and has a holder that may still return.
  bool waits_for_input_in_queue = false;

  // It can start, and often finish, without a memory budget.
  bool starts_without_budget = false;
  // It needs the main pool and the whole reserve, so that no other job with a budget runs beside it.
  bool needs_all_memory = false;
  // It knows its size, and reserves space, only after its first tasks.
  bool reserves_space_late = false;
  std::optional<std::size_t> (*choose_reserve_budget)(const BudgetQuery& query) = choose_budget_by_inputs;

  JobRecovery recovery = JobRecovery::kRestart;
  // Users can change its input or output files, so each repetition is an attempt, which may keep the earlier result.
  bool checks_own_files = false;
  // Replaces the default advice after a ProofError.
  std::string_view proof_advice;

  // Called if the constructor refuses the present generations of inputs that earlier jobs will replace. Throws
  // InvalidInputError if the request is invalid for any generation. If it is null, the constructor's error stands.
  void (*validate_pending_request)(const DatasetRegistry& datasets, const WorkerMap& workers,
                                   const NameWriters& earlier_writers, const pb::JobRecord& record) = nullptr;
  // Adds to the checks of find_outdated_reason() for a job of this kind. May be null.
  std::optional<std::string> (*find_outdated_reason)(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                     const pb::JobRequest& request) = nullptr;
  // Throws InvalidInputError if the request is invalid.
  std::unique_ptr<Job> (*create_job)(const JobArguments& arguments) = nullptr;

  bool is_upload() const { return recovery == JobRecovery::kKeepUpload; }
  bool has_exclusive_use(ResourceSet resource) const { return (exclusive_resources & resource) != 0; }
};

// Throws as the functions of util/request_lists.h do. Without a kind, it is create_job() that throws.
JobDescriptor describe_job(const pb::JobRequest& request);
// Describes the record's request, unless the attempt only checks an earlier result.
JobDescriptor describe_attempt(const pb::JobRecord& record);

// Returns describe_job(request).names.
RequestNames get_request_names(const pb::JobRequest& request);

// Returns whether the two jobs must not run at the same time.
bool are_exclusive(const JobDescriptor& first, const JobDescriptor& second);

// Returns the name of the field that is set in `request.kind`. Throws InvalidInputError if there is none.
std::string get_job_kind(const pb::JobRequest& request);

}  // namespace pipesort::coordinator
