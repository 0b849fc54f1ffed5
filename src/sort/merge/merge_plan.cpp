#include "sort/merge/merge_plan.h"

#include <cmath>

namespace pipesort::sort {
namespace {

// One page that is being merged and one that is being read, and room to decompress the first.
std::size_t get_min_pages_per_run(const SortContext& context) {
  return context.compression == CompressionMode::kOff ? 2 : kMaxBlockExpansion + 1;
}

}  // namespace

std::size_t get_max_fan_in(const SortContext& context) {
  const std::size_t page_count = context.pool->get_buffer_count() - context.get_spill_reserve();
  // A read has 2 * page_count / fan_in pages. Another pass costs two transfers, so it pays below half a seek per read.
  const double pages_per_run =
      std::max(static_cast<double>(get_min_pages_per_run(context)), context.seek_page_count / 4);
  return std::max<std::size_t>(2, static_cast<std::size_t>(static_cast<double>(page_count) / pages_per_run));
}

std::size_t choose_prefetch_page_count(const SortContext& context, std::size_t run_count, std::uint64_t page_count) {
  // Minimizes 2 * p + page_count * seek_page_count / read size, where a read has 2 * p / run_count pages.
  const double optimum = std::sqrt(static_cast<double>(page_count * run_count) * context.seek_page_count / 4);
  return std::max(static_cast<std::size_t>(optimum), run_count * get_min_pages_per_run(context));
}

}  // namespace pipesort::sort
