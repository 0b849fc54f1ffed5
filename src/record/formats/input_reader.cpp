#include "record/formats/input_reader.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "io/output_path.h"
#include "io/pipe.h"
#include "util/concurrency/wait.h"

namespace pipesort::record {

namespace {

// The bytes of one input. Those of a file end at the size that it had at the inspection.
class DescriptorSource final : public ByteSource, public RandomAccessFile {
 public:
  DescriptorSource(const InputSource& input, std::uint64_t offset) : input_(input), offset_(offset) {
    const std::string& path = input.file.path;
    // A FIFO that is opened again after its writer has left never reports its end.
    const std::optional<int> inherited = input.status ? std::nullopt : io::find_input_descriptor(path);
    // Without O_NONBLOCK, opening a FIFO would wait for its writer and ignore `stop`.
    descriptor_ =
        inherited ? FileDescriptor(dup(*inherited)) : io::get_file_system().open(path, O_RDONLY | O_NONBLOCK, 0);
    if (!descriptor_) throw InvalidInputError("cannot open input {}: {}", path, describe_errno());
    if (input.status) {
      io::get_file_system().lseek(descriptor_.get(), static_cast<off_t>(offset), SEEK_SET);
    } else {
      io::enlarge_pipe(descriptor_.get());
    }
  }

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    if (!input_.status) return read_descriptor(destination, stop);
    const InputFile& file = input_.file;
    const std::size_t size = std::min(destination.size(), subtract_saturating(file.size, offset_));
    if (read_descriptor(destination.first(size), stop) < size ||
        io::read_status(descriptor_, file.path) != input_.status)
      throw IoError("input {} with file_size={} has changed while it was read", file.path, file.size);
    offset_ += size;
    return size;
  }

  std::uint64_t get_size() const override { return input_.file.size; }

  void read_at(std::uint64_t offset, MutableBytes destination, const std::stop_token& stop) override {
    offset_ = offset;
    io::get_file_system().lseek(descriptor_.get(), static_cast<off_t>(offset), SEEK_SET);
    read(destination, stop);
  }

 private:
  std::size_t read_descriptor(MutableBytes destination, const std::stop_token& stop) {
    constexpr int kStopPollIntervalMs = 100;
    std::size_t filled_size = 0;
    while (filled_size < destination.size() && !has_ended_) {
      throw_if_cancelled(stop);
      pollfd request{.fd = descriptor_.get(), .events = POLLIN};
      if (poll(&request, 1, kStopPollIntervalMs) <= 0) continue;
      const ssize_t size = io::get_file_system().read(descriptor_.get(), destination.subspan(filled_size));
      if (size < 0 && errno != EAGAIN) throw IoError("cannot read input {}: {}", input_.file.path, describe_errno());
      has_ended_ = size == 0;
      filled_size += std::max<ssize_t>(size, 0);
    }
    return filled_size;
  }

  const InputSource& input_;
  FileDescriptor descriptor_;
  std::uint64_t offset_;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<RandomAccessFile> open_random_access_file(const InputSource& input) {
  return std::make_unique<DescriptorSource>(input, 0);
}

std::size_t InputReader::read(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size() && !inputs_.empty()) {
    if (!bytes_ && !records_) open_input();
    const MutableBytes rest = destination.subspan(filled_size);
    const std::size_t size = records_ ? records_->read(rest, stop) : read_plain_file(rest, stop);
    offset_ += size;
    filled_size += size;
    if (size < rest.size()) close_input();
  }
  return filled_size;
}

void InputReader::open_input() {
  const InputSource& input = inputs_.front();
  const InputFile& file = input.file;
  const DecodeOptions* decoding = input.decoding.get();
  if (input.encoding.format == pb::parquet) {
    if (!parquet_reader_) parquet_reader_ = std::make_unique<ParquetReader>(decoding->get_parquet_options());
    records_ = create_parquet_source({input.get_name(), decoding->parquet_mapping, decoding->thread_count},
                                     open_random_access_file(input), *parquet_reader_);
    return;
  }
  bytes_ = std::make_unique<DescriptorSource>(input, input.has_known_size() ? file.layout.header_bytes + offset_ : 0);
  if (input.has_known_size()) return;
  records_ = std::make_unique<RecordSource>(
      RecordSourceOptions{input.get_name(), file.layout, input.encoding, *decoding}, *bytes_);
}

void InputReader::close_input() {
  record_counts_.push_back(offset_ / inputs_.front().file.layout.record_size);
  inputs_ = inputs_.subspan(1);
  records_.reset();
  bytes_.reset();
  offset_ = 0;
}

std::size_t InputReader::read_plain_file(MutableBytes destination, const std::stop_token& stop) {
  const InputSource& input = inputs_.front();
  const InputFile& file = input.file;
  const MutableBytes records = destination.first(std::min(destination.size(), input.get_size() - offset_));
  const std::uint64_t file_offset = file.layout.header_bytes + offset_;
  const std::uint64_t stored_size = subtract_saturating(file.get_trailer_offset(), file_offset);
  bytes_->read(records.first(std::min(records.size(), stored_size)), stop);
  file.add_missing_terminator(records, file_offset);
  file.check_lines(records, file_offset);
  return records.size();
}

}  // namespace pipesort::record
