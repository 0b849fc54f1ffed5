#include "sort/merge/prefetcher.h"

#include <limits>

namespace pipesort::sort {
namespace {

// A factor of 2 would use all memory for blocks that have arrived, and leave none for reading ahead.
constexpr double kStaggerFactor = 1.9;
// With few runs, memory must also hold enough requests to keep every disk busy.
constexpr std::size_t kRequestsPerDisk = 4;

BlockForecast make_forecast(const std::vector<DiskRun>& runs) {
  std::vector<const RunIndex*> indexes;
  indexes.reserve(runs.size());
  for (const DiskRun& run : runs) indexes.push_back(&run.index);
  return BlockForecast(indexes);
}

}  // namespace

Prefetcher::Prefetcher(const SortContext& context, ScratchSpace& scratch, std::vector<DiskRun> runs,
                       std::size_t reserved_page_count, std::stop_token stop)
    : context_(context),
      scratch_(scratch),
      reserved_page_count_(reserved_page_count),
      stop_(std::move(stop)),
      forecast_(make_forecast(runs)) {
  for (std::size_t index = 0; index < context.disks.get_disk_count(); ++index) {
    declared_reads_.push_back(context.disks.get_disk(index).declare_reads(0));
  }
  for (DiskRun& run : runs) {
    for (const ScratchExtent& extent : run.extents) {
      declared_reads_[extent.disk_index].add(extent.page_count * context.layout.page_size);
    }
    streams_.push_back({.unread_extents = std::move(run.extents)});
  }
  const double horizon = get_read_horizon();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const double end_rank = horizon * static_cast<double>(index + 1) / static_cast<double>(streams_.size());
    const std::size_t spare_count = count_spare_pages();
    const std::size_t later_run_count = streams_.size() - index - 1;
    submit_read(index, std::min(plan_read(index, end_rank), spare_count - std::min(spare_count, later_run_count)));
  }
}

void Prefetcher::submit_reads() {
  while (!streams_.empty()) {
    const auto stream = std::ranges::min_element(streams_, {}, &Stream::next_rank);
    if (stream->unread_extents.empty()) return;
    const auto run_index = static_cast<std::size_t>(stream - streams_.begin());
    const std::size_t page_count = plan_read(run_index, stream->next_rank + get_read_horizon());
    if (page_count > count_spare_pages()) return;
    submit_read(run_index, page_count);
  }
}

std::optional<Block> Prefetcher::take_block(std::size_t run_index) {
  Stream& stream = streams_[run_index];
  if (stream.reads.empty()) {
    if (stream.unread_extents.empty()) return std::nullopt;
    const std::size_t page_count = plan_read(run_index, stream.next_rank + get_read_horizon());
    // The merge stops until this read ends, so it must not wait behind reads for later keys.
    submit_read(run_index, std::min(page_count, count_spare_pages()), /*is_urgent=*/true);
  }
  const PendingScratchRead& read = stream.reads.front();
  if (stream.taken_count == 0) {
    const Stopwatch stopwatch;
    read.completion.wait(stop_);
    wait_seconds_ += stopwatch.get_seconds();
    scratch_.release(read.extent);
  }
  Block block = scratch_.take_block(read, stream.taken_count++);
  --held_page_count_;
  if (stream.taken_count == read.extent.page_count) {
    stream.reads.pop_front();
    stream.taken_count = 0;
  }
  return block;
}

std::size_t Prefetcher::count_spare_pages() const {
  const std::size_t free_count = context_.pool->get_free_count();
  return free_count - std::min(free_count, reserved_page_count_);
}

// Returns the difference in rank between consecutive reads of a run. It grows as retained runs leave the pool.
double Prefetcher::get_read_horizon() const {
  const auto page_count = static_cast<double>(count_spare_pages() + held_page_count_);
  const auto run_count = static_cast<double>(streams_.size());
  const auto request_count = static_cast<double>(kRequestsPerDisk * context_.disks.get_disk_count());
  return kStaggerFactor * page_count * run_count / (run_count + request_count);
}

// Returns the size of a read that ends at `end_rank`, or at the end of the extent.
std::size_t Prefetcher::plan_read(std::size_t run_index, double end_rank) const {
  const Stream& stream = streams_[run_index];
  const std::size_t extent_page_count = stream.unread_extents.front().page_count;
  // If runs cover disjoint key ranges, one run has all the blocks within the horizon.
  const std::size_t memory_limit = (count_spare_pages() + held_page_count_) / (context_.disks.get_disk_count() + 2);
  const std::size_t limit = std::min({extent_page_count, context_.max_read_page_count, memory_limit});
  std::size_t page_count = 1;
  while (page_count < limit && forecast_.get_rank(run_index, stream.next_block_index + page_count) < end_rank) {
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

  Stream& stream = streams_[run_index];
  ScratchExtent& unread = stream.unread_extents.front();
  declared_reads_[unread.disk_index].subtract(page_count * context_.layout.page_size);
  stream.reads.push_back(
      scratch_.read({unread.disk_index, unread.first_page_index, page_count}, std::move(pages), is_urgent));
  unread.first_page_index += page_count;
  unread.page_count -= page_count;
  if (unread.page_count == 0) stream.unread_extents.pop_front();
  stream.next_block_index += page_count;
  stream.next_rank = stream.unread_extents.empty() ? std::numeric_limits<double>::infinity()
                                                   : forecast_.get_rank(run_index, stream.next_block_index);
}

}  // namespace pipesort::sort
