#include "sort/file/output_file.h"

#include <algorithm>

#include "io/huge_pages.h"
#include "io/output_path.h"
#include "io/temporary_link.h"
#include "util/concurrency/parallel.h"
#include "util/random_id.h"

namespace pipesort::sort {
namespace {

// Keeps a pooled buffer alive for a Buffer that starts at an unaligned address inside it.
class SubrangeOwner final : public BufferOwner {
 public:
  explicit SubrangeOwner(Buffer buffer) : buffer_(std::move(buffer)) {}
  void release(MutableBytes /*memory*/) noexcept override { buffer_ = {}; }

 private:
  Buffer buffer_;
};

}  // namespace

OutputFile::OutputFile(Options options, io::Disk& disk, std::shared_ptr<BufferPool> stripes)
    : options_(std::move(options)), disk_(disk), file_(disk.create_scratch_file()), stripes_(std::move(stripes)) {
  reserve_records(options_.record_count);
}

void OutputFile::reserve_records(std::uint64_t record_count) {
  const std::uint64_t size = record_count * options_.record_size;
  const std::uint64_t start = std::exchange(reserved_bytes_, reserved_bytes_ + size);
  if (options_.huge_page_thread_count == 0) return file_->preallocate(start, size);
  const std::uint64_t first_extent = start / io::kHugePageExtentBytes;
  const std::uint64_t extent_count = reserved_bytes_ / io::kHugePageExtentBytes - first_extent;
  run_in_parallel(extent_count, options_.huge_page_thread_count,
                  [&](std::size_t /*index*/, const std::stop_token& /*stop*/) {
                    file_->try_add_huge_pages(/*start=*/0, reserved_bytes_);
                  });
  // For the huge pages that the kernel has not provided.
  file_->preallocate(first_extent * io::kHugePageExtentBytes, extent_count * io::kHugePageExtentBytes);
}

// A stripe's address is congruent to its file offset modulo kIoAlignment, so that it is written without a copy.
Buffer OutputFile::acquire(const std::stop_token& stop) {
  Buffer buffer = stripes_->acquire(stop);
  const MutableBytes stripe =
      buffer.get_bytes().subspan(acquired_bytes_ % kIoAlignment, options_.stripe_record_count * options_.record_size);
  acquired_bytes_ += stripe.size();
  return {std::make_shared<SubrangeOwner>(std::move(buffer)), stripe};
}

void OutputFile::submit(Buffer stripe, KnownCrcs /*block_crcs*/, const std::stop_token& stop) {
  const std::size_t head_size = submitted_bytes_ % kIoAlignment;
  const MutableBytes bytes(stripe.data() - head_size, head_size + stripe.size());
  const std::uint64_t offset = submitted_bytes_ - head_size;
  submitted_bytes_ += stripe.size();
  std::copy_n(unaligned_tail_.begin(), head_size, bytes.begin());
  std::ranges::copy(bytes.last(bytes.size() % kIoAlignment), unaligned_tail_.begin());

  write(offset, bytes.first(round_down(bytes.size(), kIoAlignment)), std::move(stripe));
  for (; !writes_.empty() && writes_.front().is_ready(); writes_.pop_front()) writes_.front().wait(stop);
  options_.report_progress(submitted_bytes_ / options_.record_size);
}

void OutputFile::write(std::uint64_t offset, MutableBytes bytes, Buffer owner) {
  writes_.push_back(disk_.submit({.direction = io::IoDirection::kWrite,
                                  .file = file_,
                                  .offset = offset,
                                  .spans = {bytes},
                                  .memory_owner = std::make_shared<Buffer>(std::move(owner))}));
}

void OutputFile::commit(bool may_replace, const std::stop_token& stop) {
  if (submitted_bytes_ % kIoAlignment != 0) {
    Buffer buffer = stripes_->acquire(stop);
    const MutableBytes padded_tail = buffer.get_bytes().first(kIoAlignment);
    std::ranges::copy(unaligned_tail_, padded_tail.begin());
    write(round_down(submitted_bytes_, kIoAlignment), padded_tail, std::move(buffer));
  }
  for (const io::DiskFuture& pending_write : writes_) pending_write.wait(stop);
  file_->truncate(submitted_bytes_);
  const io::TemporaryLink link(*file_, disk_.get_directory() / (".pipesort-" + format_id(generate_random_id())));
  io::inherit_permissions(file_->get_descriptor(), options_.path);
  disk_.sync(file_, stop);
  if (may_replace) {
    link.rename_to(options_.path);
  } else if (!link.try_rename_exclusively(options_.path)) {
    throw RefusedError("output {} has been created during the sort; --replace replaces it", options_.path.string());
  }
  disk_.sync(io::File::open_directory(disk_.get_directory()));
}

}  // namespace pipesort::sort
