#pragma once

#include <set>

#include "power_loss/history.h"

namespace pipesort::power_loss {

// The contents of a directory tree by relative path, with "" for the top. A directory has null contents.
using Image = std::map<std::string, std::shared_ptr<const std::string>>;

// Creates `image` at `path`, which must not exist.
void write_image(const Image& image, const std::filesystem::path& path);

// Replays a history, and gives what a power loss can leave on the weakest file system that POSIX allows:
//  - A file has the contents of its last sync, and is empty without one.
//  - Unless a file was synced while it had a name, its link count is not durable, and it may be missing.
//  - Until a directory is synced, each change of its entries may be lost or kept, whatever happens to the others.
class DurableState {
 public:
  // `history` must outlive the object.
  explicit DurableState(const History& history) : history_(history), inodes_(history.is_directory.size()) {}

  void apply_event(const EntryChange& change) { pending_changes_.push_back(&change); }
  void apply_event(const Sync& sync);

  // Returns `directory` after the loss of everything that is not synced.
  Image get_synced_image(const std::filesystem::path& directory) const { return get_image(directory, {}, false); }

  // Returns the images of `directory` that keep no unsynced change, all, each one alone, and all but each one.
  std::set<Image> list_images(const std::filesystem::path& directory) const;

 private:
  using Changes = std::vector<const EntryChange*>;
  using Entries = std::map<std::string, InodeId>;

  struct Inode {
    Entries entries;
    std::shared_ptr<const std::string> contents;
    bool has_durable_link = false;
  };

  Entries get_entries(InodeId directory, const Changes& kept_changes) const;
  Image get_image(const std::filesystem::path& directory, const Changes& kept_changes, bool keeps_links) const;

  const History& history_;
  std::vector<Inode> inodes_;
  Changes pending_changes_;
};

}  // namespace pipesort::power_loss
