#include "plan/bucket_settings.h"

#include <algorithm>
#include <optional>

#include "plan/groups/merge_schedule.h"
#include "record/sort_key.h"

#include "sort/runs/run_settings.h"
#include "util/concurrency/memory_arena.h"
#include "util/numeric.h"
#include "util/units.h"

namespace pipesort::plan {
namespace {

// More steps leave more memory to the buckets, and a truncated merge ends sooner. But each step sends a partly filled
// page from every holder to every member, and makes the segments smaller.
constexpr std::size_t kMinBucketBytesPerHolder = 64 * kKiB;
constexpr std::size_t kMinUsualStepCount = 8;
constexpr std::size_t kMaxUsualStepCount = 96;
// The merge works on one step while two more arrive. Their runs take at most this part of the memory, and else spill.
constexpr double kBufferedStepCount = 3;
constexpr double kMaxRunMemoryFraction = 0.4;
// The merge of a far larger range decides the time, and the holders' disks are idle meanwhile.
constexpr double kMaxLargeRunMemoryFraction = 0.65;
// For a sample, and for the batches of a merge.
constexpr std::size_t kMinRunMemoryBytes = 4 * kMiB;
// A holder may get more than an equal share.
constexpr double kMaxHeldFactor = 1.5;
// A recovery reads a fiftieth of each segment, so large ones save seeks there even if they save none in a write.
constexpr std::size_t kMaxRequestsPerSegment = 4;
constexpr std::size_t kMaxSegmentRecordCount = 2 * kMiB;
constexpr std::size_t kMinStorePageBytes = 8 * kKiB;
constexpr std::size_t kMaxStorePageBytes = 256 * kKiB;
constexpr std::size_t kMinPagesPerStep = 32;
// Heap memory: of a bucket's bounds and tables, a segment without its slots, and a page.
constexpr std::size_t kHeapBytesPerBucket = 320;
constexpr std::size_t kHeapBytesPerSegment = 384;
constexpr std::size_t kHeapBytesPerPage = 48;

double get_tagged_bytes(const RoundShape& shape, std::uint64_t record_bytes) {
  return static_cast<double>(record_bytes) * (1 + 1.0 * record::kOrdinalSize / static_cast<double>(shape.record_size));
}

// Returns what the runs of the largest range would take if it had only one step.
double get_buffered_bytes(const RoundShape& shape) {
  const double factor = shape.largest_range_factor > 0 ? 1.5 * shape.largest_range_factor : 1;
  return kBufferedStepCount * factor * get_tagged_bytes(shape, shape.get_range_bytes());
}

// Returns the memory that the rounds leave to the store.
std::size_t find_store_memory_bytes(const pb::NodeHardware& hardware, const GroupRoundShapes& shapes,
                                    std::uint32_t step_count) {
  const record::SortKeyFormat format(shapes.merge.record_size, {{.offset = 0, .length = 1}});
  const std::size_t min_bytes = std::max(kMinRunMemoryBytes, sort::get_min_run_store_bytes(format));
  const std::size_t merge_bytes = choose_pipeline_settings(hardware, shapes.merge).run_memory_bytes;
  const auto run_bytes = static_cast<std::size_t>(
      std::min(get_buffered_bytes(shapes.merge) / step_count,
               (shapes.merge.largest_range_factor > 0 ? kMaxLargeRunMemoryFraction : kMaxRunMemoryFraction) *
                   static_cast<double>(merge_bytes)));
  return std::min(
      subtract_saturating(merge_bytes, std::max(min_bytes, run_bytes)),
      subtract_saturating(choose_pipeline_settings(hardware, shapes.distribution).run_memory_bytes, min_bytes));
}

std::optional<pb::HolderSpec> fit_holder_settings(const pb::NodeHardware& hardware, const GroupRoundShapes& shapes,
                                                  std::uint32_t step_count) {
  const RoundShape& shape = shapes.merge;
  const PipelineSettings pipeline = choose_pipeline_settings(hardware, shapes.distribution);
  const std::size_t tagged_size = shape.record_size + record::kOrdinalSize;
  const auto held_bytes = static_cast<std::size_t>(kMaxHeldFactor * get_tagged_bytes(shape, shape.get_range_bytes()));
  const std::size_t useful_bytes =
      held_bytes + kMinPagesPerStep * step_count * std::max(kMinStorePageBytes, tagged_size);
  const std::size_t memory_bytes = std::min(useful_bytes, find_store_memory_bytes(hardware, shapes, step_count));
  const std::size_t target_bytes =
      std::clamp(memory_bytes / step_count / kMinPagesPerStep, kMinStorePageBytes, kMaxStorePageBytes);

  sort::BucketStoreSettings store{
      .step_count = step_count,
      .page_bytes = std::max(round_down(target_bytes, kIoAlignment), round_up(tagged_size, kIoAlignment))};
  const std::size_t page_count = memory_bytes / store.page_bytes;
  // At most half of the pages are outside of segments.
  store.lane_count = std::clamp<std::size_t>(page_count / step_count / 8, 1, pipeline.sort_thread_count);
  const std::size_t max_segment_bytes =
      std::min(kMaxRequestsPerSegment * pipeline.request_bytes, kMaxSegmentRecordCount * tagged_size);
  store.segment_page_count = std::max<std::size_t>(
      1,
      std::min(subtract_saturating(page_count / 2, step_count * store.lane_count) / (step_count + 2 * store.lane_count),
               max_segment_bytes / store.page_bytes));
  const std::size_t segment_bytes = store.segment_page_count * store.page_bytes;

  const std::size_t frame_count =
      store.segment_page_count *
      divide_rounding_up(store.page_bytes, std::max(tagged_size, round_down(sort::kMaxSegmentFrameBytes, tagged_size)));
  const std::size_t index_bytes =
      (held_bytes / segment_bytes + 2 * step_count) *
      (kHeapBytesPerSegment + sizeof(std::uint32_t) * shape.target_count + sizeof(sort::SegmentFrame) * frame_count);
  const std::size_t slot_bytes = store.lane_count * segment_bytes / tagged_size * sizeof(std::uint16_t);
  const std::size_t heap_bytes = round_up(
      index_bytes + slot_bytes + page_count * kHeapBytesPerPage + step_count * shape.target_count * kHeapBytesPerBucket,
      kIoAlignment);
  store.page_count = subtract_saturating(memory_bytes, heap_bytes) / store.page_bytes;
  if (store.page_count < store.get_min_page_count() + store.get_min_page_count() / 4) return std::nullopt;

  pb::HolderSpec spec;
  spec.set_record_size(shape.record_size);
  spec.set_step_count(step_count);
  spec.set_page_bytes(store.page_bytes);
  spec.set_page_count(store.page_count);
  spec.set_segment_page_count(store.segment_page_count);
  spec.set_queued_page_count(pipeline.queued_write_count * std::max(segment_bytes, pipeline.request_bytes) /
                             store.page_bytes);
  spec.set_lane_count(store.lane_count);
  spec.set_heap_bytes(heap_bytes);
  return spec;
}

}  // namespace

RoundShape make_group_round_shape(RoundShape shape, pb::RoundKind kind, std::size_t target_count,
                                  std::size_t min_memory_bytes) {
  shape.kind = kind;
  shape.target_count = target_count;
  shape.may_reread = true;
  if (kind == pb::distribution_round) {
    shape.parity_unit_bytes = 0;
  } else {
    shape.input_unit_bytes = 0;
    shape.has_rebuilt_input = shape.has_input_replicas = false;
  }
  shape.page_bytes = choose_page_bytes(shape, min_memory_bytes);
  return shape;
}

GroupRoundShapes make_group_round_shapes(const RoundShape& direct, std::size_t group_count, std::size_t max_group_size,
                                         std::size_t min_memory_bytes) {
  GroupRoundShapes shapes{make_group_round_shape(direct, pb::distribution_round, group_count, min_memory_bytes),
                          make_group_round_shape(direct, pb::merge_round, max_group_size, min_memory_bytes)};
  // The store keeps its size after a loss.
  shapes.distribution.has_rebuilt_input = direct.input_unit_bytes > 0;
  return shapes;
}

std::uint32_t choose_bucket_step_count(std::span<const pb::NodeHardware> nodes, const GroupRoundShapes& shapes) {
  const pb::NodeHardware& hardware = *std::ranges::min_element(nodes, {}, &pb::NodeHardware::memory_bytes);
  const double range_bytes = get_tagged_bytes(shapes.merge, shapes.merge.get_range_bytes());
  const auto run_bytes = static_cast<double>(choose_pipeline_settings(hardware, shapes.merge).run_memory_bytes);
  const std::size_t usual_count = std::clamp(static_cast<std::size_t>(range_bytes / shapes.merge.compression_ratio) /
                                                 shapes.merge.target_count / kMinBucketBytesPerHolder,
                                             kMinUsualStepCount, kMaxUsualStepCount);
  const auto needed_count =
      static_cast<std::size_t>(get_buffered_bytes(shapes.merge) / (kMaxRunMemoryFraction * run_bytes));
  auto step_count =
      static_cast<std::uint32_t>(std::min<std::size_t>(std::max(usual_count, needed_count), kMaxBucketStepCount));
  // What fits also depends on each node's disks.
  const auto fits = [&](const pb::NodeHardware& node) {
    return fit_holder_settings(node, shapes, step_count).has_value();
  };
  while (step_count > 1 && !std::ranges::all_of(nodes, fits))
    step_count = shapes.merge.largest_range_factor > 0 ? step_count * 7 / 8 : step_count / 2;
  choose_holder_settings(hardware, shapes, step_count);
  return step_count;
}

sort::BucketStoreSettings get_store_settings(const pb::HolderSpec& spec) {
  return {.step_count = spec.step_count(),
          .page_bytes = spec.page_bytes(),
          .page_count = spec.page_count(),
          .segment_page_count = spec.segment_page_count(),
          .queued_page_count = spec.queued_page_count(),
          .lane_count = spec.lane_count()};
}

double estimate_split_read_fraction(const pb::NodeHardware& hardware, const pb::HolderSpec& spec) {
  double seek_bytes = 0;
  for (const pb::DiskRates& disk : hardware.disks())
    seek_bytes += disk.read_bytes_per_second() * disk.seek_seconds() / hardware.disks_size();
  const auto frame_bytes = static_cast<double>(std::min<std::size_t>(spec.page_bytes(), sort::kMaxSegmentFrameBytes));
  return (seek_bytes + frame_bytes) / static_cast<double>(spec.segment_page_count() * spec.page_bytes());
}

pb::HolderSpec choose_holder_settings(const pb::NodeHardware& hardware, const GroupRoundShapes& shapes,
                                      std::uint32_t step_count) {
  if (std::optional<pb::HolderSpec> spec = fit_holder_settings(hardware, shapes, step_count)) return *std::move(spec);
  throw InsufficientMemoryError("memory={} bytes is too small for merge groups with record_size={} and step_count={}",
                                hardware.memory_bytes(), shapes.merge.record_size, step_count);
}

}  // namespace pipesort::plan
