#include "sort/runs/disk_run.h"

#include "util/concurrency/blocked_time.h"

namespace pipesort::sort {

std::size_t DiskRun::count_prefetched_pages() const {
  std::size_t page_count = 0;
  for (const PendingScratchRead& read : reads) page_count += read.extent.page_count;
  return page_count - loaded_count;
}

double DiskRun::load_block(ScratchSpace& scratch, const std::stop_token& stop) {
  const PendingScratchRead& read = reads.front();
  double wait_seconds = 0;
  if (loaded_count == 0) {
    const Stopwatch stopwatch;
    std::optional<ScopedBlock> block;
    if (!read.completion.is_ready()) block.emplace(Blocker::kRuns);
    read.completion.wait(stop);
    wait_seconds = stopwatch.get_seconds();
    scratch.release(read.extent);
  }
  blocks.push_back(scratch.take_block(read, loaded_count++));
  if (loaded_count == read.extent.page_count) {
    reads.pop_front();
    loaded_count = 0;
  }
  return wait_seconds;
}

}  // namespace pipesort::sort
