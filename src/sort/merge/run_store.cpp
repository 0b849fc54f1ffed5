#include "sort/merge/run_store.h"

#include "sort/merge/batch_sorter.h"
#include "sort/merge/parallel_merge.h"
#include "util/wait.h"

namespace pipesort::sort {
namespace {

pb::StageTime make_stage_time(const std::string& stage, double busy_seconds) {
  pb::StageTime time;
  time.set_stage(stage);
  time.set_busy_seconds(busy_seconds);
  return time;
}

}  // namespace

std::size_t get_min_run_store_bytes(const record::SortKeyFormat& format) {
  return kMinPageCount * choose_page_layout(format.get_tagged_size(), 0).page_size;
}

std::size_t get_sort_heap_bytes(const record::SortKeyFormat& format, std::size_t batch_bytes) {
  // The records of a block, their transposed form and their compressed form; or the copy of a record that ends a slice.
  const std::size_t page_size = choose_page_layout(format.get_tagged_size(), 100 * batch_bytes).page_size;
  const std::size_t block_bytes = page_size <= kMaxCompressedPageSize ? 3 * kMaxBlockExpansion * page_size : page_size;
  return batch_bytes / format.get_tagged_size() * RecordSorter::kHeapBytesPerRecord + block_bytes;
}

std::uint64_t estimate_record_capacity(const record::SortKeyFormat& format, const RunStoreSettings& settings) {
  const PageLayout layout = choose_page_layout(format.get_tagged_size(), settings.memory_bytes);
  const std::size_t reserved_bytes =
      std::min(settings.spill_request_bytes + settings.batch_bytes, settings.memory_bytes / 4);
  return (settings.memory_bytes - reserved_bytes) / layout.page_size * layout.records_per_page;
}

class RunStore::Implementation {
 public:
  Implementation(const record::SortKeyFormat& format, std::shared_ptr<MemoryArena> arena, io::DiskSet& disks,
                 const RunStoreSettings& settings, const std::stop_token& stop)
      : context_(format, std::move(arena), disks, settings, stop),
        merge_thread_count_(settings.merge_thread_count),
        record_capacity_(sort::estimate_record_capacity(format, settings)),
        spiller_(context_) {}

  void raise_limit(std::string sort_key) {
    MergeLimit limit(context_.format, std::move(sort_key));
    const std::lock_guard lock(mutex_);
    if (!has_input_ended_ && limit.is_above(limit_)) limit_ = std::move(limit);
  }

