#include "io/disk/disk_marker.h"

#include <charconv>

#include "io/io_error.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "util/random_id.h"

namespace pipesort::io {
namespace {

constexpr std::string_view kMarkerPrefix = "format_version=1\ndisk_id=";

std::string format_marker(std::uint64_t disk_id) { return fmt::format("{}{}\n", kMarkerPrefix, format_id(disk_id)); }

}  // namespace

std::filesystem::path get_disk_marker_path(const std::filesystem::path& directory) {
  return directory / "pipesort-disk";
}

std::optional<std::uint64_t> read_disk_marker(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_disk_marker_path(directory);
  if (!is_present(path)) return std::nullopt;
  const std::string text = read_small_file(path);
  std::uint64_t disk_id = 0;
  if (text.starts_with(kMarkerPrefix)) {
    std::from_chars(text.data() + kMarkerPrefix.size(), text.data() + text.size(), disk_id, 16);
  }
  if (text != format_marker(disk_id)) {
    throw CorruptionError("{} is not a disk marker with format_version=1", path.string());
  }
  return disk_id;
}

std::uint64_t create_disk_marker(const std::filesystem::path& directory) {
  const std::uint64_t disk_id = generate_random_id();
  write_file_atomically(get_disk_marker_path(directory), format_marker(disk_id));
  return disk_id;
}

}  // namespace pipesort::io
