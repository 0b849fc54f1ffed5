// Runs the disk traffic of one node's two-pass sort on emulated disks under each DiskPolicy, and with one slow disk
// under fixed striping and adaptive placement. Reports the time relative to T2.
// Files go below the system's temporary directory (TMPDIR). Every output block is verified.
#include <benchmark/benchmark.h>

#include <cstring>
#include <optional>

#include "io/disk/disk_emulation.h"
#include "io/disk/disk_set.h"
#include "util/concurrency/memory_arena.h"
#include "util/concurrency/thread_group.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::io {
namespace {

// A request of 200 KiB then pays as much for its seek as 4 MB do at 200 MB/s and 8 ms.
const DiskEmulation kEmulation{.bytes_per_second = 20e6, .seek_seconds = 0.004};
constexpr std::size_t kInputBytesPerDisk = 24'000 * kKiB;
constexpr std::size_t kBuffersPerDisk = 4;

// One request's worth of data. It starts with its index in the sequence of blocks.
struct Block {
  std::size_t disk_index = 0;
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
};

class SortTraffic {
 public:
  SortTraffic(std::size_t disk_count, std::size_t block_bytes, DiskPolicy policy)
      : block_bytes_(block_bytes), arena_(std::make_shared<MemoryArena>(disk_count * kBuffersPerDisk * block_bytes)) {
    std::filesystem::create_directory(directory_);
    set_emulation({});
    std::vector<DiskOptions> options(disk_count, {directory_, directory_ / "emulation.toml"});
    options.front().emulation_file = directory_ / "first.toml";
    disks_ = std::make_unique<DiskSet>(options, policy);
  }
  SortTraffic(const SortTraffic&) = delete;
  SortTraffic& operator=(const SortTraffic&) = delete;
  ~SortTraffic() { std::filesystem::remove_all(directory_); }

  // The scheduler is not told about `first_disk_slowdown`.
  void set_emulation(const DiskEmulation& emulation, double first_disk_slowdown = 1) {
    write_disk_emulation(directory_ / "emulation.toml", emulation);
    write_disk_emulation(directory_ / "first.toml",
                         {emulation.bytes_per_second / first_disk_slowdown, emulation.seek_seconds});
    pb::DiskRates rates;
    rates.set_read_bytes_per_second(emulation.bytes_per_second);
    rates.set_write_bytes_per_second(emulation.bytes_per_second);
    rates.set_seek_seconds(emulation.seek_seconds);
    for (std::size_t index = 0; disks_ && index < disks_->get_disk_count(); ++index)
      disks_->get_disk(index).set_rates(rates);
  }

  // Writes to the disks in turn, whatever their speed.
  void use_fixed_striping() { next_stripe_index_ = 0; }

  std::vector<Block> write_input(std::size_t input_disk_count) {
    std::vector<Block> ends = create_files();
    std::vector<Block> blocks;
    for (std::uint64_t index = 0; index < disks_->get_disk_count() * kInputBytesPerDisk / block_bytes_; ++index) {
      Buffer buffer = arena_->allocate(block_bytes_);
      std::memcpy(buffer.data(), &index, sizeof index);
      const Block& block = blocks.emplace_back(append_block(ends[index % input_disk_count]));
      disks_->get_disk(block.disk_index).write(block.file, block.offset, std::move(buffer));
    }
    return blocks;
  }

  // Reads the blocks in order, and writes each where the policy says.
  std::vector<Block> copy_blocks(const std::vector<Block>& sources) {
    std::vector<DeclaredBytes> unread_bytes;
    for (std::size_t index = 0; index < disks_->get_disk_count(); ++index) {
      unread_bytes.push_back(disks_->get_disk(index).declare_reads(0));
    }
    for (const Block& source : sources) unread_bytes[source.disk_index].add(block_bytes_);
    std::vector<Block> ends = create_files();
    std::vector<Block> copies(sources.size());
    std::atomic<std::size_t> next_index = 0;
    ThreadGroup threads;
    for (std::size_t count = disks_->get_disk_count() * kBuffersPerDisk; count > 0; --count) {
      threads.spawn("copy", [&](const std::stop_token& stop) {
        for (std::size_t index = next_index++; index < sources.size(); index = next_index++) {
          unread_bytes[sources[index].disk_index].subtract(block_bytes_);
          copies[index] = write_block(read_block(sources[index], index), ends, stop);
        }
      });
    }
    threads.join();
    return copies;
  }

