#include "coordinator/sort/round_members.h"

#include <algorithm>

namespace pipesort::coordinator {

RoundMembers::RoundMembers(const SortParameters& parameters, const WorkerMap& workers, pb::RoundPlan& plan)
    : parameters_(parameters),
      workers_(workers),
      plan_(plan),
      members_(plan.members_size()),
      active_count_(members_.size()) {
  stage_counts_[pb::RoundProgress::sample] = members_.size();
  for (int file_index = 0; file_index < plan_.files_size(); ++file_index) {
    const pb::FilePlan& file = plan_.files(file_index);
    if (!file.holder_indexes().empty()) members_.at(file.owner_index()).file_indexes.push_back(file_index);
  }
  for (const std::uint32_t index : plan_.lost_member_indexes()) deactivate_member(members_.at(index));
  for (const auto& [index, result] : plan_.lost_member_results()) members_.at(index).result = result;
}

void RoundMembers::apply_report(std::uint32_t index, const pb::TaskReport& report) {
  Member& member = members_[index];
  if (report.has_round_progress()) member.progress = report.round_progress();
  if (report.state() == pb::TaskReport::succeeded && report.has_round_result()) member.result = report.round_result();
  --stage_counts_[member.stage];
  member.stage =
      member.result ? kResultStage : std::clamp<int>(member.progress.phase(), member.stage, kResultStage - 1);
  ++stage_counts_[member.stage];
}

pb::RoundProgress::Phase RoundMembers::get_phase() const {
  int stage = 0;
  while (stage < pb::RoundProgress::Phase_MAX && stage_counts_[stage] == 0) ++stage;
  return static_cast<pb::RoundProgress::Phase>(stage);
}

std::vector<BrokenLink> RoundMembers::list_broken_links(PeerList get_peers) const {
  std::vector<BrokenLink> links;
  for (std::uint32_t index = 0; index < get_count(); ++index) {
    if (!is_active(index)) continue;
    for (const std::uint32_t peer : (get_progress(index).*get_peers)()) {
      if (peer != index && peer < get_count() && is_active(peer)) links.emplace_back(index, peer);
    }
  }
  return links;
}

std::vector<std::uint32_t> RoundMembers::list_other_holders(int file_index) const {
  const pb::FilePlan& plan = plan_.files(file_index);
  const pb::DataFile& file = *parameters_.files[file_index].file;
  std::vector<std::uint32_t> holders;
  for (const std::uint32_t index : plan.holder_indexes()) {
    if (index != plan.owner_index() && is_active(index) &&
        is_replica_usable(workers_, file.id(), get_replica_on(file, get_name(index)))) {
      holders.push_back(index);
    }
  }
  return holders;
}

bool RoundMembers::is_sole_holder(std::uint32_t index) const {
  return std::ranges::any_of(get_file_indexes(index),
                             [&](int file_index) { return list_other_holders(file_index).empty(); });
}

int RoundMembers::get_departure_cost(std::uint32_t index) const {
  return (is_sole_holder(index) ? 2 : 0) + (get_result(index) ? 0 : 1);
}

bool RoundMembers::needs_rebuilding(std::uint32_t index) const {
  return parameters_.shape.input_column_count > 0 && is_sole_holder(index);
}

void RoundMembers::deactivate_member(Member& member) {
  member.is_active = false;
  --stage_counts_[member.stage];
  --active_count_;
}

void RoundMembers::remove_member(std::uint32_t index) {
  Member& member = members_[index];
  deactivate_member(member);
  plan_.add_lost_member_indexes(index);
  if (member.result) (*plan_.mutable_lost_member_results())[index] = *member.result;
}

std::size_t RoundMembers::count_unsealed_members() const {
  return std::ranges::count_if(members_, [](const Member& member) {
    return member.is_active && !member.result && !member.progress.is_sealed();
  });
}

std::vector<const WorkerInfo*> list_member_workers(const pb::RoundPlan& plan, const WorkerMap& workers) {
  std::vector<const WorkerInfo*> members;
  for (const pb::RoundMember& member : plan.members()) {
    if (const auto entry = workers.find(member.worker()); entry != workers.end()) members.push_back(&entry->second);
  }
  return members;
}

}  // namespace pipesort::coordinator
