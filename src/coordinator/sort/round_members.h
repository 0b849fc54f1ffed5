#pragma once

#include <array>
#include <optional>
#include <vector>

#include "coordinator/sort/eviction.h"
#include "coordinator/sort/round_planner.h"

namespace pipesort::coordinator {

// The state of each member of a round, and the rules by which members leave it. It keeps `plan` up to date, and sends
// nothing. A member is *active* until it leaves.
class RoundMembers {
 public:
  // The arguments must outlive the object.
  RoundMembers(const SortParameters& parameters, const WorkerMap& workers, pb::RoundPlan& plan);

  std::uint32_t get_count() const { return members_.size(); }
  const std::string& get_name(std::uint32_t index) const { return plan_.members(static_cast<int>(index)).worker(); }
  bool is_active(std::uint32_t index) const { return members_[index].is_active; }
  // Indexes in the plan's files of the files that the member owns.
  const std::vector<int>& get_file_indexes(std::uint32_t index) const { return members_[index].file_indexes; }
  const pb::RoundProgress& get_progress(std::uint32_t index) const { return members_[index].progress; }
  const std::optional<pb::RoundResult>& get_result(std::uint32_t index) const { return members_[index].result; }

  // These three take constant time. `report` is not a failure.
  void apply_report(std::uint32_t index, const pb::TaskReport& report);
  // The earliest phase of an active member.
  pb::RoundProgress::Phase get_phase() const;
  bool has_all_results() const { return stage_counts_[kResultStage] == active_count_; }

  using PeerList = const google::protobuf::RepeatedField<std::uint32_t>& (pb::RoundProgress::*)() const;
  // Returns the links from each active member to the active members in that list of its progress.
  std::vector<BrokenLink> list_broken_links(PeerList get_peers = &pb::RoundProgress::unreachable_member_indexes) const;
  // Returns what it would cost if the member left: 0 if its range is finished, 1 if the range has to be redone, and 2
  // or 3 if also no other member could scan its files.
  int get_departure_cost(std::uint32_t index) const;
  // Returns whether the input has parity, and the member owns a file that no other member could scan.
  bool needs_rebuilding(std::uint32_t index) const;

  // Appends an active member to the plan's lost members.
  void remove_member(std::uint32_t index);
  // Counts the active members that still need input.
  std::size_t count_unsealed_members() const;

 private:
  // A member's stage is its phase, or this once it has reported a result.
  static constexpr int kResultStage = pb::RoundProgress::Phase_ARRAYSIZE;

  struct Member {
    bool is_active = true;
    int stage = pb::RoundProgress::sample;
    pb::RoundProgress progress;
    std::optional<pb::RoundResult> result;
    std::vector<int> file_indexes;
  };

  void deactivate_member(Member& member);
  bool is_sole_holder(std::uint32_t index) const;
  std::vector<std::uint32_t> list_other_holders(int file_index) const;

  const SortParameters& parameters_;
  const WorkerMap& workers_;
  pb::RoundPlan& plan_;
  std::vector<Member> members_;
  // Over the active members.
  std::array<std::size_t, kResultStage + 1> stage_counts_{};
  std::size_t active_count_;
};

// Omits the members that have been removed from the cluster.
std::vector<const WorkerInfo*> list_member_workers(const pb::RoundPlan& plan, const WorkerMap& workers);

}  // namespace pipesort::coordinator
