#include "worker/round/sampler.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <map>

#include "io/disk/disk_set.h"
#include "plan/calibration_noise.h"
#include "plan/ranges/splitters.h"
#include "sort/partition/sample.h"
#include "util/clock.h"
#include "util/random_id.h"
#include "worker/round/disk_scan.h"
#include "worker/round/presorted_index.h"
#include "worker/round/sample_filter.h"
#include "worker/round/sample_reader.h"

namespace pipesort::worker {
namespace {

// In an extended sample, this many strata share an offset, and each member takes up to 1 / kBlockCountJitterDivisor
// fewer blocks than requested, so that no period of the input aliases with the strides of all members.
constexpr std::uint64_t kExtendedGroupSize = 16;
constexpr std::uint64_t kBlockCountJitterDivisor = 5;
// Longer keys are sampled in full only if this many bytes do not tell them apart.
constexpr std::size_t kShortKeySize = 64;
// Limits for the whole cluster, which bound the coordinator's memory and its messages.
constexpr std::size_t kClusterQuantileBytes = 48 * kMiB;
constexpr std::size_t kClusterSplitterBytes = 4 * kMiB;
// For the keys of one member's probes.
constexpr std::size_t kMaxProbeBytes = 64 * kKiB;
// The disk traffic that one processor can keep up with.
constexpr double kDiskRatePerThread = 1e9;

class Sampler {
 public:
  Sampler(Round& round, std::span<const double> disk_read_bytes)
      : round_(round),
        disk_read_bytes_(disk_read_bytes),
        member_count_(round.spec.members().size()),
        window_(round.input_format, /*needs_whole_records=*/round.spec.has_filter()) {
    for (std::size_t index = 0; index < round.input.get_file_count(); ++index) {
      if (round.input.get_file(index).record_count() == 0) continue;
      scan_record_count_ += round.input.get_file(index).record_count();
      if (round.input.is_presorted(index)) continue;
      file_indexes_by_first_record_.emplace(record_count_, index);
      record_count_ += round.input.get_file(index).record_count();
    }
  }

  // A `block_count` of zero selects the first stage's.
  pb::SampleSummary sample(std::uint64_t block_count, const std::stop_token& stop) {
    pb::SampleSummary summary;
    // Earlier rounds have chosen the buckets, and have measured the disks.
    if (round_.spec.has_group() && !round_.spec.group().needs_sample()) {
      *summary.mutable_capacity() = measure_capacity();
      return summary;
    }
    Stopwatch stopwatch;
    // A single member needs no splitters, but it needs cuts.
    if (record_count_ > 0 && !round_.spec.skips_sample() &&
        (member_count_ > 1 || round_.spec.may_reread() || round_.filter)) {
      if (block_count == 0) {
        block_count = std::min(plan::kFirstStageBlockCount,
                               1 + record_count_ * round_.spec.record_size() / plan::kMinStratumBytes);
      } else {
        const std::uint64_t jitter = block_count / kBlockCountJitterDivisor;
        block_count = std::uniform_int_distribution(block_count - jitter, block_count)(random_);
        group_size_ = kExtendedGroupSize;
      }
      summary = summarize_blocks(std::min(block_count, record_count_), stop);
    }
    if (!presorted_index_) probe_presorted_files(stop);
    if (!round_.spec.skips_sample()) presorted_index_->summarize(summary);
    const double read_seconds = stopwatch.restart();
    for (std::size_t index = 0; index < round_.context.disks->get_disk_count(); ++index)
      round_.state.wait(stop, [&](const RoundState& state) { return is_disk_measured(index, state); });
    spdlog::info("sample_taken block_count={} read_seconds={:.2f} disk_measurement_seconds={:.2f}",
                 summary.block_count(), read_seconds, stopwatch.get_seconds());
    *summary.mutable_capacity() = measure_capacity();
    return summary;
  }

 private:
  // A wrong key would make a receiver drop records and fail the proof, so these reads are verified, unlike a sample's.
  void probe_presorted_files(const std::stop_token& stop) {
    PresortedIndex& index = presorted_index_.emplace(round_.input);
    std::vector<SamplePiece> pieces;
    for (const Chunk& probe : index.get_probes()) pieces.push_back({probe});
    if (pieces.empty()) return;
    std::ranges::shuffle(pieces, random_);
    const std::size_t max_key_size = std::min(kClusterSplitterBytes / member_count_, kMaxProbeBytes / pieces.size());
    const std::size_t key_size =
        std::min(get_max_quantile_size(round_, /*is_probe=*/true), std::max(kShortKeySize, max_key_size));
    read_sample_pieces(round_, pieces, window_, storage::ReadMode::kVerified, stop,
                       [&](const SamplePiece& piece, Bytes record) {
                         std::string key(key_size, '\0');
                         window_.format.encode(record.data(), round_.input.get_first_ordinal(piece.chunk), 0,
                                               std::as_writable_bytes(std::span(key)));
                         index.set_sort_key(piece.chunk, std::move(key));
                       });
    round_.state.modify([&](RoundState& state) { state.machine.get_sender().set_presorted_index(index); });
  }

