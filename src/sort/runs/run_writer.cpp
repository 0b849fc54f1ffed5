#include "sort/runs/run_writer.h"

#include <cmath>
#include <numbers>

namespace pipesort::sort {
namespace {

// Returns the size, in [1, size], of the first of a run's equal parts. It varies with `run_number`, so that the runs of
// a merge do not all need their next part at the same time. Multiples of the golden ratio, modulo 1, are evenly spread
// for any number of runs.
std::size_t stagger_first_size(std::size_t size, std::size_t run_number) {
  const double fraction = std::fmod(static_cast<double>(run_number) * std::numbers::phi, 1.0);
  return size - static_cast<std::size_t>(fraction * static_cast<double>(size));
}

}  // namespace

RunWriter::RunWriter(const SortContext& context, WriteExtent write_extent, std::size_t extent_page_count,
                     std::size_t run_number, std::stop_token stop)
    : context_(context),
      write_extent_(std::move(write_extent)),
      stop_(std::move(stop)),
      builder_(context, context.spill_thread_count),
      extent_page_count_(extent_page_count),
      next_extent_page_count_(stagger_first_size(extent_page_count, run_number)) {}

DiskRun RunWriter::finish() {
  builder_.flush(*this);
  write_pending_blocks();
  return std::move(run_);
}

Buffer RunWriter::acquire_page(const std::byte* first_record) {
  run_.index.add_block(context_.format, first_record);
  if (Buffer page = context_.pool->try_acquire()) return page;
  write_pending_blocks();
  return context_.pool->acquire(stop_);
}

void RunWriter::add_block(Block block) {
  run_.decode_page_count = std::max(run_.decode_page_count, count_decode_pages(block, context_.layout));
  seal_block(block);
  pending_blocks_.push_back(std::move(block));
  if (pending_blocks_.size() >= next_extent_page_count_) write_pending_blocks();
}

void RunWriter::write_pending_blocks() {
  if (pending_blocks_.empty()) return;
  const ScratchExtent extent = write_extent_(std::exchange(pending_blocks_, {}));
  next_extent_page_count_ = extent_page_count_;
  if (!run_.unread_extents.empty()) {
    ScratchExtent& last = run_.unread_extents.back();
    if (last.disk_index == extent.disk_index && last.first_page_index + last.page_count == extent.first_page_index) {
      last.page_count += extent.page_count;
      return;
    }
  }
  run_.unread_extents.push_back(extent);
}

}  // namespace pipesort::sort
