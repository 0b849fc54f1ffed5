// Reports the largest range relative to the mean when splitters are keys alone, and when they are sort keys. It runs
// the product's sample, splitter selection and range search on generated records, and checks that each record has a
// range.
#include <benchmark/benchmark.h>

#include "plan/ranges/splitters.h"
#include "record/generator.h"
#include "sort/partition/partitioner.h"
#include "sort/partition/sample.h"
#include "util/concurrency/memory_arena.h"
#include "util/random_id.h"

namespace pipesort::plan {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::size_t kRecordsPerMember = 200'000;
constexpr std::size_t kBlockCount = 64;
constexpr std::size_t kRecordsPerBlock = 750;
constexpr std::size_t kQuantileCount = 2560;

std::vector<pb::KeyRange> choose_ranges(const record::RecordGenerator& generator, const record::SortKeyFormat& format,
                                        std::size_t member_count, std::size_t key_size) {
  constexpr std::size_t kStratumSize = kRecordsPerMember / kBlockCount;
  const std::vector<pb::KeyRange> all_keys(1);
  const auto arena = std::make_shared<MemoryArena>(kMiB);
  std::mt19937_64 random(generate_random_id());
  std::vector<std::byte> block(kRecordsPerBlock * kRecordSize);
  std::vector<pb::SampleSummary> summaries;
  for (std::size_t member = 0; member < member_count; ++member) {
    sort::Sample sample(format, key_size, kBlockCount, kRecordsPerBlock, arena->allocate(kMiB));
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      const std::uint64_t ordinal =
          member * kRecordsPerMember + index * kStratumSize + random() % (kStratumSize - kRecordsPerBlock);
      generator.generate(ordinal, block);
      sample.store_records(index * kRecordsPerBlock, block, ordinal);
    }
    sample.sort();
    summaries.push_back(
        sample.summarize({all_keys.begin(), all_keys.end()}, kRecordsPerMember, member_count, kQuantileCount, random));
  }
  return select_ranges(summaries, all_keys);
}

void measure_balance(benchmark::State& state, const std::string& distribution) {
  const std::size_t member_count = state.range(1);
  const record::SortKeyFormat format(kRecordSize, {{.offset = 0, .length = 10}});
  const record::RecordGenerator generator(
      {distribution, kRecordSize, member_count * kRecordsPerMember, generate_random_id()});
  std::vector<std::uint64_t> record_counts(member_count);
  while (state.KeepRunning()) {
    const std::vector<pb::KeyRange> ranges = choose_ranges(
        generator, format, member_count, state.range(0) != 0 ? format.get_sort_key_size() : format.get_key_size());
    const sort::RangeTable table(format, {ranges.begin(), ranges.end()});
    std::vector<std::byte> records(kRecordsPerMember * kRecordSize);
    std::vector<std::uint32_t> member_indexes(kRecordsPerMember);
    for (std::size_t member = 0; member < member_count; ++member) {
      generator.generate(member * kRecordsPerMember, records);
      table.find_members(records.data(), member * kRecordsPerMember, member_indexes);
      for (const std::uint32_t index : member_indexes) ++record_counts.at(index);
    }
  }
  state.counters["largest_to_mean"] = static_cast<double>(std::ranges::max(record_counts)) / kRecordsPerMember;
}

void add_cases(benchmark::internal::Benchmark* cases) {
  cases->ArgNames({"ordinals", "nodes"})->ArgsProduct({{0, 1}, {8, 400}})->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(measure_balance, heavy_keys, "heavy-keys")->Apply(add_cases);
BENCHMARK_CAPTURE(measure_balance, zipf, "zipf")->Apply(add_cases);
BENCHMARK_CAPTURE(measure_balance, all_equal, "all-equal")->Apply(add_cases);
BENCHMARK_CAPTURE(measure_balance, sorted, "sorted")->Apply(add_cases);
BENCHMARK_CAPTURE(measure_balance, reversed, "reversed")->Apply(add_cases);
BENCHMARK_CAPTURE(measure_balance, shared_prefix, "shared-prefix")->Apply(add_cases);

}  // namespace
}  // namespace pipesort::plan

BENCHMARK_MAIN();
