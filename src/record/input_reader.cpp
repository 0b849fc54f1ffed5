#include "record/input_reader.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>

#include "io/output_path.h"
#include "io/pipe.h"
#include "util/concurrency/wait.h"

namespace pipesort::record {
namespace {

constexpr int kStopPollIntervalMs = 100;

MutableBytes view_as_bytes(std::string& text) { return std::as_writable_bytes(std::span(text)); }

}  // namespace

std::size_t InputReader::read(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size() && !inputs_.empty()) {
    if (!descriptor_) open_input(stop);
    const MutableBytes rest = destination.subspan(filled_size);
    const std::size_t size = inputs_.front().status ? read_file(rest, stop) : read_stream(rest, stop);
    offset_ += size;
    filled_size += size;
    if (size < rest.size()) close_input();
  }
  return filled_size;
}

void InputReader::open_input(const std::stop_token& stop) {
  const auto& [path, layout, size, line_terminator, inner_breaks] = inputs_.front().file;
  // A FIFO that is opened again after its writer has left never reports its end.
  const std::optional<int> inherited = inputs_.front().status ? std::nullopt : io::find_input_descriptor(path);
  // Without O_NONBLOCK, opening a FIFO would wait for its writer and ignore `stop`.
  descriptor_ =
      inherited ? FileDescriptor(dup(*inherited)) : io::get_file_system().open(path, O_RDONLY | O_NONBLOCK, 0);
  if (!descriptor_) throw InvalidInputError("cannot open input {}: {}", path, describe_errno());
  if (inputs_.front().status) {
    io::get_file_system().lseek(descriptor_.get(), static_cast<off_t>(layout.header_bytes + offset_), SEEK_SET);
    return;
  }
  io::enlarge_pipe(descriptor_.get());
  std::string header(layout.header_bytes, '\0');
  withheld_bytes_.resize(layout.trailer_bytes);
  if (read_descriptor(view_as_bytes(header), stop) < header.size() ||
      read_descriptor(withheld_bytes_, stop) < layout.trailer_bytes) {
    throw InvalidInputError("input {} is shorter than header_bytes={} plus trailer_bytes={}", path, layout.header_bytes,
                            layout.trailer_bytes);
  }
  stream_checker_.emplace(path == "-" ? "input - (stdin)" : "input " + path, layout, header);
  std::string head(InputStreamChecker::get_head_size(layout.record_size), '\0');
  head.resize(fetch_stream(view_as_bytes(head), stop));
  queued_bytes_.insert(0, head);
}

void InputReader::close_input() {
  record_counts_.push_back(offset_ / inputs_.front().file.layout.record_size);
  inputs_ = inputs_.subspan(1);
  descriptor_ = {};
  offset_ = 0;
}

std::size_t InputReader::read_file(MutableBytes destination, const std::stop_token& stop) {
  const InputSource& input = inputs_.front();
  const InputFile& file = input.file;
  const MutableBytes records = destination.first(std::min(destination.size(), input.get_size() - offset_));
  const std::uint64_t file_offset = file.layout.header_bytes + offset_;
  const std::uint64_t stored_size = file.get_trailer_offset() - std::min(file_offset, file.get_trailer_offset());
  const MutableBytes stored_bytes = records.first(std::min(records.size(), stored_size));
  if (read_descriptor(stored_bytes, stop) < stored_bytes.size() ||
      io::read_status(descriptor_, file.path) != input.status) {
    throw IoError("input {} with file_size={} has changed while it was read", file.path, file.size);
  }
  file.add_missing_terminator(records, file_offset);
  file.check_lines(records, file_offset);
  return records.size();
}

std::size_t InputReader::read_stream(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size() && (!queued_bytes_.empty() || stream_checker_)) {
    const MutableBytes rest = destination.subspan(filled_size);
    if (queued_bytes_.empty()) {
      filled_size += fetch_stream(rest, stop);
    } else {
      const std::size_t size = queued_bytes_.copy(reinterpret_cast<char*>(rest.data()), rest.size());
      queued_bytes_.erase(0, size);
      filled_size += size;
    }
  }
  return filled_size;
}

std::size_t InputReader::fetch_stream(MutableBytes destination, const std::stop_token& stop) {
  const MutableBytes bytes = destination.first(read_descriptor(destination, stop));
  if (!withheld_bytes_.empty()) {
    // Delays the stream by trailer_bytes.
    withheld_bytes_.insert(withheld_bytes_.end(), bytes.begin(), bytes.end());
    std::copy_n(withheld_bytes_.begin(), bytes.size(), bytes.begin());
    withheld_bytes_.erase(withheld_bytes_.begin(), withheld_bytes_.begin() + std::ssize(bytes));
  }
  stream_checker_->check_bytes(bytes);
  if (bytes.size() < destination.size()) {
    queued_bytes_ = stream_checker_->finish();
    stream_checker_.reset();
  }
  return bytes.size();
}

std::size_t InputReader::read_descriptor(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size()) {
    throw_if_cancelled(stop);
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (poll(&request, 1, kStopPollIntervalMs) <= 0) continue;
    const ssize_t size = io::get_file_system().read(descriptor_.get(), destination.subspan(filled_size));
    if (size == 0) break;
    if (size > 0) {
      filled_size += size;
    } else if (errno != EAGAIN) {
      throw IoError("cannot read input {}: {}", inputs_.front().file.path, describe_errno());
    }
  }
  return filled_size;
}

}  // namespace pipesort::record
