#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "proto/api.pb.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator {

// Derives utilization, the bottleneck and stragglers from the workers' heartbeats. Times are seconds on any monotonic
// clock. Not thread-safe.
class UtilizationTracker {
 public:
  static constexpr std::size_t kMaxHistoryLength = 240;

  // Takes time proportional to the worker's disk count. Ignores a heartbeat without usage.
  void add_heartbeat(const std::string& worker, double now, const pb::Heartbeat& heartbeat,
                     const pb::NodeHardware& hardware);

  // Forgets a worker that was lost or has restarted.
  void remove_worker(const std::string& worker);

  // Clears the history. Elapsed times in the new history count from `submitted_time`.
  void start_job(double submitted_time, double now);

  // Sets disk_utilization, link_utilization and cpu_utilization, over the last few seconds.
  void fill_node_status(const std::string& worker, pb::NodeStatus& status) const;

  // Sets bottleneck, unless the job has, and stragglers and utilization for the time since start_job(). Takes time
  // proportional to the number of disks in the cluster.
  void fill_job_status(pb::JobStatus& status) const;

 private:
  struct Utilization {
    double disk = 0;
    double link = 0;
    double cpu = 0;

    void add(const Utilization& other, double weight);
  };

  struct Snapshot {
    double time = 0;
    pb::NodeUsage usage;
  };

  // A disk's transfers during the job. Older ones have less weight.
  struct Transfers {
    double bytes = 0;
    double busy_seconds = 0;
  };

  struct Node {
    // Oldest first.
    std::deque<Snapshot> window;
    Utilization utilization;
    std::vector<double> disk_utilization;
    // Rate of each disk that has been busy during the job, otherwise zero.
    std::vector<double> disk_bytes_per_second;
    double link_bytes_per_second = 0;
    bool has_hard_disks = false;
    // By disk index, only for hard disks.
    std::vector<Transfers> transfers;
  };

  static void update_utilization(Node& node, const pb::NodeHardware& hardware);
  static void update_hard_disk_rates(Node& node, const pb::NodeHardware& hardware);
  void extend_history(double now);
  std::vector<std::string> find_stragglers() const;

  std::map<std::string, Node> nodes_;
  // Over nodes_.
  Utilization utilization_sum_;
  std::vector<pb::UtilizationSample> history_;
  double submitted_time_ = 0;
  double last_sample_time_ = 0;
  double sample_interval_seconds_ = 1;
};

}  // namespace pipesort::coordinator
