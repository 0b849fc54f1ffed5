#include "sort/merge/run_store.h"

#include "sort/merge/batch_sorter.h"
#include "sort/merge/parallel_merge.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/parallel.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kDistributedBatchBytes = 2 * kMiB;

pb::StageTime make_stage_time(const std::string& stage, double busy_seconds) {
  pb::StageTime time;
  time.set_stage(stage);
  time.set_busy_seconds(busy_seconds);
  return time;
}

// Returns the heap for the records of a block, their two transposed forms, their compressed form, the state of zstd,
// and the prefixes and ordinals of a packed block; or for the copy of a record that ends a slice.
std::size_t get_block_heap_bytes(const record::SortKeyFormat& format, std::size_t batch_bytes,
                                 CompressionMode compression) {
  const std::size_t page_size = choose_page_layout(format.get_tagged_size(), 100 * batch_bytes).page_size;
  if (page_size > kMaxCompressedPageSize) return page_size;
  const std::size_t codec_bytes = compression == CompressionMode::kOff ? 0 : 6 * page_size;
  return kMaxBlockExpansion * (codec_bytes + page_size / format.get_tagged_size() * 2 * sizeof(std::uint64_t));
}

}  // namespace

std::size_t get_sort_heap_bytes(const record::SortKeyFormat& format, std::size_t batch_bytes,
                                CompressionMode compression) {
  return batch_bytes / format.get_tagged_size() * RecordSorter::kHeapBytesPerRecord +
         get_block_heap_bytes(format, batch_bytes, compression);
}

std::size_t get_merge_heap_bytes(const record::SortKeyFormat& format, const RunStoreSettings& settings) {
  // A slice has up to two ranges of each run.
  const std::size_t range_count = 2 * estimate_merge_run_count(settings.memory_bytes, settings.batch_bytes);
  const std::size_t record_count = choose_max_slice_record_count(format, settings);
  return settings.merge_thread_count *
             (record_count * RecordSorter::kHeapBytesPerRecord + range_count * sizeof(PackedRange)) +
         get_max_spill_thread_count(settings.merge_thread_count) *
             get_block_heap_bytes(format, settings.batch_bytes, settings.compression);
}

std::uint64_t estimate_record_capacity(const record::SortKeyFormat& format, const RunStoreSettings& settings) {
  const StoreGeometry geometry(format, settings);
  return estimate_record_capacity(geometry, {geometry.expected_block_record_count});
}

class RunStore::Implementation {
 public:
  Implementation(const record::SortKeyFormat& format, const std::shared_ptr<MemoryArena>& arena, io::DiskSet& disks,
                 const RunStoreSettings& settings, const std::stop_token& stop)
      : context_(format, arena, disks, settings, stop),
        batch_bytes_(settings.batch_bytes),
        buckets_(context_, settings.may_use_buckets),
        spiller_(context_),
        limit_(context_.format, std::bind_front(&Spiller::report_merge_waiting, &spiller_)) {}

