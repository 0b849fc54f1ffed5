#pragma once

#include <vector>

#include "sort/runs/disk_run.h"
#include "sort/runs/merge_limit.h"

namespace pipesort::sort {

// Runs that are not empty. Not thread-safe.
struct RunSet {
  // Moves the runs of `other` that are not empty to the end of this set.
  void append(RunSet other);

  std::size_t count_decode_pages() const;
  std::size_t count_unread_pages() const;
  std::size_t count_prefetched_pages() const;
  // Returns the number of runs on disk that have no block in memory.
  std::size_t count_unloaded_runs() const;
  bool has_loaded_disk_runs() const { return count_unloaded_runs() < disk_runs.size(); }

  // These two remove at least `page_count` pages of the memory runs, unless there are fewer, or the total
  // decode_page_count of the result would exceed `max_decode_page_count`.

  // Takes whole runs, which leaves the key distribution of the newer runs intact.
  std::vector<MemoryRun> take_oldest_runs(std::size_t page_count, std::size_t max_decode_page_count);
  // Takes the blocks that a merge needs last.
  std::vector<MemoryRun> take_highest_blocks(std::size_t page_count, std::size_t max_decode_page_count);

  // Removes the runs on disk that have not been read yet and have no record below `limit`.
  RunSet take_runs_beyond(const MergeLimit& limit);

  // From oldest to newest.
  std::vector<MemoryRun> memory_runs;
  std::vector<DiskRun> disk_runs;
};

}  // namespace pipesort::sort
