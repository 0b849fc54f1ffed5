#include "sort/merge/batch_sorter.h"

namespace pipesort::sort {

BatchReport BatchSorter::sort_batch(std::span<const Bytes> pages, const std::stop_token& stop) {
  const PageLayout& layout = context_.layout;
  for (const Bytes page : pages) {
    if (page.size() % layout.tagged_size != 0) {
      throw InvalidInputError("batch page size={} is not a multiple of tagged_size={}", page.size(),
                              layout.tagged_size);
    }
    sorter_.add(page);
  }
  RecordPointers records = sorter_.sort();
  BatchReport report{.duplicate_record_count = sorter_.take_duplicate_count()};
  // A batch that is large relative to the pool becomes several runs.
  while (!(records = drop_late_records(records, report)).empty()) {
    const std::size_t count = std::min(records.size(), context_.batch_page_count * layout.records_per_page);
    const Stopwatch stopwatch;
    free_pages_ = spiller_.acquire_pages(count, stop);
    report.memory_wait_seconds += stopwatch.get_seconds();
    if (free_pages_.empty()) {
      drop_late_records(records, report);
      break;
    }
    // The limit may have risen during the wait. The merge cannot pass its present value before add_run().
    const RecordPointers run_records = drop_late_records(records.first(count), report);
    builder_.append(run_records, *this);
    builder_.flush(*this);
    free_pages_.clear();
    spiller_.add_run(std::exchange(run_, {}), run_records.size());
    records = records.subspan(count);
  }
  return report;
}

RecordPointers BatchSorter::drop_late_records(RecordPointers records, BatchReport& report) const {
  const std::size_t late_count = limit_.get().count_admitted(records);
  report.duplicate_record_count += late_count;
  return records.subspan(late_count);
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
