#pragma once

#include <set>

#include "power_loss/recording_file_system.h"
#include "proto/dataset.pb.h"

// The guarantees that several scenarios share.
namespace pipesort::power_loss {

// Contents by file name.
using Files = std::map<std::string, std::string>;

// Throws Error unless `condition` holds.
void require_true(bool condition, const std::string& message);

// Returns the files of `directory` whose names begin with neither _ nor a dot.
Files read_visible_files(const std::filesystem::path& directory);

// Calls `action`, which must change the file at `path`. Until it returns, the file has its old state or its new
// contents, and afterwards its new contents.
void record_replacement(RecordingFileSystem& file_system, const std::filesystem::path& path,
                        const std::function<void()>& action);

struct StoredFile {
  std::uint64_t dataset_id = 0;
  std::uint64_t file_id = 0;
  std::uint64_t size = 0;
};

// A restarted worker lists `files` in its inventory, and each matches its checksums. Every listed file is intact.
Guarantee make_stored_files_guarantee(const std::filesystem::path& disk_directory,
                                      const std::vector<StoredFile>& files);

// Returns one such guarantee for each disk of the manifests' managed replicas. The disks are WORKER/disk-INDEX.
std::vector<Guarantee> make_manifest_guarantees(const std::vector<pb::Manifest>& manifests);

// Whatever looks complete to an import, or has _SUCCESS, has _SUCCESS and exactly the files of one of `exports`. They
// are read when the guarantee is checked, so they may be added later.
Guarantee make_export_guarantee(const std::filesystem::path& directory,
                                const std::shared_ptr<const std::set<Files>>& exports);

// The directory has `files`, and with `is_complete` also _SUCCESS instead of _INCOMPLETE.
Guarantee make_exported_files_guarantee(const std::filesystem::path& directory, const Files& files, bool is_complete);

}  // namespace pipesort::power_loss
