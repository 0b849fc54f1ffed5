#include "sort/merge/batch_sorter.h"

namespace pipesort::sort {

BatchReport BatchSorter::sort_batch(std::span<const Bytes> pages, BatchOrigin origin, const std::stop_token& stop) {
  const PageLayout& layout = context_.layout;
  for (const Bytes page : pages) sorter_.add(page);
  RecordPointers records = sorter_.sort();
  if (origin == BatchOrigin::kInput && !records.empty() && limit_.get().admits(records.front())) {
    throw ProofError("the record with ordinal={} has arrived after its step was complete",
                     record::load_ordinal(records.front() + context_.format.get_record_size()));
  }
  BatchReport report;
  // A batch that is large relative to the pool becomes several runs.
  while (!records.empty()) {
    const std::size_t count = std::min(records.size(), context_.batch_page_count * layout.records_per_page);
    const Stopwatch stopwatch;
    free_pages_ = spiller_.acquire_pages(count, origin, stop);
    report.memory_wait_seconds += stopwatch.get_seconds();
    if (free_pages_.empty()) break;
    builder_.append(records.first(count), *this);
    builder_.flush(*this);
    free_pages_.clear();
    spiller_.add_run(std::exchange(run_, {}), count);
    records = records.subspan(count);
  }
  return report;
}

Buffer BatchSorter::acquire_page(const std::byte* /*first_record*/) {
  Buffer page = std::move(free_pages_.back());
  free_pages_.pop_back();
  return page;
}

void BatchSorter::add_block(Block block) {
  run_.decode_page_count = std::max(run_.decode_page_count, count_decode_pages(block, context_.layout));
  run_.blocks.push_back(std::move(block));
}

}  // namespace pipesort::sort
