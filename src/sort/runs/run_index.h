#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "record/sort_key.h"

namespace pipesort::sort {

// The first sort keys of evenly spaced blocks of a run. The spacing doubles whenever the index outgrows a fixed size,
// and long keys are truncated. Only prefetching uses it, so its precision affects speed alone.
class RunIndex {
 public:
  void add_block(const record::SortKeyFormat& format, const std::byte* first_record);

  std::size_t get_block_count() const { return block_count_; }
  // Entry i describes block i * get_stride().
  std::size_t get_stride() const { return stride_; }
  std::size_t get_entry_count() const { return divide_rounding_up(block_count_, stride_); }
  Bytes get_key(std::size_t entry_index) const { return Bytes(keys_).subspan(entry_index * key_size_, key_size_); }

 private:
  std::size_t key_size_ = 0;
  std::size_t stride_ = 4;
  std::size_t block_count_ = 0;
  std::vector<std::byte> keys_;
};

// Predicts when a merge needs each block of its runs. A block's rank is the number of blocks needed before it.
class BlockForecast {
 public:
  explicit BlockForecast(std::span<const RunIndex* const> indexes);

  // Nondecreasing in `block_index`.
  double get_rank(std::size_t run_index, std::size_t block_index) const;

 private:
  struct RunRanks {
    std::size_t stride = 0;
    // One for each index entry, and one for the end of the run.
    std::vector<float> ranks;
  };
  std::vector<RunRanks> runs_;
};

}  // namespace pipesort::sort
