#include "client/upload_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/transfer.h"
#include "record/partial_record.h"
#include "util/natural_order.h"
#include "util/numeric.h"
#include "util/wait.h"

namespace pipesort::client {
namespace {

constexpr std::uint64_t kMaxStreamSkipBytes = 64 * kMiB;
constexpr int kStopPollIntervalMs = 100;

std::vector<std::string> list_directory(const std::string& directory) {
  std::vector<std::string> paths;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const char initial = entry.path().filename().native().front();
      if (initial != '_' && initial != '.') paths.push_back(entry.path());
    }
  } catch (const std::filesystem::filesystem_error& error) {
    throw InvalidInputError("cannot list directory {}: {}", directory, error.code().message());
  }
  std::ranges::sort(paths, NaturalLess());
  return paths;
}

void add_stream(const std::string& path, const record::InputLayout& layout, std::vector<UploadInput>& inputs) {
  if (std::max(layout.header_bytes, layout.trailer_bytes) > kMaxStreamSkipBytes) {
    throw InvalidInputError("input {}: header_bytes={} or trailer_bytes={} exceeds the limit of {} for a stream", path,
                            layout.header_bytes, layout.trailer_bytes, kMaxStreamSkipBytes);
  }
  inputs.push_back({path, std::nullopt});
}

void add_path(const std::string& root, const record::InputLayout& layout, std::vector<UploadInput>& inputs) {
  // The next path is last.
  std::vector<std::string> pending_paths{root};
  while (!pending_paths.empty()) {
    const std::string path = std::move(pending_paths.back());
    pending_paths.pop_back();
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 || access(path.c_str(), R_OK) != 0) {
      throw InvalidInputError("cannot read input {}: {}", path, describe_errno());
    }
    if (S_ISDIR(status.st_mode)) {
      const std::vector<std::string> children = list_directory(path);
      pending_paths.insert(pending_paths.end(), children.rbegin(), children.rend());
    } else if (S_ISREG(status.st_mode)) {
      inputs.push_back({path, record::count_input_records(path, status.st_size, layout) * layout.record_size});
    } else if (path == root) {
      add_stream(path, layout, inputs);
    } else {
      throw InvalidInputError("input {} is neither a regular file nor a directory", path);
    }
  }
}

}  // namespace

std::vector<UploadInput> list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout) {
  if (std::ranges::count(paths, "-") > 1) throw InvalidInputError("standard input (-) is listed more than once");
  std::vector<UploadInput> inputs;
  for (const std::string& path : paths) {
    const std::size_t previous_count = inputs.size();
    path == "-" ? add_stream(path, layout, inputs) : add_path(path, layout, inputs);
    if (inputs.size() == previous_count) {
      throw InvalidInputError("directory {} has no input file; names that begin with _ or . are skipped", path);
    }
  }
  // A stream has no size, and can be read only once.
  if (!inputs.empty() && inputs.front().size) record::warn_about_line_size(inputs.front().path, layout);
  return inputs;
}

UploadReader::UploadReader(std::span<const UploadInput> inputs, const record::InputLayout& layout, std::uint64_t offset)
    : inputs_(inputs), layout_(layout), offset_(offset) {}

std::size_t UploadReader::read(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size() && !inputs_.empty()) {
    if (!descriptor_) open_input(stop);
    const MutableBytes rest = destination.subspan(filled_size);
    const std::size_t size = inputs_.front().size ? read_file(rest, stop) : read_stream(rest, stop);
    offset_ += size;
    filled_size += size;
    if (size < rest.size()) close_input();
  }
  return filled_size;
}

void UploadReader::open_input(const std::stop_token& stop) {
  const UploadInput& input = inputs_.front();
  // Without O_NONBLOCK, opening a FIFO would wait for its writer and ignore `stop`.
  descriptor_ = FileDescriptor(input.path == "-" ? dup(STDIN_FILENO)
                                                 : open(input.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!descriptor_) throw InvalidInputError("cannot open input {}: {}", input.path, describe_errno());
  if (input.size) {
    const std::uint64_t expected_size = layout_.header_bytes + *input.size + layout_.trailer_bytes;
    if (const off_t size = lseek(descriptor_.get(), 0, SEEK_END); std::cmp_not_equal(size, expected_size)) {
      throw IoError("input {} changed from file_size={} to {} during the upload", input.path, expected_size, size);
    }
    lseek(descriptor_.get(), static_cast<off_t>(layout_.header_bytes + offset_), SEEK_SET);
    return;
  }
  enlarge_pipe(descriptor_.get());
  std::vector<std::byte> header(layout_.header_bytes);
  withheld_bytes_.resize(layout_.trailer_bytes);
  if (read_descriptor(header, stop) < header.size() || read_descriptor(withheld_bytes_, stop) < layout_.trailer_bytes) {
    throw InvalidInputError("input {} is shorter than header_bytes={} plus trailer_bytes={}", input.path,
                            layout_.header_bytes, layout_.trailer_bytes);
  }
}

void UploadReader::close_input() {
  if (offset_ % layout_.record_size != 0) {
    throw InvalidInputError("input {}: {}", inputs_.front().path,
                            record::describe_partial_record(offset_, layout_.record_size, head_, tail_));
  }
  inputs_ = inputs_.subspan(1);
  descriptor_ = {};
  offset_ = 0;
  head_.clear();
  tail_.clear();
}

std::size_t UploadReader::read_file(MutableBytes destination, const std::stop_token& stop) {
  const UploadInput& input = inputs_.front();
  const std::size_t size = std::min(destination.size(), *input.size - offset_);
  if (read_descriptor(destination.first(size), stop) < size) {
    throw IoError("input {} shrank below size={} during the upload", input.path, *input.size);
  }
  return size;
}

std::size_t UploadReader::read_stream(MutableBytes destination, const std::stop_token& stop) {
  const MutableBytes bytes = destination.first(read_descriptor(destination, stop));
  if (!withheld_bytes_.empty()) {
    // Delays the stream by trailer_bytes.
    withheld_bytes_.insert(withheld_bytes_.end(), bytes.begin(), bytes.end());
    std::copy_n(withheld_bytes_.begin(), bytes.size(), bytes.begin());
    withheld_bytes_.erase(withheld_bytes_.begin(), withheld_bytes_.begin() + std::ssize(bytes));
  }
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  head_ += text.substr(0, record::kPartialRecordContextSize - head_.size());
  tail_ += text.substr(text.size() - std::min(text.size(), record::kPartialRecordContextSize));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), record::kPartialRecordContextSize));
  return bytes.size();
}

std::size_t UploadReader::read_descriptor(MutableBytes destination, const std::stop_token& stop) {
  std::size_t filled_size = 0;
  while (filled_size < destination.size()) {
    throw_if_cancelled(stop);
    pollfd request{.fd = descriptor_.get(), .events = POLLIN};
    if (poll(&request, 1, kStopPollIntervalMs) <= 0) continue;
    const ssize_t size = ::read(descriptor_.get(), destination.data() + filled_size, destination.size() - filled_size);
    if (size == 0) break;
    if (size > 0) {
      filled_size += size;
    } else if (errno != EINTR && errno != EAGAIN) {
      throw IoError("cannot read input {}: {}", inputs_.front().path, describe_errno());
    }
  }
  return filled_size;
}

}  // namespace pipesort::client
