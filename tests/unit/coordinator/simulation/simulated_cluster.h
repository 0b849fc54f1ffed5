#pragma once

#include <deque>
#include <functional>

#include "coordinator/leader/coordinator.h"
#include "coordinator/simulation/checked_store.h"
#include "coordinator/simulation/model_worker.h"

namespace pipesort::coordinator::simulation {

// With the first, a round of a hundred records is predicted to take less than a second, so that none is abandoned.
inline constexpr double kFastDiskBytesPerSecond = 2e8;
inline constexpr double kSlowDiskBytesPerSecond = 5e5;

// A worker with this much memory has a reserve for a few sorts of a few records.
inline constexpr std::uint64_t kReserveMemoryBytes = 10 * kGiB;

// Timeouts of a few steps, which keep histories short.
CoordinatorOptions make_short_timeouts();

pb::JobRequest make_generate_request(const std::string& name, std::uint64_t record_count, std::uint32_t replica_count);
pb::JobRequest make_sort_request(const std::string& job_id, const std::string& input, const std::string& output);
// Its key is the byte that the model has, and each key is a group.
pb::JobRequest make_grouped_sort_request(const std::string& job_id, const std::string& input,
                                         const std::string& output);

// The real coordinator with model workers, control connections that delay messages, and a checked catalog. A leader is
// elected whenever there is none. All behaviour follows from the seed. Set PIPESORT_SIMULATION_LOG to print the events.
class SimulatedCluster final : public CoordinatorEnvironment {
 public:
  // Returns once all workers have registered.
  SimulatedCluster(std::uint64_t seed, std::size_t worker_count,
                   const CoordinatorOptions& options = make_short_timeouts(),
                   double disk_bytes_per_second = kFastDiskBytesPerSecond);

  // Advances time by kStepSeconds.
  void step();
  void run_for(double seconds);
  // Throws InvariantViolation, which names `description`, if `predicate` does not come true in bounded time.
  void run_until(const std::string& description, const std::function<bool()>& predicate);
  pb::JobStatus wait_for_job(const std::string& job_id);
  pb::JobStatus run_job(const pb::JobRequest& request);
  // Does what the client of a put does before it commits. Writes only to workers that are executing.
  pb::PutCommitRequest upload_files(const std::string& job_id, const std::vector<std::uint64_t>& record_counts);

  bool has_leader() const { return leader_ != nullptr; }
  Coordinator& get_leader() { return *leader_; }
  // Returns false if there is no leader, or it loses its leadership during `action`.
  bool call_leader(const std::function<void(Coordinator&)>& action);
  // The next election follows after `outage_seconds`.
  void stop_leader(double outage_seconds);

  ModelWorker& get_worker(std::size_t index) { return *world.workers.at(index); }
  void stop_worker(std::size_t index);
  // The connected workers at `indexes` send a last heartbeat now, so their failure timeouts expire in the same tick.
  void stop_workers_together(const std::vector<std::size_t>& indexes);
  void restart_worker(std::size_t index);
  // Restarts all workers with this memory limit.
  void set_worker_memory(std::uint64_t memory_bytes);
  // Loses the messages in flight. The leader notices only if `is_reset`.
  void break_connection(std::size_t index, bool is_reset);
  void set_control_partition(std::size_t index, bool is_partitioned);

  void log_event(const std::string& job_id, const std::string& kind, const std::string& message) override;

  World world;
  CheckedStore store;
  // Events of all leaders.
  Counters counters;
  // How late the leader's event loop runs.
  double leader_delay_seconds = 0;

 private:
  struct Link {
    // Zero without a connection.
    ConnectionId connection = 0;
    bool is_partitioned = false;
    // The leader has closed it or is gone. The worker still receives what was sent before.
    bool is_closed = false;
    std::uint64_t registered_incarnation = 0;
    std::deque<pb::WorkerMessage> to_leader;
    std::deque<pb::CoordinatorMessage> to_worker;
  };

  void step_worker(ModelWorker& worker, Link& link);
  void deliver_to_leader(Link& link);
  Link* find_link(ConnectionId connection);

  double get_monotonic_seconds() override { return world.seconds; }
  std::int64_t get_unix_ms() override { return static_cast<std::int64_t>(world.seconds * 1000); }
  std::uint64_t generate_id() override { return world.generate_id(); }
  void send_message(ConnectionId connection, const pb::CoordinatorMessage& message) override;
  void close_connection(ConnectionId connection) override;
  void notify_job_changed(const std::string& /*job_id*/) override {}

  const CoordinatorOptions options_;
  std::vector<Link> links_;
  ConnectionId last_connection_ = 0;
  std::int64_t leader_revision_ = 0;
  double election_seconds_ = 0;
  std::unique_ptr<Coordinator> leader_;
};

}  // namespace pipesort::coordinator::simulation
