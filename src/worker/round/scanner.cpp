#include "worker/round/scanner.h"

#include "sort/partition/partitioner.h"
#include "util/thread_group.h"

namespace pipesort::worker {
namespace {

// Returns, by owner, a request for the other members' files of which a replica lies on a disk.
std::map<std::uint32_t, pb::StealRequest> make_steal_requests(const Round& round, std::size_t disk_index) {
  std::map<std::uint32_t, pb::StealRequest> requests;
  const io::Disk& disk = round.context.disks->get_disk(disk_index);
  for (std::size_t index = 0; index < round.input.get_file_count(); ++index) {
    if (round.input.is_owned(index) || round.input.get_disk_index(index) != disk_index || !disk.is_usable()) continue;
    const pb::InputFile& file = round.input.get_file(index);
    pb::StealRequest& request = requests[file.owner_index()];
    request.set_round_id(round.spec.round_id());
    request.set_member_index(round.spec.member_index());
    request.set_disk_bytes_per_second(disk.get_bytes_per_second());
    request.add_file_ids(file.file_id());
  }
  return requests;
}

}  // namespace

Scanner::Scanner(Round& round, ChunkQueue& queue, exchange::Exchange& exchange, const std::stop_token& stop)
    : round_(round),
      queue_(queue),
      exchange_(exchange),
      steal_endpoint_(*round.context.round_service, round.spec.round_id(),
                      std::bind_front(&ChunkQueue::take_for_steal, &queue)) {
  allocate_buffers(stop);
  read_time_.set_stage("read");
  partition_time_.set_stage("partition");
}

void Scanner::run(const std::stop_token& stop) {
  scan_queue(stop);
  while (true) {
    const std::optional<std::uint32_t> epoch = queue_.get_drained_epoch();
    if (!epoch) {
      // A sealed member has given the scan's memory to its merge. One that is not sealed stays so until this scan ends.
      if (exchange_.is_sealed()) round_.state.wait(stop, &RoundState::is_merged);
      allocate_buffers(stop);
      scan_queue(stop);
      continue;
    }
    exchange_.finish_sending(*epoch);
    round_.state.modify([&](RoundState& state) {
      state.finished_epoch = epoch;
      state.scan_result.Clear();
      *state.scan_result.mutable_scan_tally() = tally_.to_message();
      state.scan_result.set_scan_coverage(coverage_);
      state.scan_result.set_stolen_chunk_count(stolen_chunk_count_);
      *state.scan_result.add_stage_times() = read_time_;
      pb::StageTime& partition_time = *state.scan_result.add_stage_times() = partition_time_;
      partition_time.set_busy_seconds(partition_time_.busy_seconds() - send_wait_seconds_);
      partition_time.set_output_wait_seconds(send_wait_seconds_);
    });
    round_.state.wait(stop, [&](const RoundState& state) { return state.get_epoch() > *epoch; });
  }
}

void Scanner::allocate_buffers(const std::stop_token& stop) {
  const std::shared_ptr<MemoryArena>& arena = round_.context.storage.arena;
  const plan::PipelineSettings& settings = round_.settings;
  for (std::size_t index = 0; index < round_.context.disks->get_disk_count(); ++index) {
    chunk_pools_.push_back(std::make_shared<BufferPool>(arena, storage::get_read_capacity(settings.request_bytes),
                                                        settings.chunk_buffers_per_disk, stop));
  }
  page_pool_ = std::make_shared<BufferPool>(arena, settings.page_bytes, settings.send_page_count, stop);
}

void Scanner::scan_queue(const std::stop_token& stop) {
  LoadedChunks chunks;
  std::atomic<std::size_t> running_reader_count = chunk_pools_.size() * round_.settings.readers_per_disk;
  ThreadGroup threads(stop);
  for (std::size_t index = 0, count = running_reader_count; index < count; ++index) {
    threads.spawn("read", [&, disk_index = index % chunk_pools_.size()](const std::stop_token& thread_stop) {
      read_disk(disk_index, chunks, thread_stop);
      if (--running_reader_count == 0) chunks.close();
    });
  }
  for (std::size_t index = 0; index < round_.settings.partition_thread_count; ++index) {
    threads.spawn("partition", [&](const std::stop_token& thread_stop) { partition_chunks(chunks, thread_stop); });
  }
  threads.join();
  exchange_.flush();
  chunk_pools_.clear();
  page_pool_.reset();
}

void Scanner::read_disk(std::size_t disk_index, LoadedChunks& chunks, const std::stop_token& stop) {
  std::map<std::uint32_t, pb::StealRequest> steal_requests = make_steal_requests(round_, disk_index);
  const auto mark_measured = [&] {
    round_.state.modify([&](RoundState& state) { state.measured_disk_indexes.insert(disk_index); });
  };
  for (bool is_first_chunk = true;; is_first_chunk = false) {
    Stopwatch stopwatch;
    Buffer buffer = chunk_pools_[disk_index]->acquire(stop);
    const double memory_wait_seconds = stopwatch.restart();
    std::optional<Chunk> chunk = queue_.take(disk_index);
    if (!chunk) mark_measured();
    while (!chunk && !steal_requests.empty()) {
      // Members start at different owners.
      auto owner = steal_requests.upper_bound(round_.spec.member_index());
      if (owner == steal_requests.end()) owner = steal_requests.begin();
      if (!steal_chunk(owner->first, owner->second, stop)) steal_requests.erase(owner);
      chunk = queue_.take(disk_index);
    }
    if (!chunk) return;
    const std::uint64_t first_ordinal = round_.input.get_first_ordinal(*chunk);
    storage::PendingRead read = round_.input.read(*chunk, std::move(buffer), storage::ReadMode::kVerified);
    read.wait_for_disk(stop);
    chunks.push({std::move(read), first_ordinal});
    if (is_first_chunk) mark_measured();

    const std::lock_guard lock(totals_mutex_);
    coverage_ += record::get_ordinal_coverage(first_ordinal, chunk->record_count);
    read_time_.set_memory_wait_seconds(read_time_.memory_wait_seconds() + memory_wait_seconds);
    read_time_.set_input_wait_seconds(read_time_.input_wait_seconds() + stopwatch.get_seconds());
  }
}

// Returns whether a chunk was added to the queue.
bool Scanner::steal_chunk(std::uint32_t owner_index, pb::StealRequest& request, const std::stop_token& stop) {
  round_.state.wait(stop, &RoundState::has_ranges);
  request.set_epoch(queue_.get_epoch());
  const pb::StealResponse response = round_.request_steal(owner_index, request, stop);
  if (response.record_count() == 0) return false;
  queue_.add_stolen(response);
  const std::lock_guard lock(totals_mutex_);
  ++stolen_chunk_count_;
  return true;
}

Buffer Scanner::acquire_page(const std::stop_token& stop) {
  if (Buffer page = page_pool_->try_acquire()) return page;
  const Stopwatch stopwatch;
  Buffer page = page_pool_->acquire(stop);
  send_wait_seconds_ += stopwatch.get_seconds();
  return page;
}

void Scanner::partition_chunks(LoadedChunks& chunks, const std::stop_token& stop) {
  round_.state.wait(stop, &RoundState::has_ranges);
  const sort::RangeTable table(round_.format,
                               round_.state.read([](const RoundState& state) { return state.update.ranges(); }));
  sort::Partitioner partitioner(
      table, [&] { return acquire_page(stop); }, std::bind_front(&exchange::Exchange::send, &exchange_));
  const Stopwatch total_stopwatch;
  double work_seconds = 0;
  while (const std::optional<LoadedChunk> chunk = chunks.pop(stop)) {
    const Stopwatch stopwatch;
    std::uint64_t ordinal = chunk->first_ordinal;
    chunk->read.visit_records([&](Bytes records) {
      partitioner.add_records(records, ordinal);
      ordinal += records.size() / round_.spec.record_size();
    });
    scanned_record_count_ += ordinal - chunk->first_ordinal;
    work_seconds += stopwatch.get_seconds();
  }
  partitioner.flush();

  const std::lock_guard lock(totals_mutex_);
  tally_ += partitioner.get_tally();
  partition_time_.set_busy_seconds(partition_time_.busy_seconds() + work_seconds);
  partition_time_.set_input_wait_seconds(partition_time_.input_wait_seconds() + total_stopwatch.get_seconds() -
                                         work_seconds);
}

}  // namespace pipesort::worker
