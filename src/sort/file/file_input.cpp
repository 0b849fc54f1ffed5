#include "sort/file/file_input.h"

#include <algorithm>

#include "util/numeric.h"

namespace pipesort::sort {

void InputChunk::wait_for_records(const std::stop_token& stop) const {
  if (source == nullptr) return;
  const record::InputFile& content = source->file;
  const std::uint64_t read_end = round_down(offset, kIoAlignment) + read.wait(stop);
  if (read_end < std::min(offset + records.size(), content.get_trailer_offset())) {
    throw IoError("input file {} shrank while it was read, near offset={}", content.path, offset);
  }
  if (file->get_status() != source->status) throw IoError("input file {} changed while it was read", content.path);
  content.add_missing_terminator(records, offset);
}

void InputChunk::check_lines(Bytes tile) const {
  if (source != nullptr) source->file.check_lines(tile, offset + (tile.data() - records.data()));
}

FileInput::FileInput(const std::vector<std::string>& paths, const record::InputLayout& layout,
                     const record::DecodeOptions& decoding)
    : record_size_(layout.record_size) {
  const auto shared_decoding = std::make_shared<const record::DecodeOptions>(decoding);
  record::VisitedPaths visited_paths;
  for (const std::string& path : paths) {
    const struct stat status = visited_paths.visit_path(path);
    if (S_ISDIR(status.st_mode)) throw InvalidInputError("input {} is a directory, not a regular file or a pipe", path);
    const record::InputSource& source =
        sources_.emplace_back(record::inspect_input_source(path, status, layout, shared_decoding));
    if (source.has_known_size()) first_ordinals_.push_back(first_ordinals_.back() + source.file.get_record_count());
  }
  if (first_ordinals_.size() > sources_.size()) return;
  first_ordinals_.clear();
  reader_.emplace(sources_);
}

std::optional<std::uint64_t> FileInput::get_record_count() const {
  return first_ordinals_.empty() ? std::nullopt : std::optional(first_ordinals_.back());
}

bool FileInput::uses_file_system(std::uint64_t file_system_id) const {
  return std::ranges::any_of(sources_, [&](const record::InputSource& source) {
    return source.status && source.status->file_system_id == file_system_id;
  });
}

InputChunk FileInput::read_next(io::Disk& disk, std::size_t max_record_count, Buffer buffer,
                                const std::stop_token& stop) {
  MutexLock lock(mutex_);
  const std::uint64_t first_ordinal = next_ordinal_;
  if (reader_) {
    // After an exception the other threads find the end, and so do not report a consequence of that error instead.
    record::InputReader reader = *std::exchange(reader_, std::nullopt);
    const MutableBytes bytes = buffer.get_bytes().first(max_record_count * record_size_);
    const MutableBytes records = bytes.first(reader.read(bytes, stop));
    reader_.emplace(std::move(reader));
    next_ordinal_ += records.size() / record_size_;
    return {first_ordinal, std::make_shared<Buffer>(std::move(buffer)), records};
  }
  if (first_ordinal >= get_record_count().value_or(0)) return {};
  next_ordinal_ = std::min(first_ordinal + max_record_count, first_ordinals_[find_source_index(first_ordinal) + 1]);
  lock.unlock();
  return read_at(disk, first_ordinal, max_record_count, std::move(buffer), stop);
}

// Each read opens its file, so that the number of inputs is not limited by that of descriptors.
InputChunk FileInput::read_at(io::Disk& disk, std::uint64_t first_ordinal, std::size_t max_record_count, Buffer buffer,
                              const std::stop_token& stop) const {
  const std::size_t index = find_source_index(first_ordinal);
  const record::InputSource& source = sources_[index];
  const std::uint64_t offset =
      source.file.layout.header_bytes + (first_ordinal - first_ordinals_[index]) * record_size_;
  const std::size_t size =
      std::min<std::uint64_t>(max_record_count, first_ordinals_[index + 1] - first_ordinal) * record_size_;
  const std::size_t head_size = offset % kIoAlignment;
  const auto owner = std::make_shared<Buffer>(std::move(buffer));
  const std::shared_ptr<io::File> file = io::File::open_for_reading(source.file.path);
  return {.first_ordinal = first_ordinal,
          .buffer = owner,
          .records = owner->get_bytes().subspan(head_size, size),
          .source = &source,
          .file = file,
          .offset = offset,
          .read = disk.submit({.file = file,
                               .offset = offset - head_size,
                               .spans = {owner->get_bytes().first(round_up(head_size + size, kIoAlignment))},
                               .memory_owner = owner,
                               .stop = stop})};
}

std::string FileInput::describe_record(std::uint64_t ordinal) {
  const MutexLock lock(mutex_);
  std::size_t index = 0;
  if (!first_ordinals_.empty()) {
    index = find_source_index(ordinal);
    ordinal -= first_ordinals_[index];
  } else if (reader_) {
    const std::vector<std::uint64_t>& counts = reader_->get_record_counts();
    for (; index < counts.size() && ordinal >= counts[index]; ++index) ordinal -= counts[index];
  } else {
    return fmt::format("all inputs together: record_index={}", ordinal);
  }
  return fmt::format("input file {}: record_index={}", sources_[index].file.path, ordinal);
}

std::size_t FileInput::find_source_index(std::uint64_t ordinal) const {
  return std::ranges::upper_bound(first_ordinals_, ordinal) - first_ordinals_.begin() - 1;
}

}  // namespace pipesort::sort
