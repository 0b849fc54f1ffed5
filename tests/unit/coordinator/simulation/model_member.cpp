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
      holder(worker.find_holder(spec.group().store_id())),
      input(spec),
      buffer_sizes{kIoAlignment, 1 + world.choose(4), 1 + world.choose(3)},
      fetch_buffer_count(1 + world.choose(3)),
      arena(std::make_shared<MemoryArena>((worker.disks.size() * buffer_sizes.buffers_per_disk + fetch_buffer_count) *
                                              kIoAlignment +
                                          get_merge_bytes())),
      machine(input, worker.disks.size(),
              {.record_count = 1 + world.choose(3),
               .chunks_per_extent = 1 + world.choose(2),
               .fetch_buffer_count = fetch_buffer_count}),
      exchange(world, spec, [this](std::uint32_t member_index) {
        ModelMember* peer = find_peer(member_index);
        return peer != nullptr ? &peer->exchange : nullptr;
      }) {
  if (holder) {
    const auto& round_ids = spec.group().held_round_ids();
    std::erase_if(holder->rounds, [&](const auto& entry) { return std::ranges::count(round_ids, entry.first) == 0; });
    if (std::cmp_not_equal(holder->rounds.size(), round_ids.size()))
      throw InvariantViolation("a round counts on pieces that its holder does not have");
    held_rounds = holder->rounds;
  }
  for (const pb::RoundMember& member : spec.members()) workers.push_back(&world.get_worker(member.worker()));
  while (disk_percentages.size() < worker.disks.size())
    disk_percentages.push_back(world.choose_percent(25) ? 10 + world.choose(20) : 90);
}

std::size_t ModelMember::get_merge_bytes() const {
  return worker.disks.size() * buffer_sizes.early_buffers_per_disk * buffer_sizes.buffer_bytes;
}

bool ModelMember::can_reach(std::uint32_t member_index) const {
  return world.can_communicate(worker, get_worker(member_index));
}

ModelMember* ModelMember::find_peer(std::uint32_t member_index) const {
  return can_reach(member_index) ? get_worker(member_index).find_member(spec.round_id()) : nullptr;
}

bool ModelMember::can_read(const pb::Replica& replica, std::uint64_t dataset_id, std::uint64_t file_id) const {
  const ModelWorker& holder = world.get_worker(replica.worker());
  return world.can_communicate(worker, holder) && holder.can_read(replica.disk_index(), dataset_id, file_id);
}

bool ModelMember::is_readable(std::size_t file_index) const {
  const pb::InputFile& file = input.get_file(file_index);
  return input.is_share(file_index) ||
         worker.can_read(file.replica().disk_index(), input.get_dataset(file_index).dataset_id(), file.file_id());
}

bool ModelMember::can_rebuild(const worker::Chunk& chunk, const pb::RebuildSources& sources) const {
  const pb::InputFile& file = input.get_file(chunk.file_index);
  if (spec.input_unit_bytes() == 0) throw InvariantViolation("a member has no memory for rebuilding");
  if (!sources.manifests().contains(file.input_index())) throw InvariantViolation("a member lacks its parity groups");
  const pb::Manifest& manifest = sources.manifests().at(file.input_index());
  const auto is_available = [&](const pb::DataFile& source) {
    return std::ranges::any_of(source.replicas(), [&](const pb::Replica& replica) {
      return (replica.worker() == worker.name || sources.addresses().contains(replica.worker())) &&
             can_read(replica, manifest.header().dataset_id(), source.id());
    });
  };
  const std::set<std::uint32_t> listed_units =
      list_rebuildable_units(manifest, file.file_id(), [](const pb::DataFile&) { return true; });
  const std::set<std::uint32_t> rebuildable_units = list_rebuildable_units(manifest, file.file_id(), is_available);
  for (std::uint64_t index = chunk.first_record; index < chunk.first_record + chunk.record_count; ++index) {
    const std::uint64_t unit_index =
        (file.first_rebuilt_record() + index) / input.get_dataset(chunk.file_index).unit_record_count();
    if (input.is_share(chunk.file_index) && !listed_units.contains(unit_index)) {
      throw InvariantViolation("a member has no parity for a unit of its share");
    }
    if (!rebuildable_units.contains(unit_index)) return false;
  }
  return true;
}

TaggedRecords ModelMember::read_chunk(const worker::Chunk& chunk) const {
  if (input.is_share(chunk.file_index) && !can_rebuild(chunk, spec.rebuild_sources())) {
    throw make_failure(pb::TaskFailure::transient, "too many erasures");
  }
  if (is_readable(chunk.file_index)) return get_records(chunk);
  throw make_failure(pb::TaskFailure::bad_replica, "the replica is unreadable",
                     input.get_file(chunk.file_index).file_id());
}

TaggedRecords ModelMember::fetch_chunk(const worker::Chunk& chunk) {
  if (!input.has_other_source(chunk.file_index)) return read_chunk(chunk);
  const pb::InputFile& file = input.get_file(chunk.file_index);
  const auto is_available = [&](const pb::Replica& replica) {
    return can_read(replica, input.get_dataset(chunk.file_index).dataset_id(), file.file_id());
  };
  if (std::ranges::any_of(file.other_replicas(), is_available)) return get_records(chunk);
  if (input.is_fetched_from_parity(chunk.file_index) && can_rebuild(chunk, parity_groups)) {
    ++world.path_counts["parity_fetched"];
    return get_records(chunk);
  }
  ++world.path_counts["fetch_failed"];
  return read_chunk(chunk);
}

void ModelMember::bypass_bad_replica(std::size_t file_index) {
  const std::uint64_t file_id = input.get_file(file_index).file_id();
  if (std::ranges::count(bypassed_file_ids, file_id) == 0) bypassed_file_ids.push_back(file_id);
}

TaggedRecords ModelMember::get_records(const worker::Chunk& chunk) const {
  const pb::InputFile& file = input.get_file(chunk.file_index);
  TaggedRecords records;
  const Records& content = world.file_contents.at(file.file_id());
  for (std::uint64_t index = chunk.first_record; index < chunk.first_record + chunk.record_count; ++index) {
    const std::uint64_t ordinal = file.stripe_first_ordinals(static_cast<int>(index / file.stripe_record_count())) +
                                  index % file.stripe_record_count();
    const Record record = content.at(file.first_rebuilt_record() + index);
    records.emplace_back(get_sort_key(record, ordinal), record);
  }
  return records;
}

}  // namespace pipesort::coordinator::simulation
