#include "sort/file/file_scanner.h"

#include <deque>

namespace pipesort::sort {
namespace {

// The copy finds a segment in the CPU cache, where the tally has left it.
constexpr std::size_t kSegmentBytes = 32 * kKiB;

}  // namespace

record::Tally FileScanner::scan(const std::stop_token& stop) {
  Buffer tagged_records = buffers_->acquire(stop);
  std::deque<Chunk> chunks;
  const auto read_ahead = [&] {
    if (std::optional<Chunk> chunk = submit_next_read(stop)) chunks.push_back(std::move(*chunk));
  };
  for (std::size_t count = 1; count < kBuffersPerThread; ++count) read_ahead();
  record::Tally tally;
  while (!chunks.empty()) {
    const record::Tally chunk_tally = tag_chunk(chunks.front(), tagged_records, stop);
    chunks.pop_front();
    read_ahead();
    const Bytes batch = tagged_records.get_bytes();
    store_.add_batch({&batch, 1}, stop);
    tally += chunk_tally;
    options_.report_chunk(chunk_tally.record_count);
  }
  return tally;
}

std::optional<FileScanner::Chunk> FileScanner::submit_next_read(const std::stop_token& stop) {
  const std::uint64_t first_ordinal = next_ordinal_.fetch_add(options_.chunk_record_count);
  const std::uint64_t record_count = options_.content.get_record_count();
  if (first_ordinal >= record_count) return std::nullopt;
  const record::InputLayout& layout = options_.content.layout;
  const std::uint64_t offset = layout.header_bytes + first_ordinal * layout.record_size;
  const std::size_t size =
      std::min<std::uint64_t>(options_.chunk_record_count, record_count - first_ordinal) * layout.record_size;
  const std::size_t head_size = offset % kIoAlignment;
  const auto buffer = std::make_shared<Buffer>(buffers_->acquire(stop));
  return Chunk{.first_ordinal = first_ordinal,
               .buffer = buffer,
               .offset = offset,
               .records = buffer->get_bytes().subspan(head_size, size),
               .read = disk_.submit({.file = options_.file,
                                     .offset = offset - head_size,
                                     .spans = {buffer->get_bytes().first(round_up(head_size + size, kIoAlignment))},
                                     .memory_owner = buffer,
                                     .stop = stop})};
}

record::Tally FileScanner::tag_chunk(const Chunk& chunk, Buffer& tagged_records, const std::stop_token& stop) const {
  const record::InputFile& content = options_.content;
  const std::size_t record_size = content.layout.record_size;
  const std::uint64_t read_end = round_down(chunk.offset, kIoAlignment) + chunk.read.wait(stop);
  if (read_end < std::min(chunk.offset + chunk.records.size(), content.get_trailer_offset())) {
    throw IoError("input file {} shrank while it was read, near offset={}", content.path, chunk.offset);
  }
  content.add_missing_terminator(chunk.records, chunk.offset);
  record::Tally tally;
  std::byte* destination = tagged_records.data();
  for (Bytes records = chunk.records; !records.empty();) {
    const Bytes segment = records.first(std::min<std::size_t>(records.size(), round_up(kSegmentBytes, record_size)));
    const std::uint64_t first_ordinal = chunk.first_ordinal + tally.record_count;
    tally.add_consecutive(segment, record_size, first_ordinal);
    content.check_lines(segment, chunk.offset + (segment.data() - chunk.records.data()));
    destination = record::tag_records(segment, record_size, first_ordinal, destination);
    records = records.subspan(segment.size());
  }
  tagged_records.resize(destination - tagged_records.data());
  return tally;
}

}  // namespace pipesort::sort
