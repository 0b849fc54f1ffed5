#include "plan/deferral_settings.h"

#include <algorithm>
#include <cmath>

#include "exchange/page_batcher.h"
#include "sort/merge/run_store.h"
#include "sort/runs/block.h"
#include "sort/runs/record_sorter.h"

namespace pipesort::plan {
namespace {

// If memory allows, a piece amortizes its call, and takes several times as long to transfer as to seek.
constexpr double kMinPieceBytes = 256 * kKiB;
constexpr double kEfficientPieceBytes = kMiB;
constexpr double kPieceBytesPerSeekByte = 4;
// Memory is sized for deferring this part of the input. More would only move the bottleneck into the merge.
constexpr double kDeferredFraction = 0.7;
constexpr std::size_t kRunMemoryPerDeferralByte = 3;
constexpr double kMaxStoreFraction = 0.15;
// With fewer runs for each sender, or with shorter ones, too little can be deferred.
constexpr std::size_t kMinRunsPerSender = 2;
constexpr std::size_t kMinPiecesPerRun = 2;
constexpr double kMinGainFraction = 0.1;
constexpr double kMinGainSeconds = 3;

std::size_t choose_piece_bytes(const pb::NodeHardware& hardware, double affordable_bytes, std::size_t tagged_size) {
  double efficient_bytes = kEfficientPieceBytes;
  for (const pb::DiskRates& disk : hardware.disks()) {
    efficient_bytes =
        std::max(efficient_bytes, kPieceBytesPerSeekByte * disk.read_bytes_per_second() * disk.seek_seconds());
  }
  const auto bytes = static_cast<std::size_t>(std::clamp(affordable_bytes, kMinPieceBytes, efficient_bytes));
  return round_up(std::max(bytes, tagged_size), kIoAlignment);
}

}  // namespace

DeferralSettings choose_deferral_settings(const pb::NodeHardware& hardware, const RoundShape& shape,
                                          const PipelineSettings& pipeline) {
  if (shape.member_count < 2) return {};
  const record::SortKeyFormat format(shape.record_size, {{.offset = 0, .length = 1}});
  const auto member_count = static_cast<double>(shape.member_count);
  const std::size_t max_memory_bytes = pipeline.run_memory_bytes / kRunMemoryPerDeferralByte;
  // Memory m gives runs of about m / member_count bytes, and room to fetch m / fetched_run_bytes of them. So the
  // deferred bytes need m^2 = demand * fetched_run_bytes.
  const double demand = kDeferredFraction * static_cast<double>(shape.bytes_per_member + 1) * member_count;
  DeferralSettings settings{.store_buffer_count = 2 * static_cast<std::size_t>(hardware.disks_size()) + 6};
  const double affordable_piece_bytes = std::min(
      std::pow(max_memory_bytes, 2) / demand / kPiecesPerFetchedRun,
      kMaxStoreFraction * static_cast<double>(max_memory_bytes) / static_cast<double>(settings.store_buffer_count));
  settings.piece_bytes = choose_piece_bytes(hardware, affordable_piece_bytes, format.get_tagged_size());
  // A fetched run also has a page in the merge.
  const std::size_t fetched_run_bytes =
      kPiecesPerFetchedRun * settings.piece_bytes +
      sort::choose_page_layout(format.get_tagged_size(), pipeline.run_memory_bytes).page_size;
  const auto useful_bytes = static_cast<std::size_t>(std::sqrt(demand * static_cast<double>(fetched_run_bytes)));
  const std::size_t store_bytes = settings.store_buffer_count * settings.piece_bytes;
  const std::size_t open_page_count = shape.member_count * pipeline.partition_thread_count;
  const std::size_t fixed_bytes = store_bytes + open_page_count * pipeline.page_bytes;
  settings.memory_bytes = std::min(fixed_bytes + useful_bytes, max_memory_bytes);
  if (settings.memory_bytes <= fixed_bytes) return {};

  // Beside the held pages, one batch is being sorted.
  const double batch_fraction = std::min(1.0, exchange::PageBatcher::kMaxBatchFactor / member_count);
  const double heap_fraction =
      static_cast<double>(sort::RecordSorter::kHeapBytesPerRecord) / static_cast<double>(format.get_tagged_size());
  const double held_bytes =
      static_cast<double>(settings.memory_bytes - fixed_bytes) / (1 + batch_fraction * (1 + heap_fraction));
  settings.held_page_count = static_cast<std::size_t>(held_bytes) / pipeline.page_bytes;
  settings.sort_heap_bytes =
      round_up(static_cast<std::size_t>(held_bytes * batch_fraction * heap_fraction), kIoAlignment);
  settings.page_count = (settings.memory_bytes - store_bytes - settings.sort_heap_bytes) / pipeline.page_bytes;
  settings.max_fetched_run_count = (settings.memory_bytes - store_bytes) / fetched_run_bytes;

  const bool is_useful = settings.max_fetched_run_count >= kMinRunsPerSender * (shape.member_count - 1) &&
                         held_bytes * batch_fraction >= static_cast<double>(kMinPiecesPerRun * settings.piece_bytes) &&
                         pipeline.run_memory_bytes - settings.memory_bytes >= sort::get_min_run_store_bytes(format);
  return is_useful ? settings : DeferralSettings();
}

double estimate_deferral_gain(const ExchangeForecast& forecast) {
  const double gain_seconds =
      std::min(forecast.network_seconds - forecast.scan_seconds, forecast.merge_seconds - forecast.replica_seconds);
  const double min_seconds =
      std::max(kMinGainSeconds, kMinGainFraction * (forecast.network_seconds + forecast.merge_seconds));
  return gain_seconds >= min_seconds ? gain_seconds : 0;
}

}  // namespace pipesort::plan
