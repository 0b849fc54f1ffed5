#pragma once

#include <vector>

#include "sort/runs/block_codec.h"
#include "sort/runs/compression_policy.h"
#include "sort/runs/packed_block.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// Supplies the pages for the blocks of one run, and takes the blocks in order.
class BlockSink {
 public:
  virtual ~BlockSink() = default;
  // Returns the page for the block that begins with the tagged record `first_record`, which is valid during the call.
  virtual Buffer acquire_page(const std::byte* first_record) = 0;
  virtual void add_block(Block block) = 0;
};

// Encodes sorted records as blocks: compressed while that saves time, otherwise packed if the format allows it,
// otherwise raw. All pages have one size, and n records never take more pages than they would raw. Not thread-safe.
class BlockBuilder {
 public:
  // `context` must outlive the builder. It is one of `builder_count` that work in parallel on one stream of records.
  explicit BlockBuilder(const SortContext& context, std::size_t builder_count = 1);

  // Copies `records`. All calls up to the next flush() must pass the same `sink`.
  void append(RecordPointers records, BlockSink& sink);

  // Passes all remaining records to `sink`.
  void flush(BlockSink& sink);

 private:
  // These two return the number of `records` that they have taken.
  bool may_overflow_memory() const;
  std::size_t fill_page(RecordPointers records, BlockSink& sink);
  std::size_t stage_records(RecordPointers records, BlockSink& sink);
  void emit_page(BlockSink& sink);
  std::size_t choose_staged_record_count() const;
  void emit_staged_records(BlockSink& sink);
  bool try_emit_compressed_block(BlockSink& sink);
  std::uint64_t load_prefix(const std::byte* record) const;

  const SortContext& context_;
  const PageLayout& layout_;
  const std::size_t builder_count_;
  CompressionPolicy policy_;
  BlockCodec codec_;
  PackedBlockWriter packer_;
  // The open raw or packed block. There are no staged records while it exists.
  Buffer page_;
  std::size_t page_record_count_ = 0;
  // Records in the last full block that was not compressed, which compression must exceed.
  std::size_t uncompressed_record_count_;
  // Records that wait for compression, until there are target_count_.
  std::vector<std::byte> staging_;
  std::size_t staged_count_ = 0;
  std::size_t target_count_ = 0;
};

}  // namespace pipesort::sort
