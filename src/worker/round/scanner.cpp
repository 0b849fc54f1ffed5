#include "worker/round/scanner.h"

#include "util/concurrency/blocked_time.h"
#include "util/concurrency/thread_group.h"
#include "util/crc32.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

// Partial totals that the filter holds back do not count as sent, so a chunk with a cut is always read again.
void filter_records(Bytes records, std::uint64_t first_ordinal, bool is_first_read, PartitionLane& lane,
                    ChunkOutcome& outcome, bool has_sums) REQUIRES(lane.mutex) {
  record::FilterTally tally;
  const std::size_t dropped_count = lane.filter->add_records(
      records, first_ordinal, is_first_read ? &tally : nullptr, [&](Bytes tagged_records) REQUIRES(lane.mutex) {
        const std::size_t count = lane.partitioner->add_tagged_records(lane.table.value(), tagged_records);
        if (!has_sums) outcome.sent_record_count += count;
      });
  outcome.sent_record_count += dropped_count;
  tally.prove_conservation();
  outcome.tally += tally.input;
  outcome.kept_tally += {tally.projected, tally.watched_record_count};
}

}  // namespace

Scanner::Scanner(Round& round, exchange::Exchange& exchange, const std::stop_token& stop)
    : round_(round), exchange_(exchange), loader_(round, stop), lanes_(round, exchange, stop) {}

void Scanner::release_memory() {
  loader_.release_memory();
  lanes_.release_memory();
}

void Scanner::add_stage_times(pb::RoundResult& result) const {
  *result.add_stage_times() = loader_.get_stage_time();
  pb::StageTime& partition = *result.add_stage_times();
  partition.set_stage("partition");
  partition.set_busy_seconds(std::max(0.0, partition_seconds_ - lanes_.get_page_wait_seconds()));
  partition.set_input_wait_seconds(chunk_wait_seconds_);
  partition.set_output_wait_seconds(lanes_.get_page_wait_seconds());
}

void Scanner::send(const std::stop_token& stop) {
  ThreadGroup threads(stop);
  threads.spawn("load", std::bind_front(&ChunkLoader::run, &loader_));
  for (PartitionLane& lane : lanes_.open(threads.get_stop_token()))
    threads.spawn("partition", std::bind_front(&Scanner::partition_chunks, this, std::ref(lane)));
  threads.run_and_join(std::bind_front(&Scanner::send_markers, this));
}

void Scanner::partition_chunks(PartitionLane& lane, const std::stop_token& stop) {
  std::optional<std::pair<std::uint32_t, std::uint32_t>> table_steps;
  while (true) {
    Stopwatch stopwatch;
    std::optional<sort::KeyRangeMessages> new_ranges;
    std::vector<std::optional<std::uint32_t>> holders;
    std::optional<ScopedBlock> block(std::in_place, Blocker::kChunks);
    const LoadedChunk chunk = round_.state.wait_and_modify(
        stop, [&](const RoundState& state) { return state.machine.is_scanning() && loader_.has_sendable_chunk(state); },
        [&](const RoundState& state) {
          LoadedChunk taken = loader_.take_sendable_chunk(state);
          exchange_.set_remaining_bytes(state.machine.get_sender().get_remaining_bytes());
          const std::pair steps(taken.read.step, taken.read.cut_step);
          if (std::exchange(table_steps, steps) != steps) new_ranges = state.machine.get_target_ranges(taken.read);
          holders = state.machine.find_holders(taken.read);
          return taken;
        });
    block.reset();
    chunk_wait_seconds_ += stopwatch.restart();
    if (const MutexLock lock(lane.mutex); new_ranges) {
      lane.flush_filter();
      lane.table.emplace(round_.format, *new_ranges);
    }
    if (const MutexLock lock(lane.mutex); lane.framer) {
      const Chunk& records = chunk.read.chunk;
      lane.framer->start_chunk(round_.input.get_first_ordinal(records),
                               round_.input.get_file(records.file_index).input_index(), std::move(holders));
    }
    ChunkOutcome outcome;
    try {
      partition_chunk(chunk, lane, outcome);
    } catch (const storage::BadReplicaError& error) {
      round_.bypass_bad_replica(chunk.read.chunk.file_index, error);
    }
    if (const MutexLock lock(lane.mutex); lane.framer) {
      lane.flush_filter();
      lane.framer->finish_chunk(lane.partitioner.value(), outcome.tally, outcome.kept_tally);
    }
    partition_seconds_ += stopwatch.get_seconds();
    round_.state.modify([&](RoundState& state) { state.machine.get_sender().finish_read(chunk.read, outcome); });
  }
}

// `outcome` is valid after a BadReplicaError too.
void Scanner::partition_chunk(const LoadedChunk& chunk, PartitionLane& lane, ChunkOutcome& outcome) const {
  const ChunkRead& read = chunk.read;
  const pb::InputFile& file = round_.input.get_file(read.chunk.file_index);
  outcome.damaged_record_count = read.chunk.record_count;
  // Both reads of a managed file are verified against its block checksums.
  if (read.crc || (read.cut_step != 0 && file.replica().has_imported())) outcome.crc = 0;
  DualCrc crc;
  std::uint64_t ordinal = round_.input.get_first_ordinal(read.chunk);
  const MutexLock lock(lane.mutex);
  chunk.records.visit_records([&](Bytes records) REQUIRES(lane.mutex) {
    if (outcome.crc) {
      crc.add_bytes(records);
      outcome.crc = crc.get_value();
    }
    if (round_.filter) {
      filter_records(records, ordinal, read.is_first_read(), lane, outcome,
                     round_.filter->get_aggregation() != nullptr);
    } else {
      outcome.sent_record_count += lane.partitioner->add_records(lane.table.value(), records, ordinal,
                                                                 read.is_first_read() ? &outcome.tally : nullptr);
    }
    const std::size_t record_count = records.size() / round_.spec.record_size();
    ordinal += record_count;
    outcome.damaged_record_count -= record_count;
  });
  if (read.crc && outcome.crc != read.crc) {
    // Its records may already be in pages, so no other replica can correct this round.
    throw ProofError(
        "input file {}: record_count={} from record_index={} on differ between their first and second read",
        file.replica().has_imported() ? file.replica().imported().path() : format_id(file.file_id()),
        read.chunk.record_count, read.chunk.first_record);
  }
}

void Scanner::send_markers(const std::stop_token& stop) {
  const auto take_marker = [this] {
    return round_.state.modify([](RoundState& state) { return state.machine.get_sender().take_marker(); });
  };
  do {
    round_.state.wait(stop, [](const RoundState& state) { return state.machine.get_sender().has_marker(); });
  } while (lanes_.send_marker(take_marker) != exchange::kAllSteps);
  end_sending();
}

}  // namespace pipesort::worker
