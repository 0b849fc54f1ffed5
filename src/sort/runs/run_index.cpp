#include "sort/runs/run_index.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kMaxKeySize = 128;
constexpr std::size_t kMaxIndexBytes = 8 * kKiB;

struct Entry {
  std::uint32_t run_index = 0;
  std::uint32_t entry_index = 0;
};

std::vector<Entry> sort_entries(std::span<const RunIndex* const> indexes) {
  std::vector<Entry> entries;
  for (std::uint32_t run_index = 0; run_index < indexes.size(); ++run_index) {
    for (std::uint32_t index = 0; index < indexes[run_index]->get_entry_count(); ++index) {
      entries.push_back({run_index, index});
    }
  }
  std::ranges::sort(entries, [&](const Entry& left, const Entry& right) {
    const RunIndex& left_run = *indexes[left.run_index];
    const RunIndex& right_run = *indexes[right.run_index];
    const Bytes left_key = left_run.get_key(left.entry_index);
    const int order = std::memcmp(left_key.data(), right_run.get_key(right.entry_index).data(), left_key.size());
    if (order != 0) return order < 0;
    // Where truncated keys tie, assume that all runs are consumed at the same relative rate.
    return left.entry_index * right_run.get_entry_count() < right.entry_index * left_run.get_entry_count();
  });
  return entries;
}

}  // namespace

void RunIndex::add_block(const record::SortKeyFormat& format, const std::byte* first_record) {
  if (block_count_++ % stride_ != 0) return;
  key_size_ = std::min(format.get_sort_key_size(), kMaxKeySize);
  keys_.resize(keys_.size() + key_size_);
  format.encode(first_record, record::load_ordinal(first_record + format.get_record_size()), 0,
                MutableBytes(keys_).last(key_size_));
  if (keys_.size() + key_size_ <= kMaxIndexBytes) return;
  stride_ *= 2;
  for (std::size_t index = 1; index < get_entry_count(); ++index) {
    std::ranges::copy(get_key(2 * index), &keys_[index * key_size_]);
  }
  keys_.resize(get_entry_count() * key_size_);
}

BlockForecast::BlockForecast(std::span<const RunIndex* const> indexes) {
  for (const RunIndex* index : indexes) runs_.push_back({.stride = index->get_stride()});
  std::size_t rank = 0;
  for (const Entry& entry : sort_entries(indexes)) {
    RunRanks& run = runs_[entry.run_index];
    run.ranks.push_back(static_cast<float>(rank));
    rank += run.stride;
  }
  for (RunRanks& run : runs_) {
    const std::size_t count = run.ranks.size();
    run.ranks.push_back(count >= 2 ? 2 * run.ranks[count - 1] - run.ranks[count - 2] : static_cast<float>(rank));
  }
}

double BlockForecast::get_rank(std::size_t run_index, std::size_t block_index) const {
  const RunRanks& run = runs_[run_index];
  const std::size_t entry_index = block_index / run.stride;
  const double fraction = static_cast<double>(block_index % run.stride) / static_cast<double>(run.stride);
  // A sudden large step is a gap in the run's keys, at an unknown block. The blocks before it are needed early.
  const double rank = run.ranks[entry_index];
  const double previous_step = entry_index > 0 ? rank - run.ranks[entry_index - 1] : static_cast<double>(run.stride);
  return rank + fraction * std::min(run.ranks[entry_index + 1] - rank, previous_step);
}

}  // namespace pipesort::sort
