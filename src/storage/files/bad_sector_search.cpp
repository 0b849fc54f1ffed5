#include "storage/files/bad_sector_search.h"

#include "storage/files/buffers.h"
#include "storage/files/damage_log.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::storage {
namespace {

// For each direction.
constexpr int kMaxFailedBlockReadCount = 2;

// Reads the blocks in ascending order, and after kMaxFailedBlockReadCount failures in descending order. It thus finds
// both ends of a contiguous unreadable range of any size.
class BlockScan : public std::enable_shared_from_this<BlockScan> {
 public:
  explicit BlockScan(BadSectorSearch search)
      : search_(std::move(search)), start_(search_.request.offset), end_(search_.end_offset) {}

  void read_next_block() {
    while (start_ < end_) {
      const auto [start, end] = take_next_block();
      if (!is_range_damaged(search_.known_damage, start, end)) return read_block(start, end);
      add_bad_range(start, end);
    }
    if (bad_ranges_.empty()) add_bad_range(search_.request.offset, search_.end_offset);
    search_.on_done(std::move(bad_ranges_));
  }

 private:
  std::pair<std::uint64_t, std::uint64_t> take_next_block() {
    if (failed_read_count_ < kMaxFailedBlockReadCount) {
      const std::uint64_t end = std::min(start_ + kChecksumBlockSize, end_);
      return {std::exchange(start_, end), end};
    }
    const std::uint64_t start = start_ + round_down(end_ - start_ - 1, kChecksumBlockSize);
    return {start, std::exchange(end_, start)};
  }

  void read_block(std::uint64_t start, std::uint64_t end) {
    const auto buffer = std::make_shared<Buffer>(allocate_heap_buffer(kChecksumBlockSize));
    io::DiskRequest request = search_.request;
    request.offset = start;
    request.spans = {{buffer->data(), round_up(end - start, kIoAlignment)}};
    request.memory_owner = buffer;
    search_.disk->submit(std::move(request),
                         std::bind_front(&BlockScan::handle_result, shared_from_this(), start, end));
  }

  void add_bad_range(std::uint64_t start, std::uint64_t end) {
    pb::ByteRange& range = bad_ranges_.emplace_back();
    range.set_start(start);
    range.set_end(end);
  }

  void handle_result(std::uint64_t start, std::uint64_t end, const io::DiskResult& result) {
    if (result.error) {
      add_bad_range(start, end);
      const bool may_continue = has_bad_sector(result) && ++failed_read_count_ < 2 * kMaxFailedBlockReadCount;
      if (!may_continue && start_ < end_) add_bad_range(std::exchange(start_, end_), end_);
    }
    read_next_block();
  }

  const BadSectorSearch search_;
  // The bytes that have not been checked yet.
  std::uint64_t start_;
  std::uint64_t end_;
  int failed_read_count_ = 0;
  std::vector<pb::ByteRange> bad_ranges_;
};

}  // namespace

bool has_bad_sector(const io::DiskResult& result) {
  try {
    if (result.error) std::rethrow_exception(result.error);
  } catch (const std::exception& error) {
    return dynamic_cast<const CorruptionError*>(&error) != nullptr;
  }
  return false;
}

void start_bad_sector_search(BadSectorSearch search) {
  std::make_shared<BlockScan>(std::move(search))->read_next_block();
}

}  // namespace pipesort::storage
