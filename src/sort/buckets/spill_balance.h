#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

namespace pipesort::sort {

// Counts the pages of a bucket store by step and disk. A step of a merge waits for the disk that has the most of it, on
// any holder, so each disk should have the same part of every step. Not thread-safe.
class SpillBalance {
 public:
  SpillBalance(std::size_t step_count, std::size_t disk_count)
      : stored_(step_count), spilled_by_disk_(disk_count, PageCounts(step_count)) {}

  void add_stored_pages(std::size_t step, std::size_t page_count) { stored_.add_pages(step, page_count); }
  void add_spilled_pages(std::size_t step, std::size_t disk_index, std::size_t page_count) {
    spilled_by_disk_[disk_index].add_pages(step, page_count);
  }

  // Returns the one of `steps`, which is not empty, of which the disk lacks the most for its mean part.
  std::size_t choose_step(std::span<const std::size_t> steps, std::size_t disk_index) const {
    const PageCounts& spilled = spilled_by_disk_[disk_index];
    const double mean_fraction = (spilled.total + 1) / (stored_.total + 1);
    return std::ranges::max(
        steps, {}, [&](std::size_t step) { return mean_fraction * stored_.by_step[step] - spilled.by_step[step]; });
  }

 private:
  struct PageCounts {
    explicit PageCounts(std::size_t step_count) : by_step(step_count) {}

    void add_pages(std::size_t step, std::size_t page_count) {
      by_step[step] += static_cast<double>(page_count);
      total += static_cast<double>(page_count);
    }

    std::vector<double> by_step;
    double total = 0;
  };

  PageCounts stored_;
  std::vector<PageCounts> spilled_by_disk_;
};

}  // namespace pipesort::sort
