#include "coordinator/server/term_driver.h"

#include "catalog/compaction.h"
#include "catalog/etcd_catalog_store.h"
#include "catalog/etcd_processes.h"
#include "coordinator/core/catalog_lineage.h"
#include "coordinator/server/isolation_monitor.h"
#include "coordinator/server/worker_connections.h"
#include "net/transport/delay_monitor.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr Seconds kTickInterval{Coordinator::kTickSeconds};
constexpr int kHeartbeatsPerFailureTimeout = 5;

class ProcessEnvironment final : public CoordinatorEnvironment {
 public:
  ProcessEnvironment(WorkerConnections& connections, LeaderState& state, Metrics& metrics)
      : connections_(connections), state_(state), metrics_(metrics) {}

  double get_monotonic_seconds() override { return Seconds(Clock::now().time_since_epoch()).count(); }

  std::int64_t get_unix_ms() override { return pipesort::get_unix_ms(); }

  std::uint64_t generate_id() override { return generate_random_id(); }

  void send_message(ConnectionId connection, const pb::CoordinatorMessage& message) override {
    connections_.send(connection, message);
  }

  void close_connection(ConnectionId connection) override { connections_.close(connection); }

  void notify_job_changed(const std::string& /*job_id*/) override { state_.notify_waiters(); }
  void notify_imports_checked() override { state_.notify_waiters(); }

  void log_event(const std::string& job_id, const std::string& kind, const std::string& message) override {
    metrics_.count_event(kind);
    spdlog::info("{} job_id={} message={}", kind, quote_log_value(job_id), quote_log_value(message));
  }

 private:
  WorkerConnections& connections_;
  LeaderState& state_;
  Metrics& metrics_;
};

// Records the duration of each commit.
class TimedCatalogStore final : public catalog::CatalogStore {
 public:
  TimedCatalogStore(catalog::CatalogStore& store, Metrics& metrics) : store_(store), metrics_(metrics) {}

  catalog::CatalogEntries load() override { return store_.load(); }

  void commit(const catalog::CatalogEntries& puts, const std::vector<std::string>& deletes) override {
    const Stopwatch stopwatch;
    store_.commit(puts, deletes);
    metrics_.observe_commit(stopwatch.get_seconds());
  }

 private:
  catalog::CatalogStore& store_;
  Metrics& metrics_;
};

[[noreturn]] void deliver_worker_events(WorkerConnections& connections, LeaderState& state, Metrics& metrics,
                                        const std::stop_token& stop) {
  while (true) {
    const WorkerEvent event = connections.wait_for_event(stop);
    if (event.message) {
      metrics.count_worker_message();
      state.call(&Coordinator::handle_worker_message, event.connection, *event.message);
    } else {
      state.call(&Coordinator::handle_connection_closed, event.connection);
    }
  }
}

// Runs the threads of a term until one of them fails or `stop` is requested.
void drive_state_machine(const CoordinatorConfig& config, const catalog::Leadership& leadership,
                         WorkerConnections& connections, net::Transport& transport, LeaderState& state,
                         Metrics& metrics, const std::stop_token& term_stop) {
  net::DelayMonitor& delay_monitor = transport.get_delay_monitor();
  ThreadGroup threads(term_stop);
  threads.spawn("isolation",
                [&](const std::stop_token& stop) { monitor_isolation(config, transport, connections, stop); });
  threads.spawn("worker-events",
                [&](const std::stop_token& stop) { deliver_worker_events(connections, state, metrics, stop); });
  threads.spawn("ticks", [&](const std::stop_token& stop) {
    while (sleep_unless_stopped(kTickInterval, stop)) {
      const Stopwatch stopwatch;
      connections.wait_for_backlog(stop);
      state.call(&Coordinator::handle_input_delay, stopwatch.get_seconds());
      const Seconds cluster_delay(
          state.call(&Coordinator::update_cluster_delay, delay_monitor.get_local_delay().count()));
      delay_monitor.record_remote_delay(cluster_delay);
      connections.set_cluster_delay(cluster_delay);
      state.call(&Coordinator::handle_tick);
    }
  });
  threads.spawn("heartbeats", [&](const std::stop_token& stop) {
    const Seconds interval(config.options.failure_timeout_seconds / kHeartbeatsPerFailureTimeout);
    while (sleep_unless_stopped(std::min(kTickInterval, interval), stop) && leadership.is_valid()) {
      connections.send_heartbeats(interval);
    }
    // A commit may block for several more timeouts, but the next leader is already waiting for the workers.
    connections.close_all();
    throw UnavailableError("the lease was not renewed within election_timeout={}s",
                           config.catalog.election_timeout.count());
  });
  threads.spawn("etcd-processes", [&](const std::stop_token& stop) {
    const auto on_processes = [&](const catalog::EtcdProcesses& processes) {
      state.call([&](Coordinator& leader) { leader.get_lineage().observe_etcd_processes(processes); });
    };
    catalog::watch_etcd_processes(config.catalog.etcd, on_processes, stop);
  });
  if (config.compaction_interval.count() > 0) {
    threads.spawn("compaction", [&](const std::stop_token& stop) {
      catalog::run_compaction(config.catalog.etcd, config.compaction_interval, stop);
    });
  }
  threads.join();
}

}  // namespace

void run_leader_term(const CoordinatorConfig& config, const catalog::Leadership& leadership, net::Transport& transport,
                     LeaderState& state, Metrics& metrics, const std::stop_token& stop) {
  const std::int64_t revision = leadership.get_leader_entry().create_revision;
  catalog::EtcdCatalogStore etcd_store(config.catalog, leadership);
  TimedCatalogStore store(etcd_store, metrics);
  WorkerConnections connections(transport);
  ProcessEnvironment environment(connections, state, metrics);
  std::optional<Coordinator> coordinator;
  try {
    coordinator.emplace(store, environment, revision, config.options, etcd_store.measure_revision_offset());
  } catch (const catalog::LeadershipLost& error) {
    spdlog::warn("catalog_load_failed error={}", quote_log_value(error.what()));
    return;
  }

  spdlog::info("term_started leader_revision={}", revision);
  metrics.count_event("term_started");
  // After a failure, the next tick finds the state machine unavailable and ends the term.
  state.attach(*coordinator, leadership);
  std::string reason = "stop requested";
  try {
    drive_state_machine(config, leadership, connections, transport, state, metrics, stop);
  } catch (const std::exception& error) {
    if (!stop.stop_requested()) reason = error.what();
  }
  state.detach();
  spdlog::info("term_ended leader_revision={} reason={}", revision, quote_log_value(reason));
}

}  // namespace pipesort::coordinator
