#include "util/small_file.h"

#include <fcntl.h>

#include <array>

#include "util/error.h"
#include "util/random_id.h"

namespace pipesort {
namespace {

[[noreturn]] void throw_io_error(std::string_view operation, const std::filesystem::path& path) {
  throw IoError("cannot {} {}: {}", operation, path.string(), describe_errno());
}

}  // namespace

std::string read_small_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) throw_io_error("open", path);
  std::string contents;
  std::array<char, 16384> block{};
  while (true) {
    const ssize_t read_bytes = TEMP_FAILURE_RETRY(::read(file.get(), block.data(), block.size()));
    if (read_bytes < 0) throw_io_error("read", path);
    if (read_bytes == 0) return contents;
    contents.append(block.data(), static_cast<std::size_t>(read_bytes));
  }
}

std::string read_file_range(const std::filesystem::path& path, std::uint64_t offset, std::size_t size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) throw_io_error("open", path);
  std::string bytes(size, '\0');
  std::size_t filled_size = 0;
  while (filled_size < size) {
    const ssize_t read_bytes = TEMP_FAILURE_RETRY(
        ::pread(file.get(), bytes.data() + filled_size, size - filled_size, static_cast<off_t>(offset + filled_size)));
    if (read_bytes < 0) throw_io_error("read", path);
    if (read_bytes == 0) break;
    filled_size += static_cast<std::size_t>(read_bytes);
  }
  bytes.resize(filled_size);
  return bytes;
}

void write_fully(const FileDescriptor& file, const std::filesystem::path& path, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t written_bytes = TEMP_FAILURE_RETRY(::write(file.get(), contents.data(), contents.size()));
    if (written_bytes < 0) throw_io_error("write", path);
    contents.remove_prefix(static_cast<std::size_t>(written_bytes));
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const std::filesystem::path temporary_path = path.parent_path() / ("." + format_id(generate_random_id()) + ".tmp");
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) throw_io_error("create", path);
  try {
    write_fully(file, path, contents);
    if (::fsync(file.get()) != 0) throw_io_error("sync", path);
    if (::rename(temporary_path.c_str(), path.c_str()) != 0) throw_io_error("replace", path);
  } catch (const IoError&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  sync_directory(path.parent_path());
}

void sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(::open(directory.empty() ? "." : directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) throw_io_error("sync directory", directory);
}

}  // namespace pipesort
