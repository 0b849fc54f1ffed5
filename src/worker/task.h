#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/control.pb.h"
#include "storage/files/storage_context.h"

namespace pipesort::io {
class DiskSet;
}

namespace pipesort::net {
struct S3Settings;
}

namespace pipesort::storage {
class ParityService;
class RootCalls;
}  // namespace pipesort::storage

namespace pipesort::worker {

class HeapAllowance;
class PeerMemory;
class RoundService;

// The resources of a worker process, as one task sees them. The referents outlive all tasks. Cheap to copy.
struct WorkerContext {
  std::string name;
  std::uint64_t incarnation = 0;
  // Holds the arena, the transport, the file store and the failure timeout.
  storage::StorageContext storage;
  io::DiskSet* disks = nullptr;
  RoundService* round_service = nullptr;
  storage::ParityService* parity_service = nullptr;
  PeerMemory* peer_memory = nullptr;
  // For memory that grows with the number of files, beyond TaskSpec.heap_bytes. Only Task::run() may use it.
  HeapAllowance* heap = nullptr;
  // As measured when the task was started. Its memory lacks the share of TaskSpec.heap_bytes.
  pb::NodeHardware hardware;
  // Unless zero, the job runs in the memory reserve: `storage` has an arena of this size, and connections of its own.
  std::size_t reserve_bytes = 0;
  // The part of the arena that bucket stores keep while the task runs.
  std::size_t bucket_store_bytes = 0;
  // Absolute, with symbolic links resolved.
  std::vector<std::filesystem::path> import_roots;
  std::vector<std::filesystem::path> export_roots;
  // Null without an object store.
  std::shared_ptr<const net::S3Settings> s3;
  // See RootMounts::require_mounted().
  std::function<void(const storage::RootCalls&, const std::filesystem::path&)> require_mounted_root =
      [](const storage::RootCalls&, const std::filesystem::path&) {};
  // Sends the task's report at once instead of with the next heartbeat. Thread-safe, and does not block, so it may be
  // called with the task's own locks held.
  std::function<void()> notify;
  // Reports the task as succeeded, at once, while run() continues. A later exception turns the state into failed.
  // Thread-safe, and does not block.
  std::function<void()> report_success;
  // Discards the unfinished files that peers have sent for a dataset. Thread-safe.
  std::function<void(std::uint64_t dataset_id)> abort_incoming_writes;
  // Stores a new calibration, and reports it to the coordinator. Thread-safe.
  std::function<void(const pb::NodeHardware&)> store_hardware;
  // The same for only the rates of the link and the uplink, which it does not write to the disks.
  std::function<void(const pb::NodeHardware&)> set_network_rates;
};

// Thrown by a task that knows the cause of its failure. Other exceptions map as follows: BadReplicaError to
// bad_replica; IoError, CorruptionError, UnavailableError and CancelledError to transient; all others to permanent.
class TaskError : public Error {
 public:
  TaskError(pb::TaskFailure::Cause cause, const std::string& message)
      : Error(ErrorCode::kFailed, "{}", message), cause_(cause) {}

  pb::TaskFailure::Cause get_cause() const { return cause_; }

 private:
  pb::TaskFailure::Cause cause_;
};

// Work that the coordinator has started on this worker. The constructor runs on the control thread, and must not block;
// if it throws, the task has failed. The object lives until the coordinator releases the task and run() has returned,
// and is then destroyed on the task's thread, so the destructor may block.
class Task {
 public:
  virtual ~Task() = default;

  // Runs on the task's own thread. Returning means success, and an exception means failure. `stop` is requested when
  // the task is released, which may be after run() has returned.
  virtual void run(const std::stop_token& stop) = 0;

  // Runs on the control thread before, during or after run(), and must not block. An exception fails and stops
  // the task.
  virtual void update(const pb::TaskUpdate& /*update*/) {}

  // Sets the progress fields and, once available, the sample and the result. The caller sets task_id, state, failure
  // and usage. `is_first_report` is true for the first report on a control connection: what is sent only once (the
  // sample) must then be repeated. Runs on the control thread, concurrently with run(), and must not block.
  // A finished task is reported once per connection, and again after each WorkerContext::notify().
  virtual void fill_report(pb::TaskReport& report, bool is_first_report) = 0;
};

// Creates the task for `spec`. The daemon calls create_round_task(context, spec.round()), declared in
// worker/round/round_task.h, or create_dataset_task(context, spec.dataset()), declared in worker/tasks/dataset_task.h.
using TaskFactory = std::function<std::unique_ptr<Task>(const WorkerContext& context, pb::TaskSpec spec)>;

}  // namespace pipesort::worker
