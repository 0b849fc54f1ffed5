#pragma once

#include <vector>

#include "sort/merge/spiller.h"
#include "sort/runs/block_builder.h"
#include "sort/runs/merge_limit.h"

namespace pipesort::sort {

struct BatchReport {
  std::uint64_t duplicate_record_count = 0;
  double memory_wait_seconds = 0;
};

// Turns batches of tagged records into runs in memory. Not thread-safe.
class BatchSorter final : private BlockSink {
 public:
  // `context` and `spiller` must outlive the sorter.
  BatchSorter(const SortContext& context, Spiller& spiller)
      : context_(context), spiller_(spiller), sorter_(context.format), builder_(context, context.thread_count) {}

  // Implements RunStore::add_batch(). The sorter must not be used again after an exception.
  BatchReport sort_batch(std::span<const Bytes> pages, const MergeLimit& limit, const std::stop_token& stop);

 private:
  Buffer acquire_page() override;
  void add_block(Block block, const std::byte* first_record) override;

  const SortContext& context_;
  Spiller& spiller_;
  RecordSorter sorter_;
  BlockBuilder builder_;
  std::vector<Buffer> free_pages_;
  MemoryRun run_;
};

}  // namespace pipesort::sort
