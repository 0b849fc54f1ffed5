#include "worker/round/scanner.h"

#include "io/disk_set.h"
#include "plan/calibration_noise.h"
#include "storage/buffers.h"
#include "storage/file_store.h"
#include "util/crc32.h"
#include "util/random_id.h"
#include "util/thread_group.h"
#include "worker/round/steal_client.h"

namespace pipesort::worker {

Scanner::Scanner(Round& round, exchange::Exchange& exchange, const std::stop_token& stop)
    : round_(round),
      exchange_(exchange),
      early_buffers_(round.context.disks->get_disk_count()),
      read_counts_(early_buffers_.size()),
      declared_reads_(round.context.disks->get_disk_count()),
      steal_endpoint_(*round.context.round_service, round.spec.round_id(),
                      std::bind_front(&Scanner::serve_steal, this)),
      read_observer_(round.context.storage.store->get_read_observers(),
                     std::bind_front(&Scanner::scan_served_bytes, this)) {
  const std::shared_ptr<MemoryArena>& arena = round.context.storage.arena;
  const plan::PipelineSettings& settings = round.settings;
  const std::size_t chunk_capacity = storage::get_read_capacity(settings.chunk_bytes);
  while (chunk_pools_.size() < declared_reads_.size())
    chunk_pools_.push_back(std::make_shared<BufferPool>(arena, chunk_capacity, settings.chunk_buffers_per_disk, stop));
  page_pool_ = std::make_shared<BufferPool>(arena, settings.page_bytes, settings.send_page_count, stop);
  for (std::vector<Buffer>& buffers : early_buffers_) {
    buffers.resize(round.settings.early_chunk_buffers_per_disk);
    for (Buffer& buffer : buffers) buffer = arena->allocate(chunk_capacity, stop);
  }
}

void Scanner::run(const std::stop_token& stop) {
  const std::stop_callback forward_stop(stop, [this] { end_scan(); });
  try {
    scan(scan_stop_.get_token());
  } catch (const CancelledError&) {
    throw_if_cancelled(stop);
    if (!scan_stop_.stop_requested()) throw;
  }
  round_.state.modify([this](RoundState& /*state*/) {
    loaded_chunks_.clear();
    for (io::DeclaredBytes& reads : declared_reads_) reads = {};
  });
  chunk_pools_.clear();
  early_buffers_.clear();
  page_pool_.reset();
}

void Scanner::add_stage_times(pb::RoundResult& result) const {
  pb::StageTime& read = *result.add_stage_times();
  read.set_stage("read");
  read.set_input_wait_seconds(read_seconds_);
  read.set_memory_wait_seconds(buffer_wait_seconds_);
  pb::StageTime& partition = *result.add_stage_times();
  partition.set_stage("partition");
  partition.set_busy_seconds(std::max(0.0, partition_seconds_ - page_wait_seconds_));
  partition.set_input_wait_seconds(chunk_wait_seconds_);
  partition.set_output_wait_seconds(page_wait_seconds_);
}

void Scanner::scan(const std::stop_token& stop) {
  std::vector<PartitionLane> lanes(round_.settings.partition_thread_count);
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < chunk_pools_.size() * round_.settings.readers_per_disk; ++index) {
    threads.spawn("read", std::bind_front(&Scanner::read_disk, this, index % chunk_pools_.size()));
  }
  for (PartitionLane& lane : lanes) {
    const MutexLock lock(lane.mutex);
    lane.partitioner.emplace(round_.spec.members().size(),
                             std::bind_front(&Scanner::acquire_page, this, threads.get_stop_token()),
                             std::bind_front(&exchange::Exchange::send, &exchange_));
    threads.spawn("partition", std::bind_front(&Scanner::partition_chunks, this, std::ref(lane)));
  }
  threads.spawn("markers", std::bind_front(&Scanner::send_markers, this, std::span(lanes)));
  threads.join();
}

Buffer Scanner::acquire_chunk_buffer(std::size_t disk_index, const std::stop_token& stop) {
  Buffer buffer;
  round_.state.modify([&](const RoundState& state) {
    if (state.machine.has_ranges()) early_buffers_.clear();
    if (early_buffers_.empty() || early_buffers_[disk_index].empty()) return;
    buffer = std::move(early_buffers_[disk_index].back());
    early_buffers_[disk_index].pop_back();
  });
  return buffer ? std::move(buffer) : chunk_pools_[disk_index]->acquire(stop);
}

