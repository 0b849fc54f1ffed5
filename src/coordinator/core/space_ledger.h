#pragma once

#include <map>
#include <string>

#include "coordinator/core/cluster_view.h"

namespace pipesort::coordinator {

// The disk space that running jobs have reserved. Disks that share a file system share its available bytes.
class SpaceLedger {
 public:
  explicit SpaceLedger(const WorkerMap& workers) : workers_(workers) {}

  // Throws InsufficientSpaceError, which lists each short disk, unless `requirement` fits beside the reservations of
  // the jobs other than `job_id`.
  void check_space(const std::string& job_id, const SpaceRequirement& requirement) const;
  // Replaces the job's reservation. Throws like check_space().
  void reserve_space(const std::string& job_id, const SpaceRequirement& requirement);
  void release_space(const std::string& job_id) { reservations_.erase(job_id); }

  // Returns the largest factor by which `requirement` could be multiplied and still fit; infinite if it is empty.
  double get_space_factor(const std::string& job_id, const SpaceRequirement& requirement) const;

 private:
  const WorkerMap& workers_;
  std::map<std::string, SpaceRequirement> reservations_;
};

}  // namespace pipesort::coordinator
