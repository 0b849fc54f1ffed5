#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/sort/control/broken_links.h"
#include "coordinator/sort/control/slow_members.h"
#include "coordinator/sort/round_members.h"

namespace pipesort::coordinator {

// Finds the members that have to leave a round, from failed tasks, broken links and slow parts. It records each one's
// fault as an event and in `progress`.
class FaultDetector {
 public:
  // The arguments must outlive the object.
  FaultDetector(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                const RoundMembers& members)
      : context_(context),
        progress_(progress),
        members_(members),
        slow_detector_(context, parameters, progress, members) {}

  // Takes the report of a failed task. Throws Error if another attempt cannot help.
  void handle_failure(std::uint32_t member_index, const pb::TaskReport& report);
  // Call these on each tick. Broken links do not matter to a truncated round.
  void check_slow_members();
  void check_links();
  // Returns whether the round has to end because a connection between two live members has failed.
  bool check_connections();
  // Makes the member leave, and later rounds avoid it. Returns false instead if the job needs it.
  bool try_add_slow_member(std::uint32_t index, const std::string& reason);

  bool has_faulty_members() const { return !faulty_indexes_.empty(); }
  // Returns the active members that were found since the previous call.
  std::set<std::uint32_t> take_faulty_members() { return std::exchange(faulty_indexes_, {}); }

 private:
  // Returns the confirmed ones between members without another fault.
  std::vector<BrokenLink> collect_broken_links();
  std::vector<BrokenLink> collect_stalled_links();
  // Returns how much longer than configured the member's timeouts are because of overload.
  double get_overload_seconds(std::uint32_t index) const;
  void evict_members(std::span<const BrokenLink> links);
  void handle_crash(std::uint32_t index, std::uint32_t reporter_index);
  void add_fault(std::uint32_t index, const std::string& event_kind, const std::string& reason);
  pb::WorkerFaults& get_worker_faults(std::uint32_t index);
  bool has_failed_connection(std::uint32_t index) const;

  ResumableJobContext& context_;
  pb::SortProgress& progress_;
  const RoundMembers& members_;
  std::set<std::uint32_t> faulty_indexes_;
  SlowMemberDetector slow_detector_;
  BrokenLinkHistory link_history_;
  BrokenLinkHistory stall_history_;
  // When each member was first found without connections.
  std::map<std::uint32_t, double> crash_seconds_;
  // Since when some link between members without another fault has been broken.
  std::optional<double> broken_link_seconds_;
};

}  // namespace pipesort::coordinator
