// Commit and load times of the catalog on a single-member etcd.
#include <benchmark/benchmark.h>

#include "catalog/etcd_catalog_store.h"
#include "catalog/etcd_process.h"
#include "util/numeric.h"

namespace pipesort::catalog {
namespace {

// Range 0 is the number of keys, and range 1 the size of each value.
CatalogEntries make_entries(const benchmark::State& state) {
  CatalogEntries entries;
  for (int index = 0; index < state.range(0); ++index) {
    entries[std::to_string(index)] = std::string(state.range(1), 'x');
  }
  return entries;
}

void measure_store(benchmark::State& state, bool measures_load) {
  const EtcdProcess etcd;
  const CatalogOptions options = etcd.make_options();
  const std::unique_ptr<Leadership> leadership = LeaderElection(options, "benchmark").try_campaign();
  EtcdCatalogStore store(options, *leadership);
  const CatalogEntries entries = make_entries(state);
  store.commit(entries, {});
  for ([[maybe_unused]] const auto iteration : state) {
    if (measures_load) {
      benchmark::DoNotOptimize(store.load());
    } else {
      store.commit(entries, {});
    }
  }
}

void add_shapes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"key_count", "value_size"})->UseRealTime()->Unit(benchmark::kMillisecond);
  benchmark->Args({3, kKiB})->Args({1, kMiB})->Args({1, 16 * kMiB})->Args({1000, 200})->Args({10'000, 200});
}

BENCHMARK_CAPTURE(measure_store, commit, /*measures_load=*/false)->Apply(add_shapes);
BENCHMARK_CAPTURE(measure_store, load, /*measures_load=*/true)->Apply(add_shapes);

}  // namespace
}  // namespace pipesort::catalog

BENCHMARK_MAIN();