// One stall makes a disk seem slow, and with a single input replica all members would then spill. Such a rate therefore
// counts only if it lasts until the disk has filled all its buffers.
void Scanner::measure_disk_rate(std::size_t disk_index, RoundState& state) const {
  const plan::PipelineSettings& settings = round_.settings;
  const io::Disk& disk = round_.context.disks->get_disk(disk_index);
  const double rate = plan::estimate_sustained_rate(disk.get_bytes_per_second(), disk.get_rates());
  const bool is_plausible = (read_counts_[disk_index] + 1) * settings.chunk_bytes > settings.request_bytes &&
                            (rate >= disk.get_rates().read_bytes_per_second() || round_.input.can_steal());
  const bool is_final =
      read_counts_[disk_index] >= settings.chunk_buffers_per_disk + settings.early_chunk_buffers_per_disk ||
      state.machine.get_sender().get_queue().get_queued_bytes(disk_index) == 0;
  if (is_plausible || is_final) state.disk_rates.emplace(disk_index, rate);
}

void Scanner::read_disk(std::size_t disk_index, const std::stop_token& stop) {
  round_.state.modify([&](RoundState& state) { measure_disk_rate(disk_index, state); });
  const auto is_ready = [&](const RoundState& state) {
    return !state.machine.is_scanning() || state.machine.get_sender().has_disk_work(disk_index);
  };
  while (round_.state.wait_and_modify(stop, is_ready,
                                      [](const RoundState& state) { return state.machine.is_scanning(); })) {
    Stopwatch stopwatch;
    Buffer buffer = acquire_chunk_buffer(disk_index, stop);
    buffer_wait_seconds_ += stopwatch.restart();
    std::optional<ChunkRead> read;
    std::vector<OwnerRequest> requests;
    round_.state.modify([&](RoundState& state) {
      if (!state.machine.is_scanning()) return;
      read = state.machine.get_sender().take_read(disk_index);
      if (!read) requests = state.machine.get_sender().take_steal_requests(disk_index);
      declare_reads(state);
    });
    if (!read) {
      buffer = {};
      steal_chunks(round_, disk_index, std::move(requests), stop);
      continue;
    }
    // All merges wait for a second read, whereas output can wait in its buffers.
    const auto mode = read->step > 0 ? storage::ReadMode::kVerifiedUrgent : storage::ReadMode::kVerified;
    storage::PendingRead records = round_.read_chunk(read->chunk, std::move(buffer), mode);
    records.wait_for_disk(stop);
    read_seconds_ += stopwatch.get_seconds();
    round_.state.modify([&](RoundState& state) {
      loaded_chunks_.push_back({*read, std::move(records)});
      ++read_counts_[disk_index];
      measure_disk_rate(disk_index, state);
    });
  }
}

void Scanner::partition_chunks(PartitionLane& lane, const std::stop_token& stop) {
  const auto find_chunk = [&](const RoundState& state) {
    return std::ranges::find_if(
        loaded_chunks_, [&](const LoadedChunk& chunk) { return state.machine.get_sender().may_send(chunk.read); });
  };
  std::optional<sort::RangeTable> table;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> table_steps;
  while (true) {
    Stopwatch stopwatch;
    std::list<LoadedChunk> taken;
    sort::KeyRangeMessages new_ranges;
    round_.state.wait_and_modify(
        stop,
        [&](const RoundState& state) {
          return !state.machine.is_scanning() || find_chunk(state) != loaded_chunks_.end();
        },
        [&](const RoundState& state) {
          if (!state.machine.is_scanning()) return;
          taken.splice(taken.end(), loaded_chunks_, find_chunk(state));
          const ChunkRead& read = taken.front().read;
          const std::pair steps(read.step, read.cut_step);
          if (std::exchange(table_steps, steps) != steps) new_ranges = state.machine.get_target_ranges(read);
        });
    chunk_wait_seconds_ += stopwatch.restart();
    if (taken.empty()) return;
    if (!new_ranges.empty()) table.emplace(round_.format, new_ranges);
    const ChunkOutcome outcome = partition_chunk(taken.front(), table.value(), lane);
    partition_seconds_ += stopwatch.get_seconds();
    round_.state.modify(
        [&](RoundState& state) { state.machine.get_sender().finish_read(taken.front().read, outcome); });
  }
}

