#include "worker/round/range_builder.h"

#include "io/disk_set.h"
#include "storage/manifest_layout.h"
#include "storage/striped_partition_writer.h"
#include "util/logging.h"
#include "util/thread_group.h"

namespace pipesort::worker {
namespace {

// Connects the merge to the files of the member's partition.
class PartitionSink final : public sort::OutputSink {
 public:
  PartitionSink(const Round& round, std::uint64_t expected_record_count, std::atomic<std::uint64_t>& record_count,
                const std::stop_token& stop)
      : round_(round),
        record_count_(record_count),
        declared_writes_(round.context.disks->declare_writes(expected_record_count * round.spec.record_size())),
        stripe_record_count_(
            storage::choose_aligned_record_count(round.spec.record_size(), round.settings.request_bytes)),
        writer_(round.context.storage,
                {.dataset_id = round.spec.output_dataset_id(),
                 .record_size = round.spec.record_size(),
                 .stripe_record_count = stripe_record_count_},
                std::make_shared<BufferPool>(round.context.storage.arena, round.settings.request_bytes,
                                             round.settings.stripe_buffer_count, stop),
                storage::get_stripe_candidates(round.spec.output_candidates(), round.spec.members())),
        updater_(stop) {
    updater_.spawn("output-targets", [this](const std::stop_token& thread_stop) { follow_updates(thread_stop); });
  }

  std::size_t get_stripe_record_count() const override { return stripe_record_count_; }
  std::size_t get_checksum_block_size() const override {
    // Otherwise the blocks of a stripe are not those of its file.
    return stripe_record_count_ * round_.spec.record_size() % storage::kChecksumBlockSize == 0
               ? storage::kChecksumBlockSize
               : 0;
  }

  Buffer acquire(const std::stop_token& stop) override { return writer_.acquire(stop); }

  void submit(Buffer stripe, KnownCrcs block_crcs, const std::stop_token& /*stop*/) override {
    record_count_ += stripe.size() / round_.spec.record_size();
    declared_writes_.subtract(stripe.size());
    writer_.submit(std::move(stripe), block_crcs);
  }

  pb::Partition finish(const std::stop_token& stop) { return writer_.finish(stop); }

 private:
  // Stops writing to members that have left, and starts using the disks that the coordinator offers.
  void follow_updates(const std::stop_token& stop) {
    pb::RoundUpdate applied;
    while (true) {
      round_.state.wait(stop, [&](const RoundState& state) {
        return state.update.lost_member_indexes().size() != applied.lost_member_indexes().size() ||
               state.update.offload_candidates().size() != applied.offload_candidates().size();
      });
      applied = round_.state.read([](const RoundState& state) { return state.update; });
      writer_.add_candidates(storage::get_stripe_candidates(applied.offload_candidates(), round_.spec.members()));
      for (const std::uint32_t index : applied.lost_member_indexes()) {
        writer_.drop_worker(round_.spec.members().at(static_cast<int>(index)).worker());
      }
    }
  }

  const Round& round_;
  std::atomic<std::uint64_t>& record_count_;
  io::DeclaredBytes declared_writes_;
  const std::size_t stripe_record_count_;
  storage::StripedPartitionWriter writer_;
  ThreadGroup updater_;
};

// Returns the key fields as they are in the record.
std::string decode_key(const record::SortKeyFormat& format, std::string sort_key) {
  if (sort_key.empty()) return sort_key;
  auto start = sort_key.begin();
  for (const record::KeyField& field : format.get_fields()) {
    if (field.descending) std::transform(start, start + field.length, start, std::bit_not<char>());
    start += field.length;
  }
  sort_key.resize(format.get_key_size());
  return sort_key;
}

}  // namespace

RangeBuilder::RangeBuilder(Round& round, exchange::Exchange& exchange) : round_(round), exchange_(exchange) {}

pb::RoundResult RangeBuilder::build(const std::stop_token& stop) {
  enter_phase(pb::RoundProgress::exchange);
  sort::RunStore store(round_.format, round_.context.storage.arena, *round_.context.disks, make_store_settings(), stop);
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < round_.settings.sort_thread_count; ++index) {
    threads.spawn("sort", [&](const std::stop_token& thread_stop) { receive_batches(store, thread_stop); });
  }
  threads.join();
  enter_phase(pb::RoundProgress::merge);
  if (!exchange_.has_lost_relay()) return merge_runs(store, stop);
  pb::RoundResult result;
  result.set_is_range_incomplete(true);
  return result;
}

sort::RunStoreSettings RangeBuilder::make_store_settings() const {
  const plan::PipelineSettings& settings = round_.settings;
  const io::DiskSet& disks = *round_.context.disks;
  const double disk_rate = disks.get_bytes_per_second() / static_cast<double>(disks.get_disk_count());
  return {
      .memory_bytes = settings.run_memory_bytes,
      .batch_bytes = settings.batch_page_count * settings.page_bytes,
      .thread_count = settings.sort_thread_count,
      .merge_thread_count = settings.merge_thread_count,
      .spill_request_bytes = settings.request_bytes,
      .spill_queue_bytes = settings.queued_write_count * settings.request_bytes,
      .read_request_bytes = 2 * settings.request_bytes,
      .seek_bytes = static_cast<std::size_t>(disk_rate * round_.get_seek_seconds()),
      .expected_bytes = round_.get_bytes_per_member() / round_.spec.record_size() * round_.format.get_tagged_size()};
}

void RangeBuilder::receive_batches(sort::RunStore& store, const std::stop_token& stop) {
  while (true) {
    const std::vector<Buffer> pages = exchange_.receive(round_.settings.batch_page_count, stop);
    if (pages.empty()) return;
    std::vector<Bytes> contents;
    for (const Buffer& page : pages) {
      contents.emplace_back(page.get_bytes());
      count_received_records(page.size() / round_.format.get_tagged_size());
    }
    store.add_batch(contents, stop);
  }
}

void RangeBuilder::count_received_records(std::uint64_t record_count) {
  if ((received_record_count_ += record_count) <= round_.spec.max_output_record_count()) return;
  throw TaskError(pb::TaskFailure::range_overflow,
                  fmt::format("key range holds more than max_output_record_count={} records",
                              round_.spec.max_output_record_count()));
}

pb::RoundResult RangeBuilder::merge_runs(sort::RunStore& store, const std::stop_token& stop) {
  PartitionSink sink(round_, received_record_count_, output_record_count_, stop);
  const sort::MergeResult merged = store.merge(sink, round_.settings.merge_extra_bytes, stop);
  enter_phase(pb::RoundProgress::sync);

  pb::RoundResult result;
  pb::Partition& partition = *result.mutable_partition() = sink.finish(stop);
  *partition.mutable_tally() = merged.output.tally.to_message();
  partition.set_first_key(decode_key(round_.format, merged.output.first_sort_key));
  partition.set_last_key(decode_key(round_.format, merged.output.last_sort_key));
  result.set_first_sort_key(merged.output.first_sort_key);
  result.set_last_sort_key(merged.output.last_sort_key);
  result.set_run_count(merged.run_count);
  result.set_spilled_bytes(merged.spilled_bytes);
  result.set_duplicate_record_count(merged.duplicate_record_count);
  result.mutable_stage_times()->Add(merged.stage_times.begin(), merged.stage_times.end());
  return result;
}

void RangeBuilder::enter_phase(pb::RoundProgress::Phase phase) {
  round_.state.modify([&](RoundState& state) { state.phase = phase; });
  round_.context.notify();
}

}  // namespace pipesort::worker
