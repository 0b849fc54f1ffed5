#pragma once

#include "io/file.h"
#include "io/paths.h"

namespace pipesort::io {

// A name that an anonymous file has while it is synced. Some file systems persist a new link only with an fsync of the
// file itself, and link() cannot replace a file. So the file is linked, synced and then renamed.
class TemporaryLink {
 public:
  TemporaryLink(File& file, std::filesystem::path path) : descriptor_(file.get_descriptor()), path_(std::move(path)) {
    file.link(path_);
  }
  TemporaryLink(const TemporaryLink&) = delete;
  TemporaryLink& operator=(const TemporaryLink&) = delete;
  ~TemporaryLink() { get_file_system().unlink(path_); }

  void rename_to(const std::filesystem::path& path) const { rename_path(path_, path); }
  // Returns false if `path` exists. The file must still be open. RENAME_NOREPLACE would take one call, but OpenZFS
  // before 2.2 fails it with EINVAL, whereas the constructor has shown that link() works.
  bool try_rename_exclusively(const std::filesystem::path& path) const {
    if (get_file_system().link(descriptor_, path) != 0) {
      if (errno != EEXIST) throw_errno("create", path);
      return false;
    }
    remove_file(path_);
    return true;
  }

 private:
  const int descriptor_;
  const std::filesystem::path path_;
};

}  // namespace pipesort::io
