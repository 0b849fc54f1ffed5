#include "record/input_source.h"

#include <algorithm>

#include "io/output_path.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::uint64_t kMaxStreamSkipBytes = 64 * kMiB;

}  // namespace

InputSource inspect_input_source(const std::string& path, const struct stat& status, const InputLayout& layout) {
  if (path != "-" && S_ISREG(status.st_mode)) {
    io::reject_consumed_descriptor(path);
    return {inspect_input_file(path, status.st_size, layout), io::convert_status(status)};
  }
  if (std::max(layout.header_bytes, layout.trailer_bytes) > kMaxStreamSkipBytes) {
    throw InvalidInputError("input {}: header_bytes={} or trailer_bytes={} exceeds the limit of {} for a stream", path,
                            layout.header_bytes, layout.trailer_bytes, kMaxStreamSkipBytes);
  }
  return {.file = {path, layout}};
}

struct stat VisitedPaths::visit_path(const std::string& path) {
  io::reject_url(path, "input");
  struct stat status {};
  io::FileSystem& file_system = io::get_file_system();
  if (path == "-" ? file_system.fstat(STDIN_FILENO, status) != 0
                  : file_system.stat(path, status) != 0 || file_system.access(path, R_OK) != 0) {
    throw InvalidInputError("cannot read input {}: {}", path, describe_errno());
  }
  if (path != "-") io::reject_internal_descriptor(path);
  const auto [entry, is_new] = paths_by_inode_.try_emplace({status.st_dev, status.st_ino}, path);
  if (!is_new) {
    throw InvalidInputError("input {} and input {} are the same file, inode={}, which would be read twice",
                            entry->second, path, status.st_ino);
  }
  return status;
}

}  // namespace pipesort::record
