#include "storage/parity/scrub.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "storage/parity/piece_rebuild.h"

namespace pipesort::storage {
namespace {

// Enough for the reads of two rows.
constexpr std::size_t kBufferCount = 2 * (kMaxColumnCount + kMaxParityCount);

struct ColumnRead {
  int column_index = 0;
  FileRange range;
};

// For each part of each row: the data columns that are not empty, and then the parity files.
std::vector<ColumnRead> list_reads(const ParitySources& sources, const pb::ParityGroup& group, std::size_t part_size) {
  std::vector<ColumnRead> reads;
  for (int row_index = 0; row_index < group.columns(0).file_numbers_size(); ++row_index) {
    for (std::uint64_t offset = 0; offset < sources.get_index().get_unit_size(); offset += part_size) {
      std::size_t data_size = 0;
      for (int index = 0; index < group.columns_size() + group.files_size(); ++index) {
        const FileRange range =
            sources.locate(group, index, row_index, offset, index < group.columns_size() ? part_size : data_size);
        if (index < group.columns_size()) data_size = std::max(data_size, range.size);
        if (range.size > 0) reads.push_back({index, range});
      }
    }
  }
  return reads;
}

std::unique_ptr<PieceRead> start_read(ParitySources& sources, const ColumnRead& read, Buffer buffer) {
  const std::vector<const pb::Replica*> replicas = sources.list_replicas(read.range.file);
  if (replicas.empty()) {
    throw UnavailableError("column_index={} of a parity group has no replica on a live worker", read.column_index);
  }
  return sources.start_read(read.range, *replicas.front(), std::move(buffer));
}

}  // namespace

std::map<std::uint64_t, std::string> scrub_parity_group(ParitySources& sources, const pb::ParityGroup& group,
                                                        const std::shared_ptr<MemoryArena>& arena,
                                                        std::size_t memory_bytes,
                                                        const std::function<void(std::size_t)>& on_progress,
                                                        const std::stop_token& stop) {
  const std::size_t part_size =
      round_up(std::clamp(memory_bytes / kBufferCount, kCellSize,
                          std::min(kMaxRebuildSize, round_up(sources.get_index().get_unit_size(), kCellSize))),
               kCellSize);
  const auto pool = std::make_shared<BufferPool>(arena, get_rebuild_capacity(part_size), kBufferCount, stop);
  std::vector<Buffer> accumulators;
  std::vector<MutableBytes> parity;
  while (std::ssize(parity) < group.files_size()) {
    parity.push_back(accumulators.emplace_back(pool->acquire(stop)).get_bytes());
    std::ranges::fill(parity.back(), std::byte{0});
  }
  const ParityCodec codec(group.columns_size(), group.files_size());
  std::map<std::uint64_t, std::string> differences;
  std::vector<ColumnRead> reads = list_reads(sources, group, part_size);
  std::erase_if(reads, [&](const ColumnRead& read) {
    if (read.range.file != nullptr || read.column_index < group.columns_size()) return false;
    differences.emplace(group.files(read.column_index - group.columns_size()).id(), "it is shorter than its rows");
    return true;
  });
  if (!differences.empty()) return differences;

  std::deque<std::unique_ptr<PieceRead>> pending_reads;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    while (index + pending_reads.size() < reads.size() && pending_reads.size() < kBufferCount - parity.size()) {
      pending_reads.push_back(start_read(sources, reads[index + pending_reads.size()], pool->acquire(stop)));
    }
    const Buffer bytes = pending_reads.front()->wait(stop);
    pending_reads.pop_front();
    on_progress(bytes.size());
    const auto& [column_index, range] = reads[index];
    if (column_index < group.columns_size()) {
      codec.add_data(column_index, 0, bytes.get_bytes(), parity);
      continue;
    }
    const MutableBytes expected = parity[column_index - group.columns_size()].first(bytes.size());
    if (std::memcmp(expected.data(), bytes.data(), bytes.size()) != 0) {
      const auto position = std::ranges::mismatch(expected, bytes.get_bytes()).in1 - expected.begin();
      differences.emplace(range.file->id(),
                          fmt::format("it does not match the data at offset={}", range.offset + position));
    }
    std::ranges::fill(expected, std::byte{0});
  }
  return differences;
}

}  // namespace pipesort::storage
