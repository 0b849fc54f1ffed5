#include "worker/round/partition_sink.h"

#include "io/disk/disk_set.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::worker {
namespace {

// A thread compresses about half as fast as it sorts.
std::size_t count_compression_threads(const Round& round) {
  if (!round.spec.compresses_output()) return 0;
  return std::max<std::size_t>(
      1, std::min<std::size_t>(2 * round.settings.sort_thread_count, round.context.hardware.thread_count()));
}

// Returns the stripe buffers whose memory goes to half a parity unit for each open file. A compressed stripe that
// completes no unit releases its buffer at once, so the others suffice.
std::size_t count_withheld_buffers(const Round& round) {
  if (!round.spec.compresses_output() || !round.stripes.sends_parity_units) return 0;
  const storage::StripeMemory& memory = round.stripes.memory;
  const std::size_t unit_bytes = round.spec.output_candidates().size() * round.shape.parity_unit_bytes / 2;
  return std::min(divide_rounding_up(unit_bytes, memory.buffer_bytes), memory.buffer_count / 3);
}

}  // namespace

PartitionSink::PartitionSink(Round& round, std::uint64_t expected_record_count,
                             std::atomic<std::uint64_t>& output_record_count, const std::stop_token& stop)
    : round_(round),
      output_record_count_(output_record_count),
      declared_writes_(round.context.disks->declare_writes(expected_record_count * round.format.get_record_size())),
      withheld_memory_(count_withheld_buffers(round) == 0
                           ? Buffer()
                           : round.context.storage.arena->withhold(
                                 count_withheld_buffers(round) * round.stripes.memory.buffer_bytes, stop)),
      writer_(round.context.storage,
              {.dataset_id = round.spec.output_dataset_id(),
               .record_size = static_cast<std::uint32_t>(round.format.get_record_size()),
               .stripe_record_count = round.stripes.stripe_record_count,
               .parity = round.stripes.sends_parity_units ? std::optional(round.spec.parity()) : std::nullopt,
               .compression_thread_count = count_compression_threads(round)},
              std::make_shared<BufferPool>(round.context.storage.arena, round.stripes.memory.buffer_bytes,
                                           round.stripes.memory.buffer_count - count_withheld_buffers(round), stop),
              storage::get_stripe_candidates(round.spec.output_candidates(), round.spec.members())),
      index_writer_(round.context.storage,
                    {.dataset_id = round.spec.output_dataset_id(),
                     .record_size = static_cast<std::uint32_t>(round.format.get_record_size()),
                     .record_count = expected_record_count},
                    round.format.get_fields()),
      probe_(round.format.get_record_size(), round.shape.get_range_bytes()),
      updater_(stop) {
  updater_.spawn("output-targets", [this](const std::stop_token& thread_stop) { follow_updates(thread_stop); });
}

std::size_t PartitionSink::get_checksum_block_size() const { return storage::kChecksumBlockSize; }

void PartitionSink::submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& /*stop*/) {
  output_record_count_ += stripe.size() / round_.format.get_record_size();
  ++stripe_counts_.back();
  declared_writes_.subtract(stripe.size());
  index_writer_.add_records(stripe.get_bytes());
  if (!round_.spec.compresses_output()) probe_.add_records(stripe.get_bytes());
  writer_.submit(std::move(stripe), block_crcs);
}

void PartitionSink::end_range() {
  stripe_counts_.push_back(0);
  writer_.start_new_files();
  index_writer_.end_partition();
}

// No file has stripes of two ranges, and the files are numbered in the order of their first stripes.
std::vector<pb::Partition> PartitionSink::finish(const std::stop_token& stop) {
  pb::Partition output = writer_.finish(stop);
  std::vector<pb::Partition> partitions(stripe_counts_.size() - 1);
  int stripe_index = 0;
  int first_file_index = 0;
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    pb::Partition& partition = partitions[index];
    partition.set_stripe_record_count(get_stripe_record_count());
    while (partition.stripe_file_indexes_size() < stripe_counts_[index]) {
      const auto file_index = static_cast<int>(output.stripe_file_indexes(stripe_index++));
      if (file_index - first_file_index == partition.files_size())
        partition.add_files()->Swap(output.mutable_files(file_index));
      partition.add_stripe_file_indexes(file_index - first_file_index);
    }
    first_file_index += partition.files_size();
  }
  index_writer_.finish(partitions, stop);
  return partitions;
}

// Stops writing to lost members, and starts using the disks that the coordinator offers.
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
