#include "sort/merge/run_merger.h"

#include "record/record_copy.h"
#include "util/concurrency/wait.h"

namespace pipesort::sort {
namespace {

// Returns the record count of an average slice. No slice has more than one and a half times as many, plus one.
// A slice should fit in the L2 cache, unless it then has too few records of each run to amortize the run's search.
std::size_t choose_slice_record_count(const SortContext& context, std::size_t run_count) {
  constexpr std::size_t kCachedSliceBytes = kMiB;
  const std::size_t records_per_run = choose_slice_records_per_run(context.merge_thread_count);
  return std::min(std::max(kCachedSliceBytes / context.layout.tagged_size, records_per_run * run_count),
                  (context.max_slice_record_count - 1) * 2 / 3);
}

}  // namespace

RunMerger::RunMerger(const SortContext& context, std::span<MemoryRun> memory_runs, Prefetcher* prefetcher,
                     MergeLimit limit, std::stop_token stop)
    : context_(context),
      prefetcher_(prefetcher),
      limit_(std::move(limit)),
      stop_(std::move(stop)),
      prefetch_key_(context.format),
      codec_(context.layout.tagged_size),
      cursors_(make_cursors(memory_runs, prefetcher)),
      slice_record_count_(choose_slice_record_count(context, cursors_.size())),
      // The records between the last pivots and the bound then make up the second half of an average slice.
      pivot_stride_(std::max<std::size_t>(1, slice_record_count_ / (cursors_.size() + 1))),
      unpacked_pivots_(context.packing.is_enabled ? cursors_.size() * context.layout.tagged_size : 0),
      tree_(load_first_pivots(), {this}) {}

void RunMerger::cut_slice(MergeSlice& slice) {
  throw_if_cancelled(stop_);
  begin_slice(slice);
  if (prefetcher_ != nullptr) prefetcher_->submit_reads();
  prefetch_cursors();
  std::optional<Pivot> bound;
  while (can_extend(slice)) {
    const Cursor& cursor = cursors_[tree_.get_winner_index()];
    bound = cursor.pivot;
    take_records(*cursor.block, cursor.pivot_end, slice);
    advance_winner(slice);
  }
  if (!is_winner_below_limit()) {
    take_records_before_pivots(
        limit_.get_window(), [this](const std::byte* record) { return limit_.admits(record); }, slice);
    is_finished_ = true;
  } else if (bound) {
    take_records_through(*bound, slice);
  }
}

void RunMerger::take_records_through(const Pivot& bound, MergeSlice& slice) {
  last_bound_.resize(context_.layout.tagged_size);
  if (bound.parts.body != nullptr) {
    context_.packing.unpack(bound.parts, last_bound_.data());
  } else {
    std::memcpy(last_bound_.data(), bound.record, last_bound_.size());
  }
  const record::SortKeyFormat& format = context_.format;
  const Uint128 bound_window = format.load_tagged_window(last_bound_.data());
  const auto is_taken = [&](const std::byte* record) {
    const Uint128 window = format.load_tagged_window(record);
    return window == bound_window ? format.compare_tagged(record, last_bound_.data()) <= 0 : window < bound_window;
  };
  take_records_before_pivots(bound_window, is_taken, slice);
}

void RunMerger::begin_slice(MergeSlice& slice) {
  slice.raw_ranges_.clear();
  slice.packed_ranges_.clear();
  slice.record_count_ = 0;
  slice.used_pages_ = std::make_shared<MergeSlice::UsedPages>();
  if (const auto previous_pages = last_used_pages_.lock()) previous_pages->next = slice.used_pages_;
  slice.release_barrier_ = &release_barrier_;
  ++release_barrier_;
  last_used_pages_ = slice.used_pages_;
}

// The previous slices have evicted the runs' state from the CPU cache, and the tree would meet each miss by itself.
[[gnu::always_inline]] inline void RunMerger::prefetch_cursors() const {
  constexpr std::size_t kPrefetchDistance = 8;
  for (std::size_t index = 0; index < cursors_.size() + kPrefetchDistance; ++index) {
    if (index < cursors_.size() && cursors_[index].block != nullptr) {
      record::prefetch_lines<2>(reinterpret_cast<const std::byte*>(cursors_[index].run));
      record::prefetch_lines<3>(reinterpret_cast<const std::byte*>(cursors_[index].block));
    }
    if (index < kPrefetchDistance || cursors_[index - kPrefetchDistance].block == nullptr) continue;
    const Cursor& cursor = cursors_[index - kPrefetchDistance];
    const Block& block = *cursor.block;
    const std::size_t end_index = std::min<std::size_t>(cursor.pivot_end.index + pivot_stride_, block.record_count);
    if (block.encoding == BlockEncoding::kRaw) {
      prefetch_record(block, end_index - 1);
      continue;
    }
    PackedBlockView(context_.packing, block).prefetch_bit_fields(block.position.index, end_index);
    if (cursor.pivot_end.index < block.record_count || cursor.run->blocks.size() == 1) continue;
    const Block& next_block = cursor.run->blocks[1];
    if (next_block.encoding != BlockEncoding::kPacked) continue;
    PackedBlockView(context_.packing, next_block)
        .prefetch_bit_fields(0, std::min<std::size_t>(pivot_stride_, next_block.record_count));
  }
}

bool RunMerger::is_winner_below_limit() {
  if (tree_.is_empty()) return false;
  const std::size_t index = tree_.get_winner_index();
  return cursors_[index].pivot.parts.prefix < context_.packing.get_prefix(limit_.get_window()) ||
         limit_.admits(get_pivot_record(index));
}

bool RunMerger::can_extend(const MergeSlice& slice) {
  if (2 * slice.record_count_ >= slice_record_count_ || !is_winner_below_limit()) return false;
  // A slice that holds pages must not wait for more.
  const Cursor& cursor = cursors_[tree_.get_winner_index()];
  const bool may_acquire_pages = cursor.pivot_end.index == cursor.block->record_count &&
                                 (cursor.disk_run_index || cursor.run->decode_page_count > 0);
  return !may_acquire_pages || slice.used_pages_->pages.empty() ||
         context_.pool->get_free_count() >= kMergeStepPageCount;
}

std::vector<RunMerger::Cursor> RunMerger::make_cursors(std::span<MemoryRun> memory_runs, const Prefetcher* prefetcher) {
  const std::span<DiskRun> disk_runs = prefetcher != nullptr ? prefetcher->get_runs() : std::span<DiskRun>();
  std::vector<Cursor> cursors;
  cursors.reserve(memory_runs.size() + disk_runs.size());
  for (MemoryRun& run : memory_runs) cursors.push_back({.run = &run});
  for (std::uint32_t index = 0; index < disk_runs.size(); ++index)
    cursors.push_back({.run = &disk_runs[index], .disk_run_index = index});
  return cursors;
}

std::vector<std::uint64_t> RunMerger::load_first_pivots() {
  std::vector<std::uint64_t> prefixes;
  prefixes.reserve(cursors_.size());
  for (Cursor& cursor : cursors_) prefixes.push_back(load_pivot(cursor));
  return prefixes;
}

const std::byte* RunMerger::get_pivot_record(std::size_t cursor_index) {
  Pivot& pivot = cursors_[cursor_index].pivot;
  if (pivot.record == nullptr) {
    std::byte* record = &unpacked_pivots_[cursor_index * context_.layout.tagged_size];
    context_.packing.unpack(pivot.parts, record);
    pivot.record = record;
  }
  return pivot.record;
}

bool RunMerger::PivotOrder::operator()(std::size_t left_index, std::size_t right_index) const {
  return merger->context_.format.compare_tagged(merger->get_pivot_record(left_index),
                                                merger->get_pivot_record(right_index)) < 0;
}

const std::byte* RunMerger::get_raw_record(const Block& block, std::size_t index) const {
  return block.get_payload() + index * context_.layout.tagged_size;
}

[[gnu::always_inline]] inline void RunMerger::prefetch_record(const Block& block, std::size_t index) const {
  if (block.encoding == BlockEncoding::kRaw) return prefetch_key_(get_raw_record(block, index));
  const PackedBlockView view(context_.packing, block);
  __builtin_prefetch(view.get_bit_fields(index));
  __builtin_prefetch(view.get_body(context_.packing, index));
  __builtin_prefetch(view.get_body(context_.packing, index + 1));
}

void RunMerger::advance_winner(MergeSlice& slice) {
  Cursor& cursor = cursors_[tree_.get_winner_index()];
  if (cursor.block->position.index == cursor.block->record_count) {
    slice.used_pages_->pages.push_back(std::move(cursor.block->page));
    cursor.run->blocks.pop_front();
  }
  tree_.replace_winner(load_pivot(cursor));
}

// Returns the prefix of the run's next pivot.
std::uint64_t RunMerger::load_pivot(Cursor& cursor) {
  auto& blocks = cursor.run->blocks;
  if (blocks.empty() && cursor.disk_run_index) prefetcher_->load_block(*cursor.disk_run_index);
  if (!blocks.empty() && blocks.front().encoding == BlockEncoding::kCompressed) decompress_first_block(*cursor.run);
  cursor.block = blocks.empty() ? nullptr : &blocks.front();
  if (cursor.block == nullptr) return PivotTree::kExhausted;
  const Block& block = *cursor.block;
  const std::size_t end_index = std::min<std::size_t>(block.position.index + pivot_stride_, block.record_count);
  if (block.encoding == BlockEncoding::kRaw) {
    const std::byte* record = get_raw_record(block, end_index - 1);
    cursor.pivot_end = {.index = end_index};
    cursor.pivot = {record, {.prefix = context_.packing.get_prefix(context_.format.load_tagged_window(record))}};
    return cursor.pivot.parts.prefix;
  }
  const PackedBlockView view(context_.packing, block);
  BlockPosition end = block.position;
  while (end.index < end_index) end = view.advance(end);
  cursor.pivot_end = end;
  cursor.pivot = {.parts = view.get_record(context_.packing, end_index - 1, view.get_previous_prefix(end))};
  return cursor.pivot.parts.prefix;
}

void RunMerger::decompress_first_block(MemoryRun& run) {
  const PageLayout& layout = context_.layout;
  const BlockDescriptor compressed = run.blocks.front();
  codec_.decompress({run.blocks.front().get_payload(), compressed.compressed_size}, compressed.record_count);
  // The last records reuse the page, which a batch could otherwise take.
  Buffer page = std::move(run.blocks.front().page);
  run.blocks.pop_front();
  for (std::size_t end_index = compressed.record_count; end_index > 0;) {
    const std::size_t count = std::min(end_index, layout.records_per_page);
    end_index -= count;
    if (!page) page = context_.pool->acquire(stop_);
    codec_.copy_records(end_index, {page.data(), count * layout.tagged_size});
    run.blocks.push_front({{.first_prefix = compressed.first_prefix, .record_count = static_cast<std::uint32_t>(count)},
                           std::exchange(page, {})});
  }
}

void RunMerger::take_records(Block& block, BlockPosition end, MergeSlice& slice) const {
  const std::size_t count = end.index - block.position.index;
  if (count == 0) return;
  if (block.encoding == BlockEncoding::kRaw) {
    slice.raw_ranges_.emplace_back(get_raw_record(block, block.position.index), get_raw_record(block, end.index));
  } else {
    slice.packed_ranges_.push_back({{context_.packing, block}, block.position, count});
  }
  slice.record_count_ += count;
  block.position = end;
}

// In a packed block, the gaps alone decide for all records whose prefix is not `bound_prefix`.
RunMerger::Search RunMerger::begin_search(const Cursor& cursor, std::uint64_t bound_prefix) const {
  Block& block = *cursor.block;
  const std::size_t pivot_index = cursor.pivot_end.index - 1;
  if (block.encoding == BlockEncoding::kRaw) return {&block, block.position, pivot_index - block.position.index};
  const PackedBlockView view(context_.packing, block);
  // The pivot is not below the bound, and so ends this loop.
  BlockPosition first = block.position;
  BlockPosition next = view.advance(first);
  for (; view.get_previous_prefix(next) < bound_prefix; next = view.advance(next)) first = next;
  Search search{.block = &block, .first = first, .tie_gap_sum = next.gap_sum};
  if (view.get_previous_prefix(cursor.pivot_end) == bound_prefix) {
    search.count = pivot_index - first.index;
  } else {
    for (; view.get_previous_prefix(next) == bound_prefix; next = view.advance(next)) ++search.count;
  }
  return search;
}

// Takes the records that precede their run's pivot and satisfy `is_taken`, which compares them with a bound that no
// pivot is below. The binary searches of all runs advance together, so that their cache misses overlap.
template <typename IsTaken>
void RunMerger::take_records_before_pivots(Uint128 bound_window, IsTaken is_taken, MergeSlice& slice) {
  const std::uint64_t bound_prefix = context_.packing.get_prefix(bound_window);
  searches_.clear();
  for (const Cursor& cursor : cursors_) {
    if (cursor.block == nullptr) continue;
    const Search search = begin_search(cursor, bound_prefix);
    if (search.count > 0) {
      searches_.push_back(search);
    } else {
      take_records(*search.block, search.first, slice);
    }
  }
  std::vector<std::byte> unpacked_record(context_.packing.is_enabled ? context_.layout.tagged_size : 0);
  for (std::size_t max_count = pivot_stride_ - 1; max_count > 0; max_count /= 2) {
    for (const Search& search : searches_) prefetch_record(*search.block, search.first.index + search.count / 2);
    for (Search& search : searches_) {
      if (search.count == 0) continue;
      const std::size_t half_count = search.count / 2;
      const std::size_t index = search.first.index + half_count;
      const bool is_raw = search.block->encoding == BlockEncoding::kRaw;
      if (!is_raw)
        context_.packing.unpack(
            PackedBlockView(context_.packing, *search.block).get_record(context_.packing, index, bound_prefix),
            unpacked_record.data());
      const bool is_record_taken = is_taken(is_raw ? get_raw_record(*search.block, index) : unpacked_record.data());
      search.first.index += static_cast<std::size_t>(is_record_taken) * (search.count - half_count);
      search.first.gap_sum = is_record_taken ? search.tie_gap_sum : search.first.gap_sum;
      search.count = half_count;
    }
  }
  for (const Search& search : searches_) take_records(*search.block, search.first, slice);
}

}  // namespace pipesort::sort