  void end_input(bool is_complete) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(has_input_ended_, true) && is_complete) limit_ = MergeLimit::make_infinite(context_.format);
    input_changed_.notify_all();
  }

  void set_expected_record_count(std::uint64_t record_count) { spiller_.set_expected_record_count(record_count); }
  std::uint64_t estimate_record_capacity() const { return record_capacity_; }
  std::uint64_t get_progress_bytes() {
    return spiller_.get_scratch_space().get_written_page_count() * context_.layout.page_size;
  }

  void add_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
    const Stopwatch stopwatch;
    std::unique_lock lock(mutex_);
    if (has_input_ended_) return;
    const MergeLimit limit = limit_;
    ++active_batch_count_;
    lock.unlock();
    std::unique_ptr<BatchSorter> sorter = take_idle_sorter();
    const BatchReport report = sorter->sort_batch(pages, limit, stop);
    lock.lock();
    --active_batch_count_;
    input_changed_.notify_all();
    idle_sorters_.push_back(std::move(sorter));
    batch_totals_.duplicate_record_count += report.duplicate_record_count;
    batch_totals_.memory_wait_seconds += report.memory_wait_seconds;
    batch_seconds_ += stopwatch.get_seconds();
  }

  void add_memory(std::size_t bytes, const std::stop_token& stop) {
    spiller_.add_pages(bytes / context_.layout.page_size, stop);
  }

  MergeResult merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                    std::vector<RunSource*> sources) {
    add_memory(extra_memory_bytes, stop);
    const Stopwatch stopwatch;
    std::unique_lock lock(mutex_);
    wait_until(input_changed_, lock, stop, [&] { return has_input_ended_ && active_batch_count_ == 0; });
    const double limit_wait_seconds = stopwatch.get_seconds();
    idle_sorters_.clear();
    lock.unlock();
    RunSet runs = spiller_.finish(stop);
    context_.pool->grow(sources.size(), stop);
    runs.sources = std::move(sources);
    const MergeReport report = merge_in_parallel(context_, spiller_.get_scratch_space(), std::move(runs), limit_, sink,
                                                 merge_thread_count_, stop);
    const SpillStatistics& spill = spiller_.get_statistics();
    return {.output = report.output,
            .duplicate_record_count =
                batch_totals_.duplicate_record_count + spill.duplicate_record_count + report.duplicate_record_count,
            .limit_wait_seconds = limit_wait_seconds,
            .run_count = spill.run_count,
            .spilled_bytes = spiller_.get_scratch_space().get_written_page_count() * context_.layout.page_size,
            .stage_times = make_stage_times(report)};
  }

 private:
  std::unique_ptr<BatchSorter> take_idle_sorter() {
    const std::lock_guard lock(mutex_);
    if (idle_sorters_.empty()) return std::make_unique<BatchSorter>(context_, spiller_);
    std::unique_ptr<BatchSorter> sorter = std::move(idle_sorters_.back());
    idle_sorters_.pop_back();
    return sorter;
  }

  std::vector<pb::StageTime> make_stage_times(const MergeReport& report) const {
    pb::StageTime sort = make_stage_time("sort", batch_seconds_ - batch_totals_.memory_wait_seconds);
    sort.set_memory_wait_seconds(batch_totals_.memory_wait_seconds);
    pb::StageTime merge = make_stage_time("merge", report.merge_seconds);
    merge.set_input_wait_seconds(report.read_wait_seconds);
    merge.set_output_wait_seconds(report.sink_wait_seconds);
    return {sort, make_stage_time("spill", spiller_.get_statistics().busy_seconds), merge,
            make_stage_time("check", report.check_seconds)};
  }

  const SortContext context_;
  const std::size_t merge_thread_count_;
  const std::uint64_t record_capacity_;
  Spiller spiller_;
  std::mutex mutex_;
  std::condition_variable_any input_changed_;
  MergeLimit limit_{context_.format, {}};
  bool has_input_ended_ = false;
  std::size_t active_batch_count_ = 0;
  // Sorters keep their heap memory and compression statistics from batch to batch.
  std::vector<std::unique_ptr<BatchSorter>> idle_sorters_;
  BatchReport batch_totals_;
  double batch_seconds_ = 0;
};

RunStore::RunStore(const record::SortKeyFormat& format, std::shared_ptr<MemoryArena> arena, io::DiskSet& disks,
                   const RunStoreSettings& settings, const std::stop_token& stop)
    : implementation_(std::make_unique<Implementation>(format, std::move(arena), disks, settings, stop)) {}

RunStore::~RunStore() = default;

void RunStore::add_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
  implementation_->add_batch(pages, stop);
}

void RunStore::add_memory(std::size_t bytes, const std::stop_token& stop) { implementation_->add_memory(bytes, stop); }

MergeResult RunStore::merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop,
                            std::vector<RunSource*> sources) {
  finish_input();
  return implementation_->merge(sink, extra_memory_bytes, stop, std::move(sources));
}

MergeResult RunStore::merge(OutputSink& sink, std::size_t extra_memory_bytes, const std::stop_token& stop) {
  return implementation_->merge(sink, extra_memory_bytes, stop, {});
}

void RunStore::set_expected_record_count(std::uint64_t record_count) {
  implementation_->set_expected_record_count(record_count);
}

void RunStore::raise_merge_limit(std::string sort_key) { implementation_->raise_limit(std::move(sort_key)); }

void RunStore::finish_input() { implementation_->end_input(/*is_complete=*/true); }

void RunStore::abandon_input() { implementation_->end_input(/*is_complete=*/false); }

std::uint64_t RunStore::estimate_record_capacity() const { return implementation_->estimate_record_capacity(); }

std::uint64_t RunStore::get_progress_bytes() const { return implementation_->get_progress_bytes(); }

}  // namespace pipesort::sort