ChunkOutcome Scanner::partition_chunk(const LoadedChunk& chunk, const sort::RangeTable& table,
                                      PartitionLane& lane) const {
  const ChunkRead& read = chunk.read;
  const pb::InputFile& file = round_.input.get_file(read.chunk.file_index);
  ChunkOutcome outcome;
  // Both reads of a managed file are verified against its block checksums.
  if (read.crc || (read.cut_step != 0 && file.replica().has_imported())) outcome.crc = 0;
  std::uint64_t ordinal = round_.input.get_first_ordinal(read.chunk);
  const MutexLock lock(lane.mutex);
  chunk.records.visit_records([&](Bytes records) REQUIRES(lane.mutex) {
    if (outcome.crc) outcome.crc = compute_crc32(records, *outcome.crc);
    outcome.sent_record_count +=
        lane.partitioner->add_records(table, records, ordinal, read.is_first_read() ? &outcome.tally : nullptr);
    ordinal += records.size() / round_.spec.record_size();
  });
  if (read.crc && outcome.crc != read.crc) {
    // Its records may already be in pages, so no other replica can correct this round.
    throw ProofError(
        "input file {}: record_count={} from record_index={} on differ between their first and second read",
        file.replica().has_imported() ? file.replica().imported().path() : format_id(file.file_id()),
        read.chunk.record_count, read.chunk.first_record);
  }
  return outcome;
}

// The analysis cannot follow a container of locks.
void Scanner::send_markers(std::span<PartitionLane> lanes, const std::stop_token& stop) NO_THREAD_SAFETY_ANALYSIS {
  for (exchange::Marker marker = 0; marker != exchange::kAllSteps;) {
    // The lanes are locked first, because taking the marker opens the next step, whose pages could block the flush.
    round_.state.wait(stop, [](const RoundState& state) {
      return state.machine.get_sender().has_marker();
    });
    std::list<MutexLock> locks;
    for (PartitionLane& lane : lanes) locks.emplace_back(lane.mutex);
    marker = round_.state.modify([](RoundState& state) { return state.machine.get_sender().take_marker(); });
    for (PartitionLane& lane : lanes) lane.partitioner->flush();
    exchange_.send_marker(marker);
  }
}

Buffer Scanner::acquire_page(const std::stop_token& stop) {
  if (Buffer page = page_pool_->try_acquire()) return page;
  const Stopwatch stopwatch;
  Buffer page = page_pool_->acquire(stop);
  page_wait_seconds_ += stopwatch.get_seconds();
  return page;
}

pb::StealResponse Scanner::serve_steal(const pb::StealRequest& request) {
  std::vector<double> disk_rates(declared_reads_.size());
  for (std::size_t index = 0; index < disk_rates.size(); ++index)
    disk_rates[index] = round_.context.disks->get_disk(index).get_bytes_per_second();
  return round_.state.modify([&](RoundState& state) {
    pb::StealResponse response = state.machine.get_sender().serve_steal(request, disk_rates);
    declare_reads(state);
    return response;
  });
}

// A rebuild reads the other columns of its rows, so scanning those bytes on the way saves their first read.
void Scanner::scan_served_bytes(const storage::ServedBytes& served) {
  if (!round_.rebuilder || !round_.has_run_store || !round_.input.holds_file(served.file_id)) return;
  const std::size_t file_index = round_.input.find_file_index(served.file_id);
  const std::size_t record_size = round_.spec.record_size();
  const std::uint64_t first_record = divide_rounding_up(served.offset, record_size);
  const std::uint64_t end_record = (served.offset + served.bytes.size()) / record_size;
  if (round_.input.get_dataset(file_index).dataset_id() != served.dataset_id || first_record >= end_record) return;
  round_.state.modify([&](RoundState& state) {
    if (!state.machine.is_scanning()) return;
    for (const ChunkRead& read :
         state.machine.get_sender().take_served_reads({file_index, first_record, end_record - first_record})) {
      const MutableBytes records = served.bytes.subspan(read.chunk.first_record * record_size - served.offset,
                                                        round_.input.get_size(read.chunk));
      loaded_chunks_.push_back({read, storage::PendingRead(storage::slice_buffer(served.owner, records), nullptr)});
    }
    declare_reads(state);
  });
}

void Scanner::declare_reads(const RoundState& state) {
  for (std::size_t index = 0; index < declared_reads_.size(); ++index) {
    declared_reads_[index] =
        round_.context.disks->get_disk(index).declare_reads(state.machine.get_sender().get_upcoming_read_bytes(index));
  }
}

}  // namespace pipesort::worker
