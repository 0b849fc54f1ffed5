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
    for (const std::uint32_t index : plan_.files(file_index).holder_indexes()) {
      members_.at(index).file_indexes.push_back(file_index);
    }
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

std::vector<BrokenLink> RoundMembers::list_broken_links() const {
  std::vector<BrokenLink> links;
  for (std::uint32_t index = 0; index < get_count(); ++index) {
    if (!is_active(index)) continue;
    for (const std::uint32_t peer : get_progress(index).unreachable_member_indexes()) {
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

int RoundMembers::get_departure_cost(std::uint32_t index) const {
  const bool is_sole_holder = std::ranges::any_of(get_file_indexes(index), [&](int file_index) {
    return plan_.files(file_index).owner_index() == index && list_other_holders(file_index).empty();
  });
  return (is_sole_holder ? 2 : 0) + (get_result(index) ? 0 : 1);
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

std::vector<std::uint32_t> RoundMembers::list_unsealed_members() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < get_count(); ++index) {
    if (is_active(index) && !get_result(index) && !get_progress(index).is_sealed()) indexes.push_back(index);
  }
  return indexes;
}

std::optional<Adoption> RoundMembers::adopt_orphaned_files() {
  std::vector<std::size_t> file_indexes;
  std::vector<std::vector<std::uint32_t>> candidates;
  for (int file_index = 0; file_index < plan_.files_size(); ++file_index) {
    const auto& rebuilder_indexes = plan_.files(file_index).rebuilder_indexes();
    if (!std::ranges::all_of(rebuilder_indexes, std::bind_front(&RoundMembers::is_active, this))) return std::nullopt;
    if (!rebuilder_indexes.empty() || is_active(plan_.files(file_index).owner_index())) continue;
    file_indexes.push_back(file_index);
    if (candidates.emplace_back(list_other_holders(file_index)).empty()) return std::nullopt;
  }
  assign_owners(parameters_, file_indexes, candidates, plan_);

  Adoption adoption{.file_count = file_indexes.size()};
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t> counts_by_disk;
  for (const std::size_t file_index : file_indexes) {
    const pb::DataFile& file = *parameters_.files[file_index].file;
    const std::uint32_t owner_index = plan_.files(static_cast<int>(file_index)).owner_index();
    std::uint64_t& count = counts_by_disk[{owner_index, get_replica_on(file, get_name(owner_index)).disk_index()}];
    adoption.record_count += file.record_count();
    adoption.max_disk_record_count = std::max(adoption.max_disk_record_count, count += file.record_count());
  }
  return adoption;
}

}  // namespace pipesort::coordinator
