// Microbenchmark of the partitioner. The counter `record` is the time to tally, classify and copy one record.

#include <benchmark/benchmark.h>

#include <deque>

#include "record/generator.h"
#include "sort/partition/partitioner.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kInputBytes = 100'000'000;
constexpr std::size_t kPageBytes = 32 * kKiB;
// Sent pages are reused in order, so that they have left the CPU cache as they have in a sort.
constexpr std::size_t kPageCount = 2048;

// The ranges cover `sent_percentage` of the key space, as they do in a chunk that is read twice.
KeyRangeMessages make_equal_ranges(std::size_t range_count, std::size_t sent_percentage) {
  KeyRangeMessages ranges;
  const auto make_bound = [&](std::size_t percentage) {
    const std::size_t bound = percentage * 0x10000 / (100 * range_count);
    return bound % 0x10000 == 0 ? std::string() : std::string{static_cast<char>(bound >> 8), static_cast<char>(bound)};
  };
  for (std::size_t index = 0; index < range_count; ++index) {
    pb::KeyRange& range = *ranges.Add();
    range.set_member_index(index);
    range.set_lower(make_bound(100 * index));
    range.set_upper(make_bound(100 * index + sent_percentage));
  }
  return ranges;
}

void partition_records(benchmark::State& state) {
  const auto record_size = static_cast<std::uint32_t>(state.range(0));
  const std::size_t record_count = kInputBytes / record_size;
  const std::vector<std::byte> records = record::generate_records({"uniform", record_size, record_count, 1});
  const RangeTable table(record::SortKeyFormat(record_size, {{.offset = 0, .length = 10}}),
                         make_equal_ranges(state.range(1), state.range(2)));
  const auto pool =
      std::make_shared<BufferPool>(std::make_shared<MemoryArena>(kPageCount * kPageBytes), kPageBytes, kPageCount);
  std::deque<Buffer> sent_pages;
  const auto acquire_page = [&] {
    if (pool->get_free_count() == 0) sent_pages.pop_front();
    return pool->acquire();
  };
  Partitioner partitioner(state.range(1), acquire_page,
                          [&](std::uint32_t /*range_index*/, Buffer page) { sent_pages.push_back(std::move(page)); });
  record::Tally tally;
  for ([[maybe_unused]] auto iteration : state) partitioner.add_records(table, records, 0, &tally);
  state.counters["record"] = {static_cast<double>(record_count),
                              benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK(partition_records)
    ->ArgNames({"record_size", "range_count", "sent_percentage"})
    ->ArgsProduct({{16, 100}, {8, 400}, {50, 100}});

}  // namespace
}  // namespace pipesort::sort

BENCHMARK_MAIN();
