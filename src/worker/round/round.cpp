#include "worker/round/round.h"

#include "exchange/round_peers.h"
#include "io/disk/disk_set.h"
#include "sort/buckets/piece_page.h"
#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/logging.h"
#include "worker/round/pending_parity_sender.h"

namespace pipesort::worker {
namespace {

// Each report repeats them. A failed disk is reported by its worker anyway.
constexpr std::size_t kMaxReportedReplicaCount = 16;

std::uint32_t get_sorted_record_size(const pb::RoundSpec& spec) {
  return spec.has_filter() ? spec.filter().output_record_size() : spec.record_size();
}

// Validates `spec`, and gives the members of its parity plan their names and addresses.
pb::RoundSpec resolve_spec(pb::RoundSpec spec) {
  if (spec.member_index() >= static_cast<std::uint32_t>(spec.members().size())) {
    throw CorruptionError("member_index={} is not below member_count={}", spec.member_index(), spec.members().size());
  }
  if (const std::size_t size = get_sorted_record_size(spec); spec.page_bytes() < size + record::kOrdinalSize) {
    throw CorruptionError("page_bytes={} is too small for record_size={}", spec.page_bytes(), size);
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

bool has_input_replicas(const pb::RoundSpec& spec) {
  return std::ranges::any_of(spec.input_files(), &pb::InputFile::other_replicas_size);
}

}  // namespace

Round::Round(WorkerContext worker_context, pb::RoundSpec round_spec, std::shared_ptr<Holder> round_holder)
    : context(std::move(worker_context)),
      spec(resolve_spec(std::move(round_spec))),
      input_format(spec.record_size(), spec.has_filter() ? spec.filter().definition().key() : spec.key()),
      format(get_sorted_record_size(spec), spec.key()),
      holder(std::move(round_holder)),
      held_contents(holder ? holder->keep_rounds(spec.group().held_round_ids()) : decltype(held_contents)()),
      peer_indexes(exchange::list_peer_indexes(spec)),
      shape{.record_size = format.get_record_size(),
            .input_record_size = spec.record_size(),
            .filter_bytes = spec.filter().heap_bytes(),
            .member_count = static_cast<std::size_t>(spec.members().size()),
            .bytes_per_member = get_bytes_per_member(),
            .range_fraction = spec.range_fraction(),
            .output_replica_count = get_output_replica_count(spec),
            .parity_unit_bytes = spec.parity().unit_record_count() * format.get_record_size(),
            .input_unit_bytes = spec.input_unit_bytes(),
            .has_rebuilt_input = spec.has_rebuilt_input(),
            .has_input_replicas = has_input_replicas(spec),
            .compression_ratio = std::max(1.0, spec.compression_ratio()),
            .page_bytes = spec.page_bytes(),
            .may_reread = spec.may_reread(),
            .reserve_bytes = context.reserve_bytes,
            .kind = spec.kind(),
            .target_count = spec.kind() == pb::distribution_round ? spec.group().group_count() : peer_indexes.size(),
            .bucket_store_bytes = holder ? holder->get_memory_bytes() : 0},
      settings(reserve_pending_parity_memory(spec, context.disks->get_disk_count(),
                                             plan::choose_pipeline_settings(context.hardware, shape))),
      stripes(plan::choose_stripe_layout(settings, shape, spec.stripe_record_count())),
      input(*context.storage.store, spec),
      state({.machine = RoundMachine(
                 input, context.disks->get_disk_count(),
                 {settings.chunk_bytes / spec.record_size(), settings.chunks_per_extent, settings.fetch_buffer_count}),
             .read_counts = std::vector<std::size_t>(context.disks->get_disk_count()),
             .blocked_reader_counts = std::vector<std::size_t>(context.disks->get_disk_count())}) {}

storage::PendingRead Round::read_chunk(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const {
  if (input.is_share(chunk.file_index))
    return rebuilder.value().read(chunk, std::move(buffer), mode, list_slow_disks());
  return input.read(chunk, std::move(buffer), mode);
}

// The timeout doubles, so that a slow disk finishes its read even if no other source ever answers.
Buffer Round::fetch_chunk(const Chunk& chunk, const std::stop_token& stop) {
  const std::size_t capacity = storage::get_read_capacity(input.get_size(chunk));
  const auto has_faster_source = [&](const RoundState& locked) {
    return locked.machine.get_sender().get_policy().has_faster_source(chunk.file_index);
  };
  const bool has_other_source = input.has_other_source(chunk.file_index);
  bool is_refused = false;
  for (Seconds timeout{2 * kMinFetchSeconds};; timeout *= 2) {
    if (has_other_source) {
      const Stopwatch stopwatch;
      // A source may hang, or turn out to be as slow as the disk.
      const auto is_own_disk_faster = [&](const RoundState& locked) {
        return stopwatch.get_seconds() > 2 * locked.machine.get_sender().get_policy().estimate_fetch_seconds() &&
               !has_faster_source(locked) && !locked.bad_file_indexes.contains(chunk.file_index);
      };
      // A stalled disk may still work, whereas the member's own disk has not answered since the refusal.
      const bool waits = is_refused;
      bool has_given_up = false;
      const auto should_give_up = [&] {
        has_given_up = waits ? stopwatch.get_seconds() > timeout.count() : state.read(is_own_disk_faster);
        return has_given_up;
      };
      try {
        return fetcher.value().fetch_chunk(chunk, context.storage.arena->allocate(capacity, stop),
                                           {list_slow_disks(), should_give_up, waits}, stop);
      } catch (const UnavailableError& error) {
        is_refused = waits || !(has_given_up || input.is_fetched_from_parity(chunk.file_index));
        spdlog::debug("fetch_failed error={}", quote_log_value(error.what()));
      }
    }
    storage::PendingRead read =
        read_chunk(chunk, context.storage.arena->allocate(capacity, stop), storage::ReadMode::kVerifiedUrgent);
    do {
      if (!read.wait_for(timeout, stop)) continue;
      storage::RecordBlock block = read.wait(stop);
      return storage::slice_buffer(std::make_shared<Buffer>(std::move(block.buffer)), block.records);
    } while (!has_other_source || !(is_refused || state.read(has_faster_source)));
  }
}

void Round::bypass_bad_replica(std::size_t file_index, const storage::BadReplicaError& error) {
  if (!input.has_other_source(file_index)) throw error;
  state.modify([&](RoundState& locked) {
    std::vector<pb::BypassedReplica>& replicas = locked.bypassed_replicas;
    if (!locked.bad_file_indexes.insert(file_index).second || replicas.size() == kMaxReportedReplicaCount) return;
    replicas.emplace_back().set_file_id(error.get_file_id());
    replicas.back().set_error(error.what());
  });
}

storage::SlowDisks Round::list_slow_disks() const {
  return state.read(
      [](const RoundState& locked) { return locked.machine.get_sender().get_policy().get_advice().slow_disks(); });
}

record::PageFormat Round::get_page_format() const {
  return {format.get_tagged_size(), spec.kind() == pb::distribution_round ? sort::kPieceTrailerSize : 0};
}

double Round::get_network_bytes_per_second() const {
  const double link_rate = context.hardware.link_bytes_per_second();
  const double share = spec.uplink_share_bytes_per_second();
  // The output's replicas or parity take about as much of the link as the exchange does.
  if (spec.kind() == pb::merge_round)
    return link_rate / static_cast<double>(shape.output_replica_count + (spec.has_parity() ? 1 : 0));
  return share > 0 ? std::min(link_rate, share) : link_rate;
}

double Round::get_seek_seconds() const {
  double seconds = 0;
  for (const pb::DiskRates& disk : context.hardware.disks()) seconds = std::max(seconds, disk.seek_seconds());
  return seconds;
}

}  // namespace pipesort::worker
