#pragma once

#include <vector>

#include "sort/merge/shared_merge_limit.h"
#include "sort/merge/spiller.h"
#include "sort/runs/block_builder.h"

namespace pipesort::sort {

struct BatchReport {
  double memory_wait_seconds = 0;
};

// Turns batches of tagged records into runs in memory. Not thread-safe.
class BatchSorter final : private BlockSink {
 public:
  // The arguments must outlive the sorter.
  BatchSorter(const SortContext& context, Spiller& spiller, const SharedMergeLimit& limit)
      : context_(context),
        spiller_(spiller),
        limit_(limit),
        sorter_(context.format),
        builder_(context, context.thread_count) {}

  // Implements RunStore::add_batch(). The sorter must not be used again after an exception.
  BatchReport sort_batch(std::span<const Bytes> pages, BatchOrigin origin, const std::stop_token& stop);

 private:
  Buffer acquire_page(const std::byte* first_record) override;
  void add_block(Block block) override;

  const SortContext& context_;
  Spiller& spiller_;
  const SharedMergeLimit& limit_;
  RecordSorter sorter_;
  BlockBuilder builder_;
  std::vector<Buffer> free_pages_;
  MemoryRun run_;
};

}  // namespace pipesort::sort
