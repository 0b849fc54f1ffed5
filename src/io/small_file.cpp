#include "io/small_file.h"

#include <poll.h>

#include <array>

#include "io/paths.h"
#include "util/random_id.h"

namespace pipesort::io {
namespace {

// Follows a failed call. An inherited pipe or socket may have O_NONBLOCK. Returns false after any other error.
bool wait_until_ready(const FileDescriptor& file, std::int16_t events) {
  pollfd request{.fd = file.get(), .events = events};
  return errno == EAGAIN && TEMP_FAILURE_RETRY(::poll(&request, 1, -1)) > 0;
}

}  // namespace

std::string read_until_end(const FileDescriptor& file, const std::filesystem::path& path, std::size_t max_size) {
  std::string contents;
  std::array<char, 16384> block{};
  while (true) {
    const ssize_t read_bytes = get_file_system().read(file.get(), std::as_writable_bytes(std::span(block)));
    if (read_bytes < 0 && wait_until_ready(file, POLLIN)) continue;
    if (read_bytes < 0) throw_errno("read", path);
    if (read_bytes == 0) return contents;
    contents.append(block.data(), static_cast<std::size_t>(read_bytes));
    if (contents.size() > max_size) throw IoError("{} exceeds max_size={} bytes", path.string(), max_size);
  }
}

std::string read_small_file(const std::filesystem::path& path) {
  const FileDescriptor file = get_file_system().open(path, O_RDONLY, 0);
  if (!file) throw_errno("open", path);
  return read_until_end(file, path);
}

std::optional<std::string> read_small_file_if_present(const std::filesystem::path& path) {
  const FileDescriptor file = get_file_system().open(path, O_RDONLY, 0);
  if (file) return read_until_end(file, path);
  if (errno != ENOENT) throw_errno("open", path);
  return std::nullopt;
}

std::string try_read_small_file(const std::filesystem::path& path) {
  try {
    return read_small_file(path);
  } catch (const IoError&) {
    return "";
  }
}

std::string read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  const FileDescriptor file = get_file_system().open(path, O_RDONLY | O_NONBLOCK, 0);
  if (!file) throw_errno("open", path);
  std::string bytes(size, '\0');
  std::size_t filled_size = 0;
  while (filled_size < size) {
    const iovec rest{bytes.data() + filled_size, size - filled_size};
    const ssize_t read_bytes =
        get_file_system().preadv(file.get(), {&rest, 1}, static_cast<off_t>(offset + filled_size));
    if (read_bytes < 0) throw_errno("read", path);
    if (read_bytes == 0) break;
    filled_size += static_cast<std::size_t>(read_bytes);
  }
  bytes.resize(filled_size);
  return bytes;
}

void write_fully(const FileDescriptor& file, const std::filesystem::path& path, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t written_bytes = get_file_system().write(file.get(), std::as_bytes(std::span(contents)));
    if (written_bytes < 0 && wait_until_ready(file, POLLOUT)) continue;
    if (written_bytes < 0) throw_errno("write", path);
    contents.remove_prefix(static_cast<std::size_t>(written_bytes));
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                           const std::function<void(const FileDescriptor&)>& prepare) {
  const std::filesystem::path temporary_path = path.parent_path() / ("." + format_id(generate_random_id()) + ".tmp");
  const FileDescriptor file = get_file_system().open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode);
  if (!file) throw_errno("create", path);
  try {
    if (prepare) prepare(file);
    write_fully(file, path, contents);
    if (get_file_system().fsync(file.get(), SyncSite::get_caller()) != 0) throw_errno("sync", path);
    if (get_file_system().rename(temporary_path, path) != 0) throw_errno("replace", path);
  } catch (const IoError&) {
    get_file_system().unlink(temporary_path);
    throw;
  }
  sync_directory(path.parent_path());
}

}  // namespace pipesort::io
