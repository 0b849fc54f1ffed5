#include "worker/round/sample_reader.h"

#include <deque>

#include "plan/ranges/splitters.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kPollInterval{0.05};
constexpr std::size_t kMaxFetchThreadCount = 16;

using StoreFunction = std::function<void(const SamplePiece&, Bytes)>;

class SampleReader {
 public:
  SampleReader(Round& round, std::size_t buffer_size, storage::ReadMode mode, const StoreFunction& store_records)
      : round_(round),
        buffer_size_(buffer_size),
        buffer_count_(std::clamp<std::size_t>(round.settings.get_sample_memory_bytes() / buffer_size, 1,
                                              plan::kFirstStageBlockCount)),
        mode_(mode),
        store_records_(store_records) {}

  // Returns the pieces that should be fetched instead.
  std::vector<SamplePiece> read_pieces(std::span<const SamplePiece> pieces, const std::stop_token& stop) {
    std::deque<std::pair<SamplePiece, storage::PendingRead>> reads;
    std::vector<SamplePiece> missing_pieces;
    const auto finish_oldest_read = [&] {
      if (!try_store_read(reads.front().first, reads.front().second, stop))
        missing_pieces.push_back(reads.front().first);
      reads.pop_front();
    };
    for (const SamplePiece& piece : pieces) {
      if (reads.size() == buffer_count_) finish_oldest_read();
      if (should_fetch(piece)) {
        missing_pieces.push_back(piece);
      } else {
        reads.emplace_back(
            piece, round_.read_chunk(piece.chunk, round_.context.storage.arena->allocate(buffer_size_, stop), mode_));
      }
    }
    while (!reads.empty()) finish_oldest_read();
    return missing_pieces;
  }

  // Returns the pieces that should be read after all, because the first fetches have shown that the sources are slow
  // too.
  std::vector<SamplePiece> fetch_pieces(std::span<const SamplePiece> pieces, const std::stop_token& stop) {
    if (pieces.empty()) return {};
    round_.state.wait(stop, [](const RoundState& state) { return !state.machine.get_sender().needs_parity_groups(); });
    std::atomic<std::size_t> taken_count = 0;
    std::vector<SamplePiece> missing_pieces;
    Mutex mutex;
    const auto fetch_remaining_pieces = [&](const std::stop_token& thread_stop) {
      for (std::size_t index = taken_count++; index < pieces.size(); index = taken_count++) {
        const SamplePiece& piece = pieces[index];
        const Buffer records = should_fetch(piece) ? round_.fetch_chunk(piece.chunk, thread_stop) : Buffer();
        const MutexLock lock(mutex);
        records ? store_records_(piece, records.get_bytes()) : missing_pieces.push_back(piece);
      }
    };
    ThreadGroup threads(stop);
    for (std::size_t count = 0; count < std::min({buffer_count_, kMaxFetchThreadCount, pieces.size()}); ++count)
      threads.spawn("fetch", fetch_remaining_pieces);
    threads.join();
    return missing_pieces;
  }

 private:
  // The coordinator's answer to the first request has new advice, which may rule the fetch out.
  bool should_fetch(const SamplePiece& piece) const {
    const std::size_t file_index = piece.chunk.file_index;
    const bool is_bad = bad_file_indexes_.contains(file_index);
    return (is_bad || stopwatch_.get_seconds() > kMinFetchSeconds) && round_.state.modify([&](RoundState& state) {
      SendMachine& sender = state.machine.get_sender();
      return (is_bad || sender.get_policy().has_faster_source(file_index)) &&
             (sender.prepare_fetch(file_index) || is_bad);
    });
  }

  bool try_store_read(const SamplePiece& piece, storage::PendingRead& read, const std::stop_token& stop) {
    for (Seconds timeout{0}; !read.wait_for(timeout, stop); timeout = kPollInterval) {
      if (should_fetch(piece)) return false;
    }
    try {
      store_records_(piece, read.wait(stop).records);
      return true;
    } catch (const storage::BadReplicaError& error) {
      round_.bypass_bad_replica(piece.chunk.file_index, error);
    }
    bad_file_indexes_.insert(piece.chunk.file_index);
    round_.state.modify([&](RoundState& state) { state.machine.get_sender().prepare_fetch(piece.chunk.file_index); });
    return false;
  }

  Round& round_;
  const std::size_t buffer_size_;
  const std::size_t buffer_count_;
  const storage::ReadMode mode_;
  const StoreFunction& store_records_;
  const Stopwatch stopwatch_;
  std::set<std::size_t> bad_file_indexes_;
};

}  // namespace

void read_sample_pieces(Round& round, std::span<const SamplePiece> pieces, std::size_t buffer_size,
                        storage::ReadMode mode, const std::stop_token& stop, const StoreFunction& store_records) {
  SampleReader reader(round, buffer_size, mode, store_records);
  for (std::vector<SamplePiece> missing_pieces(pieces.begin(), pieces.end()); !missing_pieces.empty();)
    missing_pieces = reader.fetch_pieces(reader.read_pieces(missing_pieces, stop), stop);
}

}  // namespace pipesort::worker
