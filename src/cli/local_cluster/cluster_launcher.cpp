#include "cli/local_cluster/cluster_launcher.h"

#include <deque>
#include <iostream>
#include <optional>
#include <sstream>

#include "cli/local_cluster/loopback_ports.h"
#include "client/api_client.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "util/concurrency/wait.h"
#include "util/cpu_count.h"
#include "util/error.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

constexpr Seconds kPollInterval{0.02};
// The longest time in which no process becomes ready.
constexpr Seconds kProgressTimeout{60};
constexpr std::size_t kLogTailLineCount = 5;

// With the CPU share of one among hundreds of workers, a coordinator could neither read their heartbeats nor renew its
// lease.
int get_nice_increment(const ClusterLayout& layout, ProcessSlot slot) {
  return slot.role == ProcessRole::kWorker ? choose_nice_increment(layout.settings.node_count, get_cpu_count()) : 0;
}

std::vector<std::string> get_command(const ClusterLayout& layout, ProcessSlot slot) {
  const std::filesystem::path program = io::resolve_path("/proc/self/exe");
  const std::string config_path = layout.get_config_path(slot).string();
  if (slot.role != ProcessRole::kEtcd) return {program.string(), get_role_name(slot.role), "--config", config_path};
  // The self-contained tarball has etcd beside pipesort.
  const std::filesystem::path bundled_etcd = program.parent_path() / "etcd";
  return {io::is_present(bundled_etcd) ? bundled_etcd.string() : "etcd", "--config-file", config_path};
}

std::string describe_log_tail(const std::filesystem::path& path) {
  std::istringstream log(io::try_read_small_file(path));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("the end of {} is:\n{}", path.string(), fmt::join(lines, "\n"));
}

client::ClientConfig load_single_attempt_config(const ClusterLayout& layout) {
  client::ClientConfig config = client::load_client_config(layout.get_client_config_path());
  config.connect_timeout = config.retry_timeout = Seconds(0);
  return config;
}

class Launcher {
 public:
  Launcher(const ClusterLayout& layout, ProcessTable table, const WaitCallback& on_wait, const std::stop_token& stop)
      : layout_(layout),
        table_(std::move(table)),
        on_wait_(on_wait),
        stop_(stop),
        api_(load_single_attempt_config(layout)) {}

  ProcessTable launch() {
    try {
      for (const ProcessRole role : {ProcessRole::kEtcd, ProcessRole::kCoordinator, ProcessRole::kWorker})
        start_role(role);
    } catch (...) {
      terminate_in_order(started_);
      throw;
    }
    if (!refusal_.empty()) std::cerr << "pipesort: warning: " << refusal_ << '\n';
    return table_;
  }

 private:
  void start_role(ProcessRole role) {
    Stopwatch since_progress;
    std::size_t fewest_unready_count = SIZE_MAX;
    while (true) {
      spawn_missing(role);
      const Stopwatch poll_stopwatch;
      throw_if_started_process_exited();
      const std::vector<ProcessSlot> unready = list_unready(role);
      // A link that is throttled after the start must not reach the planner. The measurement has its own timeout.
      if (unready.empty() && !(role == ProcessRole::kWorker && is_measuring_network_)) return;
      if (unready.size() < fewest_unready_count) since_progress.restart();
      fewest_unready_count = std::min(fewest_unready_count, unready.size());
      if (!unready.empty() && since_progress.get_seconds() > kProgressTimeout.count()) {
        throw UnavailableError("{} is not ready after {}; {}", unready.front().get_name(),
                               format_duration(kProgressTimeout),
                               describe_log_tail(layout_.get_log_path(unready.front())));
      }
      on_wait_(role, unready.size());
      // A poll of 1,000 workers is costly for the coordinator, so polls take at most a third of the time.
      sleep_for(kPollInterval + 2 * Seconds(poll_stopwatch.get_seconds()), stop_);
    }
  }

  void spawn_missing(ProcessRole role) {
    const std::size_t previous_count = started_.size();
    for (const ProcessSlot slot : layout_.list_slots()) {
      if (slot.role != role || started_.contains(slot)) continue;
      if (table_.contains(slot) && get_process_state(table_.at(slot)) != ProcessState::kExited) continue;
      throw_if_cancelled(stop_);
      table_[slot] = started_[slot] = spawn_process(get_command(layout_, slot), layout_.get_process_directory(slot),
                                                    layout_.get_log_path(slot), get_nice_increment(layout_, slot));
    }
    if (started_.size() != previous_count) save_process_table(layout_, table_);
  }

  void throw_if_started_process_exited() const {
    for (const auto& [slot, process] : started_) {
      if (get_process_state(process) != ProcessState::kExited) continue;
      const auto code = static_cast<ErrorCode>(reap_exit_code(process));
      const bool is_specific =
          slot.role != ProcessRole::kEtcd && (code == ErrorCode::kInvalidInput || code == ErrorCode::kRefused);
      throw Error(is_specific ? code : ErrorCode::kFailed, "{} exited during startup; {}", slot.get_name(),
                  describe_log_tail(layout_.get_log_path(slot)));
    }
  }

  // Returns the pid of each live or refused worker by name, or nothing if there is no leader. The latter keep
  // running, so that `catalog adopt` can admit them.
  std::optional<std::map<std::string, pid_t>> fetch_worker_pids() {
    is_measuring_network_ = false;
    try {
      const pb::NodeList list = api_.list_nodes(stop_);
      is_measuring_network_ = list.is_measuring_network();
      std::map<std::string, pid_t> pids;
      for (const pb::NodeStatus& node : list.nodes()) {
        if (node.state() != pb::NodeStatus::down) pids[node.name()] = static_cast<pid_t>(node.process_id());
      }
      refusal_.clear();
      const pb::CatalogStatus catalog = api_.get_catalog_status(stop_);
      for (const pb::RefusedWorker& worker : catalog.refused_workers()) {
        pids.try_emplace(worker.name(), static_cast<pid_t>(worker.process_id()));
        refusal_ = worker.reason();
      }
      return pids;
    } catch (const UnavailableError&) {
      return std::nullopt;
    }
  }

  std::vector<ProcessSlot> list_unready(ProcessRole role) {
    auto worker_pids = role == ProcessRole::kEtcd ? std::nullopt : fetch_worker_pids();
    const auto is_serving = [&](ProcessSlot slot, ProcessId process) {
      if (role == ProcessRole::kEtcd) return is_listening(layout_.get_service_address(slot));
      if (!worker_pids) return false;
      return role == ProcessRole::kWorker ? (*worker_pids)[slot.get_name()] == process.pid
                                          : is_listening(layout_.get_service_address(slot));
    };
    std::vector<ProcessSlot> unready;
    for (const auto& [slot, process] : table_) {
      if (slot.role != role) continue;
      const ProcessState state = get_process_state(process);
      if (state == ProcessState::kPaused || (state == ProcessState::kRunning && is_serving(slot, process))) continue;
      unready.push_back(slot);
    }
    return unready;
  }

  const ClusterLayout& layout_;
  ProcessTable table_;
  ProcessTable started_;
  const WaitCallback& on_wait_;
  const std::stop_token& stop_;
  client::ApiClient api_;
  // As of the latest poll.
  bool is_measuring_network_ = false;
  std::string refusal_;
};

}  // namespace

ProcessTable launch_processes(const ClusterLayout& layout, ProcessTable table, const WaitCallback& on_wait,
                              const std::stop_token& stop) {
  return Launcher(layout, std::move(table), on_wait, stop).launch();
}

}  // namespace pipesort::cli
