#include "sort/runs/block.h"

#include <algorithm>
#include <cstring>

#include "util/crc32.h"
#include "util/error.h"
#include "util/numeric.h"

namespace pipesort::sort {
namespace {

constexpr std::uint8_t kRunFormatVersion = 2;
// Every run in memory wastes about one page, and every page costs a pool operation and an I/O vector entry.
constexpr std::size_t kTargetPageCount = 12'000;
constexpr std::size_t kMinPageSize = 16 * kKiB;
constexpr std::size_t kMaxBasePageSize = 64 * kKiB;
constexpr double kTypicalRunCount = 100;
constexpr std::size_t kMinPagesOfLargerSize = 64;
constexpr double kNegligibleWasteFraction = 0.002;

struct BlockTrailer {
  std::uint64_t first_prefix = 0;
  std::uint64_t min_ordinal = 0;
  std::uint32_t record_count = 0;
  std::uint32_t compressed_size = 0;
  BlockEncoding encoding = BlockEncoding::kRaw;
  std::uint8_t gap_bit_count = 0;
  std::uint8_t ordinal_bit_count = 0;
  std::uint8_t version = kRunFormatVersion;
  std::uint32_t checksum = 0;
};
static_assert(sizeof(BlockTrailer) == kBlockTrailerSize);

std::byte* get_trailer(const Buffer& page) { return page.get_bytes().last(kBlockTrailerSize).data(); }
std::byte* get_checksum(const Buffer& page) { return get_trailer(page) + offsetof(BlockTrailer, checksum); }
Bytes get_checksummed_bytes(const Buffer& page) { return {page.data(), get_checksum(page)}; }

BlockTrailer load_trailer(const Buffer& page) {
  BlockTrailer trailer;
  std::memcpy(&trailer, get_trailer(page), sizeof trailer);
  return trailer;
}

std::uint32_t hash_block_id(std::uint64_t block_id) { return static_cast<std::uint32_t>(mix_bits(block_id)); }

double estimate_waste_fraction(const PageLayout& layout, std::size_t memory_bytes) {
  const auto page_size = static_cast<double>(layout.page_size);
  return 1 - static_cast<double>(layout.records_per_page * layout.tagged_size) / page_size +
         kTypicalRunCount * page_size / static_cast<double>(memory_bytes + 1);
}

}  // namespace

PageLayout choose_page_layout(std::size_t tagged_size, std::size_t memory_bytes) {
  const std::size_t base_size = std::clamp(memory_bytes / kTargetPageCount, kMinPageSize, kMaxBasePageSize);
  const std::size_t min_size = round_up(std::max(base_size, kBlockTrailerSize + tagged_size), kIoAlignment);
  const std::size_t max_size = std::min({4 * min_size, 5 * kMaxBasePageSize, memory_bytes / kMinPagesOfLargerSize});
  const auto make_layout = [&](std::size_t page_size) {
    return PageLayout{tagged_size, page_size, (page_size - kBlockTrailerSize) / tagged_size};
  };
  PageLayout best = make_layout(min_size);
  for (std::size_t page_size = min_size; page_size <= max_size; page_size += kIoAlignment) {
    const PageLayout layout = make_layout(page_size);
    if (estimate_waste_fraction(layout, memory_bytes) <
        estimate_waste_fraction(best, memory_bytes) - kNegligibleWasteFraction)
      best = layout;
  }
  return best;
}

std::size_t count_decode_pages(const Block& block, const PageLayout& layout) {
  if (block.encoding != BlockEncoding::kCompressed) return 0;
  return divide_rounding_up(block.record_count, layout.records_per_page) - 1;
}

void seal_block(const Block& block) {
  const BlockTrailer trailer{block.first_prefix, block.min_ordinal,   block.record_count,     block.compressed_size,
                             block.encoding,     block.gap_bit_count, block.ordinal_bit_count};
  std::memcpy(get_trailer(block.page), &trailer, sizeof trailer);
  const Bytes bytes = get_checksummed_bytes(block.page);
  const std::uint32_t crc = compute_dual_crc(bytes, compute_crc32(bytes));
  std::memcpy(get_checksum(block.page), &crc, sizeof crc);
}

void bind_block_id(const Block& block, std::uint64_t block_id) {
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, get_checksum(block.page), sizeof checksum);
  checksum ^= hash_block_id(block_id);
  std::memcpy(get_checksum(block.page), &checksum, sizeof checksum);
}

void verify_page(const Buffer& page, std::uint64_t block_id) {
  const Bytes bytes = get_checksummed_bytes(page);
  const std::uint32_t checksum = compute_dual_crc(bytes, compute_uncached_crc32(bytes)) ^ hash_block_id(block_id);
  const BlockTrailer trailer = load_trailer(page);
  if (trailer.checksum != checksum || trailer.version != kRunFormatVersion) {
    throw CorruptionError("run block has checksum={:08x} and version={}, expected checksum={:08x} and version={}",
                          trailer.checksum, trailer.version, checksum, kRunFormatVersion);
  }
}

Block load_verified_block(Buffer page) {
  const BlockTrailer trailer = load_trailer(page);
  return {{trailer.first_prefix, trailer.min_ordinal, trailer.record_count, trailer.compressed_size, trailer.encoding,
           trailer.gap_bit_count, trailer.ordinal_bit_count},
          std::move(page)};
}

Block parse_block(Buffer page, std::uint64_t block_id) {
  verify_page(page, block_id);
  return load_verified_block(std::move(page));
}

}  // namespace pipesort::sort
