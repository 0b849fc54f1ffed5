// Time per record of the generators, the tally and the order check, on one core.
#include <benchmark/benchmark.h>
#include <isa-l/crc.h>

#include <numeric>

#include "record/generator.h"
#include "record/order_checker.h"
#include "record/tally.h"
#include "util/crc32.h"

namespace pipesort::record {
namespace {

// The size of an input chunk.
constexpr std::size_t kBatchBytes = 4'000'000;

GeneratorOptions make_options(const std::string& distribution, std::size_t record_size) {
  return {.distribution = distribution, .record_size = record_size, .record_count = kBatchBytes / record_size};
}

void report_time_per_record(benchmark::State& state, const GeneratorOptions& options) {
  state.SetBytesProcessed(state.iterations() * options.record_count * options.record_size);
  state.counters["per_record"] =
      benchmark::Counter(static_cast<double>(options.record_count),
                         benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void benchmark_generator(benchmark::State& state, const std::string& distribution) {
  const GeneratorOptions options = make_options(distribution, 100);
  const RecordGenerator generator(options);
  std::vector<std::byte> records(kBatchBytes);
  while (state.KeepRunning()) generator.generate(0, records);
  report_time_per_record(state, options);
}

void benchmark_tally(benchmark::State& state) {
  const GeneratorOptions options = make_options("uniform", state.range());
  const std::vector<std::byte> records = generate_records(options);
  Tally tally;
  while (state.KeepRunning()) tally.add_consecutive(records, options.record_size, 0);
  report_time_per_record(state, options);
}

// The baseline for benchmark_tally: one library call per record, without the ordinal hash.
void benchmark_library_crc(benchmark::State& state) {
  const GeneratorOptions options = make_options("uniform", state.range());
  const std::vector<std::byte> records = generate_records(options);
  const auto* data = reinterpret_cast<const unsigned char*>(records.data());
  while (state.KeepRunning()) {
    for (std::size_t offset = 0; offset < records.size(); offset += options.record_size) {
      benchmark::DoNotOptimize(crc32_gzip_refl(0, data + offset, options.record_size));
    }
  }
  report_time_per_record(state, options);
}

// The checksum of one 16 KiB block in the CPU cache.
void benchmark_block_crc(benchmark::State& state, bool uses_library) {
  const std::vector<std::byte> block(16 * kKiB);
  const auto* data = reinterpret_cast<const unsigned char*>(block.data());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(uses_library ? crc32_gzip_refl(0, data, block.size()) : compute_crc32(block));
  }
  state.SetBytesProcessed(static_cast<std::int64_t>(state.iterations() * block.size()));
}
BENCHMARK_CAPTURE(benchmark_block_crc, library, true);
BENCHMARK_CAPTURE(benchmark_block_crc, selected_kernel, false);

void benchmark_order_checker(benchmark::State& state) {
  const GeneratorOptions options = make_options("sorted", 100);
  const std::vector<std::byte> records = generate_records(options);
  std::vector<std::uint64_t> ordinals(options.record_count);
  std::iota(ordinals.begin(), ordinals.end(), 0);
  while (state.KeepRunning()) OrderChecker(options.record_size, {{0, 10}}).check_with_ordinals(records, ordinals);
  report_time_per_record(state, options);
}

BENCHMARK(benchmark_tally)->Arg(16)->Arg(100)->Arg(1000)->Arg(65536);
BENCHMARK(benchmark_library_crc)->Arg(16)->Arg(100)->Arg(1000)->Arg(65536);
BENCHMARK(benchmark_order_checker);

}  // namespace
}  // namespace pipesort::record

int main(int argument_count, char** arguments) {
  for (const std::string& name : pipesort::record::get_distribution_names()) {
    benchmark::RegisterBenchmark(("benchmark_generator/" + name).c_str(), pipesort::record::benchmark_generator, name);
  }
  benchmark::Initialize(&argument_count, arguments);
  benchmark::RunSpecifiedBenchmarks();
}
