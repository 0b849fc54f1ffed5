#include "coordinator/simulation/model_parity.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "coordinator/simulation/model_worker.h"

namespace pipesort::coordinator::simulation {
namespace {

// The simulated datasets are too small for the coordinator to give them several layouts.
pb::ParityPlan add_layouts(pb::ParityPlan plan) {
  storage::assign_rings(std::cmp_greater(plan.members_size(), storage::kMaxRingDomainCount) ? 3 : 1, plan);
  return plan;
}

}  // namespace

pb::ParityPlan resolve_parity_plan(const pb::RoundSpec& spec) {
  pb::ParityPlan plan = spec.parity();
  for (pb::ParityMember& member : *plan.mutable_members()) {
    member.set_worker(spec.members(static_cast<int>(member.round_member_index())).worker());
  }
  return plan;
}

std::unique_ptr<ModelAccumulator> ModelAccumulator::create(World& world, ModelWorker& worker,
                                                           const pb::ParityPlan& plan) {
  const auto member = std::ranges::find(plan.members(), worker.name, &pb::ParityMember::worker);
  if (member == plan.members().end()) return nullptr;
  return std::make_unique<ModelAccumulator>(world, worker, plan, member - plan.members().begin());
}

ModelAccumulator::ModelAccumulator(World& world, ModelWorker& worker, const pb::ParityPlan& plan,
                                   std::uint32_t member_index)
    : plan_(add_layouts(plan)) {
  for (std::uint32_t layout_index = 0; layout_index < plan_.layout_count(); ++layout_index) {
    const auto role = storage::ParityTopology(plan_, layout_index).get_role(member_index);
    groups_.emplace_back(world, worker, plan_, role.value_or(storage::AccumulatorRole()));
  }
}

ModelGroup::ModelGroup(World& world, ModelWorker& worker, const pb::ParityPlan& plan, storage::AccumulatorRole role)
    : world_(world),
      worker_(worker),
      plan_(plan),
      role_(std::move(role)),
      window_({role_.column_domain_indexes.size()}, 1 + world.choose(8), Seconds(0)) {
  while (std::cmp_less(group_->columns_size(), role_.column_domain_indexes.size())) group_->add_columns();
}

bool ModelGroup::add_unit(std::uint32_t domain_index, std::uint64_t file_id, std::uint32_t unit_index) {
  if (is_finished_ || !group_) return false;
  const auto position = std::ranges::find(role_.column_domain_indexes, domain_index);
  if (position == role_.column_domain_indexes.end())
    throw InvariantViolation("an accumulator has no column for a unit");
  const auto column_index = static_cast<int>(position - role_.column_domain_indexes.begin());
  const auto row_index = static_cast<int>(window_.assign_unit(0, column_index, true, {}).value_or(INT32_MAX));
  for (pb::ParityColumn& column : *group_->mutable_columns()) {
    if (column.file_numbers_size() != row_index) continue;
    column.add_file_numbers(0);
    column.add_unit_indexes(0);
  }
  pb::ParityColumn& column = *group_->mutable_columns(column_index);
  if (std::ranges::count(column.file_ids(), file_id) == 0) column.add_file_ids(file_id);
  if (column.file_numbers().at(row_index) != 0) throw InvariantViolation("a row has two units of one column");
  column.set_file_numbers(row_index, std::ranges::find(column.file_ids(), file_id) - column.file_ids().begin() + 1);
  column.set_unit_indexes(row_index, unit_index);
  return true;
}

const std::optional<pb::ParityGroup>& ModelGroup::finish(const pb::FinishParityTask& task) {
  if (std::exchange(is_finished_, true) || !group_) return group_;
  if (!group_->columns().empty() && !group_->columns(0).file_numbers().empty()) {
    write_file(*std::ranges::find(plan_.members(), worker_.name, &pb::ParityMember::worker), task);
    if (role_.partner_index) write_file(plan_.members(static_cast<int>(*role_.partner_index)), task);
  }
  if (std::ranges::all_of(group_->files(), [](const auto& file) { return file.replicas().empty(); })) group_.reset();
  return group_;
}

void ModelGroup::write_file(const pb::ParityMember& member, const pb::FinishParityTask& task) {
  if (!group_) return;
  pb::DataFile& file = *group_->add_files();
  file.set_id(world_.generate_id());
  file.set_record_count(group_->columns(0).file_numbers_size() * plan_.unit_record_count());
  ModelWorker& target = world_.get_worker(member.worker());
  const std::uint32_t disk_index = member.disk_indexes(static_cast<int>(world_.choose(member.disk_indexes_size())));
  if (std::ranges::count(task.lost_workers(), target.name) > 0 || !world_.can_communicate(worker_, target) ||
      !target.write_file(disk_index, plan_.dataset_id(), file.id())) {
    ++world_.path_counts["parity_file_failed"];
    return;
  }
  pb::Replica& replica = *file.add_replicas();
  replica.set_worker(target.name);
  replica.set_disk_index(disk_index);
}

void send_parity_units(World& world, const ModelWorker& sender, const pb::ParityPlan& plan, const pb::DataFile& file,
                       const std::vector<std::uint32_t>& unit_indexes) {
  const auto member = std::ranges::find(plan.members(), file.replicas(0).worker(), &pb::ParityMember::worker);
  if (member == plan.members().end()) throw InvariantViolation("a file lies on a worker that is not in the plan");
  const pb::ParityPlan layouts = add_layouts(plan);
  const std::uint32_t layout_index = file.id() % layouts.layout_count();
  const auto accumulator_indexes =
      storage::ParityTopology(layouts, layout_index).list_accumulators(member - plan.members().begin());
  std::size_t turn = world.choose(storage::kMaxRingDomainCount);
  for (const std::uint32_t unit_index : unit_indexes) {
    bool is_acknowledged = false;
    for (std::size_t count = 0; count < accumulator_indexes.size() && !is_acknowledged; ++count) {
      const auto accumulator_index = static_cast<int>(accumulator_indexes[turn++ % accumulator_indexes.size()]);
      const ModelWorker& worker = world.get_worker(plan.members(accumulator_index).worker());
      ModelAccumulator* accumulator =
          world.can_communicate(sender, worker) ? worker.find_accumulator(plan.encoding_id()) : nullptr;
      is_acknowledged =
          accumulator != nullptr &&
          accumulator->get_groups()[layout_index].add_unit(member->domain_index(), file.id(), unit_index) &&
          !world.choose_percent(2);
      if (!is_acknowledged) ++world.path_counts["parity_unit_resent"];
    }
  }
}

std::vector<std::uint32_t> list_unit_indexes(const pb::DataFile& file, std::uint64_t unit_record_count) {
  std::vector<std::uint32_t> unit_indexes(divide_rounding_up(file.record_count(), unit_record_count));
  std::iota(unit_indexes.begin(), unit_indexes.end(), 0);
  return unit_indexes;
}

std::set<std::uint32_t> list_rebuildable_units(const pb::Manifest& manifest, std::uint64_t rebuilt_file_id,
                                               const std::function<bool(const pb::DataFile&)>& is_readable) {
  std::set<std::uint64_t> readable_file_ids;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& other : partition.files()) {
      if (other.id() != rebuilt_file_id && is_readable(other)) readable_file_ids.insert(other.id());
    }
  }
  std::set<std::uint32_t> unit_indexes;
  for (const pb::ParityGroup& group : manifest.parity_groups()) {
    const std::ptrdiff_t parity_count = std::ranges::count_if(group.files(), is_readable);
    for (int row_index = 0; row_index < group.columns(0).file_numbers_size(); ++row_index) {
      int erasure_count = 0;
      std::optional<std::uint32_t> unit_index;
      for (const pb::ParityColumn& column : group.columns()) {
        if (column.file_numbers(row_index) == 0) continue;
        const std::uint64_t file_id = column.file_ids(static_cast<int>(column.file_numbers(row_index)) - 1);
        erasure_count += readable_file_ids.contains(file_id) ? 0 : 1;
        if (file_id == rebuilt_file_id) unit_index = column.unit_indexes(row_index);
      }
      if (unit_index && erasure_count <= parity_count) unit_indexes.insert(*unit_index);
    }
  }
  return unit_indexes;
}

bool can_rebuild_file(const pb::Manifest& manifest, const pb::DataFile& file,
                      const std::function<bool(const pb::DataFile&)>& is_readable) {
  return std::ranges::equal(list_rebuildable_units(manifest, file.id(), is_readable),
                            list_unit_indexes(file, manifest.header().parity_unit_record_count()));
}

}  // namespace pipesort::coordinator::simulation
