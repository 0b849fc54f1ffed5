#pragma once

#include <map>
#include <vector>

#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Tells each member of a round how its disks compare with all others, so that it can decide which chunks to fetch from
// other sources, and how many to read twice. Advice affects only the speed, so it is not committed.
class ReadAdvisor {
 public:
  // The arguments must outlive the object.
  ReadAdvisor(const SortParameters& parameters, const WorkerMap& workers, const pb::RoundPlan& plan,
              const RoundMembers& members);

  // Derives new advice from the latest reports.
  void update_advice();
  // Returns whether all members should be told, because the advice has changed notably since mark_sent().
  bool is_update_due(double seconds) const;
  void mark_sent(double seconds);

  // Without the weights.
  const pb::ReadAdvice& get_common_advice() const { return advice_.common; }
  pb::ReadAdvice make_advice(std::uint32_t member_index) const;

 private:
  struct DiskInput {
    double unsorted_bytes = 0;
    double presorted_bytes = 0;
  };

  struct Advice {
    pb::ReadAdvice common;
    // By member and disk. Empty unless the round reads input twice.
    std::vector<std::vector<double>> reread_weights;
    // The bytes per second by which common.slow_disks() is ordered.
    std::map<DiskId, double> slow_disk_rates;
  };

  void compare_disks();
  bool has_idle_columns() const;
  bool are_sent_slow_disks_outdated() const;
  void weigh_second_reads();

  const SortParameters& parameters_;
  const WorkerMap& workers_;
  const pb::RoundPlan& plan_;
  const RoundMembers& members_;
  // By member and disk, for the disks that have input to scan.
  std::vector<std::map<std::size_t, DiskInput>> inputs_;
  Advice advice_;
  Advice sent_advice_;
  double sent_seconds_ = 0;
};

// Returns the bytes per second of each disk of a member: those that its task reports, or else those of its worker. A
// failed disk has zero.
std::vector<double> list_disk_rates(const RoundMembers& members, std::uint32_t member_index, const WorkerMap& workers);

}  // namespace pipesort::coordinator
