#include "worker/round/partition_sink.h"

#include "io/disk_set.h"
#include "storage/manifest_layout.h"

namespace pipesort::worker {

PartitionSink::PartitionSink(Round& round, std::uint64_t expected_record_count,
                             std::atomic<std::uint64_t>& output_record_count, const std::stop_token& stop)
    : round_(round),
      output_record_count_(output_record_count),
      declared_writes_(round.context.disks->declare_writes(expected_record_count * round.spec.record_size())),
      stripe_record_count_(storage::choose_stripe_record_count(
          round.spec.record_size(), round.settings.stripe_buffer_bytes,
          round.settings.parity_row_count > 0 ? round.spec.parity().unit_record_count() : 0)),
      writer_(round.context.storage,
              {.dataset_id = round.spec.output_dataset_id(),
               .record_size = round.spec.record_size(),
               .stripe_record_count = stripe_record_count_,
               .parity = round.settings.parity_row_count > 0 ? std::optional(round.spec.parity()) : std::nullopt},
              std::make_shared<BufferPool>(round.context.storage.arena, round.settings.stripe_buffer_bytes,
                                           round.settings.stripe_buffer_count, stop),
              storage::get_stripe_candidates(round.spec.output_candidates(), round.spec.members())),
      updater_(stop) {
  updater_.spawn("output-targets", [this](const std::stop_token& thread_stop) { follow_updates(thread_stop); });
}

std::size_t PartitionSink::get_checksum_block_size() const {
  // Otherwise the blocks of a stripe are not those of its file.
  const bool is_aligned = stripe_record_count_ * round_.spec.record_size() % storage::kChecksumBlockSize == 0;
  return is_aligned ? storage::kChecksumBlockSize : 0;
}

void PartitionSink::submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& /*stop*/) {
  output_record_count_ += stripe.size() / round_.spec.record_size();
  declared_writes_.subtract(stripe.size());
  writer_.submit(std::move(stripe), block_crcs);
}

// Stops writing to members that have left, and starts using the disks that the coordinator offers.
void PartitionSink::follow_updates(const std::stop_token& stop) {
  pb::RoundUpdate applied;
  while (true) {
    round_.state.wait_and_modify(
        stop,
        [&](const RoundState& state) {
          const pb::RoundUpdate& update = state.machine.get_update();
          return update.lost_member_indexes().size() != applied.lost_member_indexes().size() ||
                 update.offload().fraction() != applied.offload().fraction();
        },
        [&](const RoundState& state) { applied = state.machine.get_update(); });
    writer_.add_candidates(storage::get_stripe_candidates(applied.offload().candidates(), round_.spec.members()),
                           applied.offload().fraction());
    for (const std::uint32_t index : applied.lost_member_indexes())
      writer_.drop_worker(round_.get_member(index).worker());
  }
}

}  // namespace pipesort::worker
