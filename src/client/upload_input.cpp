#include "client/upload_input.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "storage/input_selection.h"
#include "util/natural_order.h"
#include "util/numeric.h"

namespace pipesort::client {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxStreamSkipBytes = 64 * kMiB;

class InputLister {
 public:
  explicit InputLister(const record::InputLayout& layout) : layout_(layout) {}

  void add_argument(const std::string& argument) {
    const std::size_t previous_count = listing_.inputs.size();
    // The next path is last.
    std::vector<std::string> pending_paths{argument};
    while (!pending_paths.empty()) {
      const std::string path = std::move(pending_paths.back());
      pending_paths.pop_back();
      const struct stat status = visit_path(path);
      if (path != "-" && S_ISDIR(status.st_mode)) {
        const std::vector<std::string> children = list_directory(path);
        pending_paths.insert(pending_paths.end(), children.rbegin(), children.rend());
      } else if (path != "-" && S_ISREG(status.st_mode)) {
        add_file(path, status, argument);
      } else if (path == argument) {
        add_stream(path);
      } else {
        throw InvalidInputError("input {} is neither a regular file nor a directory", path);
      }
    }
    if (listing_.inputs.size() == previous_count) {
      throw InvalidInputError("directory {} has no input file; names that begin with _ or . are skipped", argument);
    }
  }

  UploadListing take_listing() { return std::move(listing_); }

 private:
  // Throws if an earlier path has led to the same file or directory.
  struct stat visit_path(const std::string& path) {
    struct stat status {};
    io::FileSystem& file_system = io::get_file_system();
    if (path == "-" ? file_system.fstat(STDIN_FILENO, status) != 0
                    : file_system.stat(path, status) != 0 || file_system.access(path, R_OK) != 0) {
      throw InvalidInputError("cannot read input {}: {}", path, describe_errno());
    }
    const auto [entry, is_new] = paths_by_inode_.try_emplace({status.st_dev, status.st_ino}, path);
    if (!is_new) {
      throw InvalidInputError("input {} and input {} are the same file, inode={}, which would be read twice",
                              entry->second, path, status.st_ino);
    }
    return status;
  }

  std::vector<std::string> list_directory(const std::string& directory) {
    storage::reject_unfinished_directory(directory);
    std::vector<std::string> paths;
    const auto add_name = [&](const std::string& name) {
      const fs::path path = fs::path(directory) / name;
      if (storage::is_skipped_name(name)) {
        storage::add_skipped_path(listing_.skipped, path);
      } else {
        paths.push_back(path);
      }
    };
    if (io::get_file_system().scandir(directory, add_name) != 0) {
      throw InvalidInputError("cannot read input {}: {}", directory, describe_errno());
    }
    std::ranges::sort(paths, NaturalLess());
    return paths;
  }

  void add_file(const std::string& path, const struct stat& status, const std::string& argument) {
    storage::reject_unfinished_file(path, argument);
    // A shell may have expanded a pattern in an unfinished directory.
    if (path == argument) storage::reject_unfinished_directory(fs::absolute(path).parent_path());
    listing_.inputs.push_back({record::inspect_input_file(path, status.st_size, layout_), io::convert_status(status)});
  }

  void add_stream(const std::string& path) {
    if (std::max(layout_.header_bytes, layout_.trailer_bytes) > kMaxStreamSkipBytes) {
      throw InvalidInputError("input {}: header_bytes={} or trailer_bytes={} exceeds the limit of {} for a stream",
                              path, layout_.header_bytes, layout_.trailer_bytes, kMaxStreamSkipBytes);
    }
    listing_.inputs.push_back({.file = {path, layout_}});
  }

  const record::InputLayout layout_;
  UploadListing listing_;
  std::map<std::pair<dev_t, ino_t>, std::string> paths_by_inode_;
};

}  // namespace

UploadListing list_upload_inputs(const std::vector<std::string>& paths, const record::InputLayout& layout) {
  InputLister lister(layout);
  for (const std::string& path : paths) lister.add_argument(path);
  return lister.take_listing();
}

}  // namespace pipesort::client
