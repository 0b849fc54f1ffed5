#pragma once

#include <cstdint>
#include <deque>

#include "util/buffer.h"

namespace pipesort::sort {

// Pages end with a trailer, which is filled only for pages that go to disk. See docs/run-format.md.
inline constexpr std::size_t kBlockTrailerSize = 32;
// A block holds at most the records of this many raw blocks.
inline constexpr std::size_t kMaxBlockExpansion = 4;

// The size of a run store's pages, and how many tagged records a raw block holds.
struct PageLayout {
  std::size_t get_payload_capacity() const { return page_size - kBlockTrailerSize; }

  std::size_t tagged_size = 0;
  std::size_t page_size = 0;
  std::size_t records_per_page = 0;
};

// Returns the layout that wastes the least of `memory_bytes`, at the ends of pages and of runs.
PageLayout choose_page_layout(std::size_t tagged_size, std::size_t memory_bytes);

enum class BlockEncoding : std::uint8_t { kRaw, kPacked, kCompressed };

// Describes the payload of a page.
struct BlockDescriptor {
  // The start of the first sort key; see RecordPacking.
  std::uint64_t first_prefix = 0;
  // Of a packed block.
  std::uint64_t min_ordinal = 0;
  std::uint32_t record_count = 0;
  // Of a compressed block.
  std::uint32_t compressed_size = 0;
  BlockEncoding encoding = BlockEncoding::kRaw;
  // Of a packed block.
  std::uint8_t gap_bit_count = 0;
  std::uint8_t ordinal_bit_count = 0;
};

// The position before one record of a block.
struct BlockPosition {
  std::size_t index = 0;
  // In a packed block, the sum of the gaps of the records before `index`.
  std::uint64_t gap_sum = 0;
};

// Ascending tagged records in one page.
struct Block : BlockDescriptor {
  std::byte* get_payload() const { return page.data(); }

  Buffer page;
  // A merge has taken the records before it.
  BlockPosition position;
};

// Returns the pages that `block` occupies after decompression, beyond the one that it has now.
std::size_t count_decode_pages(const Block& block, const PageLayout& layout);

// Blocks whose sort keys ascend strictly.
struct MemoryRun {
  // Without these, a growing std::vector would try to copy the deque.
  MemoryRun() = default;
  MemoryRun(MemoryRun&&) = default;
  MemoryRun& operator=(MemoryRun&&) = default;

  std::deque<Block> blocks;
  // The largest count_decode_pages() of any block.
  std::size_t decode_page_count = 0;
};

// Fills the page's trailer, with a checksum that covers the page. Call it while the page is in the CPU cache.
void seal_block(const Block& block);

// Extends the checksum of a sealed block to `block_id`, so that it also detects a misplaced page. Call it once.
void bind_block_id(const Block& block, std::uint64_t block_id);

// Throws CorruptionError unless `page` is sealed and bound to `block_id`.
void verify_page(const Buffer& page, std::uint64_t block_id);

// Returns the block in a page that has passed verify_page().
Block load_verified_block(Buffer page);

// Combines the two.
Block parse_block(Buffer page, std::uint64_t block_id);

}  // namespace pipesort::sort