  Buffer read_block(const Block& block, std::uint64_t expected_index) {
    Buffer buffer = disks_->get_disk(block.disk_index).read(block.file, block.offset, arena_->allocate(block_bytes_));
    if (buffer.size() != block_bytes_ || std::memcmp(buffer.data(), &expected_index, sizeof expected_index) != 0) {
      throw CorruptionError("block_index={} was read back with other contents", expected_index);
    }
    return buffer;
  }

 private:
  // Returns the first block of a new file on each disk.
  std::vector<Block> create_files() {
    std::vector<Block> ends;
    for (std::size_t index = 0; index < disks_->get_disk_count(); ++index) {
      ends.push_back({index, disks_->get_disk(index).create_scratch_file()});
    }
    return ends;
  }

  Block append_block(Block& end) const {
    return {end.disk_index, end.file, std::exchange(end.offset, end.offset + block_bytes_)};
  }

  Block write_block(Buffer buffer, std::vector<Block>& ends, const std::stop_token& stop) {
    const auto owner = std::make_shared<Buffer>(std::move(buffer));
    std::unique_lock lock(placement_mutex_);
    Block block = append_block(
        ends[next_stripe_index_ ? (*next_stripe_index_)++ % ends.size() : disks_->choose_write_disk(block_bytes_)]);
    const DiskFuture future = disks_->get_disk(block.disk_index)
                                  .submit({IoDirection::kWrite, block.file, block.offset, {owner->get_bytes()}, owner});
    lock.unlock();
    future.wait(stop);
    return block;
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("pipesort-bench-" + format_id(generate_random_id()));
  const std::size_t block_bytes_;
  const std::shared_ptr<MemoryArena> arena_;
  std::unique_ptr<DiskSet> disks_;
  std::mutex placement_mutex_;
  std::optional<std::size_t> next_stripe_index_;
};

void time_two_passes(benchmark::State& state, SortTraffic& traffic, std::size_t input_disk_count,
                     double first_disk_slowdown) {
  const std::vector<Block> input = traffic.write_input(input_disk_count);
  traffic.set_emulation(kEmulation, first_disk_slowdown);
  std::vector<Block> output;
  const Stopwatch stopwatch;
  while (state.KeepRunning()) output = traffic.copy_blocks(traffic.copy_blocks(input));
  state.counters["x_T2"] = stopwatch.get_seconds() / (4 * kInputBytesPerDisk / kEmulation.bytes_per_second);
  traffic.set_emulation({});
  for (std::size_t index = 0; index < output.size(); ++index) traffic.read_block(output[index], index);
}

void benchmark_policy(benchmark::State& state) {
  const auto policy = state.range(0) != 0 ? DiskPolicy::kSeparateRoles : DiskPolicy::kTimeSliced;
  const std::size_t disk_count = state.range(3);
  SortTraffic traffic(disk_count, state.range(2) * kKiB, policy);
  time_two_passes(state, traffic, disk_count * state.range(1) / 100, /*first_disk_slowdown=*/1);
}

void benchmark_slow_disk(benchmark::State& state) {
  constexpr std::size_t kDiskCount = 4;
  SortTraffic traffic(kDiskCount, 1200 * kKiB, DiskPolicy::kTimeSliced);
  if (state.range(0) != 0) traffic.use_fixed_striping();
  time_two_passes(state, traffic, kDiskCount, /*first_disk_slowdown=*/3);
}

BENCHMARK(benchmark_slow_disk)->ArgName("fixed_striping")->Arg(1)->Arg(0)->Iterations(1)->Unit(benchmark::kSecond);

BENCHMARK(benchmark_policy)
    ->ArgNames({"separate_roles", "input_disk_percent", "request_kib", "disks"})
    ->ArgsProduct({{0, 1}, {100, 50}, {200, 1200}, {2, 4, 8}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace pipesort::io

BENCHMARK_MAIN();