  pb::SampleSummary summarize_blocks(std::uint64_t block_count, const std::stop_token& stop) {
    const std::size_t sort_key_size = get_max_quantile_size(round_, /*is_probe=*/false);
    std::optional<sort::Sample> sample(read_sample(block_count, std::min(sort_key_size, kShortKeySize), stop));
    if (sort_key_size > kShortKeySize && sample->has_many_ties()) {
      sample.reset();
      const std::size_t max_key_size =
          std::min(kClusterSplitterBytes / member_count_, round_.settings.get_sample_memory_bytes() / 4);
      sample.emplace(read_sample(block_count, std::min(sort_key_size, max_key_size), stop));
    }
    // The quantiles' rounding adds a relative error of sqrt(member_count / 6) / quantile_count to a range.
    const auto useful_count = static_cast<std::size_t>(std::max(2048.0, 256 * std::sqrt(member_count_)));
    const std::size_t affordable_count = kClusterQuantileBytes / member_count_ / sample->get_key_size();
    // Blocks of large records have few keys.
    const bool could_have_more_keys = 4 * block_count * sample->get_records_per_block() <
                                      3 * std::min(get_max_key_count(sample->get_key_size()), record_count_);
    const std::size_t added_bytes =
        window_.format.get_record_size() * (could_have_more_keys ? sample->get_records_per_block() : 1);
    pb::SampleSummary summary =
        sample->summarize(round_.spec.unfinished_ranges(), record_count_, member_count_,
                          std::min(useful_count, affordable_count), random_, could_have_more_keys);
    const io::DiskSet& disks = *round_.context.disks;
    summary.set_seconds_per_block(round_.get_seek_seconds() / static_cast<double>(disks.get_disk_count()) +
                                  static_cast<double>(storage::get_sample_read_capacity(added_bytes)) /
                                      disks.get_bytes_per_second());
    return summary;
  }

  std::size_t get_max_key_count(std::size_t key_size) const {
    return std::min(plan::choose_sample_key_count(record_count_), round_.settings.get_sample_memory_bytes() / key_size);
  }

  sort::Sample read_sample(std::uint64_t block_count, std::size_t key_size, const std::stop_token& stop) {
    const std::size_t record_size = round_.spec.record_size();
    const std::size_t key_count = get_max_key_count(key_size);
    block_count = std::min(block_count, key_count);
    // A block would cost a seek for each of many small files.
    const std::size_t file_size = record_count_ / file_indexes_by_first_record_.size() * record_size;
    const std::size_t max_block_size =
        window_.format.get_record_size() < record_size ? 0 : std::min(plan::kMaxSampleBlockBytes, file_size);
    const std::uint64_t records_per_block =
        std::clamp<std::uint64_t>(max_block_size / record_size, 1, std::min(key_count, record_count_) / block_count);
    const std::shared_ptr<MemoryArena>& arena = round_.context.storage.arena;
    sort::Sample sample(window_.format, key_size, block_count, records_per_block,
                        arena->allocate(block_count * records_per_block * key_size, stop));

    SampleFilter filter(round_, block_count * records_per_block);
    read_sample_pieces(round_, choose_pieces(block_count, records_per_block), window_, storage::ReadMode::kSample, stop,
                       [&](const SamplePiece& piece, Bytes records) {
                         sample.store_records(piece.key_index, records, round_.input.get_first_ordinal(piece.chunk));
                         filter.add_records(piece.key_index, records);
                       });
    filter.sort_sample(sample, record_count_);
    return sample;
  }

  // Places one block at a random position in each stratum. The result is shuffled, so that all disks work at once.
  std::vector<SamplePiece> choose_pieces(std::uint64_t block_count, std::uint64_t records_per_block) {
    std::vector<SamplePiece> pieces;
    const std::vector<std::uint64_t> starts =
        sort::choose_block_starts(record_count_, block_count, records_per_block, group_size_, random_);
    for (std::uint64_t block = 0; block < block_count; ++block) {
      const std::uint64_t start = starts[block];
      for (std::uint64_t offset = 0; offset < records_per_block; offset += pieces.back().chunk.record_count) {
        const auto file = std::prev(file_indexes_by_first_record_.upper_bound(start + offset));
        pieces.push_back(
            {round_.input.make_chunk(file->second, start + offset - file->first, records_per_block - offset),
             block * records_per_block + offset});
      }
    }
    std::ranges::shuffle(pieces, random_);
    return pieces;
  }

  double get_disk_rate(std::size_t disk_index) const {
    const io::Disk& disk = round_.context.disks->get_disk(disk_index);
    return plan::estimate_sustained_rate(disk.get_bytes_per_second(), disk.get_rates());
  }

