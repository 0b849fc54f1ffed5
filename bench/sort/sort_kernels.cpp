// Microbenchmarks of the sort engine on 100-byte records. The counter `record` is the time per record.

#include <benchmark/benchmark.h>

#include <filesystem>

#include "record/generator.h"
#include "sort/merge/run_merger.h"
#include "sort/runs/block_builder.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::size_t kTaggedSize = kRecordSize + record::kOrdinalSize;
// Much larger than the CPU caches, so that records come from DRAM as they do in a sort.
constexpr std::size_t kRecordCount = 1'920'000;
constexpr std::size_t kBatchRecordCount = 32'000;

// The key is the first 10 bytes of a generated record, preceded by `prefix_size` bytes that all records share.
struct Workload {
  Workload(const std::string& distribution, std::uint32_t prefix_size)
      : format(kRecordSize, {{.offset = 0, .length = prefix_size + 10}}), tagged(kRecordCount * kTaggedSize) {
    const std::vector<std::byte> records = record::generate_records({distribution, kRecordSize, kRecordCount, 1});
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      std::memcpy(&tagged[index * kTaggedSize + prefix_size], &records[index * kRecordSize], kRecordSize - prefix_size);
      record::store_ordinal(&tagged[index * kTaggedSize + kRecordSize], index);
    }
  }

  // Returns the part at `index` of consecutive parts with `record_count` records.
  Bytes get_part(std::size_t index, std::size_t record_count) const {
    return Bytes(tagged).subspan(index % (kRecordCount / record_count) * record_count * kTaggedSize,
                                 record_count * kTaggedSize);
  }

  record::SortKeyFormat format;
  std::vector<std::byte> tagged;
};

// Holds a workload as sorted runs in a page pool.
class RunFactory final : private BlockSink {
 public:
  RunFactory(const Workload& workload, CompressionMode compression)
      : workload_(workload),
        disks_({{.directory = std::filesystem::temp_directory_path()}}),
        context_(
            workload.format, std::make_shared<MemoryArena>(kMemoryBytes), disks_,
            {.memory_bytes = kMemoryBytes, .batch_bytes = kBatchRecordCount * kTaggedSize, .compression = compression}),
        sorter_(workload.format),
        builder_(context_) {
    // The first touch of the pool's pages is not to be timed.
    make_runs(1);
  }

  std::vector<MemoryRun> make_runs(std::size_t run_count) {
    for (std::size_t index = 0; index < run_count; ++index) {
      runs_.emplace_back();
      sorter_.add(workload_.get_part(index, kRecordCount / run_count));
      builder_->append(sorter_.sort(), *this);
      builder_->flush(*this);
    }
    return std::exchange(runs_, {});
  }

  // Sorts the workload in batches, and returns its size divided by that of the pages.
  double sort_batches() {
    std::size_t page_count = 0;
    for (const MemoryRun& run : make_runs(kRecordCount / kBatchRecordCount)) page_count += run.blocks.size();
    return static_cast<double>(workload_.tagged.size()) / static_cast<double>(page_count * context_.layout.page_size);
  }

  void set_compression(CompressionMode compression) {
    context_.compression = compression;
    builder_.emplace(context_);
  }

  const SortContext& get_context() const { return context_; }

 private:
  static constexpr std::size_t kMemoryBytes = 230 * kMiB;

  Buffer acquire_page(const std::byte* /*first_record*/) override { return context_.pool->acquire(); }
  void add_block(Block block) override { runs_.back().blocks.push_back(std::move(block)); }

  const Workload& workload_;
  io::DiskSet disks_;
  SortContext context_;
  RecordSorter sorter_;
  std::optional<BlockBuilder> builder_;
  std::vector<MemoryRun> runs_;
};

