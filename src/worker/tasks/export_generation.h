#pragma once

#include <filesystem>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/export.pb.h"

namespace pipesort::worker {

// Returns the directory of the generation that the symbolic link at `link_path` leads to, which need not exist. Returns
// an empty path for any other entry.
std::filesystem::path read_generation_link(const std::filesystem::path& link_path);

// Publishes and deletes the directory PARENT/.export-ID/NAME of one generation. Several workers may do so at once.
//
// Every change of PARENT/NAME is a rename out of or into the container .export-ID. A later generation is created only
// after the removal of the dead ones beside it, so a stale task changes nothing, wherever it was paused.
//
// Methods throw IoError if a system call fails.
class GenerationDirectory {
 public:
  // `path` is absolute, and has no symbolic links.
  explicit GenerationDirectory(std::filesystem::path path);

  // Creates the directory, with the permissions of the one that it is to replace. Throws RefusedError if the file
  // system cannot take an export, and CancelledError.
  void create(const std::stop_token& stop) const;
  // Gives the staged files `file_names` those names.
  void seal(const std::vector<std::string>& file_names) const;
  // Writes `marker`, with the directory's file names, and then the link. Keeps what that replaces for roll_back().
  // Returns the part ID. Throws RefusedError if it replaces anything but a link, an empty directory or one of
  // `plain_export_ids`.
  std::uint64_t publish(pb::ExportMarker marker, const std::set<std::uint64_t>& plain_export_ids) const;

  // These three accept a missing generation, need no free space, and can be repeated after an interruption. They move
  // a directory with foreign entries to PARENT/NAME, or else to PARENT/NAME.kept-ID.

  // Deletes what publish() has kept.
  void commit() const;
  // Restores what publish() has replaced, and deletes the generation.
  void roll_back() const { remove_generation(/*restores_previous=*/true); }
  // Deletes the generation, and its link, also if that has another name.
  void remove() const { remove_generation(/*restores_previous=*/false); }

 private:
  void require_random_writes() const;
  void remove_generation(bool restores_previous) const;
  std::vector<std::filesystem::path> find_links() const;
  // These take an entry of the container, and ignore one that is no directory.
  void discard_directory(const std::filesystem::path& directory) const;
  // It returns the new path.
  std::filesystem::path move_out_directory(const std::filesystem::path& directory) const;

  const std::filesystem::path path_;
  const std::filesystem::path container_path_;
  const std::filesystem::path link_path_;
  // Becomes the link.
  const std::filesystem::path staged_link_path_;
  // A copy of the replaced link, or the replaced directory itself.
  const std::filesystem::path previous_path_;
};

}  // namespace pipesort::worker
