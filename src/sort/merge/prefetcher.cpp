#include "sort/merge/prefetcher.h"

#include <limits>

namespace pipesort::sort {
namespace {

// A factor of 2 would use all memory for blocks that have arrived, and leave none for reading ahead.
constexpr double kStaggerFactor = 1.9;
// With few runs, memory must also hold enough requests to keep every disk busy.
constexpr std::size_t kRequestsPerDisk = 4;
// With more merge threads, the checksums of the blocks would make the serial cutting of slices their limit.
constexpr std::size_t kMaxSelfVerifyingThreadCount = 2;

BlockForecast make_forecast(std::span<const DiskRun> runs) {
  std::vector<const RunIndex*> indexes;
  indexes.reserve(runs.size());
  for (const DiskRun& run : runs) indexes.push_back(&run.index);
  return BlockForecast(indexes);
}

}  // namespace

Prefetcher::Prefetcher(const SortContext& context, ScratchSpace& scratch, std::span<DiskRun> runs,
                       const PrefetchBudget& budget, std::stop_token stop)
    : context_(context),
      scratch_(scratch),
      runs_(runs),
      budget_(budget),
      stop_(std::move(stop)),
      forecast_(make_forecast(runs)),
      next_ranks_(runs.size()) {
  for (std::size_t index = 0; index < context.disks.get_disk_count(); ++index) {
    declared_reads_.push_back(context.disks.get_disk(index).declare_reads(0));
  }
  std::vector<std::size_t> new_run_indexes;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    for (const ScratchExtent& extent : runs[index].unread_extents) {
      declared_reads_[extent.disk_index].add(extent.page_count * context.layout.page_size);
    }
    held_page_count_ += runs[index].count_prefetched_pages();
    update_next_rank(index);
    if (runs[index].blocks.empty() && runs[index].reads.empty()) new_run_indexes.push_back(index);
  }
  submit_first_reads(new_run_indexes);
}

// The merge waits for all of these reads, even if it needs a run only much later. Their sizes stagger the refills,
// which few runs do not need.
void Prefetcher::submit_first_reads(std::span<const std::size_t> run_indexes) {
  if (run_indexes.empty()) return;
  const bool has_few_runs = runs_.size() <= kRequestsPerDisk * context_.disks.get_disk_count();
  const double first_rank = std::ranges::min(next_ranks_);
  const double rank_step = has_few_runs ? 0 : get_read_horizon() / static_cast<double>(run_indexes.size());
  for (std::size_t count = 1; count <= run_indexes.size(); ++count) {
    const std::size_t run_index = run_indexes[count - 1];
    const std::size_t spare_count = count_spare_pages();
    const std::size_t later_run_count = run_indexes.size() - count;
    submit_read(run_index,
                std::min(plan_read(run_index, first_rank + rank_step * static_cast<double>(count)),
                         subtract_saturating(spare_count, later_run_count)),
                /*is_urgent=*/true);
  }
}

void Prefetcher::submit_reads() {
  while (!runs_.empty()) {
    const auto run_index = static_cast<std::size_t>(std::ranges::min_element(next_ranks_) - next_ranks_.begin());
    if (runs_[run_index].unread_extents.empty()) return;
    const std::size_t page_count = plan_read(run_index, next_ranks_[run_index] + get_read_horizon());
    if (page_count > count_spare_pages()) return;
    // A limited budget cannot cover the wait behind queued writes.
    submit_read(run_index, page_count, /*is_urgent=*/budget_.max_page_count != SIZE_MAX);
  }
}

void Prefetcher::load_block(std::size_t run_index) {
  DiskRun& run = runs_[run_index];
  if (run.reads.empty()) {
    if (run.unread_extents.empty()) return;
    const std::size_t page_count = plan_read(run_index, next_ranks_[run_index] + get_read_horizon());
    // The merge stops until this read ends, so it must not wait behind reads for later keys.
    submit_read(run_index, std::min(page_count, count_spare_pages()), /*is_urgent=*/true);
  }
  wait_seconds_ += run.load_block(scratch_, stop_);
  --held_page_count_;
}

std::size_t Prefetcher::count_spare_pages() const {
  return std::min(subtract_saturating(context_.pool->get_free_count(), budget_.reserved_page_count),
                  subtract_saturating(budget_.max_page_count, held_page_count_));
}

// Returns the difference in rank between consecutive reads of a run. It grows as retained runs leave the pool.
double Prefetcher::get_read_horizon() const {
  const auto page_count = static_cast<double>(count_spare_pages() + held_page_count_);
  const auto run_count = static_cast<double>(runs_.size());
  const auto request_count = static_cast<double>(kRequestsPerDisk * context_.disks.get_disk_count());
  return kStaggerFactor * page_count * run_count / (run_count + request_count);
}

// Returns the size of a read that ends at `end_rank`, or at the end of the extent.
std::size_t Prefetcher::plan_read(std::size_t run_index, double end_rank) const {
  const DiskRun& run = runs_[run_index];
  // If runs cover disjoint key ranges, one run has all the blocks within the horizon.
  const std::size_t memory_limit = (count_spare_pages() + held_page_count_) / (context_.disks.get_disk_count() + 2);
  const std::size_t limit =
      std::min({run.unread_extents.front().page_count, context_.max_read_page_count, memory_limit});
  std::size_t page_count = 1;
  while (page_count < limit && forecast_.get_rank(run_index, run.next_block_index + page_count) < end_rank) {
    ++page_count;
  }
  return page_count;
}

// Reads at least one page. The reserve covers that page until the merge releases the run's previous one.
void Prefetcher::submit_read(std::size_t run_index, std::size_t page_count, bool is_urgent) {
  page_count = std::max<std::size_t>(page_count, 1);
  std::vector<Buffer> pages(page_count);
  for (Buffer& page : pages) page = context_.pool->acquire(stop_);
  held_page_count_ += page_count;

  DiskRun& run = runs_[run_index];
  ScratchExtent& unread = run.unread_extents.front();
  declared_reads_[unread.disk_index].subtract(page_count * context_.layout.page_size);
  const bool is_cut_limiting = context_.merge_thread_count > kMaxSelfVerifyingThreadCount;
  run.reads.push_back(scratch_.read({unread.disk_index, unread.first_page_index, page_count}, std::move(pages),
                                    is_urgent, is_cut_limiting ? VerifyingThread::kDisk : VerifyingThread::kConsumer));
  unread.first_page_index += page_count;
  unread.page_count -= page_count;
  if (unread.page_count == 0) run.unread_extents.pop_front();
  run.next_block_index += page_count;
  update_next_rank(run_index);
}

void Prefetcher::update_next_rank(std::size_t run_index) {
  const DiskRun& run = runs_[run_index];
  next_ranks_[run_index] = run.unread_extents.empty() ? std::numeric_limits<double>::infinity()
                                                      : forecast_.get_rank(run_index, run.next_block_index);
}

}  // namespace pipesort::sort
