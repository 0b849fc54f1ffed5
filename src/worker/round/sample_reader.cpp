#include "worker/round/sample_reader.h"

#include <deque>

#include "plan/ranges/splitters.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::worker {
namespace {

constexpr Seconds kPollInterval{0.05};
constexpr std::size_t kMaxFetchThreadCount = 16;

// A block of such records has few keys, and takes longer to read than a seek for each.
constexpr std::size_t kMinSkippedBytes = 64 * kKiB;

// Returns the offset and the size of the window.
std::pair<std::size_t, std::size_t> choose_key_window(const record::SortKeyFormat& format) {
  std::size_t start = SIZE_MAX;
  std::size_t end = 0;
  for (const record::KeyField& field : format.get_fields()) {
    start = std::min<std::size_t>(start, field.offset);
    end = std::max<std::size_t>(end, field.offset + field.length);
  }
  if (format.get_record_size() < end - start + kMinSkippedBytes) return {0, format.get_record_size()};
  return {start, end - start};
}

record::SortKeyFormat make_window_format(const record::SortKeyFormat& format) {
  const auto [offset, size] = choose_key_window(format);
  std::vector<record::KeyField> fields = format.get_fields();
  for (record::KeyField& field : fields) field.offset -= offset;
  return {size, std::move(fields)};
}

using StoreFunction = std::function<void(const SamplePiece&, Bytes)>;

class SampleReader {
 public:
  SampleReader(Round& round, std::span<const SamplePiece> pieces, const KeyWindow& window, storage::ReadMode mode,
               const StoreFunction& store_records)
      : round_(round), window_(window), mode_(mode), store_records_(store_records) {
    std::size_t buffer_size = 1;
    for (const SamplePiece& piece : pieces) buffer_size = std::max(buffer_size, get_buffer_size(piece.chunk));
    buffer_count_ =
        std::clamp<std::size_t>(round.settings.get_sample_memory_bytes() / buffer_size, 1, plan::kFirstStageBlockCount);
  }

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
        reads.emplace_back(piece, start_read(piece.chunk, stop));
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
        records ? store_windows(piece, records.get_bytes()) : missing_pieces.push_back(piece);
      }
    };
    ThreadGroup threads(stop);
    // A fetch has whole records.
    const std::size_t max_count = std::max<std::size_t>(
        1, round_.settings.get_sample_memory_bytes() / storage::get_read_capacity(round_.spec.record_size()));
    for (std::size_t count = 0; count < std::min({buffer_count_, max_count, kMaxFetchThreadCount, pieces.size()});
         ++count)
      threads.spawn("fetch", fetch_remaining_pieces);
    threads.join();
    return missing_pieces;
  }

 private:
  // Frames, lines and rebuilt records are read whole.
  bool reads_only_window(std::size_t file_index) const {
    const pb::InputFile& file = round_.input.get_file(file_index);
    return window_.format.get_record_size() < round_.spec.record_size() && !round_.input.is_share(file_index) &&
           !file.has_frames() && !file.replica().imported().has_lines();
  }

  std::size_t get_buffer_size(const Chunk& chunk) const {
    const std::size_t size =
        reads_only_window(chunk.file_index) ? window_.format.get_record_size() : round_.input.get_size(chunk);
    return mode_ == storage::ReadMode::kSample ? storage::get_sample_read_capacity(size)
                                               : storage::get_read_capacity(size);
  }

  storage::PendingRead start_read(const Chunk& chunk, const std::stop_token& stop) const {
    Buffer buffer = round_.context.storage.arena->allocate(get_buffer_size(chunk), stop);
    if (!reads_only_window(chunk.file_index)) return round_.read_chunk(chunk, std::move(buffer), mode_);
    const std::uint64_t offset = chunk.first_record * round_.spec.record_size() + window_.offset;
    return round_.input.read_bytes(chunk.file_index, {offset, window_.format.get_record_size()}, std::move(buffer),
                                   mode_);
  }

  // `bytes` are the piece's records or their windows.
  void store_windows(const SamplePiece& piece, Bytes bytes) const {
    const std::size_t size = piece.chunk.record_count * window_.format.get_record_size();
    store_records_(piece, bytes.size() == size ? bytes : bytes.subspan(window_.offset, size));
  }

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
      store_windows(piece, read.wait(stop).records);
      return true;
    } catch (const storage::BadReplicaError& error) {
      round_.bypass_bad_replica(piece.chunk.file_index, error);
    }
    bad_file_indexes_.insert(piece.chunk.file_index);
    round_.state.modify([&](RoundState& state) { state.machine.get_sender().prepare_fetch(piece.chunk.file_index); });
    return false;
  }

  Round& round_;
  const KeyWindow& window_;
  std::size_t buffer_count_;
  const storage::ReadMode mode_;
  const StoreFunction& store_records_;
  const Stopwatch stopwatch_;
  std::set<std::size_t> bad_file_indexes_;
};

}  // namespace

KeyWindow::KeyWindow(const record::SortKeyFormat& record_format, bool needs_whole_records)
    : offset(needs_whole_records ? 0 : choose_key_window(record_format).first),
      format(needs_whole_records ? record_format : make_window_format(record_format)) {}

void read_sample_pieces(Round& round, std::span<const SamplePiece> pieces, const KeyWindow& window,
                        storage::ReadMode mode, const std::stop_token& stop, const StoreFunction& store_records) {
  SampleReader reader(round, pieces, window, mode, store_records);
  for (std::vector<SamplePiece> missing_pieces(pieces.begin(), pieces.end()); !missing_pieces.empty();)
    missing_pieces = reader.fetch_pieces(reader.read_pieces(missing_pieces, stop), stop);
}

}  // namespace pipesort::worker
