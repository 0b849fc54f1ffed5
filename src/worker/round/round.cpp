#include "worker/round/round.h"

#include "io/disk_set.h"
#include "storage/manifest_layout.h"

namespace pipesort::worker {
namespace {

// Validates `spec`, and gives the members of its parity plan their names and addresses.
pb::RoundSpec resolve_spec(pb::RoundSpec spec) {
  if (spec.member_index() >= static_cast<std::uint32_t>(spec.members().size())) {
    throw CorruptionError("member_index={} is not below member_count={}", spec.member_index(), spec.members().size());
  }
  if (!spec.relay_group_indexes().empty() && spec.relay_group_indexes().size() != spec.members().size()) {
    throw CorruptionError("relay_group_index_count={} differs from member_count={}", spec.relay_group_indexes().size(),
                          spec.members().size());
  }
  if (!spec.has_parity()) return spec;
  for (pb::ParityMember& member : *spec.mutable_parity()->mutable_members()) {
    const pb::RoundMember& round_member = spec.members().at(static_cast<int>(member.round_member_index()));
    member.set_worker(round_member.worker());
    member.set_address(round_member.address());
  }
  return spec;
}

std::size_t get_output_replica_count(const pb::RoundSpec& spec) {
  return spec.output_candidates().empty() ? 1 : std::max(1, spec.output_candidates(0).targets().size());
}

}  // namespace

Round::Round(WorkerContext worker_context, pb::RoundSpec round_spec)
    : context(std::move(worker_context)),
      spec(resolve_spec(std::move(round_spec))),
      format(spec.record_size(), spec.key()),
      relay_topology(exchange::make_relay_topology(spec)),
      shape{.record_size = spec.record_size(),
            .member_count = static_cast<std::size_t>(spec.members().size()),
            .bytes_per_member = get_bytes_per_member(),
            .output_replica_count = get_output_replica_count(spec),
            .parity_unit_bytes = spec.parity().unit_record_count() * spec.record_size(),
            .input_unit_bytes = spec.input_unit_bytes(),
            .has_rebuilt_input = spec.has_rebuilt_input(),
            .min_memory_bytes = spec.min_memory_bytes(),
            .relay = relay_topology ? std::optional(relay_topology->get_shape(spec.member_index())) : std::nullopt,
            .may_reread = spec.may_reread()},
      settings(plan::choose_pipeline_settings(context.hardware, shape)),
      input(*context.storage.store, spec),
      state({.machine = RoundMachine(input, context.disks->get_disk_count(),
                                     {settings.chunk_bytes / spec.record_size(), settings.chunks_per_extent})}) {}

storage::PendingRead Round::read_chunk(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const {
  if (input.get_file(chunk.file_index).has_first_rebuilt_record())
    return rebuilder.value().read(chunk, std::move(buffer));
  return input.read(chunk, std::move(buffer), mode);
}

double Round::get_seek_seconds() const {
  double seconds = 0;
  for (const pb::DiskRates& disk : context.hardware.disks()) seconds = std::max(seconds, disk.seek_seconds());
  return seconds;
}

}  // namespace pipesort::worker
