#include "sort/runs/resident_buckets.h"

#include <algorithm>

#include "util/concurrency/wait.h"

namespace pipesort::sort {
namespace {

// The records of an average bucket and the sorter's entries for them.
constexpr std::size_t kCachedBucketBytes = 5 * kMiB / 4;
// The open cache lines of more buckets leave the L2 cache, so buckets first grow to this multiple of that size.
constexpr std::size_t kCachedBucketCount = 4096;
constexpr std::size_t kMaxBucketGrowth = 4;
constexpr std::size_t kMaxBucketCount = 16384;
constexpr std::size_t kMinBucketCount = 8;

// The sort of longer records costs little beside their copies.
constexpr std::size_t kMinFragmentRecordCount = 8;
constexpr std::size_t kSamplesPerBucket = 32;
// With that sample, practically no bucket is this much larger than the average by chance.
constexpr double kBucketSizeMargin = 2.7;
// The expected record count is an estimate.
constexpr double kCapacityMargin = 1.02;
// Each thread that drains needs this many free pages.
std::size_t get_drained_page_count(const StoreGeometry& geometry) {
  return divide_rounding_up(geometry.batch_page_count, 3);
}

// The start of a record's key, without bits of its ordinal.
struct KeySample {
  Uint128 window = 0;
  const std::byte* record = nullptr;
};

// Returns every `stride`-th record, in ascending order.
std::vector<KeySample> sample_keys(const record::SortKeyFormat& format, std::span<const Bytes> pages,
                                   std::size_t stride) {
  std::vector<KeySample> samples;
  std::size_t offset = 0;
  for (const Bytes page : pages) {
    for (; offset < page.size(); offset += stride * format.get_tagged_size())
      samples.push_back({format.load_window(&page[offset], /*ordinal=*/0), &page[offset]});
    offset -= page.size();
  }
  std::ranges::sort(samples, {}, &KeySample::window);
  return samples;
}

}  // namespace

ResidentBuckets::ResidentBuckets(const SortContext& context, bool is_enabled) : context_(context) {
  const std::size_t fragment_record_count = BucketLane::kFragmentBytes / context.layout.tagged_size;
  const auto max_mean_count =
      static_cast<std::size_t>(static_cast<double>(context.max_slice_record_count) / kBucketSizeMargin);
  if (!is_enabled || fragment_record_count < kMinFragmentRecordCount || max_mean_count == 0) return;
  const std::uint64_t expected_count = context.expected_record_count;
  const std::size_t cached_count =
      kCachedBucketBytes / (context.layout.tagged_size + RecordSorter::kHeapBytesPerRecord);
  const std::size_t mean_count =
      std::clamp<std::uint64_t>(expected_count / kCachedBucketCount, cached_count, kMaxBucketGrowth * cached_count);
  planned_bucket_count_ =
      std::min<std::uint64_t>({divide_rounding_up(expected_count, std::min(mean_count, max_mean_count)),
                               kMaxBucketCount, context.batch_record_count / kSamplesPerBucket});
  if (planned_bucket_count_ < kMinBucketCount || planned_bucket_count_ * max_mean_count < expected_count) return;

  // A run of a drained batch takes up to one page more than its fragments.
  const std::size_t fragments_per_page = context.layout.page_size / BucketLane::kFragmentBytes;
  const std::size_t drained_count = get_drained_page_count(context);
  const std::size_t lane_page_count = divide_rounding_up(planned_bucket_count_, fragments_per_page) + drained_count + 3;
  const std::size_t reserved_count = context.get_spill_reserve(/*decode_page_count=*/0) +
                                     context.thread_count * lane_page_count + context.page_count / drained_count;
  record_capacity_ = subtract_saturating(context.page_count, reserved_count) *
                     std::min(fragments_per_page * fragment_record_count, context.layout.records_per_page);
  const bool fits = static_cast<double>(record_capacity_) >= kCapacityMargin * static_cast<double>(expected_count);
  if (fits && context.compression == CompressionMode::kOff) state_ = State::kUnsampled;
}

bool ResidentBuckets::is_distributing() const {
  const MutexLock lock(mutex_);
  return state_ == State::kOpen;
}

std::size_t ResidentBuckets::get_lane_count() const {
  const MutexLock lock(mutex_);
  return idle_lanes_.size() + busy_lane_count_;
}

bool ResidentBuckets::try_add_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
  std::size_t record_count = 0;
  for (const Bytes page : pages) record_count += page.size() / context_.layout.tagged_size;
  if (record_count == 0) return true;
  MutexLock lock(mutex_);
  if (state_ == State::kUnsampled) state_ = try_choose_bounds(pages, record_count) ? State::kOpen : State::kClosed;
  wait_until(lane_returned_, lock, stop, [&]() REQUIRES(mutex_) { return state_ != State::kOpen || has_free_lane(); });
  return try_distribute(lock, pages, record_count);
}

bool ResidentBuckets::try_add_page(Bytes page) {
  MutexLock lock(mutex_);
  return has_free_lane() && try_distribute(lock, {&page, 1}, page.size() / context_.layout.tagged_size);
}

