#include "sort/merge/merge_plan.h"

#include <cmath>
#include <numbers>

namespace pipesort::sort {

std::size_t get_max_fan_in(const StoreGeometry& geometry, std::size_t pool_page_count) {
  const bool may_compress = geometry.compression != CompressionMode::kOff;
  const std::size_t page_count = pool_page_count - geometry.get_spill_reserve(may_compress ? 1 : 0);
  // One page that is being merged and one that is being read, and space to decompress the first.
  const double min_pages_per_run = may_compress ? kMaxBlockExpansion + 1 : 2;
  // A read has 2 * page_count / fan_in pages. Below half a seek per read, another pass (two transfers) is faster.
  const double pages_per_run = std::max(min_pages_per_run, geometry.seek_page_count / 4);
  return std::max<std::size_t>(2, static_cast<std::size_t>(static_cast<double>(page_count) / pages_per_run));
}

std::size_t choose_prefetch_page_count(const StoreGeometry& geometry, std::size_t run_count, std::uint64_t page_count) {
  // Even without a seek, a request costs as much as the transfer of about one page.
  const double request_cost = std::max(geometry.seek_page_count, 1.0);
  // Minimizes 2 * p + page_count * request_cost / read size, where a read has 2 * p / run_count pages.
  const double optimum = std::sqrt(static_cast<double>(page_count * run_count) * request_cost / 4);
  return std::min<std::size_t>(std::max(static_cast<std::size_t>(optimum), run_count), page_count);
}

std::uint64_t estimate_record_capacity(const StoreGeometry& geometry, const RunDensity& density) {
  const auto batch_record_count = static_cast<double>(geometry.batch_record_count);
  const double full_page_count = batch_record_count / density.block_record_count;
  const std::size_t reserve =
      geometry.get_spill_reserve(static_cast<std::size_t>(std::ceil(density.decode_page_count)));
  // A batch first takes the pages that it would fill as raw blocks.
  double page_count = static_cast<double>(geometry.page_count - reserve) -
                      (static_cast<double>(geometry.batch_page_count) - full_page_count);
  // The last page of a run is half empty.
  const double batch_count = page_count / (full_page_count + 0.5 + density.decode_page_count);
  const double range_batch_count = static_cast<double>(geometry.expected_record_count) / batch_record_count;
  if (range_batch_count <= batch_count) return static_cast<std::uint64_t>(batch_count * batch_record_count);

  // Every run that is not spilled lasts until the end of the range, and its first page is half consumed. The pages
  // for decompression stay reserved while about half of them are in use.
  const double run_count = std::min(range_batch_count, std::numbers::e * batch_count);
  page_count -= run_count * (1 + 1.5 * density.decode_page_count);
  const double spilled_batch_count = range_batch_count - run_count;
  const auto disk_run_count = static_cast<std::size_t>(std::ceil(spilled_batch_count / batch_count));
  page_count -= static_cast<double>(disk_run_count) * (1 + 1.5 * density.decode_page_count) +
                static_cast<double>(choose_prefetch_page_count(
                    geometry, disk_run_count, static_cast<std::uint64_t>(spilled_batch_count * full_page_count)));
  return static_cast<std::uint64_t>(std::max(page_count, 0.0) * density.block_record_count);
}

}  // namespace pipesort::sort
