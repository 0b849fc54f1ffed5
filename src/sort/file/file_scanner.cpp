#include "sort/file/file_scanner.h"

#include <deque>
#include <utility>

#include "record/key_values.h"
#include "record/query/filter_stage.h"
#include "util/concurrency/thread_group.h"

namespace pipesort::sort {
namespace {

// The copy finds a tile in the CPU cache, where the tally has left it.
constexpr std::size_t kScanTileBytes = 32 * kKiB;
// The merge restarts at each of its limits.
constexpr std::size_t kMaxLimitCount = 128;

void run_on_threads(std::size_t thread_count, const std::function<void(const std::stop_token&)>& function,
                    const std::stop_token& stop) {
  ThreadGroup threads(stop);
  for (std::size_t index = 0; index < thread_count; ++index) threads.spawn("sort", function);
  threads.join();
}

}  // namespace

record::FilterTally FileScanner::scan(const std::stop_token& stop) try {
  run_on_threads(
      options_.thread_count,
      std::bind_front(options_.filter != nullptr ? &FileScanner::filter_chunks : &FileScanner::scan_chunks, this),
      stop);
  std::ranges::sort(withheld_chunks_, {}, &WithheldChunk::lowest_key);
  if (!withheld_chunks_.empty()) store_.raise_merge_limit(withheld_chunks_.front().lowest_key);
  const MutexLock lock(mutex_);
  return tally_;
} catch (const record::InvalidKeyError& error) {
  throw InvalidInputError("{} {}", input_.describe_record(error.get_ordinal()), error.what());
}

std::uint64_t FileScanner::rescan(const std::stop_token& stop) {
  run_on_threads(std::min(options_.thread_count, withheld_chunks_.size()),
                 std::bind_front(&FileScanner::rescan_chunks, this), stop);
  store_.finish_input();
  return reread_bytes_;
}

// `finish_chunk` follows `read_chunk` once the chunk's buffer has been reused for a further read.
void FileScanner::visit_chunks(std::size_t chunk_record_count, const std::function<void(const InputChunk&)>& read_chunk,
                               const std::function<void()>& finish_chunk, const std::stop_token& stop) {
  std::deque<InputChunk> chunks;
  const auto read_ahead = [&] {
    InputChunk chunk = input_.read_next(disk_, chunk_record_count, buffers_->acquire(stop), stop);
    if (!chunk.records.empty()) chunks.push_back(std::move(chunk));
  };
  for (std::size_t count = 1; count < kBuffersPerThread; ++count) read_ahead();
  while (!chunks.empty()) {
    chunks.front().wait_for_records(stop);
    read_chunk(chunks.front());
    chunks.pop_front();
    read_ahead();
    finish_chunk();
  }
}

void FileScanner::scan_chunks(const std::stop_token& stop) {
  const Buffer tagged_records = batch_buffers_->acquire(stop);
  Bytes batch(tagged_records.data(), 0);
  const auto read_chunk = [&](const InputChunk& chunk) {
    const MergeLimit cut = cut_chooser_.choose_cut(chunk.records, chunk.first_ordinal);
    record::Tally tally;
    const auto check_tile = [&](Bytes tile) {
      const std::uint64_t ordinal = chunk.first_ordinal + tally.record_count;
      tally.add_consecutive(tile, format_.get_record_size(), ordinal);
      chunk.check_lines(tile);
      record::validate_keys(format_.get_fields(), tile, format_.get_record_size(), ordinal);
    };
    MergeLimit lowest_withheld = MergeLimit::make_infinite(format_);
    std::byte* const batch_end = tagged_records.data() + batch.size();
    const Bytes added = tag_selected_records(chunk, batch_end, check_tile, [&](const std::byte* record) {
      if (cut.is_infinite()) return true;
      const bool is_below_cut = cut.admits(record);
      if (!is_below_cut && lowest_withheld.admits(record)) {
        lowest_withheld =
            MergeLimit(format_, format_.encode(record, record::load_ordinal(record + format_.get_record_size())));
      }
      return is_below_cut;
    });
    batch = {batch.data(), batch.size() + added.size()};
    options_.report_chunk(tally.record_count);
    const MutexLock lock(mutex_);
    tally_ += {.input = tally, .kept = tally, .projected = tally};
    if (!lowest_withheld.is_infinite())
      withheld_chunks_.push_back({chunk.first_ordinal, lowest_withheld.get_sort_key()});
  };
  const auto add_batch = [&] {
    store_.add_batch({&batch, 1}, stop);
    batch = batch.first(0);
  };
  const std::size_t chunk_bytes = options_.chunk_record_count * format_.get_tagged_size();
  const auto add_full_batch = [&] {
    if (batch.size() + chunk_bytes > store_.get_preferred_batch_bytes()) add_batch();
  };
  visit_chunks(options_.chunk_record_count, read_chunk, add_full_batch, stop);
  add_batch();
}

// A batch of the store collects the kept records of several chunks, so that its runs are as long as without a filter.
void FileScanner::filter_chunks(const std::stop_token& stop) {
  const record::RecordFilter& filter = *options_.filter;
  const std::size_t input_size = filter.get_input_record_size();
  const auto get_batch_bytes = [&] { return round_up(store_.get_preferred_batch_bytes(), format_.get_tagged_size()); };
  std::size_t batch_bytes = get_batch_bytes();
  const Buffer tagged_records = batch_buffers_->acquire(stop);
  std::byte* end = tagged_records.data();
  const auto add_batch = [&] {
    const Bytes batch(tagged_records.data(), std::exchange(end, tagged_records.data()));
    store_.add_batch({&batch, 1}, stop);
    options_.report_kept_records(batch.size() / format_.get_tagged_size());
    batch_bytes = get_batch_bytes();
  };
  const record::TaggedRecordSink add_records = [&](Bytes records) {
    while (!records.empty()) {
      if (end == tagged_records.data() + batch_bytes) add_batch();
      const std::size_t size = std::min<std::size_t>(records.size(), tagged_records.data() + batch_bytes - end);
      end = std::copy_n(records.data(), size, end);
      records = records.subspan(size);
    }
  };
  record::FilterStage stage(filter, options_.combiner_bytes);
  record::FilterTally tally;
  const auto read_chunk = [&](const InputChunk& chunk) {
    std::uint64_t ordinal = chunk.first_ordinal;
    for (Bytes records = chunk.records; !records.empty();) {
      const Bytes tile = filter.take_batch(records);
      chunk.check_lines(tile);
      stage.add_records(tile, ordinal, &tally, add_records);
      ordinal += tile.size() / input_size;
    }
    options_.report_chunk(ordinal - chunk.first_ordinal);
  };
  visit_chunks(
      std::max<std::size_t>(1, options_.chunk_record_count * format_.get_tagged_size() / input_size), read_chunk, [] {},
      stop);
  stage.flush(add_records);
  add_batch();
  const MutexLock lock(mutex_);
  tally_ += tally;
}

// A change of the file since the first read fails the proof of the output, so the chunks are not tallied again.
void FileScanner::rescan_chunks(const std::stop_token& stop) {
  const Buffer tagged_records = batch_buffers_->acquire(stop);
  std::size_t next_index = 0;
  std::optional<InputChunk> chunk;
  const auto read_ahead = [&] {
    chunk.reset();
    next_index = next_withheld_index_++;
    if (next_index >= withheld_chunks_.size()) return;
    chunk = input_.read_at(disk_, withheld_chunks_[next_index].first_ordinal, options_.chunk_record_count,
                           buffers_->acquire(stop), stop);
  };
  for (read_ahead(); chunk;) {
    const std::size_t index = next_index;
    chunk->wait_for_records(stop);
    reread_bytes_ += chunk->records.size();
    const MergeLimit cut(format_, withheld_chunks_[index].lowest_key);
    const Bytes batch = tag_selected_records(
        *chunk, tagged_records.data(), [](Bytes /*tile*/) {},
        [&](const std::byte* record) { return !cut.admits(record); });
    read_ahead();
    store_.add_batch({&batch, 1}, stop);
    finish_second_read(index);
  }
}

void FileScanner::finish_second_read(std::size_t withheld_index) {
  const std::size_t limit_stride = divide_rounding_up(withheld_chunks_.size(), kMaxLimitCount);
  const MutexLock lock(mutex_);
  withheld_chunks_[withheld_index].is_added = true;
  while (added_count_ < withheld_chunks_.size() && withheld_chunks_[added_count_].is_added) ++added_count_;
  if (added_count_ < withheld_chunks_.size())
    store_.raise_merge_limit(withheld_chunks_[round_down(added_count_, limit_stride)].lowest_key);
}

// Returns the tagged records for which `is_selected` holds. `visit_tile` gets all raw records, in order.
template <typename VisitTile, typename IsSelected>
Bytes FileScanner::tag_selected_records(const InputChunk& chunk, std::byte* destination, VisitTile visit_tile,
                                        IsSelected is_selected) const {
  const std::size_t record_size = format_.get_record_size();
  const std::size_t tagged_size = format_.get_tagged_size();
  std::byte* selected_end = destination;
  std::uint64_t ordinal = chunk.first_ordinal;
  for (Bytes records = chunk.records; !records.empty();) {
    const Bytes tile = records.first(std::min<std::size_t>(records.size(), round_up(kScanTileBytes, record_size)));
    visit_tile(tile);
    const std::byte* tagged_end = record::tag_records(tile, record_size, ordinal, selected_end);
    for (const std::byte* record = selected_end; record != tagged_end; record += tagged_size, ++ordinal) {
      if (record != selected_end) std::memcpy(selected_end, record, tagged_size);
      selected_end += is_selected(record) ? tagged_size : 0;
    }
    records = records.subspan(tile.size());
  }
  return {destination, selected_end};
}

}  // namespace pipesort::sort
