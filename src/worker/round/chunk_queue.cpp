#include "worker/round/chunk_queue.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <set>

#include "util/error.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

// A disk reads a few extents per seek, but in enough sequences to spread ordered input over the receivers.
constexpr std::size_t kMaxExtentsPerSequence = 4;
constexpr std::size_t kMinSequenceCount = 16;
// A slow disk's reads should alternate between its files, because each has other sources.
constexpr std::size_t kMinSequencesPerFile = 4;

// Returns a step of about `fraction` x `count` that visits each of `count` indexes.
std::size_t choose_stride(std::size_t count, double fraction) {
  auto stride = static_cast<std::size_t>(static_cast<double>(count) * fraction);
  while (std::gcd(stride, count) > 1) ++stride;
  return stride;
}

}  // namespace

ChunkQueue::ChunkQueue(const InputLayout& input, std::size_t disk_count, const ChunkSizes& sizes)
    : input_(input),
      chunk_record_count_(sizes.record_count),
      chunks_per_extent_(sizes.chunks_per_extent),
      queues_(disk_count) {
  for (std::size_t index = 0; index < input.get_file_count(); ++index) {
    if (!input.is_presorted(index)) add_file(index);
  }
  if (input.get_spec().kind() == pb::distribution_round) {
    order_by_slices();
    return;
  }
  for (std::size_t index = 0; index < disk_count; ++index) {
    if (!queues_[index].empty()) order_first_reads(index);
  }
}

std::optional<std::uint32_t> ChunkQueue::find_first_step(std::size_t disk_index) const {
  const DiskQueue& queue = queues_[disk_index];
  return queue.empty() ? std::nullopt : std::optional(queue.begin()->first);
}

std::uint64_t ChunkQueue::get_queued_bytes(std::size_t disk_index, std::uint32_t last_step) const {
  std::uint64_t bytes = 0;
  for (const auto& [step, queue] : queues_[disk_index]) bytes += step <= last_step ? queue.bytes : 0;
  return bytes;
}

std::uint64_t ChunkQueue::get_first_read_bytes(std::size_t disk_index) const {
  return find_first_step(disk_index) == 0U ? queues_[disk_index].at(0).bytes : 0;
}

std::uint64_t ChunkQueue::get_second_read_bytes() const {
  std::uint64_t bytes = 0;
  for (std::size_t index = 0; index < queues_.size(); ++index)
    bytes += get_queued_bytes(index) - get_first_read_bytes(index);
  return bytes;
}

void ChunkQueue::interleave_steps(double leading_fraction) {
  for (std::size_t disk_index = 0; disk_index < queues_.size(); ++disk_index) {
    if (find_first_step(disk_index) != 0U) continue;
    // Each read, and the index of its extent.
    std::vector<std::pair<ChunkRead*, std::size_t>> reads;
    std::vector<double> fractions;
    for (ChunkRead& read : queues_[disk_index].at(0).reads) {
      if (read.tail_fraction > 1 - leading_fraction) continue;
      if (fractions.empty() || fractions.back() != read.tail_fraction) fractions.push_back(read.tail_fraction);
      reads.emplace_back(&read, fractions.size() - 1);
    }
    // Another stride than that of the chunks, so that the steps of ordered input do not follow its keys.
    const std::size_t stride = choose_stride(fractions.size(), std::numbers::sqrt2 - 1);
    const std::size_t offset = mix_bits(input_.get_spec().member_index() * queues_.size() + disk_index) >> 32;
    for (const auto& [read, index] : reads)
      read->tail_fraction = fractions[(offset + index * stride) % fractions.size()];
  }
}

ChunkRead ChunkQueue::take(std::size_t disk_index) {
  const ChunkRead read = peek(disk_index);
  StepQueue& queue = queues_[disk_index].at(read.step);
  queue.reads.pop_front();
  queue.bytes -= input_.get_size(read.chunk);
  if (queue.reads.empty()) queues_[disk_index].erase(read.step);
  return read;
}

void ChunkQueue::add(const ChunkRead& read) {
  StepQueue& queue = queues_.at(input_.get_disk_index(read.chunk.file_index))[read.step];
  // Served reads end in any order, and would cost a seek each if their second reads kept that.
  const bool is_ordered = read.step > 0 && input_.get_spec().has_rebuilt_input();
  const auto get_position = [](const ChunkRead& entry) {
    return std::pair(entry.chunk.file_index, entry.chunk.first_record);
  };
  queue.reads.insert(
      is_ordered ? std::ranges::upper_bound(queue.reads, get_position(read), {}, get_position) : queue.reads.end(),
      read);
  queue.bytes += input_.get_size(read.chunk);
}

std::vector<ChunkRead> ChunkQueue::take_first_reads(const Chunk& chunk) {
  const std::size_t disk_index = input_.get_disk_index(chunk.file_index);
  if (find_first_step(disk_index) != 0U) return {};
  StepQueue& queue = queues_[disk_index].at(0);
  std::vector<ChunkRead> taken;
  for (auto position = queue.reads.begin(); position != queue.reads.end();) {
    const ChunkRead read = *position;
    const auto make_part = [&](std::uint64_t first_record, std::uint64_t end_record) {
      ChunkRead part = read;
      part.chunk = {chunk.file_index, first_record, end_record - first_record};
      return part;
    };
    const std::uint64_t read_end = read.chunk.first_record + read.chunk.record_count;
    const std::uint64_t first = std::max(read.chunk.first_record, chunk.first_record);
    const std::uint64_t end = std::min(read_end, chunk.first_record + chunk.record_count);
    if (read.chunk.file_index != chunk.file_index || first >= end) {
      ++position;
      continue;
    }
    queue.bytes -= input_.get_size(taken.emplace_back(make_part(first, end)).chunk);
    position = queue.reads.erase(position);
    if (end < read_end) position = queue.reads.insert(position, make_part(end, read_end));
    if (read.chunk.first_record < first)
      position = queue.reads.insert(position, make_part(read.chunk.first_record, first));
  }
  if (queue.reads.empty()) queues_[disk_index].erase(0);
  return taken;
}

