#include "sort/file/cut_chooser.h"

#include <cmath>

namespace pipesort::sort {
namespace {

constexpr std::size_t kMinSampleCount = 512;
constexpr std::size_t kMaxSampleCount = 32'768;
// The string and its allocation.
constexpr std::size_t kHeapBytesPerSample = 64;
// No chunk gets a cut before this part of the file has been sampled.
constexpr double kMinSampledFraction = 1.0 / 16;
// The part of memory that is left for errors of the cuts, and for the partly filled pages of short batches.
constexpr double kMemoryMargin = 0.015;
// With less memory, the prefetching of the runs on disk needs the pages that a merge frees.
constexpr double kMinRetainedFraction = 0.25;
// A smaller change of the memory's capacity does not change the schedule.
constexpr double kCapacityTolerance = 0.002;

}  // namespace

CutChooser::CutChooser(const record::SortKeyFormat& format, RunStore& store, std::uint64_t record_count,
                       std::size_t sample_bytes, std::uint64_t overtaking_record_count)
    : format_(format),
      store_(store),
      record_count_(record_count),
      overtaking_record_count_(overtaking_record_count),
      cut_(MergeLimit::make_infinite(format)) {
  const std::size_t sample_count =
      std::min(sample_bytes / (format.get_sort_key_size() + kHeapBytesPerSample), kMaxSampleCount);
  if (sample_count < kMinSampleCount) return;
  sample_stride_ = divide_rounding_up(record_count, sample_count);
  sample_.reserve(sample_count);
}

MergeLimit CutChooser::choose_cut(Bytes records, std::uint64_t first_ordinal) {
  if (sample_stride_ == 0) return MergeLimit::make_infinite(format_);
  const MutexLock lock(mutex_);
  add_samples(records, first_ordinal);
  update_schedule();
  const std::uint64_t middle_ordinal = first_ordinal + records.size() / format_.get_record_size() / 2;
  const double read_fraction = static_cast<double>(middle_ordinal) / static_cast<double>(record_count_);
  const std::uint32_t step = read_fraction < kMinSampledFraction ? 0 : schedule_.choose_step(1 - read_fraction);
  if (step == 0 || sample_.empty()) return MergeLimit::make_infinite(format_);
  if (std::exchange(step_, step) != step) {
    const double rank = get_cut_fraction(step, schedule_.step_fraction) * static_cast<double>(sample_.size());
    const auto quantile = sample_.begin() + static_cast<std::ptrdiff_t>(rank);
    std::ranges::nth_element(sample_, quantile);
    cut_ = MergeLimit(format_, *quantile);
  }
  return cut_;
}

void CutChooser::add_samples(Bytes records, std::uint64_t first_ordinal) {
  const std::size_t record_size = format_.get_record_size();
  const std::uint64_t end_ordinal = first_ordinal + records.size() / record_size;
  for (std::uint64_t index = first_ordinal / sample_stride_; index * sample_stride_ < end_ordinal; ++index) {
    const std::uint64_t ordinal = index * sample_stride_ + mix_bits(index) % sample_stride_;
    if (ordinal < first_ordinal || ordinal >= end_ordinal) continue;
    sample_.push_back(format_.encode(&records[(ordinal - first_ordinal) * record_size], ordinal));
  }
}

void CutChooser::update_schedule() {
  const auto capacity =
      static_cast<double>(subtract_saturating(store_.estimate_record_capacity(), overtaking_record_count_));
  if (std::abs(capacity - record_capacity_) <= kCapacityTolerance * capacity) return;
  record_capacity_ = capacity;
  const auto record_count = static_cast<double>(record_count_);
  const double retained_fraction = (1 - kMemoryMargin) * capacity / record_count;
  schedule_ = retained_fraction < kMinRetainedFraction
                  ? RereadSchedule()
                  : choose_reread_schedule({.retained_fraction = retained_fraction});
  store_.set_expected_record_count(static_cast<std::uint64_t>(record_count * (1 - schedule_.get_withheld_fraction())));
}

}  // namespace pipesort::sort