// Requires a free lane. It prefers the thread's own, then a new one, and then the one that has been idle longest.
bool ResidentBuckets::try_distribute(MutexLock& lock, std::span<const Bytes> pages, std::size_t record_count) {
  if (state_ != State::kOpen) return false;
  if ((record_count_ += record_count) > record_capacity_) {
    state_ = State::kClosed;
    return false;
  }
  const auto own_lane = std::ranges::find(idle_lanes_, std::this_thread::get_id(), &BucketLane::get_thread_id);
  if (own_lane == idle_lanes_.end() && idle_lanes_.size() + busy_lane_count_ < context_.thread_count) {
    idle_lanes_.push_back(std::make_unique<BucketLane>(context_, table_.value(), get_bucket_count()));
  } else {
    const auto lane = own_lane != idle_lanes_.end() ? own_lane : idle_lanes_.begin();
    std::rotate(lane, lane + 1, idle_lanes_.end());
  }
  use_idle_lane(lock, [&](std::unique_ptr<BucketLane>& lane) {
    for (const Bytes page : pages) lane->add_records(page);
  });
  // Sorted input shows within one lane. try_seal() adds up the lanes.
  if (idle_lanes_.back()->get_max_record_count() > context_.max_slice_record_count) state_ = State::kClosed;
  return true;
}

// Fails if the batch is too small a sample, or if the keys of two bounds have the same first 16 bytes.
bool ResidentBuckets::try_choose_bounds(std::span<const Bytes> pages, std::size_t record_count) {
  const std::size_t stride = record_count / (planned_bucket_count_ * kSamplesPerBucket);
  if (2 * record_count < planned_bucket_count_ * kSamplesPerBucket) return false;
  const std::vector<KeySample> samples = sample_keys(context_.format, pages, std::max<std::size_t>(stride, 1));
  const auto get_quantile = [&](std::size_t index) { return samples[index * samples.size() / planned_bucket_count_]; };
  KeyRangeMessages ranges;
  ranges.Add();
  for (std::size_t index = 1; index < planned_bucket_count_; ++index) {
    if (get_quantile(index).window == get_quantile(index - 1).window) return false;
    std::string bound(std::min(sizeof(Uint128), context_.format.get_key_size()), '\0');
    context_.format.encode(get_quantile(index).record, /*ordinal=*/0, /*start=*/0,
                           std::as_writable_bytes(std::span(bound)));
    ranges.rbegin()->set_upper(bound);
    pb::KeyRange& range = *ranges.Add();
    range.set_lower(bound);
    range.set_member_index(index);
  }
  for (const pb::KeyRange& range : ranges) lower_bounds_.push_back(range.lower());
  table_.emplace(context_.format, ranges);

  return true;
}

// Calls `function` without `lock`. The lane then becomes the last idle one, unless the function has reset it.
void ResidentBuckets::use_idle_lane(MutexLock& lock,
                                    const std::function<void(std::unique_ptr<BucketLane>&)>& function) {
  std::unique_ptr<BucketLane> lane = std::move(idle_lanes_.back());
  idle_lanes_.pop_back();
  ++busy_lane_count_;
  std::exception_ptr error;
  run_unlocked(lock, [&] {
    try {
      function(lane);
    } catch (...) {
      error = std::current_exception();
    }
  });
  --busy_lane_count_;
  lane_returned_.notify_all();
  if (error) {
    error_ = error;
    state_ = State::kClosed;
    std::rethrow_exception(error);
  }
  if (lane) idle_lanes_.push_back(std::move(lane));
}

void ResidentBuckets::drain(const BucketLane::BatchSink& sink, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  if (state_ == State::kSealed) return;
  state_ = State::kClosed;
  while (true) {
    wait_until(lane_returned_, lock, stop,
               [&]() REQUIRES(mutex_) { return error_ || !idle_lanes_.empty() || busy_lane_count_ == 0; });
    if (error_) std::rethrow_exception(error_);
    if (idle_lanes_.empty()) return;
    use_idle_lane(lock, [&](std::unique_ptr<BucketLane>& lane) {
      lane->drain(get_drained_page_count(context_), sink);
      lane.reset();
    });
  }
}

bool ResidentBuckets::try_seal(const std::stop_token& stop) {
  MutexLock lock(mutex_);
  wait_until(lane_returned_, lock, stop,
             [&]() REQUIRES(mutex_) { return state_ != State::kOpen || busy_lane_count_ == 0; });
  if (state_ != State::kOpen) return false;
  record_counts_.resize(get_bucket_count());
  for (const std::unique_ptr<BucketLane>& lane : idle_lanes_) {
    for (std::size_t index = 0; index < record_counts_.size(); ++index)
      record_counts_[index] += lane->get_record_count(index);
  }
  state_ = std::ranges::max(record_counts_) > context_.max_slice_record_count ? State::kClosed : State::kSealed;
  if (state_ == State::kClosed) return false;
  sealed_lanes_.swap(idle_lanes_);
  for (const std::unique_ptr<BucketLane>& lane : sealed_lanes_) lane->build_index();
  return true;
}

ResidentBuckets::Group ResidentBuckets::choose_group(std::size_t first_index) const {
  const std::uint64_t planned_count = context_.expected_record_count / planned_bucket_count_;
  Group group{first_index, first_index + 1, record_counts_[first_index]};
  while (group.end_index < get_bucket_count() && group.record_count + record_counts_[group.end_index] <= planned_count)
    group.record_count += record_counts_[group.end_index++];
  return group;
}

void ResidentBuckets::list_records(const Group& group, std::vector<Bytes>& ranges) const {
  for (const std::unique_ptr<BucketLane>& lane : sealed_lanes_) {
    for (std::size_t index = group.first_index; index < group.end_index; ++index) lane->list_records(index, ranges);
  }
}

}  // namespace pipesort::sort
