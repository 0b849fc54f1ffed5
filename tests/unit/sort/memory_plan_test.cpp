#include "sort/file/memory_plan.h"

#include <gtest/gtest.h>

#include "sort/runs/store_geometry.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

StoreGeometry plan_geometry(std::size_t record_size, std::size_t memory_bytes, std::size_t thread_count) {
  FileSortOptions options;
  options.record_size = record_size;
  options.memory_bytes = memory_bytes;
  options.thread_count = thread_count;
  const record::SortKeyFormat format(record_size, options.key);
  return {format, plan_memory(options, format, /*record_count=*/0).store};
}

TEST(MemoryPlanTest, ParallelMergeHasLargeSlices) {
  for (const std::size_t memory_bytes : {128 * kMiB, 256 * kMiB, 512 * kMiB, 4096 * kMiB}) {
    for (const std::size_t thread_count : {2, 8, 32}) {
      SCOPED_TRACE(fmt::format("memory_bytes={} thread_count={}", memory_bytes, thread_count));
      const StoreGeometry geometry = plan_geometry(/*record_size=*/100, memory_bytes, thread_count);
      EXPECT_GE(geometry.merge_thread_count, 2);
      EXPECT_GE(geometry.slice_buffer_size, 768 * kKiB);
    }
  }
}

TEST(MemoryPlanTest, SmallInputGetsAtMostOneThreadPerChunk) {
  FileSortOptions options;
  options.thread_count = 4;
  const record::SortKeyFormat format(options.record_size, options.key);
  const std::size_t chunk_record_count = plan_memory(options, format, /*record_count=*/0).chunk_record_count;
  EXPECT_EQ(plan_memory(options, format, chunk_record_count).thread_count, 1);
  EXPECT_EQ(plan_memory(options, format, chunk_record_count).store.merge_thread_count, 1);
  EXPECT_EQ(plan_memory(options, format, 2 * chunk_record_count + 1).thread_count, 3);
  EXPECT_EQ(plan_memory(options, format, 100 * chunk_record_count).thread_count, 4);
}

TEST(MemoryPlanTest, SliceBuffersLeaveTheMinimumPageCount) {
  for (const std::size_t record_size : {10, 100, 512}) {
    std::size_t accepted_count = 0;
    for (std::size_t memory_bytes = 20 * kMiB; memory_bytes < 24 * kMiB; memory_bytes += kIoAlignment) {
      try {
        ASSERT_GE(plan_geometry(record_size, memory_bytes, /*thread_count=*/8).page_count, kMinPageCount)
            << "record_size=" << record_size << " memory_bytes=" << memory_bytes;
        ++accepted_count;
      } catch (const RefusedError& error) {
        ASSERT_EQ(accepted_count, 0) << error.what();
      }
    }
    EXPECT_GT(accepted_count, 0);
  }
}

}  // namespace
}  // namespace pipesort::sort
