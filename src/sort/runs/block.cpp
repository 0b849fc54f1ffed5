#include "sort/runs/block.h"

#include <algorithm>
#include <cstring>

#include "util/crc32.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {
namespace {

constexpr std::uint32_t kRunFormatVersion = 1;
// Every run in memory wastes about one page, and every page costs a pool operation and an I/O vector entry.
constexpr std::size_t kTargetPageCount = 12'000;
constexpr std::size_t kMinPageSize = 16 * kKiB;
constexpr std::size_t kMaxBasePageSize = 64 * kKiB;
constexpr double kNegligibleWasteFraction = 0.002;

struct BlockHeader {
  std::uint32_t checksum = 0;
  std::uint32_t version = kRunFormatVersion;
  std::uint32_t record_count = 0;
  std::uint32_t compressed_size = 0;
};
static_assert(sizeof(BlockHeader) == kBlockHeaderSize);

Bytes get_checksummed_bytes(const Buffer& page) { return page.get_bytes().subspan(sizeof(BlockHeader::checksum)); }

std::uint32_t hash_block_id(std::uint64_t block_id) { return static_cast<std::uint32_t>(mix_bits(block_id)); }

double get_waste_fraction(const PageLayout& layout) {
  return 1 - static_cast<double>(layout.records_per_page * layout.tagged_size) / static_cast<double>(layout.page_size);
}

}  // namespace

PageLayout choose_page_layout(std::size_t tagged_size, std::size_t memory_bytes) {
  const std::size_t base_size = std::clamp(memory_bytes / kTargetPageCount, kMinPageSize, kMaxBasePageSize);
  const std::size_t min_size = round_up(std::max(base_size, kBlockHeaderSize + tagged_size), kIoAlignment);
  const std::size_t max_size = std::max(min_size, 5 * kMaxBasePageSize);
  PageLayout best{tagged_size, min_size, 0};
  for (std::size_t page_size = min_size; page_size <= std::min(4 * min_size, max_size); page_size += kIoAlignment) {
    const PageLayout layout{tagged_size, page_size, (page_size - kBlockHeaderSize) / tagged_size};
    if (get_waste_fraction(layout) < get_waste_fraction(best) - kNegligibleWasteFraction) best = layout;
  }
  return best;
}

std::size_t count_decode_pages(const Block& block, const PageLayout& layout) {
  return divide_rounding_up(block.record_count, layout.records_per_page) - 1;
}

void seal_block(const Block& block) {
  const BlockHeader header{.record_count = block.record_count, .compressed_size = block.compressed_size};
  std::memcpy(block.page.data(), &header, sizeof header);
  const std::uint32_t crc = compute_crc32(get_checksummed_bytes(block.page));
  std::memcpy(block.page.data(), &crc, sizeof crc);
}

void bind_block_id(const Block& block, std::uint64_t block_id) {
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, block.page.data(), sizeof checksum);
  checksum ^= hash_block_id(block_id);
  std::memcpy(block.page.data(), &checksum, sizeof checksum);
}

Block parse_block(Buffer page, std::uint64_t block_id) {
  BlockHeader header;
  std::memcpy(&header, page.data(), sizeof header);
  const std::uint32_t checksum = compute_uncached_crc32(get_checksummed_bytes(page)) ^ hash_block_id(block_id);
  if (header.checksum != checksum || header.version != kRunFormatVersion) {
    throw CorruptionError("run block has checksum={:08x} and version={}, expected checksum={:08x} and version={}",
                          header.checksum, header.version, checksum, kRunFormatVersion);
  }
  return {.page = std::move(page), .record_count = header.record_count, .compressed_size = header.compressed_size};
}

}  // namespace pipesort::sort
