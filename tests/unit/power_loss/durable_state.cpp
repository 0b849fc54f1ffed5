#include "power_loss/durable_state.h"

#include <algorithm>

#include "io/paths.h"
#include "io/small_file.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

// Returns whether one path is the other or lies below it.
bool is_related(const fs::path& left, const fs::path& right) {
  const auto [left_end, right_end] = std::ranges::mismatch(left, right);
  return left_end == left.end() || right_end == right.end();
}

}  // namespace

void write_image(const Image& image, const fs::path& path) {
  for (const auto& [name, contents] : image) {
    const fs::path entry_path = path.native() + name;
    if (!contents) {
      io::make_directory(entry_path);
      continue;
    }
    if (contents->starts_with(kLinkPrefix)) {
      fs::create_symlink(contents->substr(kLinkPrefix.size()), entry_path);
      continue;
    }
    io::write_fully(io::get_file_system().open(entry_path, O_WRONLY | O_CREAT | O_EXCL, io::kPrivateFileMode),
                    entry_path, *contents);
  }
}

void DurableState::apply_event(const Sync& sync) {
  Inode& inode = inodes_[sync.inode];
  inode.contents = sync.contents;
  inode.has_durable_link |= sync.has_name;
  inode.entries = get_entries(sync.inode, pending_changes_);
  std::erase_if(pending_changes_, [&](const EntryChange* change) { return change->directory == sync.inode; });
}

std::set<Image> DurableState::list_images(const fs::path& directory) const {
  Changes changes = pending_changes_;
  std::erase_if(changes, [&](const EntryChange* change) { return !is_related(change->path, directory); });
  std::vector<Changes> subsets{{}, changes};
  for (const EntryChange* change : changes) {
    subsets.push_back({change});
    std::erase(subsets.emplace_back(changes), change);
  }
  std::set<Image> images;
  for (const Changes& subset : subsets) {
    for (const bool keeps_links : {false, true}) images.insert(get_image(directory, subset, keeps_links));
  }
  return images;
}

DurableState::Entries DurableState::get_entries(InodeId directory, const Changes& kept_changes) const {
  Entries entries = inodes_[directory].entries;
  for (const EntryChange* change : kept_changes) {
    if (change->directory != directory) continue;
    for (const auto& [name, inode] : change->entries) {
      entries.erase(name);
      if (inode) entries[name] = *inode;
    }
  }
  return entries;
}

Image DurableState::get_image(const fs::path& directory, const Changes& kept_changes, bool keeps_links) const {
  static const auto no_contents = std::make_shared<const std::string>();
  InodeId top = 0;
  for (const fs::path& name : directory) {
    const Entries entries = get_entries(top, kept_changes);
    if (!entries.contains(name)) return {};
    top = entries.at(name);
  }
  Image image;
  for (std::vector<std::pair<std::string, InodeId>> stack{{"", top}}; !stack.empty();) {
    const auto [path, id] = stack.back();
    stack.pop_back();
    if (history_.is_directory[id]) {
      image[path] = nullptr;
      for (const auto& [name, child] : get_entries(id, kept_changes))
        stack.emplace_back(fmt::format("{}/{}", path, name), child);
    } else if (history_.link_targets.contains(id)) {
      image[path] = history_.link_targets.at(id);
    } else if (keeps_links || inodes_[id].has_durable_link) {
      image[path] = inodes_[id].contents ? inodes_[id].contents : no_contents;
    }
  }
  return image;
}

}  // namespace pipesort::power_loss
