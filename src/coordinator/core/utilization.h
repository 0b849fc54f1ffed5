#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "proto/api.pb.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator {

// A disk, link or CPU that is much slower than its peers.
struct SlowResource {
  std::string name;
  std::string description;
  // Its rate divided by the median.
  double relative_rate = 0;
  bool is_busy = true;
};

// Derives utilization, the bottleneck and slow resources from the workers' heartbeats. Times are seconds on any
// monotonic clock. Not thread-safe.
class UtilizationTracker {
 public:
  static constexpr std::size_t kMaxHistoryLength = 240;

  // Takes time proportional to the worker's disk count. Ignores a heartbeat without usage.
  void add_heartbeat(const std::string& worker, double now, const pb::Heartbeat& heartbeat,
                     const pb::NodeHardware& hardware);

  // Forgets a worker that was lost or has restarted.
  void remove_worker(const std::string& worker);

  // Continues the history of `status`, which is empty unless the job has run before.
  void start_job(const pb::JobStatus& status, double submitted_time, double now);

  // Sets disk_utilization, link_utilization and cpu_utilization, over the last few seconds.
  void fill_node_status(const std::string& worker, pb::NodeStatus& status) const;

  // Sets utilization, and bottleneck unless the job has.
  void fill_job_status(pb::JobStatus& status) const;

  // Slowest first. Takes time proportional to the number of disks in the cluster.
  std::vector<SlowResource> list_slow_resources() const;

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
  static void add_slow_disks(const std::string& worker, const Node& node, double median_rate,
                             std::vector<SlowResource>& resources);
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
