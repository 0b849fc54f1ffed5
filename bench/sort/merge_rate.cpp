// Times the second pass alone: prefetch, merge, proof and block checksums. The output is proven and then discarded.
// With DIRECTORY on tmpfs, the processor sets the rate.

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>

#include "generated_input.h"
#include "io/disk/disk_set.h"
#include "sort/merge/run_store.h"
#include "util/concurrency/buffer_pool.h"
#include "util/random_id.h"

namespace pipesort::sort {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::size_t kStripeRecordCount = 49'152;
constexpr std::size_t kStripeCount = 8;
constexpr std::size_t kChecksumBlockSize = 64 * kKiB;

struct Options {
  std::filesystem::path directory;
  std::string distribution = "uniform";
  std::size_t input_bytes = 1'000'000'000;
  std::size_t memory_bytes = 160 * kMiB;
  std::size_t thread_count = 1;
  // Zero for the batch size of a worker.
  std::size_t run_bytes = 0;
  bool should_compress = false;
};

// Reuses its buffers in turn, as the queue of a disk does, so that they have left the CPU caches.
class RotatingSink final : public OutputSink {
 public:
  RotatingSink() {
    for (std::size_t index = 0; index < kStripeCount; ++index) {
      std::ranges::fill(queued_stripes_.emplace_back(pool_->acquire()).get_bytes(), std::byte{0});
    }
    queued_stripes_.resize(kStripeCount / 2);
  }

  std::size_t get_stripe_record_count() const override { return kStripeRecordCount; }
  std::size_t get_checksum_block_size() const override { return kChecksumBlockSize; }
  Buffer acquire(const std::stop_token& stop) override { return pool_->acquire(stop); }
  void submit(Buffer stripe, KnownCrcs /*block_crcs*/, const std::stop_token& /*stop*/) override {
    queued_stripes_.push_back(std::move(stripe));
    queued_stripes_.pop_front();
  }

 private:
  static constexpr std::size_t kStripeSize = kStripeRecordCount * kRecordSize;
  const std::shared_ptr<BufferPool> pool_ = std::make_shared<BufferPool>(
      std::make_shared<MemoryArena>(kStripeCount * kStripeSize), kStripeSize, kStripeCount);
  std::deque<Buffer> queued_stripes_;
};

void run_benchmark(const Options& options) {
  io::DiskSet disks(std::vector<io::DiskOptions>(4, {options.directory}));
  const record::SortKeyFormat format(kRecordSize, {{.offset = 0, .length = 10}});
  const std::size_t batch_bytes = std::min(options.memory_bytes / 48, 32 * kMiB);
  const std::size_t batch_record_count =
      (options.run_bytes > 0 ? options.run_bytes : batch_bytes) / format.get_tagged_size();
  const std::uint64_t record_count = round_up(options.input_bytes / kRecordSize, batch_record_count);
  RunStore store(format, std::make_shared<MemoryArena>(options.memory_bytes), disks,
                 {.memory_bytes = options.memory_bytes,
                  .batch_bytes = batch_bytes,
                  .merge_thread_count = options.thread_count,
                  .compression = options.should_compress ? CompressionMode::kAlways : CompressionMode::kOff,
                  .expected_bytes = record_count * format.get_tagged_size()});
  const record::Tally input_tally = add_generated_records(
      store, {options.distribution, kRecordSize, record_count, generate_random_id()}, batch_record_count);

  RotatingSink sink;
  const std::clock_t initial_cpu_time = std::clock();
  const Stopwatch stopwatch;
  store.finish_input();
  const MergeResult result = store.merge(sink, /*extra_memory_bytes=*/0, {});
  const double seconds = stopwatch.get_seconds();
  const double cpu_seconds = static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC;
  if (result.outputs.front().tally != input_tally) throw ProofError("the output is not a permutation of the input");

  const double gigabytes = static_cast<double>(record_count * kRecordSize) / 1e9;
  fmt::print("verified: {} runs on disk, {:.2f} GB/s, {:.3f} CPU seconds per GB; busy seconds per GB:",
             result.run_count, gigabytes / seconds, cpu_seconds / gigabytes);
  for (const pb::StageTime& time : result.stage_times) {
    fmt::print(" {} {:.3f}", time.stage(), time.busy_seconds() / gigabytes);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace pipesort::sort

int main(int argument_count, char** arguments) try {
  pipesort::sort::Options options;
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  CLI::App app("Measures the rate and the CPU cost of the merge.");
  app.add_option("directory", options.directory, "Holds the runs")->required()->check(CLI::ExistingDirectory);
  app.add_option("--distribution", options.distribution, "As in `pipesort generate`");
  app.add_option("--input", options.input_bytes, "Size of the input")->transform(size);
  app.add_option("--memory", options.memory_bytes, "Memory for runs")->transform(size);
  app.add_option("--run-size", options.run_bytes, "Size of a batch, to set the fan-in")->transform(size);
  app.add_option("--threads", options.thread_count, "Merge threads")->check(CLI::PositiveNumber);
  app.add_flag("--compress", options.should_compress, "Compress the runs");
  CLI11_PARSE(app, argument_count, arguments);
  pipesort::sort::run_benchmark(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
