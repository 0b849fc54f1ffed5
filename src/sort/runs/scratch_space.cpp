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

PendingScratchRead ScratchSpace::read(const ScratchExtent& extent, std::vector<Buffer> pages, bool is_urgent,
                                      VerifyingThread verifying_thread) {
  PendingScratchRead read{extent, std::make_shared<std::vector<Buffer>>(std::move(pages)), {}, verifying_thread};
  io::DiskRequest request = make_request(io::IoDirection::kRead, extent, read.pages);
  request.is_urgent = is_urgent;
  io::Disk& disk = disks_.get_disk(extent.disk_index);
  io::DiskCallback callback = read.completion.make_callback();
  if (verifying_thread == VerifyingThread::kDisk) {
    // An abandoned read needs no verification, and must not keep its pages.
    callback = [complete = std::move(callback), weak_pages = std::weak_ptr(read.pages),
                verifier = make_verifier(extent)](io::DiskResult result) {
      try {
        if (const auto read_pages = weak_pages.lock(); read_pages && !result.error) {
          for (std::size_t index = 0; index < read_pages->size(); ++index) verifier.verify((*read_pages)[index], index);
        }
      } catch (const CorruptionError&) {
        result.error = std::current_exception();
      }
      complete(result);
    };
  }
  disk.submit(std::move(request), std::move(callback));
  return read;
}

Block ScratchSpace::take_block(const PendingScratchRead& read, std::size_t index) const {
  Buffer page = std::move((*read.pages)[index]);
  if (read.verifying_thread == VerifyingThread::kConsumer) make_verifier(read.extent).verify(page, index);
  return load_verified_block(std::move(page));
}

ScratchSpace::ExtentVerifier ScratchSpace::make_verifier(const ScratchExtent& extent) const {
  return {disks_.get_disk(extent.disk_index).get_directory().string(), extent.first_page_index,
          get_block_id(extent, /*index=*/0)};
}

// After a short read the page has stale contents, which fail the checksum.
void ScratchSpace::ExtentVerifier::verify(const Buffer& page, std::size_t index) const try {
  verify_page(page, first_block_id + index);
} catch (const CorruptionError& error) {
  throw CorruptionError("scratch file in {}, offset={}: {}", directory, (first_page_index + index) * page.size(),
                        error.what());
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
