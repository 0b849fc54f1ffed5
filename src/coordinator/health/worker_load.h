#pragma once

#include <array>

#include "proto/common.pb.h"
#include "util/slowness.h"

namespace pipesort::coordinator {

// The recent means of one direction of a link, or of a processor.
struct PartMeans {
  double bytes_per_second = 0;
  double busy_fraction = 0;
  // The transfers under way, or the runnable threads.
  double queue_length = 0;
  // Unlike the others, it outlasts idle time.
  double bytes_per_busy_second = 0;
};

// Turns the cumulative counters of one worker process into means over kRateWindowSeconds. Not thread-safe.
class WorkerLoad {
 public:
  enum Part : std::uint8_t { kCpu, kSend, kReceive, kPartCount };

  void add_report(const pb::NodeLoad& load, const pb::NodeUsage& usage);

  PartMeans get_means(Part part) const;
  // The time of the last report on the worker's clock, or zero before the first.
  double get_report_seconds() const { return previous_load_.seconds(); }
  double get_used_core_count() const { return cpu_seconds_.get_rate(); }
  // The mean over the disks.
  double get_disk_busy_fraction() const { return disk_busy_seconds_.get_rate(); }

 private:
  struct PartMeters {
    RateMeter bytes;
    RateMeter busy_seconds;
    RateMeter queue_seconds;
    RateMeter busy_bytes;

    void add_interval(const pb::PartLoad& start, const pb::PartLoad& end, double seconds);
  };

  pb::NodeLoad previous_load_;
  double previous_disk_busy_seconds_ = 0;
  std::array<PartMeters, kPartCount> parts_;
  RateMeter cpu_seconds_;
  RateMeter disk_busy_seconds_;
};

}  // namespace pipesort::coordinator
