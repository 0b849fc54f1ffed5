#include "worker/round/chunk_loader.h"

#include "io/disk/disk_set.h"
#include "storage/files/buffers.h"
#include "storage/files/file_store.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::worker {
namespace {

bool has_fetch(const RoundState& state) {
  return state.machine.is_scanning() && state.machine.get_sender().has_fetch();
}

}  // namespace

ChunkLoader::ChunkLoader(Round& round, const std::stop_token& stop)
    : round_(round),
      buffers_(std::in_place, round.context.storage.arena, round.context.disks->get_disk_count(),
               ChunkBuffers::Sizes{storage::get_read_capacity(round.settings.chunk_bytes),
                                   round.settings.chunk_buffers_per_disk, round.settings.early_chunk_buffers_per_disk},
               stop),
      declared_reads_(round.context.disks->get_disk_count()),
      read_observer_(round.context.storage.store->get_read_observers(),
                     std::bind_front(&ChunkLoader::scan_served_bytes, this)) {}

void ChunkLoader::run(const std::stop_token& stop) {
  const std::size_t disk_count = round_.context.disks->get_disk_count();
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < disk_count * round_.settings.readers_per_disk; ++index)
    threads.spawn("read", std::bind_front(&ChunkLoader::read_disk, this, index % disk_count));
  threads.run_and_join(std::bind_front(&ChunkLoader::run_fetch_threads, this));
}

// Most members never fetch, or only a few chunks, so a thread starts only when all others are busy. The disk monitor
// has the condition checked periodically.
void ChunkLoader::run_fetch_threads(const std::stop_token& stop) {
  const auto lacks_thread = [this](const RoundState& state) {
    return round_.has_run_store && idle_fetch_thread_count_ == 0 && has_fetch(state);
  };
  ThreadGroup threads(stop);
  threads.run_and_join([&](const std::stop_token& group_stop) {
    while (true) {
      round_.state.wait_and_modify(group_stop, lacks_thread,
                                   [this](RoundState& /*state*/) { ++idle_fetch_thread_count_; });
      threads.spawn("fetch", std::bind_front(&ChunkLoader::fetch_chunks, this));
    }
  });
}

void ChunkLoader::release_memory() {
  round_.state.modify([this](RoundState& /*state*/) {
    loaded_chunks_.clear();
    for (io::DeclaredBytes& reads : declared_reads_) reads = {};
  });
  buffers_.reset();
}

LoadedChunk ChunkLoader::take_sendable_chunk(const RoundState& state) {
  std::list<LoadedChunk> taken;
  taken.splice(taken.end(), loaded_chunks_, find_sendable_chunk(state));
  return std::move(taken.front());
}

pb::StageTime ChunkLoader::get_stage_time() const {
  pb::StageTime time;
  time.set_stage("read");
  time.set_input_wait_seconds(read_seconds_);
  time.set_memory_wait_seconds(buffer_wait_seconds_);
  return time;
}

std::list<LoadedChunk>::const_iterator ChunkLoader::find_sendable_chunk(const RoundState& state) const {
  return std::ranges::find_if(
      loaded_chunks_, [&](const LoadedChunk& chunk) { return state.machine.get_sender().may_send(chunk.read); });
}

void ChunkLoader::read_disk(std::size_t disk_index, const std::stop_token& stop) {
  const auto has_read = [&](const RoundState& state) {
    return state.machine.is_scanning() && state.machine.get_sender().has_read(disk_index);
  };
  while (true) {
    round_.state.wait(stop, has_read);
    Buffer buffer;
    const std::stop_source cancellation;
    const auto take_read = [&](RoundState& state) -> std::optional<ChunkRead> {
      if (!has_read(state)) return std::nullopt;
      if (!buffer) buffer = buffers_->try_acquire(disk_index, state.machine.has_ranges());
      if (!buffer) return std::nullopt;
      const ChunkRead read = state.machine.get_sender().take_read(disk_index);
      cancellations_.emplace(read.id, cancellation);
      declare_reads(state);
      return read;
    };
    std::optional<ChunkRead> read = round_.state.modify(take_read);
    if (!read) {
      const Stopwatch stopwatch;
      round_.state.modify([&](RoundState& state) { ++state.blocked_reader_counts[disk_index]; });
      buffer = buffers_->acquire(disk_index, stop);
      buffer_wait_seconds_ += stopwatch.get_seconds();
      read = round_.state.modify([&](RoundState& state) {
        --state.blocked_reader_counts[disk_index];
        return take_read(state);
      });
    }
    if (read) read_chunk(*read, std::move(buffer), cancellation, stop);
  }
}

void ChunkLoader::read_chunk(const ChunkRead& read, Buffer buffer, std::stop_source cancellation,
                             const std::stop_token& stop) {
  const Stopwatch stopwatch;
  const std::stop_callback forward_stop(stop, [&] { cancellation.request_stop(); });
  // All merges wait for a second read, whereas output can wait in its buffers.
  const auto mode = read.step > 0 ? storage::ReadMode::kVerifiedUrgent : storage::ReadMode::kVerified;
  storage::PendingRead records = round_.read_chunk(read.chunk, std::move(buffer), mode);
  bool has_succeeded = false;
  try {
    records.wait_for_disk(cancellation.get_token());
    has_succeeded = true;
  } catch (const storage::BadReplicaError& error) {
    round_.bypass_bad_replica(read.chunk.file_index, error);
  } catch (const CancelledError&) {
    if (stop.stop_requested() || !cancellation.stop_requested()) throw;
  }
  read_seconds_ += stopwatch.get_seconds();
  round_.state.modify([&](RoundState& state) {
    cancellations_.erase(read.id);
    ++state.read_counts[round_.input.get_disk_index(read.chunk.file_index)];
    if (state.machine.get_sender().end_local_read(read, has_succeeded))
      loaded_chunks_.push_back({read, std::move(records)});
  });
}

void ChunkLoader::fetch_chunks(const std::stop_token& stop) {
  while (true) {
    const ChunkRead read = round_.state.wait_and_modify(stop, has_fetch, [&](RoundState& state) {
      --idle_fetch_thread_count_;
      const ChunkRead taken = state.machine.get_sender().take_fetch();
      declare_reads(state);
      return taken;
    });
    Buffer records = round_.fetch_chunk(read.chunk, stop);
    std::stop_source cancellation;
    round_.state.modify([&](RoundState& state) {
      ++idle_fetch_thread_count_;
      if (!state.machine.get_sender().end_fetch(read)) return;
      loaded_chunks_.push_back({read, storage::PendingRead(std::move(records), nullptr)});
      if (cancellations_.contains(read.id)) cancellation = cancellations_.at(read.id);
    });
    cancellation.request_stop();
  }
}

// A rebuild reads the other columns of its rows, so scanning those bytes on the way saves their first read.
void ChunkLoader::scan_served_bytes(const storage::ServedBytes& served) {
  if (!round_.rebuilder || !round_.has_run_store || !round_.input.holds_file(served.file_id)) return;
  const std::size_t file_index = round_.input.find_file_index(served.file_id);
  if (round_.input.get_file(file_index).has_frames()) return;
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

void ChunkLoader::declare_reads(const RoundState& state) {
  for (std::size_t index = 0; index < declared_reads_.size(); ++index) {
    declared_reads_[index] =
        round_.context.disks->get_disk(index).declare_reads(state.machine.get_sender().get_upcoming_read_bytes(index));
  }
}

}  // namespace pipesort::worker
