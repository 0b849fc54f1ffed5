#include "sort/merge/run_set.h"

#include <queue>
#include <tuple>

#include "sort/merge/merge_plan.h"

namespace pipesort::sort {
namespace {

bool has_no_blocks(const MemoryRun& run) { return run.blocks.empty(); }

}  // namespace

void RunSet::append(RunSet other) {
  std::erase_if(other.memory_runs, has_no_blocks);
  std::erase_if(other.disk_runs, std::mem_fn(&DiskRun::is_empty));
  std::ranges::move(other.memory_runs, std::back_inserter(memory_runs));
  std::ranges::move(other.disk_runs, std::back_inserter(disk_runs));
}

std::size_t RunSet::count_decode_pages() const { return sum_decode_pages(memory_runs) + sum_decode_pages(disk_runs); }

std::size_t RunSet::count_unread_pages() const {
  std::size_t page_count = 0;
  for (const DiskRun& run : disk_runs) page_count += run.count_unread_pages();
  return page_count;
}

std::size_t RunSet::count_prefetched_pages() const {
  std::size_t page_count = 0;
  for (const DiskRun& run : disk_runs) page_count += run.count_prefetched_pages();
  return page_count;
}

std::size_t RunSet::count_unloaded_runs() const {
  return std::ranges::count_if(disk_runs, [](const DiskRun& run) { return run.blocks.empty() && run.reads.empty(); });
}

std::vector<MemoryRun> RunSet::take_oldest_runs(std::size_t page_count, std::size_t max_decode_page_count) {
  std::vector<MemoryRun> runs;
  for (MemoryRun& run : memory_runs) {
    if (page_count == 0 || run.decode_page_count > max_decode_page_count) break;
    page_count = subtract_saturating(page_count, run.blocks.size());
    max_decode_page_count -= run.decode_page_count;
    runs.push_back(std::move(run));
  }
  memory_runs.erase(memory_runs.begin(), memory_runs.begin() + std::ssize(runs));
  return runs;
}

std::vector<MemoryRun> RunSet::take_highest_blocks(std::size_t page_count, std::size_t max_decode_page_count) {
  // The prefix of a run's last block, its block count, and its index. Where prefixes tie, the runs shrink evenly.
  std::priority_queue<std::tuple<std::uint64_t, std::size_t, std::size_t>> candidates;
  const auto add_candidate = [&](std::size_t run_index) {
    const auto& blocks = memory_runs[run_index].blocks;
    if (!blocks.empty()) candidates.emplace(blocks.back().first_prefix, blocks.size(), run_index);
  };
  for (std::size_t run_index = 0; run_index < memory_runs.size(); ++run_index) add_candidate(run_index);
  std::vector<MemoryRun> tails(memory_runs.size());
  while (page_count > 0 && !candidates.empty()) {
    const std::size_t run_index = std::get<2>(candidates.top());
    candidates.pop();
    MemoryRun& run = memory_runs[run_index];
    MemoryRun& tail = tails[run_index];
    if (tail.blocks.empty()) {
      if (run.decode_page_count > max_decode_page_count) continue;
      tail.decode_page_count = run.decode_page_count;
      max_decode_page_count -= run.decode_page_count;
    }
    tail.blocks.push_front(std::move(run.blocks.back()));
    run.blocks.pop_back();
    --page_count;
    add_candidate(run_index);
  }
  std::erase_if(memory_runs, has_no_blocks);
  std::erase_if(tails, has_no_blocks);
  return tails;
}

RunSet RunSet::take_runs_beyond(const MergeLimit& limit) {
  RunSet later_runs;
  for (DiskRun& run : std::exchange(disk_runs, {})) {
    const bool is_needed = run.next_block_index > 0 || limit.is_above(run.index.get_key(0));
    (is_needed ? disk_runs : later_runs.disk_runs).push_back(std::move(run));
  }
  return later_runs;
}

}  // namespace pipesort::sort