void ChunkQueue::add_presorted_files(const PresortedIndex& index, const pb::RoundUpdate& update) {
  for (std::size_t file_index = 0; file_index < input_.get_file_count(); ++file_index) {
    if (!input_.is_presorted(file_index)) continue;
    for (const Chunk& chunk : list_chunks(file_index)) {
      const bool is_tallied = input_.is_tallied(chunk);
      if (is_tallied && !index.may_have_key_in(chunk, update.ranges())) {
        skipped_record_count_ += chunk.record_count;
      } else {
        add({.chunk = chunk, .step = index.find_step(chunk, update), .is_presorted = true, .is_tallied = is_tallied});
      }
    }
  }
}

void ChunkQueue::remove_share() {
  share_reads_.pop_front();
  // What is left of the postponed files would keep its slices incomplete until the end.
  if (share_reads_.empty() && input_.get_spec().kind() == pb::distribution_round) order_by_slices();
}

std::uint64_t ChunkQueue::count_share_records() const {
  std::uint64_t record_count = 0;
  for (const ChunkRead& read : share_reads_) record_count += read.chunk.record_count;
  return record_count;
}

// A member scans those files from the reads that it serves. Its disks read the other files meanwhile.
void ChunkQueue::postpone_rebuild_sources() {
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    if (find_first_step(index) != 0U) continue;
    std::deque<ChunkRead>& reads = queues_[index].at(0).reads;
    std::stable_partition(reads.begin(), reads.end(), [&](const ChunkRead& read) {
      return !input_.get_file(read.chunk.file_index).is_rebuild_source();
    });
  }
}

void ChunkQueue::add_file(std::size_t file_index) {
  for (const Chunk& chunk : list_chunks(file_index)) {
    if (input_.is_share(file_index)) {
      share_reads_.push_back({.chunk = chunk, .is_tallied = input_.is_tallied(chunk)});
    } else {
      add({.chunk = chunk});
    }
  }
}

std::vector<Chunk> ChunkQueue::list_chunks(std::size_t file_index) const {
  std::vector<Chunk> chunks;
  for (std::uint64_t first = 0; first < input_.get_file(file_index).record_count();) {
    const Chunk chunk = input_.make_chunk(file_index, first, chunk_record_count_);
    std::ranges::copy(input_.select_parts(chunk), std::back_inserter(chunks));
    first += chunk.record_count;
  }
  return chunks;
}

void ChunkQueue::order_by_slices() {
  const auto get_position = [this](const ChunkRead& read) {
    return std::pair(sort::SliceMap::get_scan_position(input_.find_slice(read.chunk)),
                     input_.get_first_ordinal(read.chunk));
  };
  std::ranges::sort(share_reads_, {}, get_position);
  for (DiskQueue& queue : queues_) {
    if (!queue.empty()) std::ranges::sort(queue.at(0).reads, {}, get_position);
  }
}

// Orders sequences of extents by golden-ratio steps from an offset that differs for each member. If each file sweeps
// the key space, the members then send to different receivers at all times; a random order would collide.
void ChunkQueue::order_first_reads(std::size_t disk_index) {
  StepQueue& queue = queues_[disk_index].at(0);
  const std::size_t chunk_count = queue.reads.size();
  const std::size_t file_count =
      std::ranges::count(queue.reads, 0, [](const ChunkRead& read) { return read.chunk.first_record; });
  const std::size_t min_sequence_count = std::max(kMinSequenceCount, kMinSequencesPerFile * file_count);
  const std::size_t sequence_size =
      chunks_per_extent_ *
      std::clamp<std::size_t>(chunk_count / chunks_per_extent_ / min_sequence_count, 1, kMaxExtentsPerSequence);
  const std::size_t sequence_count = divide_rounding_up(chunk_count, sequence_size);
  const std::size_t stride = choose_stride(sequence_count, 1 / std::numbers::phi);
  const pb::RoundSpec& spec = input_.get_spec();
  const std::size_t offset = sequence_count * spec.member_index() / spec.members().size();
  // The point of an extent that selects its step differs for each disk, so that the disks' rounding errors cancel.
  const double point =
      std::fmod(static_cast<double>(spec.member_index() * queues_.size() + disk_index + 1) * std::numbers::phi, 1);
  auto tail_bytes = static_cast<double>(queue.bytes);
  std::deque<ChunkRead> reads;
  const auto add_extent = [&](std::size_t first_index) {
    std::vector<ChunkRead> extent;
    for (std::size_t index = first_index; index < std::min(chunk_count, first_index + chunks_per_extent_); ++index)
      extent.push_back(queue.reads[index]);
    double size = 0;
    for (const ChunkRead& read : extent) size += static_cast<double>(input_.get_size(read.chunk));
    tail_bytes -= size;
    for (ChunkRead& read : extent) {
      read.tail_fraction = (tail_bytes + point * size) / static_cast<double>(queue.bytes);
      reads.push_back(read);
    }
  };
  for (std::size_t count = 0; count < sequence_count; ++count) {
    const std::size_t first_index = (offset + count * stride) % sequence_count * sequence_size;
    for (std::size_t index = 0; index < sequence_size; index += chunks_per_extent_) add_extent(first_index + index);
  }
  queue.reads.swap(reads);
}

}  // namespace pipesort::worker
