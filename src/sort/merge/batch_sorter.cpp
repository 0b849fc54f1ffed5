#include "sort/merge/batch_sorter.h"

namespace pipesort::sort {

BatchReport BatchSorter::sort_batch(std::span<const Bytes> pages, const MergeLimit& limit,
                                    const std::stop_token& stop) {
  const PageLayout& layout = context_.layout;
  for (const Bytes page : pages) {
    if (page.size() % layout.tagged_size != 0) {
      throw InvalidInputError("batch page size={} is not a multiple of tagged_size={}", page.size(),
                              layout.tagged_size);
    }
    sorter_.add(page);
  }
  RecordPointers records = sorter_.sort();
  const std::size_t late_count = limit.count_admitted(records);
  records = records.subspan(late_count);
  BatchReport report{.duplicate_record_count = sorter_.take_duplicate_count() + late_count};
  // A batch that is large relative to the pool becomes several runs.
  while (!records.empty()) {
    const std::size_t count = std::min(records.size(), context_.batch_page_count * layout.records_per_page);
    const Stopwatch stopwatch;
    free_pages_ = spiller_.acquire_pages(divide_rounding_up(count, layout.records_per_page), stop);
    report.memory_wait_seconds += stopwatch.get_seconds();
    builder_.append(records.first(count), *this);
    builder_.flush(*this);
    free_pages_.clear();
    spiller_.add_run(std::exchange(run_, {}));
    records = records.subspan(count);
  }
  return report;
}

Buffer BatchSorter::acquire_page() {
  Buffer page = std::move(free_pages_.back());
  free_pages_.pop_back();
  return page;
}

void BatchSorter::add_block(Block block, const std::byte* /*first_record*/) {
  run_.decode_page_count = std::max(run_.decode_page_count, count_decode_pages(block, context_.layout));
  run_.blocks.push_back(std::move(block));
}

}  // namespace pipesort::sort
