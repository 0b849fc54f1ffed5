#include "sort/runs/scratch_space.h"

#include "util/numeric.h"

namespace pipesort::sort {

ScratchSpace::ScratchSpace(io::DiskSet& disks, std::size_t page_size, WriteCallback on_write_end)
    : disks_(disks),
      page_size_(page_size),
      on_write_end_(std::move(on_write_end)),
      files_(disks),
      stored_page_counts_(disks.get_disk_count()) {}

ScratchExtent ScratchSpace::write(std::vector<Block> blocks, bool is_urgent) {
  const auto [disk_index, offset] = files_.append(blocks.size() * page_size_);
  io::Disk& disk = disks_.get_disk(disk_index);
  if (written_page_count_ == 0) {
    hole_puncher_.spawn("punch-holes", [this](const std::stop_token& stop) { punch_holes(stop); });
  }
  const ScratchExtent extent{disk_index, offset / page_size_, blocks.size()};
  written_page_count_ += extent.page_count;
  stored_page_counts_[disk_index] += extent.page_count;

  auto pages = std::make_shared<std::vector<Buffer>>();
  for (Block& block : blocks) {
    bind_block_id(block, get_block_id(extent, pages->size()));
    pages->push_back(std::move(block.page));
  }
  io::DiskRequest request = make_request(io::IoDirection::kWrite, extent, pages);
  request.is_urgent = is_urgent;
  request.may_preallocate = true;
  // The request must be the only owner of the pages when the callback runs.
  pages.reset();
  disk.submit(std::move(request), [callback = on_write_end_, extent](const io::DiskResult& result) {
    callback(extent.page_count, result.error);
  });
  return extent;
}

PendingScratchRead ScratchSpace::read(const ScratchExtent& extent, std::vector<Buffer> pages, bool is_urgent) {
  const auto shared_pages = std::make_shared<std::vector<Buffer>>(std::move(pages));
  io::DiskRequest request = make_request(io::IoDirection::kRead, extent, shared_pages);
  request.is_urgent = is_urgent;
  return {extent, shared_pages, disks_.get_disk(extent.disk_index).submit(std::move(request))};
}

Block ScratchSpace::take_block(const PendingScratchRead& read, std::size_t index) const {
  try {
    // After a short read the page has stale contents, which fail the checksum.
    return parse_block(std::move((*read.pages)[index]), get_block_id(read.extent, index));
  } catch (const CorruptionError& error) {
    throw CorruptionError("scratch file in {}, offset={}: {}",
                          disks_.get_disk(read.extent.disk_index).get_directory().string(),
                          (read.extent.first_page_index + index) * page_size_, error.what());
  }
}

void ScratchSpace::release(const ScratchExtent& extent) {
  // Only an error of the thread stops its group.
  if (hole_puncher_.get_stop_token().stop_requested()) hole_puncher_.join();
  stored_page_counts_[extent.disk_index] -= extent.page_count;
  holes_.push({files_.get_file(extent.disk_index), extent});
}

io::DiskRequest ScratchSpace::make_request(io::IoDirection direction, const ScratchExtent& extent,
                                           const std::shared_ptr<std::vector<Buffer>>& pages) const {
  io::DiskRequest request{.direction = direction,
                          .file = files_.get_file(extent.disk_index),
                          .offset = extent.first_page_index * page_size_,
                          .memory_owner = pages,
                          .stop = request_stop_source_.get_token()};
  for (const Buffer& page : *pages) request.spans.push_back(page.get_bytes());
  return request;
}

std::uint64_t ScratchSpace::get_block_id(const ScratchExtent& extent, std::size_t index) const {
  return mix_bits(files_.get_file(extent.disk_index)->get_id()) + extent.first_page_index + index;
}

void ScratchSpace::punch_holes(const std::stop_token& stop) {
  while (const std::optional<Hole> hole = holes_.pop(stop)) {
    disks_.get_disk(hole->extent.disk_index)
        .run_call({.path = hole->file->get_path(), .stop = stop, .frees_blocks = true},
                  std::bind_front(&io::File::punch_hole, hole->file, hole->extent.first_page_index * page_size_,
                                  hole->extent.page_count * page_size_));
  }
}

}  // namespace pipesort::sort
