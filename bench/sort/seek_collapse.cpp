// Merges about 500 runs from one emulated disk, and prints the read rate. The output is proven and then discarded, as
// if it went to other disks. `--read-size 128KiB` reproduces the seek collapse of a merge with small fixed buffers.

#include <CLI/CLI.hpp>

#include "generated_input.h"
#include "io/disk/disk_emulation.h"
#include "io/disk/disk_set.h"
#include "sort/merge/run_store.h"
#include "util/concurrency/buffer_pool.h"
#include "util/random_id.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::size_t kBatchRecordCount = 5'000;
const io::DiskEmulation kDisk{.bytes_per_second = 200e6, .seek_seconds = 0.008};
// The part of the memory limit that is left for code and heap.
constexpr std::size_t kProcessOverheadBytes = 20 * kMiB;

struct Options {
  std::filesystem::path directory;
  std::size_t run_count = 500;
  std::size_t run_bytes = 16'000'000;
  std::size_t memory_bytes = 256 * kMiB;
  std::size_t read_request_bytes = 16 * kMiB;
};

class DiscardingSink final : public OutputSink {
 public:
  std::size_t get_stripe_record_count() const override { return kBatchRecordCount; }
  Buffer acquire(const std::stop_token& stop) override { return arena_->allocate(arena_->get_capacity(), stop); }
  void submit(Buffer /*stripe*/, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) override {}

 private:
  std::shared_ptr<MemoryArena> arena_ = std::make_shared<MemoryArena>(kBatchRecordCount * kRecordSize);
};

void run_benchmark(const Options& options) {
  const std::filesystem::path emulation_file = options.directory / "seek-collapse.toml";
  io::write_disk_emulation(emulation_file, {});
  io::DiskSet disks({{options.directory, emulation_file}});
  const record::SortKeyFormat format(kRecordSize, {{.offset = 0, .length = 10}});
  const auto arena = std::make_shared<MemoryArena>(options.memory_bytes - kProcessOverheadBytes);
  // The first pass is unthrottled, and gets only the memory for one run and its spill buffers.
  const RunStoreSettings settings{.memory_bytes = options.run_bytes + 5 * kMiB / 2,
                                  .batch_bytes = kBatchRecordCount * format.get_tagged_size(),
                                  .spill_request_bytes = 512 * kKiB,
                                  .spill_queue_bytes = kMiB,
                                  .read_request_bytes = options.read_request_bytes,
                                  .seek_bytes = static_cast<std::size_t>(kDisk.bytes_per_second * kDisk.seek_seconds),
                                  .compression = CompressionMode::kOff};
  RunStore store(format, arena, disks, settings);
  const std::uint64_t record_count = options.run_count * options.run_bytes / settings.batch_bytes * kBatchRecordCount;
  const record::Tally input_tally =
      add_generated_records(store, {.record_count = record_count, .seed = generate_random_id()}, kBatchRecordCount);

  io::write_disk_emulation(emulation_file, kDisk);
  const pb::DiskUsage initial_usage = disks.get_disk(0).get_usage();
  const Stopwatch stopwatch;
  DiscardingSink sink;
  store.finish_input();
  const MergeResult result = store.merge(sink, arena->get_free_bytes() / 100 * 99, {});
  const double seconds = stopwatch.get_seconds();
  std::filesystem::remove(emulation_file);
  if (result.outputs.front().tally != input_tally) throw ProofError("the output is not a permutation of the input");

  const pb::DiskUsage usage = disks.get_disk(0).get_usage();
  const double read_mb = static_cast<double>(usage.bytes_read()) / 1e6;
  fmt::print("verified: {} runs, {:.0f} MB read in {:.1f} s, {:.2f} MB per seek, {:.1f} MB/s\n", result.run_count,
             read_mb, seconds, read_mb / static_cast<double>(usage.seek_count() - initial_usage.seek_count()),
             read_mb / seconds);
}

}  // namespace
}  // namespace pipesort::sort

int main(int argument_count, char** arguments) try {
  pipesort::sort::Options options;
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  CLI::App app("Measures the merge of many runs from one 200 MB/s disk with 8 ms seeks.");
  app.add_option("directory", options.directory, "Holds the runs")->required()->check(CLI::ExistingDirectory);
  app.add_option("--runs", options.run_count, "Number of runs");
  app.add_option("--run-size", options.run_bytes, "Size of a run")->transform(size);
  app.add_option("--memory", options.memory_bytes, "Memory limit of the merge")->transform(size);
  app.add_option("--read-size", options.read_request_bytes, "Upper bound on a read")->transform(size);
  CLI11_PARSE(app, argument_count, arguments);
  pipesort::sort::run_benchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
