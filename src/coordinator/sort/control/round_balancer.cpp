#include "coordinator/sort/control/round_balancer.h"

#include <algorithm>
#include <map>

#include "coordinator/sort/control/disk_work.h"
#include "coordinator/sort/control/round_tail.h"
#include "plan/group_model.h"

namespace pipesort::coordinator {
namespace {

// A job ends at most this many rounds for slower disks, late members and workers that join.
constexpr std::uint32_t kMaxBalancedRoundCount = 8;
// Mild slowdowns leave the others to the faults that cost more.
constexpr std::uint32_t kMaxMildlyBalancedRoundCount = 3;
// A truncated round does not wait for the merges of the last quarter of a group.
constexpr std::uint32_t kLastMergesDivisor = 4;
// What the seeks for one moved range cost its group; see journal/merge-on-400-machines.md.
constexpr double kRangeMoveSeconds = 5;

struct GroupMerges {
  std::uint32_t member_count = 0;
  std::uint32_t merging_count = 0;
  bool needs_next_round = false;
};

std::vector<PacedMember> list_paced_members(const pb::RoundPlan& plan, const RoundMembers& members,
                                            const WorkerMap& workers) {
  std::vector<PacedMember> paced_members;
  for (int index = 0; index < plan.members_size(); ++index) {
    const auto worker = workers.find(members.get_name(index));
    if (!members.is_active(index) || !plan.members(index).has_group_index() || worker == workers.end()) continue;
    paced_members.push_back(
        {.member_index = static_cast<std::uint32_t>(index),
         .group_index = plan.members(index).group_index(),
         .cpu_busy_fraction = worker->second.load.get_means(WorkerLoad::kCpu).busy_fraction,
         .cpu_queue_length = worker->second.load.get_means(WorkerLoad::kCpu).queue_length,
         .disk_busy_fraction = worker->second.load.get_disk_busy_fraction(),
         .output_record_count = static_cast<double>(members.get_progress(index).output_record_count()),
         .planned_record_count = static_cast<double>(plan.reread().ranges(index).record_count())});
  }
  return paced_members;
}

}  // namespace

RoundBalancer::RoundBalancer(ResumableJobContext& context, const SortParameters& parameters, pb::SortProgress& progress,
                             const RoundMembers& members, FaultDetector& faults)
    : context_(context),
      parameters_(parameters),
      progress_(progress),
      plan_(*progress.mutable_round()),
      members_(members),
      faults_(faults),
      change_seconds_(plan::predict_round_start_seconds(members.get_count())) {}

void RoundBalancer::set_capacities(std::span<const pb::MemberCapacity> capacities) {
  slowdown_detector_ = make_slowdown_detector(parameters_.shape, plan_, capacities);
}

bool RoundBalancer::check_balance() {
  start_seconds_ = start_seconds_.value_or(context_.get_seconds());
  if (!slowdown_detector_) set_capacities({});
  const bool may_end_round = !plan_.is_truncated() && progress_.balanced_round_count() < kMaxBalancedRoundCount;
  const bool has_slower_disks = check_disks(may_end_round);
  const bool has_pacing_members = check_pacing(may_end_round && !has_slower_disks && !faults_.has_faulty_members());
  if (plan_.is_truncated()) return check_truncated_merges();
  if (!may_end_round || faults_.has_faulty_members() ||
      (!has_slower_disks && !has_pacing_members && !check_tail() && !check_joins()))
    return false;
  progress_.set_balanced_round_count(progress_.balanced_round_count() + 1);
  return true;
}

bool RoundBalancer::check_disks(bool may_end_round) {
  const std::optional<DiskSlowdown> slowdown = slowdown_detector_.value().find_slowdown(
      list_disk_work_states(parameters_.shape, progress_, members_, context_.get_workers()), context_.get_seconds(),
      !may_end_round);
  if (!slowdown) return false;
  const std::uint32_t index = slowdown->member_index;
  const std::string reason =
      fmt::format("its disks have {:.0f}% of the median member's rate", 100 * slowdown->relative_rate);
  if (slowdown->is_severe) {
    if (!faults_.try_add_slow_member(index, reason)) slowdown_detector_.value().keep_member(index);
    return false;
  }
  if (slowdown->is_mild && progress_.balanced_round_count() >= kMaxMildlyBalancedRoundCount) return false;
  // A partition that a consumer expects stays on its worker, whatever the rates are.
  if (plan_.kind() == pb::merge_round && parameters_.partition_control.is_active()) return false;
  context_.add_event("work_rebalanced", fmt::format("worker {} gets less work: {}", members_.get_name(index), reason));
  return true;
}

// In a merge round that ends anyway, only the moved range has a cost.
bool RoundBalancer::check_pacing(bool may_end_round) {
  if (!pacing_detector_ || plan_.kind() != pb::merge_round || parameters_.partition_control.is_active()) return false;
  pacing_detector_->add_members(list_paced_members(plan_, members_, context_.get_workers()), context_.get_seconds(),
                                plan_.predicted_merge_seconds());
  std::vector<std::uint32_t> indexes;
  if (plan_.is_truncated()) {
    indexes = pacing_detector_->find_pacing_members(kRangeMoveSeconds);
  } else {
    indexes = pacing_detector_->find_pacing_members(plan::predict_round_change_seconds(members_.get_count()));
    if (!may_end_round || indexes.empty()) return false;
  }
  pacing_detector_.reset();
  for (const std::uint32_t index : indexes) {
    pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[members_.get_name(index)];
    if (faults.has_merged_late()) continue;
    faults.set_has_merged_late(true);
    context_.add_event("member_saturated", fmt::format("worker {} gets no further range: its processor is saturated",
                                                       members_.get_name(index)));
  }
  return true;
}

bool RoundBalancer::check_tail() {
  const bool is_merge = plan_.kind() == pb::merge_round;
  if (plan_.kind() == pb::direct_round || (is_merge && parameters_.partition_control.is_active())) return false;
  const double seconds = context_.get_seconds();
  const RoundTail tail = describe_round_tail(parameters_.shape, plan_, members_, seconds - start_seconds_.value());
  const std::vector<std::uint32_t> indexes = tail_detector_.find_late_members(tail.members, tail.typical_rate, seconds);
  if (indexes.empty()) return false;
  std::set<std::string> names;
  for (const std::uint32_t index : indexes) names.insert(members_.get_name(index));
  // A sender that was late before has only the input that no other can send.
  const auto is_needed = [&](const std::string& name) {
    return progress_.worker_faults().contains(name) && progress_.worker_faults().at(name).has_sent_late();
  };
  if (!is_merge &&
      (std::ranges::any_of(names, is_needed) || has_irreplaceable_input(parameters_, context_.get_workers(), names))) {
    tail_detector_ = TailDetector(change_seconds_);
    return false;
  }
  for (const std::string& name : names) {
    pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[name];
    is_merge ? faults.set_has_merged_late(true) : faults.set_has_sent_late(true);
    context_.add_event("member_late", fmt::format("the other members take over the rest of the {} of worker {}",
                                                  is_merge ? "range" : "input", name));
  }
  plan_.set_interrupts_merges(is_merge);
  return true;
}

// A member may have received three steps more than it has merged, and one that lags needs long for them.
bool RoundBalancer::check_truncated_merges() {
  if (plan_.kind() != pb::merge_round || plan_.interrupts_merges() || parameters_.partition_control.is_active())
    return false;
  std::map<std::uint32_t, GroupMerges> groups;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const pb::RoundProgress& progress = members_.get_progress(index);
    GroupMerges& group = groups[plan_.members(static_cast<int>(index)).group_index()];
    ++group.member_count;
    if (members_.is_active(index) && !members_.get_result(index) && progress.phase() == pb::RoundProgress::merge)
      ++group.merging_count;
    group.needs_next_round |= !members_.is_active(index) || !progress.is_sealed();
  }
  // A fault stops its own group first, which then has the most left to do, and must not wait for the others.
  const auto is_waiting = [](const auto& entry) {
    return entry.second.needs_next_round &&
           kLastMergesDivisor * entry.second.merging_count <= entry.second.member_count;
  };
  const auto is_merging = [](const auto& entry) { return entry.second.merging_count > 0; };
  plan_.set_interrupts_merges(std::ranges::any_of(groups, is_waiting) && std::ranges::any_of(groups, is_merging));
  return plan_.interrupts_merges();
}

bool RoundBalancer::check_joins() {
  // Such a sort cannot give the new workers a part of a partition.
  if (plan_.kind() != pb::distribution_round && parameters_.partition_control.is_active()) return false;
  const std::size_t worker_count = join_detector_.count_useful_workers();
  if (worker_count == 0) return false;
  context_.add_event(
      "workers_joined",
      fmt::format("the round ends, because the job ends sooner with worker_count={} more", worker_count));
  return true;
}

}  // namespace pipesort::coordinator
