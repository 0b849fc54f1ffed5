#include "storage/files/bad_sector_search.h"

#include "storage/files/buffers.h"
#include "storage/files/damage_log.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::storage {
namespace {

constexpr int kMaxFailedBlockReadCount = 2;

class BlockScan : public std::enable_shared_from_this<BlockScan> {
 public:
  explicit BlockScan(BadSectorSearch search) : search_(std::move(search)), offset_(search_.request.offset) {}

  void read_next_block() {
    while (offset_ < search_.end_offset && is_range_damaged(search_.known_damage, offset_, get_block_end()))
      add_bad_range(get_block_end());
    if (offset_ == search_.end_offset) return report_ranges();
    const auto buffer = std::make_shared<Buffer>(allocate_heap_buffer(kChecksumBlockSize));
    io::DiskRequest request = search_.request;
    request.offset = offset_;
    request.spans = {{buffer->data(), round_up(get_block_end() - offset_, kIoAlignment)}};
    request.memory_owner = buffer;
    search_.disk->submit(std::move(request), std::bind_front(&BlockScan::handle_result, shared_from_this()));
  }

 private:
  std::uint64_t get_block_end() const { return std::min(offset_ + kChecksumBlockSize, search_.end_offset); }

  void add_bad_range(std::uint64_t end) {
    pb::ByteRange& range = bad_ranges_.emplace_back();
    range.set_start(std::exchange(offset_, end));
    range.set_end(end);
  }

  void handle_result(const io::DiskResult& result) {
    if (result.error) {
      const bool may_continue = has_bad_sector(result) && ++failed_read_count_ < kMaxFailedBlockReadCount;
      add_bad_range(may_continue ? get_block_end() : search_.end_offset);
    } else {
      offset_ = get_block_end();
    }
    read_next_block();
  }

  void report_ranges() {
    if (bad_ranges_.empty()) {
      offset_ = search_.request.offset;
      add_bad_range(search_.end_offset);
    }
    search_.on_done(std::move(bad_ranges_));
  }

  const BadSectorSearch search_;
  std::uint64_t offset_;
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
