#include "storage/files/root_calls.h"

#include "storage/files/file_store.h"

namespace pipesort::storage {

RootCalls::RootCalls(io::DiskSet& disks, std::vector<std::filesystem::path> roots)
    : roots_(std::make_shared<std::vector<std::filesystem::path>>(std::move(roots))) {
  for (const std::filesystem::path& root : *roots_) queues_.push_back(disks.get_root_calls(root));
  queues_.push_back(disks.get_root_calls({}));
}

std::size_t RootCalls::find_root_index(const std::filesystem::path& path) const {
  std::size_t root_index = roots_->size();
  std::size_t root_length = 0;
  for (std::size_t index = 0; index < roots_->size(); ++index) {
    const std::filesystem::path& root = (*roots_)[index];
    if (root.native().size() <= root_length || !is_within_directory(path, root)) continue;
    root_index = index;
    root_length = root.native().size();
  }
  return root_index;
}

}  // namespace pipesort::storage