void report_time_per_record(benchmark::State& state, std::size_t record_count) {
  state.counters["record"] = {static_cast<double>(record_count),
                              benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

// Sorts batches and packs them into blocks.
void form_runs(benchmark::State& state, const char* distribution, std::uint32_t prefix_size, CompressionMode mode) {
  const Workload workload(distribution, prefix_size);
  RunFactory factory(workload, mode);
  for ([[maybe_unused]] auto iteration : state) state.counters["ratio"] = factory.sort_batches();
  report_time_per_record(state, kRecordCount);
}

// The counter `probe_cost` is the median of the time that adaptive compression adds on random records, as a fraction.
// The modes alternate, because the machine's speed varies by more than that.
void compare_probing_with_no_compression(benchmark::State& state) {
  const Workload workload("uniform", 0);
  RunFactory factory(workload, CompressionMode::kOff);
  const auto measure_seconds = [&](CompressionMode mode) {
    factory.set_compression(mode);
    const Stopwatch stopwatch;
    factory.sort_batches();
    return stopwatch.get_seconds();
  };
  std::vector<double> costs;
  for ([[maybe_unused]] auto iteration : state) {
    // Each pass reverses the order of the pool's pages, which changes the time, so both modes get both orders.
    double off_seconds = measure_seconds(CompressionMode::kOff);
    double auto_seconds = measure_seconds(CompressionMode::kAuto);
    auto_seconds += measure_seconds(CompressionMode::kAuto);
    off_seconds += measure_seconds(CompressionMode::kOff);
    costs.push_back(auto_seconds / off_seconds - 1);
  }
  std::ranges::sort(costs);
  state.counters["probe_cost"] = costs[costs.size() / 2];
}

// Half of the records are random, in state.range(0) alternating sections of the input or of the key space.
void form_runs_of_varying_data(benchmark::State& state, bool varies_by_key, CompressionMode mode) {
  constexpr std::size_t kKeySize = 10;
  Workload workload("payments", 0);
  const Workload random_workload("uniform", 0);
  const auto section_count = static_cast<std::size_t>(state.range(0));
  for (std::size_t index = 0; index < kRecordCount; ++index) {
    const std::byte* random_record = &random_workload.tagged[index * kTaggedSize];
    const std::size_t section = varies_by_key ? std::to_integer<std::size_t>(*random_record) * section_count / 256
                                              : index * section_count / kRecordCount;
    std::memcpy(&workload.tagged[index * kTaggedSize], random_record, section % 2 == 0 ? kRecordSize : kKeySize);
  }
  RunFactory factory(workload, mode);
  for ([[maybe_unused]] auto iteration : state) state.counters["ratio"] = factory.sort_batches();
  report_time_per_record(state, kRecordCount);
}

// The comparison for form_runs(): std::sort on pointers, and the same copy.
void form_runs_with_std_sort(benchmark::State& state) {
  const Workload workload("uniform", 0);
  std::vector<const std::byte*> records(kBatchRecordCount);
  std::vector<std::byte> output(workload.tagged.size());
  std::size_t batch_index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const Bytes batch = workload.get_part(batch_index++, kBatchRecordCount);
    for (std::size_t index = 0; index < records.size(); ++index) records[index] = &batch[index * kTaggedSize];
    std::ranges::sort(records, [&](auto left, auto right) { return workload.format.compare_tagged(left, right) < 0; });
    gather_records(records, kTaggedSize, &output[batch.data() - workload.tagged.data()]);
  }
  report_time_per_record(state, kBatchRecordCount);
}

// Merges state.range(0) runs and copies the records out.
void merge_slices(benchmark::State& state, const char* distribution, std::uint32_t prefix_size, CompressionMode mode) {
  const Workload workload(distribution, prefix_size);
  RunFactory factory(workload, mode);
  std::vector<std::byte> output(kBatchRecordCount * kRecordSize);
  std::vector<std::uint64_t> ordinals(kBatchRecordCount);
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    std::vector<MemoryRun> runs = factory.make_runs(state.range(0));
    state.ResumeTiming();
    RunMerger merger(factory.get_context(), runs, nullptr, MergeLimit::make_infinite(workload.format), {});
    for (MergeSlice slice(factory.get_context(), 0); !merger.is_finished();) {
      merger.cut_slice(slice);
      const SortedRecords records = slice.sort();
      records.gather(0, kRecordSize, output.data(), std::span(ordinals).first(records.size()));
    }
  }
  report_time_per_record(state, kRecordCount);
}

