#pragma once

#include <cstdint>
#include <string>

#include "proto/api.pb.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator {

// Identifies one control connection of a worker. Nonzero, and never reused.
using ConnectionId = std::uint64_t;

// Time, randomness and outputs of the coordinator's state machine. No method may block or call the Coordinator.
class CoordinatorEnvironment {
 public:
  virtual ~CoordinatorEnvironment() = default;

  virtual double get_monotonic_seconds() = 0;
  virtual std::int64_t get_unix_ms() = 0;

  // Returns a random nonzero value.
  virtual std::uint64_t generate_id() = 0;

  // Queues `message` in order. Ignored if the connection is closed.
  virtual void send_message(ConnectionId connection, const pb::CoordinatorMessage& message) = 0;

  // Later messages of this connection are ignored, and so is its close notification.
  virtual void close_connection(ConnectionId connection) = 0;

  // The job's state or phase has changed. A terminal state is already durable.
  virtual void notify_job_changed(const std::string& job_id) = 0;

  // A worker has finished a check of its imported files.
  virtual void notify_imports_checked() {}

  // Reports a state change or a recovery step for the log. `kind` is the name of the counter that it incremented, and
  // `job_id` is empty for an event of the cluster.
  virtual void log_event(const std::string& job_id, const std::string& kind, const std::string& message) = 0;
};

struct CoordinatorOptions {
  // A worker that has sent nothing for this long is lost.
  double failure_timeout_seconds = 10;
  // How long a job waits for a worker that holds the only replica of some input. A server may need ten minutes to boot.
  double input_wait_seconds = 900;
  // A running job fails if none of its tasks advances for this long.
  double no_progress_timeout_seconds = 600;
  // How long some dataset must lack replicas before a repair job is submitted.
  double repair_delay_seconds = 30;
  // Measures the links of new workers. The server always sets it; simulated workers have no links.
  bool measures_network = false;
  double lease_ttl_seconds = 60;
  std::uint32_t max_round_count = 16;
  // The oldest finished jobs beyond this count are deleted from the catalog.
  std::size_t max_finished_job_count = 1000;
  // Older tombstones are stored in batches.
  std::size_t max_tombstone_count = 10000;
  std::string catalog_prefix = "/pipesort/";
};

}  // namespace pipesort::coordinator