  // One stall makes a disk seem slow, and with a single source all members would then spill. Such a rate therefore
  // counts only if it lasts until the disk has filled all its buffers. Their number depends on the arena's other users,
  // and none is freed before the ranges arrive.
  bool is_disk_measured(std::size_t disk_index, const RoundState& state) const {
    const plan::PipelineSettings& settings = round_.settings;
    const SendMachine& sender = state.machine.get_sender();
    if (state.blocked_reader_counts[disk_index] == settings.readers_per_disk || !sender.has_read(disk_index))
      return true;
    const bool has_read_request = (state.read_counts[disk_index] + 1) * settings.chunk_bytes > settings.request_bytes;
    if (round_.input.has_other_sources()) return has_read_request || sender.get_policy().is_stalled(disk_index);
    const pb::DiskRates calibration = round_.context.disks->get_disk(disk_index).get_rates();
    return has_read_request && get_disk_rate(disk_index) >= calibration.read_bytes_per_second();
  }

  double estimate_node_rate() const {
    double rate = 0;
    for (std::size_t index = 0; index < round_.context.disks->get_disk_count(); ++index) {
      if (round_.context.disks->get_disk(index).is_usable()) rate += get_disk_rate(index);
    }
    return std::min(rate, kDiskRatePerThread * round_.context.hardware.thread_count());
  }

  pb::MemberCapacity measure_capacity() const {
    const io::DiskSet& disks = *round_.context.disks;
    pb::MemberCapacity capacity;
    capacity.set_disk_bytes_per_second(estimate_node_rate());
    capacity.set_link_bytes_per_second(round_.context.hardware.link_bytes_per_second());
    if (!round_.spec.has_group()) {
      capacity.set_retained_bytes(plan::estimate_retained_bytes(round_.format, round_.settings, round_.shape));
    } else if (round_.holder && round_.spec.kind() == pb::distribution_round) {
      capacity.set_retained_bytes(round_.holder->get_store().get_free_bytes());
    }
    capacity.set_has_other_sources(round_.input.has_other_sources());
    capacity.set_scan_bytes(scan_record_count_ * round_.spec.record_size());
    std::vector<double> scan_bytes(disks.get_disk_count());
    for (std::size_t index = 0; index < round_.input.get_file_count(); ++index) {
      scan_bytes.at(round_.input.get_disk_index(index)) +=
          static_cast<double>(round_.input.get_file(index).record_count() * round_.spec.record_size());
    }
    if (round_.spec.has_group()) scan_bytes.assign(disk_read_bytes_.begin(), disk_read_bytes_.end());
    for (std::size_t index = 0; index < scan_bytes.size(); ++index) {
      capacity.set_scan_seconds(std::max(capacity.scan_seconds(), scan_bytes[index] / get_disk_rate(index)));
      if (const io::Disk& disk = disks.get_disk(index); disk.is_usable())
        *capacity.add_disk_scans() =
            describe_disk_scan({disk.get_bytes_per_second(), disk.get_recent_rates(),
                                round_.holder ? round_.holder->get_disk_rates().find_rate(index) : std::nullopt},
                               scan_bytes[index]);
    }
    spdlog::info("capacity_measured disk_bytes_per_second={:.0f} link_bytes_per_second={:.0f} scan_seconds={:.1f}",
                 capacity.disk_bytes_per_second(), capacity.link_bytes_per_second(), capacity.scan_seconds());
    return capacity;
  }

  Round& round_;
  const std::span<const double> disk_read_bytes_;
  const std::size_t member_count_;
  const KeyWindow window_;
  // The owned files that are not presorted, as one sequence of record_count_ records.
  std::map<std::uint64_t, std::size_t> file_indexes_by_first_record_;
  std::uint64_t record_count_ = 0;
  // Of all owned files.
  std::uint64_t scan_record_count_ = 0;
  // The first stage needs independent offsets: its variance decides on the second, and aliasing would hide it.
  std::uint64_t group_size_ = 1;
  std::optional<PresortedIndex> presorted_index_;
  std::mt19937_64 random_{generate_random_id()};
};

}  // namespace

void sample_until_ranges_arrive(Round& round, const std::stop_token& stop, std::span<const double> disk_read_bytes) {
  Sampler sampler(round, disk_read_bytes);
  pb::RoundUpdate update;
  while (update.ranges().empty()) {
    pb::SampleSummary summary = sampler.sample(update.sample_block_count(), stop);
    summary.set_stage(update.sample_stage());
    round.state.modify([&](RoundState& state) {
      state.sample = std::move(summary);
      state.is_sample_reported = false;
    });
    round.context.notify();
    round.state.wait(stop, [&](const RoundState& state) {
      return state.machine.has_ranges() || state.machine.get_update().sample_stage() != update.sample_stage();
    });
    update = round.state.read([](const RoundState& state) { return state.machine.get_update(); });
  }
  round.state.modify([](RoundState& state) { state.sample.reset(); });
}

}  // namespace pipesort::worker
