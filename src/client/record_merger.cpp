#include "client/record_merger.h"

#include <algorithm>
#include <deque>
#include <future>

#include "record/sort_key.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/thread_pool.h"
#include "util/concurrency/wait.h"

namespace pipesort::client {
namespace {

constexpr std::size_t kFetchThreadCount = 64;
// Each dataset has one window that is being merged, and one that is being fetched.
constexpr std::size_t kTotalWindowBytes = 128 * kMiB;
constexpr std::size_t kMaxWindowBytes = 4 * kMiB;
constexpr std::size_t kMergedBatchBytes = 256 * kKiB;

// The selected records of one dataset, in order. It holds no reader between windows, so that any number of cursors fit
// in the transfer's memory.
class SelectionCursor {
 public:
  SelectionCursor(const DatasetGroup& group, std::size_t index, std::vector<FoundRecords> selection, Transfer& transfer,
                  ThreadPool& pool)
      : group_(group), index_(index), selection_(std::move(selection)), transfer_(transfer), pool_(pool) {
    start_fetch();
  }

  std::size_t get_index() const { return index_; }
  const std::byte* get_record() const { return reinterpret_cast<const std::byte*>(window_.data()) + offset_; }

  // Moves to the next record, and on the first call to the first one. Returns false at the end.
  bool advance(std::size_t record_size, const std::stop_token& stop) {
    offset_ += record_size;
    return offset_ < window_.size() || load_window(stop);
  }

 private:
  void start_fetch() {
    if (range_index_ == selection_.size()) return;
    auto& [range, content] = selection_[range_index_];
    const std::size_t window_bytes = std::min(kTotalWindowBytes / group_.get_size(), kMaxWindowBytes);
    const std::uint64_t max_count =
        content.empty() ? divide_rounding_up(window_bytes, group_.get_header().record_size()) : range.record_count;
    const RecordRange window{range.partition_index, range.first_record + range_tally_.record_count,
                             std::min(max_count, range.record_count - range_tally_.record_count)};
    if (!content.empty()) {
      next_window_ =
          std::async(std::launch::deferred, [bytes = std::move(content)]() mutable { return std::move(bytes); });
      return;
    }
    const auto task = std::make_shared<std::packaged_task<std::string(const std::stop_token&)>>(
        std::bind_front(&DatasetGroup::fetch_records, &group_, index_, window));
    next_window_ = task->get_future();
    pool_.post([task](const std::stop_token& pool_stop) { (*task)(pool_stop); });
  }

  bool load_window(const std::stop_token& stop) {
    if (!next_window_.valid()) return false;
    throw_if_cancelled(stop);
    while (next_window_.wait_for(std::chrono::milliseconds(100)) == std::future_status::timeout)
      throw_if_cancelled(stop);
    window_ = next_window_.get();
    offset_ = 0;
    const PinnedDataset& dataset = group_.get_dataset(index_);
    if (window_.empty())
      throw CorruptionError("dataset {} has fewer records than its manifest", dataset.get_manifest().header().name());
    dataset.record_read(/*local_user=*/"", window_.size());
    range_tally_ += transfer_.add_records(std::as_bytes(std::span(window_)));
    if (const RecordRange& range = selection_[range_index_].range; range_tally_.record_count == range.record_count) {
      if (range.record_count == storage::count_records(dataset.get_manifest().partitions(range.partition_index)))
        verify_partition_checksum(dataset.get_manifest(), range.partition_index, range_tally_);
      range_tally_ = {};
      ++range_index_;
    }
    start_fetch();
    return true;
  }

  const DatasetGroup& group_;
  const std::size_t index_;
  std::vector<FoundRecords> selection_;
  Transfer& transfer_;
  ThreadPool& pool_;
  // The range of the next window, and the tally of its earlier windows.
  std::size_t range_index_ = 0;
  record::Tally range_tally_;
  std::future<std::string> next_window_;
  std::string window_;
  std::size_t offset_ = 0;
};

}  // namespace

void merge_selections(const DatasetGroup& group, std::vector<std::vector<FoundRecords>> selections, Transfer& transfer,
                      record::RecordSink& sink, const std::stop_token& stop) {
  const std::size_t record_size = group.get_header().record_size();
  std::uint64_t record_count = 0;
  ThreadPool pool(kFetchThreadCount);
  std::deque<SelectionCursor> cursors;
  for (std::size_t index = 0; index < selections.size(); ++index) {
    for (const FoundRecords& found : selections[index]) record_count += found.range.record_count;
    cursors.emplace_back(group, index, std::move(selections[index]), transfer, pool);
  }
  transfer.set_total_bytes(record_count * record_size);

  // Without a key all records are equal, so the datasets follow each other.
  std::optional<record::SortKeyFormat> format;
  if (!group.get_header().key().empty()) format.emplace(record_size, group.get_header().key());
  const auto is_later = [&](const SelectionCursor* left, const SelectionCursor* right) {
    const int order = format ? format->compare_keys(left->get_record(), right->get_record()) : 0;
    return order != 0 ? order > 0 : left->get_index() > right->get_index();
  };
  std::vector<SelectionCursor*> heap;
  for (SelectionCursor& cursor : cursors) {
    if (cursor.advance(record_size, stop)) heap.push_back(&cursor);
  }
  std::ranges::make_heap(heap, is_later);
  std::vector<std::byte> batch;
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, is_later);
    SelectionCursor& cursor = *heap.back();
    batch.insert(batch.end(), cursor.get_record(), cursor.get_record() + record_size);
    if (cursor.advance(record_size, stop)) {
      std::ranges::push_heap(heap, is_later);
    } else {
      heap.pop_back();
    }
    if (batch.size() < kMergedBatchBytes && !heap.empty()) continue;
    sink.write(batch);
    batch.clear();
  }
}

}  // namespace pipesort::client