// The comparison for merge_slices(): every record passes through the loser tree.
void merge_records(benchmark::State& state, const char* distribution, std::uint32_t prefix_size) {
  const Workload workload(distribution, prefix_size);
  const std::size_t run_size = kRecordCount / state.range(0) * kTaggedSize;
  std::vector<std::byte> runs(workload.tagged.size() + 4 * kTaggedSize);
  std::vector<const std::byte*> first_records;
  RecordSorter sorter(workload.format);
  for (std::size_t offset = 0; offset + run_size <= workload.tagged.size(); offset += run_size) {
    sorter.add(Bytes(workload.tagged).subspan(offset, run_size));
    gather_records(sorter.sort(), kTaggedSize, &runs[offset]);
    first_records.push_back(&runs[offset]);
  }
  std::vector<std::byte> output(kBatchRecordCount * kRecordSize);
  const auto load_prefix = [field = workload.format.get_fields().front()](const std::byte* record) {
    return field.load_word(record, 0) >> 8;
  };
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<const std::byte*> records = first_records;
    std::vector<std::uint64_t> prefixes(records.size());
    std::ranges::transform(records, prefixes.begin(), load_prefix);
    LoserTree tree(prefixes, [&](std::size_t left, std::size_t right) {
      return workload.format.compare_tagged(records[left], records[right]) < 0;
    });
    for (std::size_t index = 0; !tree.is_empty(); ++index) {
      const std::byte*& record = records[tree.get_winner_index()];
      __builtin_prefetch(record + 3 * kTaggedSize);
      __builtin_prefetch(record + 3 * kTaggedSize + kTaggedSize / 2);
      std::memcpy(&output[index % kBatchRecordCount * kRecordSize], record, kRecordSize);
      record += kTaggedSize;
      const bool is_exhausted = record == first_records[tree.get_winner_index()] + run_size;
      tree.replace_winner(is_exhausted ? decltype(tree)::kExhausted : load_prefix(record));
    }
  }
  report_time_per_record(state, kRecordCount);
}

void set_run_counts(benchmark::internal::Benchmark* benchmark) { benchmark->Arg(8)->Arg(32)->Arg(125)->Arg(500); }

constexpr CompressionMode kOff = CompressionMode::kOff;
BENCHMARK(form_runs_with_std_sort);
BENCHMARK_CAPTURE(form_runs, binary, "uniform", 0, kOff);
BENCHMARK_CAPTURE(form_runs, ascii, "gensort-ascii", 0, kOff);
BENCHMARK_CAPTURE(form_runs, heavy_keys, "heavy-keys", 0, kOff);
BENCHMARK_CAPTURE(form_runs, zipf, "zipf", 0, kOff);
BENCHMARK_CAPTURE(form_runs, all_equal, "all-equal", 0, kOff);
BENCHMARK_CAPTURE(form_runs, sorted, "sorted", 0, kOff);
BENCHMARK_CAPTURE(form_runs, shared_prefix, "uniform", 60, kOff);
BENCHMARK(compare_probing_with_no_compression)->Iterations(100);
BENCHMARK_CAPTURE(form_runs_of_varying_data, by_position, false, CompressionMode::kAuto)->Arg(2)->Arg(12)->Arg(60);
BENCHMARK_CAPTURE(form_runs_of_varying_data, by_key, true, CompressionMode::kAuto)->Arg(2)->Arg(16);
BENCHMARK_CAPTURE(form_runs_of_varying_data, by_position_always, false, CompressionMode::kAlways)->Arg(60);
BENCHMARK_CAPTURE(form_runs_of_varying_data, by_key_always, true, CompressionMode::kAlways)->Arg(2)->Arg(16);
BENCHMARK_CAPTURE(form_runs, payments_compressed, "payments", 0, CompressionMode::kAlways);
BENCHMARK_CAPTURE(merge_slices, binary, "uniform", 0, kOff)->Apply(set_run_counts);
BENCHMARK_CAPTURE(merge_records, binary, "uniform", 0)->Apply(set_run_counts);
BENCHMARK_CAPTURE(merge_slices, ascii, "gensort-ascii", 0, kOff)->Arg(125);
BENCHMARK_CAPTURE(merge_records, ascii, "gensort-ascii", 0)->Arg(125);
BENCHMARK_CAPTURE(merge_slices, shared_prefix, "uniform", 60, kOff)->Arg(125);
BENCHMARK_CAPTURE(merge_records, shared_prefix, "uniform", 60)->Arg(125);
BENCHMARK_CAPTURE(merge_slices, payments_compressed, "payments", 0, CompressionMode::kAlways)->Arg(125);

}  // namespace
}  // namespace pipesort::sort

BENCHMARK_MAIN();
