// Throughput of one real Disk in the system's temporary directory (TMPDIR), by request size and requests in flight.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "io/disk/disk_set.h"
#include "util/concurrency/memory_arena.h"
#include "util/numeric.h"

namespace pipesort::io {
namespace {

constexpr std::size_t kFileBytes = 512 * kMiB;

void transfer_file(Disk& disk, const std::shared_ptr<File>& file, IoDirection direction,
                   const std::shared_ptr<Buffer>& buffer, std::size_t request_bytes) {
  std::vector<DiskFuture> futures(buffer->size() / request_bytes);
  for (std::size_t index = 0; index < kFileBytes / request_bytes; ++index) {
    const std::size_t slot = index % futures.size();
    if (index >= futures.size()) futures[slot].wait();
    const MutableBytes span = buffer->get_bytes().subspan(slot * request_bytes, request_bytes);
    futures[slot] = disk.submit({direction, file, index * request_bytes, {span}, buffer});
  }
  for (const DiskFuture& future : futures) future.wait();
}

void benchmark_disk(benchmark::State& state) {
  const std::size_t request_bytes = state.range(1) * kKiB;
  const std::size_t buffer_bytes = state.range(0) * request_bytes;
  const auto buffer = std::make_shared<Buffer>(std::make_shared<MemoryArena>(buffer_bytes)->allocate(buffer_bytes));
  std::ranges::fill(buffer->get_bytes(), std::byte{1});
  const DiskSet disks({DiskOptions{std::filesystem::temp_directory_path()}});
  Disk& disk = disks.get_disk(0);
  const std::shared_ptr<File> file = disk.create_scratch_file();
  file->preallocate(0, kFileBytes);
  while (state.KeepRunning()) {
    Stopwatch stopwatch;
    transfer_file(disk, file, IoDirection::kWrite, buffer, request_bytes);
    state.counters["write_bytes_per_second"] = kFileBytes / stopwatch.restart();
    transfer_file(disk, file, IoDirection::kRead, buffer, request_bytes);
    state.counters["read_bytes_per_second"] = kFileBytes / stopwatch.restart();
  }
}

BENCHMARK(benchmark_disk)
    ->ArgNames({"in_flight", "request_kib"})
    ->ArgsProduct({{1, 2, 4, 8}, {256, 1024, 4096}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pipesort::io

BENCHMARK_MAIN();