  void add_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
    for (const Bytes page : pages) {
      if (page.size() % context_.layout.tagged_size == 0) continue;
      throw InvalidInputError("batch page size={} is not a multiple of tagged_size={}", page.size(),
                              context_.layout.tagged_size);
    }
    const Stopwatch stopwatch;
    // Only the sorter checks the records against the limit.
    if (limit_.get().is_above(MergeLimit(context_.format, {})) || !buckets_.try_add_batch(pages, stop)) {
      drain_buckets(stop);
      sort_batch(pages, BatchOrigin::kInput, stop);
    }
    const MutexLock lock(mutex_);
    batch_seconds_ += stopwatch.get_seconds();
  }

  bool try_add_to_buckets(Bytes page) { return buckets_.try_add_page(page); }

  std::size_t get_preferred_batch_bytes() const {
    return buckets_.is_distributing() ? std::min(batch_bytes_, kDistributedBatchBytes) : batch_bytes_;
  }

  void set_expected_record_count(std::uint64_t record_count, std::uint64_t early_spill_record_count) {
    spiller_.set_expected_record_count(record_count, early_spill_record_count);
  }

  void raise_merge_limit(std::string sort_key) { limit_.raise({context_.format, std::move(sort_key)}); }

  void finish_input() {
    limit_.raise(MergeLimit::make_infinite(context_.format));
    spiller_.close_input();
  }

  void abandon_input() {
    limit_.make_final();
    spiller_.close_input();
  }

  void interrupt_merge() {
    abandon_input();
    interruption_.request_stop();
  }

  MergeResult merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                    const MergeOptions& options) try {
    context_.pool->grow(extra_memory_bytes / context_.layout.page_size, stop);
    ParallelMerge merge(context_, spiller_, sink, interruption_.get_token(), [&](const io::DiskFailedError& error) {
      options.on_disk_failure(error);
      interrupt_merge();
    });
    MergeResult result = merge_ranges(merge, options, stop);
    const SpillStatistics spill = spiller_.finish();
    const MutexLock lock(mutex_);
    result.run_count = spill.run_count;
    result.spilled_bytes = get_progress_bytes();
    result.stage_times = make_stage_times(spill, merge.get_report());
    return result;
  } catch (...) {
    spiller_.report_merge_error(std::current_exception());
    throw;
  }

  std::uint64_t estimate_record_capacity() const {
    return sort::estimate_record_capacity(context_, spiller_.measure_density());
  }

  std::uint64_t get_run_bytes(std::size_t disk_index) {
    return spiller_.get_scratch_space().get_stored_bytes(disk_index);
  }

  std::uint64_t get_progress_bytes() {
    return spiller_.get_scratch_space().get_written_page_count() * context_.layout.page_size;
  }

 private:
  MergeResult merge_ranges(ParallelMerge& merge, const MergeOptions& options, const std::stop_token& stop) {
    MergeResult result;
    MergeLimit reached(context_.format, {});
    for (const pb::KeyRange& range : options.ranges) {
      const MergeLimit end = &range == &options.ranges.back() ? MergeLimit::make_infinite(context_.format)
                                                              : MergeLimit(context_.format, range.upper());
      merge.start_range({options.unique, range, options.aggregation});
      while (end.is_above(reached) && !interruption_.stop_requested()) {
        const std::optional<MergeLimit> limit = limit_.wait_until_above(reached, stop);
        if (!limit) break;
        reached = merge_below(merge, limit->is_above(end) ? end : *limit, stop).value_or(reached);
      }
      result.outputs.push_back(merge.finish_range(reached, stop));
      if (end.is_above(reached)) break;
    }
    if (!reached.is_infinite()) result.cut = reached.get_sort_key();
    return result;
  }

  std::optional<MergeLimit> merge_below(ParallelMerge& merge, const MergeLimit& limit, const std::stop_token& stop) {
    if (limit.is_infinite() && buckets_.try_seal(stop)) return merge.merge_buckets(buckets_, stop);
    run_in_parallel(
        buckets_.get_lane_count(), context_.thread_count,
        [this](std::size_t /*index*/, const std::stop_token& thread_stop) { drain_buckets(thread_stop); }, stop);
    // Buckets without a lane must be closed too.
    drain_buckets(stop);
    return merge.merge_below(limit, stop);
  }

  void drain_buckets(const std::stop_token& stop) {
    buckets_.drain([&](std::span<const Bytes> pages) { sort_batch(pages, BatchOrigin::kBuckets, stop); }, stop);
  }

  void sort_batch(std::span<const Bytes> pages, BatchOrigin origin, const std::stop_token& stop) {
    std::unique_ptr<BatchSorter> sorter = take_idle_sorter();
    const BatchReport report = sorter->sort_batch(pages, origin, stop);
    const MutexLock lock(mutex_);
    idle_sorters_.push_back(std::move(sorter));
    batch_totals_.memory_wait_seconds += report.memory_wait_seconds;
  }

  std::unique_ptr<BatchSorter> take_idle_sorter() {
    const MutexLock lock(mutex_);
    if (idle_sorters_.empty()) return std::make_unique<BatchSorter>(context_, spiller_, limit_);
    std::unique_ptr<BatchSorter> sorter = std::move(idle_sorters_.back());
    idle_sorters_.pop_back();
    return sorter;
  }

  std::vector<pb::StageTime> make_stage_times(const SpillStatistics& spill, const MergeReport& report) const
      REQUIRES(mutex_) {
    pb::StageTime sort = make_stage_time("sort", batch_seconds_ - batch_totals_.memory_wait_seconds);
    sort.set_memory_wait_seconds(batch_totals_.memory_wait_seconds);
    pb::StageTime merge = make_stage_time("merge", report.merge_seconds);
    merge.set_input_wait_seconds(report.read_wait_seconds);
    merge.set_output_wait_seconds(report.sink_wait_seconds);
    return {sort, make_stage_time("spill", spill.busy_seconds), merge, make_stage_time("check", report.check_seconds)};
  }

  const SortContext context_;
  const std::size_t batch_bytes_;
  ResidentBuckets buckets_;
  Spiller spiller_;
  SharedMergeLimit limit_;
  std::stop_source interruption_;
  Mutex mutex_;
  // Sorters keep their heap memory and compression statistics from batch to batch.
  std::vector<std::unique_ptr<BatchSorter>> idle_sorters_ GUARDED_BY(mutex_);
  BatchReport batch_totals_ GUARDED_BY(mutex_);
  double batch_seconds_ GUARDED_BY(mutex_) = 0;
};

RunStore::RunStore(const record::SortKeyFormat& format, const std::shared_ptr<MemoryArena>& arena, io::DiskSet& disks,
                   const RunStoreSettings& settings, const std::stop_token& stop)
    : implementation_(std::make_unique<Implementation>(format, arena, disks, settings, stop)) {}

RunStore::~RunStore() = default;

void RunStore::add_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
  implementation_->add_batch(pages, stop);
}

bool RunStore::try_add_to_buckets(Bytes page) { return implementation_->try_add_to_buckets(page); }

std::size_t RunStore::get_preferred_batch_bytes() const { return implementation_->get_preferred_batch_bytes(); }

MergeResult RunStore::merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                            const MergeOptions& options) {
  return implementation_->merge(sink, extra_memory_bytes, stop, options);
}

void RunStore::set_expected_record_count(std::uint64_t record_count, std::uint64_t early_spill_record_count) {
  implementation_->set_expected_record_count(record_count, early_spill_record_count);
}

void RunStore::raise_merge_limit(std::string sort_key) { implementation_->raise_merge_limit(std::move(sort_key)); }

void RunStore::finish_input() { implementation_->finish_input(); }

void RunStore::abandon_input() { implementation_->abandon_input(); }

void RunStore::interrupt_merge() { implementation_->interrupt_merge(); }

std::uint64_t RunStore::estimate_record_capacity() const { return implementation_->estimate_record_capacity(); }

std::uint64_t RunStore::get_progress_bytes() const { return implementation_->get_progress_bytes(); }

std::uint64_t RunStore::get_run_bytes(std::size_t disk_index) const {
  return implementation_->get_run_bytes(disk_index);
}

}  // namespace pipesort::sort
