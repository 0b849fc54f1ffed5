#include "coordinator/simulation/model_member.h"

#include <algorithm>

#include "coordinator/simulation/model_worker.h"

namespace pipesort::coordinator::simulation {

pb::TaskFailure make_failure(pb::TaskFailure::Cause cause, const std::string& message, std::uint64_t file_id) {
  pb::TaskFailure failure;
  failure.set_cause(cause);
  failure.set_file_id(file_id);
  failure.mutable_error()->set_code(1);
  failure.mutable_error()->set_message(message);
  return failure;
}

ModelMember::ModelMember(World& member_world, ModelWorker& member_worker, const pb::RoundSpec& round_spec)
    : world(member_world),
      worker(member_worker),
      spec(round_spec),
      input(spec),
      machine(input, worker.disks.size(),
              {.record_count = 1 + world.choose(3), .chunks_per_extent = 1 + world.choose(2)}),
      exchange(world, spec, [this](std::uint32_t member_index) {
        ModelMember* peer = find_peer(member_index);
        return peer != nullptr ? &peer->exchange : nullptr;
      }) {
  for (const pb::RoundMember& member : spec.members()) workers.push_back(&world.get_worker(member.worker()));
  while (disk_rates.size() < worker.disks.size()) disk_rates.push_back(world.choose_percent(25) ? 20 : 90);
}

bool ModelMember::can_reach(std::uint32_t member_index) const {
  return world.can_communicate(worker, get_worker(member_index));
}

ModelMember* ModelMember::find_peer(std::uint32_t member_index) const {
  return can_reach(member_index) ? get_worker(member_index).find_member(spec.round_id()) : nullptr;
}

void ModelMember::check_rebuild(const pb::InputFile& share, std::uint64_t first_record,
                                std::uint64_t record_count) const {
  if (spec.input_unit_bytes() == 0) throw InvariantViolation("a member has no memory for rebuilding");
  const pb::Manifest& manifest = spec.rebuild_sources().manifests().at(share.input_index());
  const auto is_readable = [&](const pb::DataFile& source) {
    return std::ranges::any_of(source.replicas(), [&](const pb::Replica& replica) {
      const ModelWorker& holder = world.get_worker(replica.worker());
      return (&holder == &worker || spec.rebuild_sources().addresses().contains(holder.name)) &&
             world.can_communicate(worker, holder) &&
             holder.can_read(replica.disk_index(), manifest.header().dataset_id(), source.id());
    });
  };
  const std::set<std::uint32_t> listed_units =
      list_rebuildable_units(manifest, share.file_id(), [](const pb::DataFile&) { return true; });
  const std::set<std::uint32_t> rebuildable_units = list_rebuildable_units(manifest, share.file_id(), is_readable);
  for (std::uint64_t index = first_record; index < first_record + record_count; ++index) {
    const std::uint64_t unit_index = (share.first_rebuilt_record() + index) / share.unit_record_count();
    if (!listed_units.contains(unit_index)) throw InvariantViolation("a member has no parity for a unit of its share");
    if (!rebuildable_units.contains(unit_index)) throw make_failure(pb::TaskFailure::transient, "too many erasures");
  }
}

TaggedRecords ModelMember::read_records(const pb::InputFile& file, std::uint64_t first_record,
                                        std::uint64_t record_count) const {
  const pb::InputDataset& input = spec.inputs(static_cast<int>(file.input_index()));
  if (file.has_first_rebuilt_record()) {
    check_rebuild(file, first_record, record_count);
  } else if (!worker.can_read(file.replica().disk_index(), input.dataset_id(), file.file_id())) {
    throw make_failure(pb::TaskFailure::bad_replica, "the replica is unreadable", file.file_id());
  }
  TaggedRecords records;
  const Records& content = world.file_contents.at(file.file_id());
  for (std::uint64_t index = first_record; index < first_record + record_count; ++index) {
    const std::uint64_t ordinal = file.stripe_first_ordinals(static_cast<int>(index / file.stripe_record_count())) +
                                  index % file.stripe_record_count();
    const Record record = content.at(file.first_rebuilt_record() + index);
    records.emplace_back(get_sort_key(record, ordinal), record);
  }
  return records;
}

}  // namespace pipesort::coordinator::simulation
