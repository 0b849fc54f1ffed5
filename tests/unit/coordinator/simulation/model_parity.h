#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "coordinator/simulation/world.h"
#include "proto/control.pb.h"
#include "storage/parity/row_window.h"
#include "storage/parity/topology.h"

namespace pipesort::coordinator::simulation {

// Returns the parity plan of a round, with the names of its members.
pb::ParityPlan resolve_parity_plan(const pb::RoundSpec& spec);

// An accumulator's group in one layout, with the real window. It keeps the positions of units in place of their sums.
class ModelGroup {
 public:
  // `plan` must outlive the object.
  ModelGroup(World& world, ModelWorker& worker, const pb::ParityPlan& plan, storage::AccumulatorRole role);

  // Returns false if the accumulator refuses the unit.
  bool add_unit(std::uint32_t domain_index, std::uint64_t file_id, std::uint32_t unit_index);
  // Returns the same for each call.
  const std::optional<pb::ParityGroup>& finish(const pb::FinishParityTask& task);

 private:
  void write_file(const pb::ParityMember& member, const pb::FinishParityTask& task);

  World& world_;
  ModelWorker& worker_;
  const pb::ParityPlan& plan_;
  const storage::AccumulatorRole role_;
  storage::RowWindow window_;
  std::optional<pb::ParityGroup> group_{std::in_place};
  bool is_finished_ = false;
};

// A parity accumulator with the real topology. The model has too few records for a plan with several layouts, so it
// uses three whenever there are more members than one ring can have.
class ModelAccumulator {
 public:
  // Returns null if `worker` is not a member of `plan`.
  static std::unique_ptr<ModelAccumulator> create(World& world, ModelWorker& worker, const pb::ParityPlan& plan);
  ModelAccumulator(World& world, ModelWorker& worker, const pb::ParityPlan& plan, std::uint32_t member_index);

  std::uint64_t get_encoding_id() const { return plan_.encoding_id(); }
  // One for each layout.
  std::deque<ModelGroup>& get_groups() { return groups_; }

 private:
  const pb::ParityPlan plan_;
  std::deque<ModelGroup> groups_;
};

// Offers units of a file with one replica to the accumulators that `sender` can reach. Some replies are lost, so that
// the unit also goes to the next accumulator.
void send_parity_units(World& world, const ModelWorker& sender, const pb::ParityPlan& plan, const pb::DataFile& file,
                       const std::vector<std::uint32_t>& unit_indexes);

// Returns the indexes of all units of a file.
std::vector<std::uint32_t> list_unit_indexes(const pb::DataFile& file, std::uint64_t unit_record_count);

// Returns whether each unit of `file` is in a row of `manifest` that has no more erasures than parity files. `file`
// counts as an erasure. It shares no code with the coordinator's tolerances.
bool can_rebuild_file(const pb::Manifest& manifest, const pb::DataFile& file,
                      const std::function<bool(const pb::DataFile&)>& is_readable);
// Returns the units of a file for which that holds.
std::set<std::uint32_t> list_rebuildable_units(const pb::Manifest& manifest, std::uint64_t rebuilt_file_id,
                                               const std::function<bool(const pb::DataFile&)>& is_readable);

}  // namespace pipesort::coordinator::simulation
