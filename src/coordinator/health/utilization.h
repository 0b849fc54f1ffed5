#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "coordinator/health/slow_resources.h"
#include "proto/api.pb.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator {

// Derives utilization, the bottleneck and slow resources from the workers' heartbeats. Times are seconds on any
// monotonic clock. Not thread-safe.
class UtilizationTracker {
 public:
  static constexpr std::size_t kMaxHistoryLength = 240;

  // Takes time proportional to the worker's disk count. Ignores a heartbeat without usage.
  void add_heartbeat(const std::string& worker, double now, const pb::Heartbeat& heartbeat,
                     const pb::NodeHardware& hardware, const std::string& rack = "");

  // Forgets a worker that was lost or has restarted.
  void remove_worker(const std::string& worker);

  // Continues the history of `status`, which is empty unless the job has run before.
  void start_job(const pb::JobStatus& status, double submitted_time, double now);

  // Sets disk_utilization, link_utilization and cpu_utilization, over the last few seconds.
  void fill_node_status(const std::string& worker, pb::NodeStatus& status) const;

  // Sets utilization, and bottleneck unless the job has.
  void fill_job_status(pb::JobStatus& status) const;

  // Slowest first. Takes time proportional to the number of disks in the cluster.
  std::vector<SlowResource> list_slow_resources(const WorkerMap& workers) const;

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

  struct Node {
    // Oldest first.
    std::deque<Snapshot> window;
    Utilization utilization;
    std::string rack;
    // The part of each direction of its rack's uplink that the node uses.
    double uplink_send_fraction = 0;
    double uplink_receive_fraction = 0;
    std::vector<double> disk_utilization;
    // By disk index: the rates during the job.
    std::vector<DiskRateMeter> disk_rates;
  };

  static void update_utilization(Node& node, const pb::NodeHardware& hardware);
  void extend_history(double now);

  std::map<std::string, Node> nodes_;
  // Over nodes_.
  Utilization utilization_sum_;
  std::vector<pb::UtilizationSample> history_;
  double submitted_time_ = 0;
  double last_sample_time_ = 0;
  double sample_interval_seconds_ = 1;
};

}  // namespace pipesort::coordinator
