#include "sort/merge/run_merger.h"

#include "util/wait.h"

namespace pipesort::sort {
namespace {

// A slice should fit in the L2 cache, unless it then has too few records of each run to amortize the run's search.
std::size_t choose_slice_record_count(const SortContext& context, std::size_t run_count) {
  constexpr std::size_t kCachedSliceBytes = kMiB;
  constexpr std::size_t kMinRecordsPerRun = 160;
  return std::min(std::max(kCachedSliceBytes / context.layout.tagged_size, kMinRecordsPerRun * run_count),
                  context.max_slice_record_count);
}

}  // namespace

RunMerger::RunMerger(const SortContext& context, std::vector<MemoryRun> memory_runs, Prefetcher* prefetcher,
                     std::stop_token stop, std::span<RunSource* const> sources)
    : context_(context),
      prefetcher_(prefetcher),
      stop_(std::move(stop)),
      prefetch_key_(context.format),
      codec_(context.layout.tagged_size),
      slice_(context.format),
      cursors_(make_cursors(std::move(memory_runs), prefetcher, sources)),
      slice_record_count_(choose_slice_record_count(context, cursors_.size())),
      // The records between the last fences and the bound then make up the second half of an average slice.
      fence_stride_(std::max<std::size_t>(1, slice_record_count_ / (cursors_.size() + 1))),
      tree_(context.format, load_first_fences()) {}

void RunMerger::cut_slice(MergeSlice& slice) {
  throw_if_cancelled(stop_);
  begin_slice(slice);
  if (prefetcher_ != nullptr) prefetcher_->submit_reads();
  drop_repeats_of_last_bound(slice);
  const std::byte* bound = nullptr;
  while (can_extend(slice)) {
    bound = tree_.get_winner();
    Cursor& cursor = cursors_[tree_.get_winner_index()];
    take_records(cursor.run.blocks.front(), cursor.fence_index + 1, slice);
    advance_winner(slice);
  }
  if (bound == nullptr) return;
  take_records_through(bound, slice);
  last_bound_.assign(bound, bound + context_.layout.tagged_size);
}

RecordPointers RunMerger::merge_slice() {
  cut_slice(slice_);
  return slice_.sort();
}

void RunMerger::begin_slice(MergeSlice& slice) {
  slice.parts_.clear();
  slice.record_count_ = 0;
  slice.used_pages_ = std::make_shared<MergeSlice::UsedPages>();
  if (const auto previous_pages = last_used_pages_.lock()) previous_pages->next = slice.used_pages_;
  last_used_pages_ = slice.used_pages_;
}

bool RunMerger::can_extend(const MergeSlice& slice) const {
  return !is_finished() && 2 * slice.record_count_ < slice_record_count_ &&
         slice.used_pages_->pages.size() < context_.max_slice_page_count;
}

std::vector<MemoryRun> RunMerger::take_remaining_runs() {
  std::vector<MemoryRun> runs;
  for (Cursor& cursor : cursors_) {
    if (!cursor.run.blocks.empty()) runs.push_back(std::move(cursor.run));
  }
  return runs;
}

std::vector<RunMerger::Cursor> RunMerger::make_cursors(std::vector<MemoryRun> memory_runs, const Prefetcher* prefetcher,
                                                       std::span<RunSource* const> sources) {
  const std::size_t disk_run_count = prefetcher != nullptr ? prefetcher->get_run_count() : 0;
  std::vector<Cursor> cursors;
  cursors.reserve(memory_runs.size() + disk_run_count + sources.size());
  for (MemoryRun& run : memory_runs) cursors.push_back({.run = std::move(run)});
  for (std::size_t index = 0; index < disk_run_count; ++index) cursors.push_back({.disk_run_index = index});
  for (RunSource* const source : sources) cursors.push_back({.source = source});
  return cursors;
}

std::vector<const std::byte*> RunMerger::load_first_fences() {
  std::vector<const std::byte*> fences;
  fences.reserve(cursors_.size());
  for (Cursor& cursor : cursors_) fences.push_back(load_fence(cursor));
  return fences;
}

const std::byte* RunMerger::get_record(const Block& block, std::size_t index) const {
  return block.get_payload() + index * context_.layout.tagged_size;
}

void RunMerger::advance_winner(MergeSlice& slice) {
  Cursor& cursor = cursors_[tree_.get_winner_index()];
  Block& block = cursor.run.blocks.front();
  if (block.consumed_count == block.record_count) {
    slice.used_pages_->pages.push_back(std::move(block.page));
    cursor.run.blocks.pop_front();
  }
  tree_.replace_winner(load_fence(cursor));
}

// Returns the run's next fence, or null at its end.
const std::byte* RunMerger::load_fence(Cursor& cursor) {
  auto& blocks = cursor.run.blocks;
  if (blocks.empty() && cursor.disk_run_index) {
    if (std::optional<Block> block = prefetcher_->take_block(*cursor.disk_run_index)) {
      blocks.push_back(std::move(*block));
    }
  }
  if (blocks.empty() && cursor.source != nullptr) copy_next_block(*cursor.source, cursor.run);
  if (blocks.empty()) return nullptr;
  if (blocks.front().compressed_size != 0) decompress_first_block(cursor.run);
  const Block& block = blocks.front();
  cursor.fence_index = std::min<std::size_t>(block.consumed_count + fence_stride_, block.record_count) - 1;
  const std::size_t next_fence_index =
      std::min<std::size_t>(cursor.fence_index + fence_stride_, block.record_count - 1);
  prefetch_key_(get_record(block, next_fence_index));
  return get_record(block, cursor.fence_index);
}

void RunMerger::copy_next_block(RunSource& source, MemoryRun& run) {
  const PageLayout& layout = context_.layout;
  const Bytes records = source.read_records(layout.records_per_page * layout.tagged_size, stop_);
  if (records.empty()) return;
  run.blocks.push_back({.page = context_.pool->acquire(stop_),
                        .record_count = static_cast<std::uint32_t>(records.size() / layout.tagged_size)});
  std::memcpy(run.blocks.back().get_payload(), records.data(), records.size());
}

void RunMerger::decompress_first_block(MemoryRun& run) {
  const PageLayout& layout = context_.layout;
  std::size_t end_index = run.blocks.front().record_count;
  codec_.decompress({run.blocks.front().get_payload(), run.blocks.front().compressed_size}, end_index);
  run.blocks.pop_front();
  while (end_index > 0) {
    const std::size_t count = std::min(end_index, layout.records_per_page);
    end_index -= count;
    run.blocks.push_front({.page = context_.pool->acquire(stop_), .record_count = static_cast<std::uint32_t>(count)});
    codec_.copy_records(end_index, {run.blocks.front().get_payload(), count * layout.tagged_size});
  }
}

void RunMerger::take_records(Block& block, std::size_t end_index, MergeSlice& slice) const {
  slice.parts_.emplace_back(get_record(block, block.consumed_count), get_record(block, end_index));
  slice.record_count_ += end_index - block.consumed_count;
  block.consumed_count = end_index;
}

// Takes the records that precede their run's fence and do not exceed `bound`. The binary searches of all runs advance
// together, so that their cache misses overlap.
void RunMerger::take_records_through(const std::byte* bound, MergeSlice& slice) {
  const record::SortKeyFormat& format = context_.format;
  const Uint128 bound_window = format.load_tagged_window(bound);
  searches_.clear();
  for (Cursor& cursor : cursors_) {
    if (cursor.run.blocks.empty()) continue;
    Block& block = cursor.run.blocks.front();
    searches_.push_back({&block, block.consumed_count, cursor.fence_index - block.consumed_count});
  }
  for (std::size_t max_count = fence_stride_ - 1; max_count > 0; max_count /= 2) {
    for (const Search& search : searches_) {
      prefetch_key_(get_record(*search.block, search.first_index + search.count / 2));
    }
    for (Search& search : searches_) {
      if (search.count == 0) continue;
      const std::size_t half_count = search.count / 2;
      const std::byte* record = get_record(*search.block, search.first_index + half_count);
      const Uint128 window = format.load_tagged_window(record);
      bool is_taken = window < bound_window;
      if (window == bound_window) is_taken = format.compare_tagged(record, bound) <= 0;
      search.first_index += static_cast<std::size_t>(is_taken) * (search.count - half_count);
      search.count = half_count;
    }
  }
  for (const Search& search : searches_) take_records(*search.block, search.first_index, slice);
}

// A fence equal to the bound of a slice is left for the next slice. Every record before that fence has been taken.
void RunMerger::drop_repeats_of_last_bound(MergeSlice& slice) {
  if (last_bound_.empty()) return;
  while (can_extend(slice) && context_.format.compare_tagged(tree_.get_winner(), last_bound_.data()) == 0) {
    slice.sorter_.drop_duplicate(last_bound_.data(), tree_.get_winner());
    ++cursors_[tree_.get_winner_index()].run.blocks.front().consumed_count;
    advance_winner(slice);
  }
}

}  // namespace pipesort::sort
