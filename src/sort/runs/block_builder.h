#pragma once

#include <vector>

#include "sort/runs/block_codec.h"
#include "sort/runs/compression_policy.h"
#include "sort/runs/record_sorter.h"
#include "sort/runs/sort_context.h"

namespace pipesort::sort {

// Supplies the pages for the blocks of one run, and takes the blocks in order.
class BlockSink {
 public:
  virtual ~BlockSink() = default;
  virtual Buffer acquire_page() = 0;
  // `first_record` is the block's first tagged record, uncompressed. It is valid during the call.
  virtual void add_block(Block block, const std::byte* first_record) = 0;
};

// Packs sorted records into blocks. A compressed block gets as many records as are expected to fill its page, so all
// pages have one size, and n records never take more pages than they would raw. Not thread-safe.
class BlockBuilder {
 public:
  // `context` must outlive the builder. It is one of `builder_count` that work in parallel on one stream of records.
  explicit BlockBuilder(const SortContext& context, std::size_t builder_count = 1);

  // Copies `records`. All calls up to the next flush() must pass the same `sink`.
  void append(RecordPointers records, BlockSink& sink);

  // Passes all remaining records to `sink`.
  void flush(BlockSink& sink);

 private:
  void begin_block(BlockSink& sink);
  std::size_t estimate_block_record_count() const;
  void emit_block(BlockSink& sink);
  Block encode_staged_records(Buffer page);

  const SortContext& context_;
  const PageLayout& layout_;
  const std::size_t builder_count_;
  CompressionPolicy policy_;
  BlockCodec codec_;
  // Pending records are in raw_page_ if there is one, and otherwise in staging_, where they wait for compression.
  Buffer raw_page_;
  std::vector<std::byte> staging_;
  std::size_t pending_count_ = 0;
  std::size_t target_count_ = 0;
};

}  // namespace pipesort::sort
