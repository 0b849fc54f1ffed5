#include "worker/round/sample_reader.h"

#include <deque>

#include "plan/splitters.h"
#include "util/thread_group.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kPollInterval{0.05};
constexpr std::size_t kMaxFetchThreadCount = 16;

using StoreFunction = std::function<void(const SamplePiece&, Bytes)>;

// The coordinator's answer to the first request has new advice, which may rule the fetch out.
bool should_fetch(Round& round, const SamplePiece& piece, const Stopwatch& stopwatch) {
  return stopwatch.get_seconds() > kMinFetchSeconds && round.state.modify([&](RoundState& state) {
    SendMachine& sender = state.machine.get_sender();
    return sender.get_policy().has_faster_source(piece.chunk.file_index) &&
           sender.prepare_fetch(piece.chunk.file_index);
  });
}

// Returns nothing if the piece has to be fetched.
std::optional<storage::RecordBlock> wait_for_piece(Round& round, const SamplePiece& piece, storage::PendingRead& read,
                                                   const Stopwatch& stopwatch, const std::stop_token& stop) {
  for (Seconds timeout{0}; !read.wait_for(timeout, stop); timeout = kPollInterval) {
    if (should_fetch(round, piece, stopwatch)) return std::nullopt;
  }
  try {
    return read.wait(stop);
  } catch (const storage::BadReplicaError& error) {
    round.bypass_bad_replica(piece.chunk.file_index, error);
  }
  round.state.modify([&](RoundState& state) { state.machine.get_sender().prepare_fetch(piece.chunk.file_index); });
  return std::nullopt;
}

void fetch_pieces(Round& round, std::span<const SamplePiece> pieces, std::size_t thread_count,
                  const std::stop_token& stop, const StoreFunction& store_records) {
  round.state.wait(stop, [](const RoundState& state) { return !state.machine.get_sender().needs_parity_groups(); });
  std::atomic<std::size_t> taken_count = 0;
  Mutex mutex;
  ThreadGroup threads(stop);
  for (std::size_t count = 0; count < std::min(thread_count, pieces.size()); ++count) {
    threads.spawn("fetch", [&](const std::stop_token& thread_stop) {
      for (std::size_t index = taken_count++; index < pieces.size(); index = taken_count++) {
        const Buffer records = round.fetch_chunk(pieces[index].chunk, thread_stop);
        const MutexLock lock(mutex);
        store_records(pieces[index], records.get_bytes());
      }
    });
  }
  threads.join();
}

}  // namespace

void read_sample_pieces(Round& round, std::span<const SamplePiece> pieces, std::size_t buffer_size,
                        storage::ReadMode mode, const std::stop_token& stop, const StoreFunction& store_records) {
  const std::size_t buffer_count =
      std::clamp<std::size_t>(get_sample_memory_bytes(round) / buffer_size, 1, plan::kFirstStageBlockCount);
  const Stopwatch stopwatch;
  std::deque<std::pair<SamplePiece, storage::PendingRead>> reads;
  std::vector<SamplePiece> missing_pieces;
  const auto store_oldest_read = [&] {
    auto& [piece, read] = reads.front();
    if (const std::optional<storage::RecordBlock> block = wait_for_piece(round, piece, read, stopwatch, stop)) {
      store_records(piece, block->records);
    } else {
      missing_pieces.push_back(piece);
    }
    reads.pop_front();
  };
  for (const SamplePiece& piece : pieces) {
    if (reads.size() == buffer_count) store_oldest_read();
    if (should_fetch(round, piece, stopwatch)) {
      missing_pieces.push_back(piece);
    } else {
      Buffer buffer = round.context.storage.arena->allocate(buffer_size, stop);
      reads.emplace_back(piece, round.read_chunk(piece.chunk, std::move(buffer), mode));
    }
  }
  while (!reads.empty()) store_oldest_read();
  if (missing_pieces.empty()) return;
  fetch_pieces(round, missing_pieces, std::min(buffer_count, kMaxFetchThreadCount), stop, store_records);
}

}  // namespace pipesort::worker
