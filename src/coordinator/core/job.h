#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coordinator/core/common_spec.h"
#include "coordinator/core/space_ledger.h"
#include "coordinator/health/cluster_view.h"
#include "coordinator/store/environment.h"
#include "util/error.h"

namespace pipesort::coordinator {

using TaskId = std::uint64_t;

// Receives every report of a task up to its first terminal one, never from inside a JobContext method. The loss of the
// worker arrives as a failed report with cause `transient`, after get_workers() shows it. A `bad_replica` failure has
// been recorded in WorkerInfo::bad_file_ids already. A callback may start and release tasks, its own included.
using TaskCallback = std::function<void(const pb::TaskReport&)>;

using InsufficientSpaceError = CodedError<ErrorCode::kRefused, struct InsufficientSpaceErrorTag>;

// The coordinator's services for one job.
class JobContext {
 public:
  virtual ~JobContext() = default;

  // JobRecord.key, which identifies this attempt in tasks, reservations and logs.
  virtual const std::string& get_job_id() const = 0;
  // The ID in the request, which all attempts of the job share.
  virtual const std::string& get_requested_job_id() const = 0;
  virtual const CoordinatorOptions& get_options() const = 0;
  // The job clock, for timeouts. It is monotonic, and stands still while the coordinator is blocked.
  virtual double get_seconds() const = 0;
  virtual std::uint64_t generate_id() = 0;

  // All known workers, live or not. References stay valid until the job's current method or callback returns.
  virtual const WorkerMap& get_workers() const = 0;

  // Returns a dataset that the request names as input. It is pinned before the job is constructed, so the constructor
  // may call this.
  virtual ManifestPointer get_input(const std::string& name) const = 0;
  // For an export without tasks. Returns true if the job goes back to the queue, because its input needs a worker that
  // may still return.
  virtual bool try_wait_for_input() = 0;
  // Returns the dataset that publish() would replace now, or null.
  virtual ManifestPointer find_replaced_dataset() const = 0;

  // Returns every dataset, also those that have lost their name but still have a reader or a job.
  virtual std::vector<ManifestPointer> list_all_datasets() const = 0;

  // The ID under which the job writes its output. Committed before start(); its files are deleted unless it is
  // published.
  virtual std::uint64_t get_output_dataset_id() const = 0;

  virtual const SpaceLedger& get_space_ledger() const = 0;
  // Replaces the job's reservation, but never lowers that of a sort. Throws InsufficientSpaceError, which lists each
  // short disk. If start() throws that while space is being reclaimed, the job is constructed and started again later,
  // so reserve before starting tasks.
  virtual void reserve_space(const SpaceRequirement& requirement) = 0;

  // Runs `spec` on the current incarnation of `worker`, and fills in its task_id and job_id. Delivery survives
  // reconnects. If the worker is not live, the callback gets the loss. Tasks are released when the job ends. A task
  // with buffers is sent once the job has a memory budget. `common_spec` may be null.
  virtual TaskId start_task(const std::string& worker, pb::TaskSpec spec, CommonSpecPointer common_spec,
                            TaskCallback callback) = 0;
  // Cancels the task if it runs. Its callback is not called again. Ignores a released task.
  virtual void release_task(TaskId task_id) = 0;

  // Records that the replica of a published file on `worker` is missing or corrupt.
  virtual void mark_replica_bad(const std::string& worker, std::uint64_t file_id) = 0;

  // Time is added to JobStatus.phases under the current phase name.
  virtual void set_phase(const std::string& phase) = 0;
  // Adds a JobEvent, and increments the counter `kind`.
  virtual void add_event(const std::string& kind, const std::string& message) = 0;
  // Restarts the no-progress timeout. Task reports that show an advance do so by themselves.
  virtual void record_progress() = 0;

  // The one commit path: publishes `manifest` under the request's output name, and ends the job as succeeded. Fills in
  // the header's format_version, name, dataset_id, created_unix_ms and job_id. Throws RefusedError if the name is
  // taken.
  virtual void publish(pb::Manifest manifest) = 0;
  // Ends a job that publishes nothing as succeeded.
  virtual void succeed() = 0;

  // For a job with JobDescriptor::checks_own_files. Ends it as succeeded, with the result of an earlier attempt.
  virtual void keep_result() = 0;
  // Records why that result is outdated. Throws RefusedError unless the request lets the job run again.
  virtual void record_outdated_result(const std::string& reason) = 0;
};

// The logic of one job. The constructor runs at submission and again before start(): it validates the request, has no
// side effects, and must not depend on live workers, which may still be looking for a new leader. An Error
// thrown by any other method or by a task callback fails the job, except where noted; other exceptions, among them
// LeadershipLost, must be left to propagate. After the job ends, the object gets no more calls and is destroyed.
//
// After a failover the job is constructed and started again. It gets a new output dataset ID, except for put and sort.
class Job {
 public:
  virtual ~Job() = default;

  // Called when the job leaves the queue, once the known workers have registered or timed out.
  virtual void start() = 0;

  // Returns the expected running time, which is 0 if it is unknown. Called before start().
  virtual pb::Prediction predict_time() const { return {}; }

  // Called after start(), about every Coordinator::kTickSeconds.
  virtual void handle_tick() {}

  // Makes the job end its tasks early and keep their results. It then asks for its budget again. Returns false if it
  // cannot, and has to start again instead.
  virtual bool suspend() { return false; }

  // Sets progress, and as far as known record_count, checksum and nodes[].output_record_count. On entry `status.nodes`
  // has an element, in name order and with usage, for each worker that ran a task. Called only after start(), also
  // from inside publish() and succeed(), and after a failure. Unless it sets remaining_seconds or
  // remaining_is_lower_bound, they are extrapolated from progress.
  virtual void fill_status(pb::JobStatus& status) const = 0;

  // Whether the job is repairing or scrubbing this dataset, as opposed to having it on its list.
  virtual bool is_repairing_dataset(std::uint64_t /*dataset_id*/) const { return false; }

  // Whether the client of a put job should repeat its request for files later.
  virtual bool is_allocation_delayed() const { return false; }
  // The client's requests for a put job. An Error is returned to the client, and fails the job too.
  virtual pb::PutAllocation allocate_put_files(const pb::PutAllocationRequest& /*request*/) { throw_not_put(); }
  virtual void commit_put(const pb::PutCommitRequest& /*request*/) { throw_not_put(); }

 private:
  [[noreturn]] static void throw_not_put() { throw InvalidInputError("the job is not a put job"); }
};

}  // namespace pipesort::coordinator
