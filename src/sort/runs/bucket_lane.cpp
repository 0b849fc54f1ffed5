#include "sort/runs/bucket_lane.h"

#include <array>
#include <numeric>

#include "record/record_copy.h"

namespace pipesort::sort {
namespace {

// In records. It covers the latency of an access to DRAM.
constexpr std::size_t kFragmentPrefetchDistance = 24;

std::size_t get_fragment_offset(const std::byte* address) {
  return reinterpret_cast<std::uintptr_t>(address) % BucketLane::kFragmentBytes;
}

}  // namespace

BucketLane::BucketLane(const SortContext& context, const RangeTable& table, std::size_t bucket_count)
    : context_(context),
      table_(table),
      fragment_record_count_(kFragmentBytes / context.layout.tagged_size),
      fragments_per_page_(context.layout.page_size / kFragmentBytes),
      cursors_(bucket_count),
      fragment_counts_(bucket_count) {}

// The destinations of a group are assigned first, so that the copies can prefetch them.
void BucketLane::add_records(Bytes tagged_records) {
  thread_id_ = std::this_thread::get_id();
  const std::size_t size = context_.layout.tagged_size;
  const std::size_t last_offset = (fragment_record_count_ - 1) * size;
  std::byte** const cursors = cursors_.data();
  std::array<std::uint32_t, RangeTable::kMaxGroupRecordCount> bucket_indexes;
  std::array<std::byte*, RangeTable::kMaxGroupRecordCount + kFragmentPrefetchDistance> destinations{};
  while (!tagged_records.empty()) {
    const std::size_t count = std::min(tagged_records.size() / size, bucket_indexes.size());
    table_.find_tagged_members(tagged_records.data(), std::span(bucket_indexes).first(count));
    for (std::size_t index = 0; index < count; ++index) {
      std::byte*& cursor = cursors[bucket_indexes[index]];
      std::byte* const destination = cursor != nullptr ? cursor : open_fragment(bucket_indexes[index]);
      cursor = get_fragment_offset(destination) == last_offset ? nullptr : destination + size;
      destinations[index] = destination;
    }
    const Bytes later_records = tagged_records.subspan(count * size);
    record::run_with_record_copier(size, [=, source = tagged_records.data(),
                                          destinations = destinations.data()]<typename Copier>(Copier copy_record) {
      for (std::size_t index = 0; index < count + kFragmentPrefetchDistance; ++index) {
        if (index < count) {
          record::prefetch_lines<Copier::kLineCount, /*kIsForWriting=*/true>(destinations[index]);
          __builtin_prefetch(destinations[index] + size - 1, /*rw=*/1);
          record::prefetch_lines<Copier::kLineCount>(later_records.data() + index * size);
        }
        const std::size_t copied_index = index - kFragmentPrefetchDistance;
        if (index >= kFragmentPrefetchDistance) copy_record(destinations[copied_index], source + copied_index * size);
      }
    });
    tagged_records = later_records;
  }
}

std::byte* BucketLane::open_fragment(std::uint32_t bucket_index) {
  if (bucket_indexes_.size() == pages_.size() * fragments_per_page_) pages_.push_back(context_.pool->acquire());
  bucket_indexes_.push_back(static_cast<std::uint16_t>(bucket_index));
  max_full_fragment_count_ = std::max<std::size_t>(max_full_fragment_count_, fragment_counts_[bucket_index]++);
  return get_address(bucket_indexes_.size() - 1);
}

std::size_t BucketLane::get_record_count(std::size_t bucket_index) const {
  const std::size_t capacity = fragment_counts_[bucket_index] * fragment_record_count_;
  const std::byte* const cursor = cursors_[bucket_index];
  if (cursor == nullptr) return capacity;
  return capacity - fragment_record_count_ + get_fragment_offset(cursor) / context_.layout.tagged_size;
}

std::byte* BucketLane::get_address(std::size_t fragment_index) const {
  return pages_[fragment_index / fragments_per_page_].data() + fragment_index % fragments_per_page_ * kFragmentBytes;
}

Bytes BucketLane::get_records(std::size_t fragment_index, std::size_t bucket_index) const {
  const std::byte* const address = get_address(fragment_index);
  const std::byte* const cursor = cursors_[bucket_index];
  const bool is_open = cursor != nullptr && cursor - get_fragment_offset(cursor) == address;
  return {address, is_open ? get_fragment_offset(cursor) : fragment_record_count_ * context_.layout.tagged_size};
}

void BucketLane::drain(std::size_t batch_page_count, const BatchSink& sink) {
  std::vector<Bytes> batch;
  while (!pages_.empty()) {
    const std::size_t first_page_index = subtract_saturating(pages_.size(), batch_page_count);
    batch.clear();
    for (; bucket_indexes_.size() > first_page_index * fragments_per_page_; bucket_indexes_.pop_back())
      batch.push_back(get_records(bucket_indexes_.size() - 1, bucket_indexes_.back()));
    sink(batch);
    pages_.resize(first_page_index);
  }
}

void BucketLane::build_index() {
  bucket_starts_.resize(fragment_counts_.size());
  std::inclusive_scan(fragment_counts_.begin(), fragment_counts_.end(), bucket_starts_.begin());
  ordered_fragment_indexes_.resize(bucket_indexes_.size());
  for (std::size_t index = bucket_indexes_.size(); index-- > 0;)
    ordered_fragment_indexes_[--bucket_starts_[bucket_indexes_[index]]] = index;
}

void BucketLane::list_records(std::size_t bucket_index, std::vector<Bytes>& ranges) const {
  for (const std::uint32_t index :
       std::span(ordered_fragment_indexes_).subspan(bucket_starts_[bucket_index], fragment_counts_[bucket_index])) {
    ranges.push_back(get_records(index, bucket_index));
  }
}

}  // namespace pipesort::sort
