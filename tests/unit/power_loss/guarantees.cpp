#include "power_loss/guarantees.h"

#include "io/paths.h"
#include "io/small_file.h"
#include "proto/dataset_tasks.pb.h"
#include "storage/files/block_checksums.h"
#include "storage/files/managed_directory.h"
#include "storage/files/manifest_layout.h"
#include "storage/input_selection.h"
#include "util/json.h"
#include "util/random_id.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

// Returns the size of the file.
std::uint64_t verify_stored_file(const fs::path& disk_directory, std::uint64_t dataset_id, std::uint64_t file_id) {
  fs::path path = storage::get_managed_path(disk_directory, dataset_id, file_id);
  const std::string data = io::read_small_file(path);
  const std::string serialized = io::read_small_file(path.replace_extension(".crc"));
  const pb::ChecksumFile checksums = storage::parse_checksums(std::as_bytes(std::span(serialized)), file_id);
  require_true(data.size() == checksums.size(), fmt::format("file_id={} is truncated", format_id(file_id)));
  storage::verify_blocks(checksums, 0, std::as_bytes(std::span(data)));
  return data.size();
}

void check_stored_files(const fs::path& disk_directory, const std::vector<StoredFile>& files) {
  io::Disk disk({.directory = disk_directory});
  const storage::ManagedDirectory directory(disk);
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> sizes;
  for (const pb::StoredDataset& dataset : directory.list_datasets()) {
    for (const std::uint64_t file_id : dataset.file_ids()) {
      sizes[{dataset.dataset_id(), file_id}] = verify_stored_file(disk_directory, dataset.dataset_id(), file_id);
    }
  }
  for (const StoredFile& file : files) {
    const auto entry = sizes.find({file.dataset_id, file.file_id});
    require_true(entry != sizes.end() && entry->second == file.size,
                 fmt::format("file_id={} of size={} is lost", format_id(file.file_id), file.size));
  }
}

std::optional<std::string> read_if_present(const fs::path& path) {
  return io::is_present(path) ? std::optional(io::read_small_file(path)) : std::nullopt;
}

bool is_importable(const fs::path& directory) {
  try {
    storage::reject_unfinished_directory(directory);
    return true;
  } catch (const InvalidInputError&) {
    return false;
  }
}

}  // namespace

void require_true(bool condition, const std::string& message) {
  if (!condition) throw Error(ErrorCode::kFailed, "{}", message);
}

Files read_visible_files(const fs::path& directory) {
  Files files;
  for (const std::string& name : io::list_names(directory)) {
    if (!storage::is_skipped_name(name)) files[name] = io::read_small_file(directory / name);
  }
  return files;
}

void record_replacement(RecordingFileSystem& file_system, const fs::path& path, const std::function<void()>& action) {
  const std::optional<std::string> old_contents = read_if_present(file_system.get_root() / path);
  const auto new_contents = std::make_shared<std::string>();
  const std::string version = format_id(generate_random_id());
  file_system.set_guarantee({"is replaced atomically by version " + version, path, [=](const fs::path& copy_path) {
                               const std::optional<std::string> contents = read_if_present(copy_path);
                               require_true(contents == old_contents || contents == *new_contents,
                                            "the file is neither the old nor the new one");
                             }});
  action();
  *new_contents = io::read_small_file(file_system.get_root() / path);
  require_true(old_contents != *new_contents, "the action has not changed " + path.string());
  file_system.set_guarantee({"has version " + version, path, [=](const fs::path& copy_path) {
                               require_true(read_if_present(copy_path) == *new_contents, "the file is not the new one");
                             }});
}

Guarantee make_stored_files_guarantee(const fs::path& disk_directory, const std::vector<StoredFile>& files) {
  std::string description = "stores files";
  for (const StoredFile& file : files) description += " " + format_id(file.file_id);
  return {description, disk_directory, [files](const fs::path& path) { check_stored_files(path, files); }};
}

std::vector<Guarantee> make_manifest_guarantees(const std::vector<pb::Manifest>& manifests) {
  std::map<fs::path, std::vector<StoredFile>> files_by_disk;
  for (const pb::Manifest& manifest : manifests) {
    for (const pb::DataFile* file : storage::list_files(manifest)) {
      for (const pb::Replica& replica : file->replicas()) {
        files_by_disk[fmt::format("{}/disk-{}", replica.worker(), replica.disk_index())].push_back(
            {manifest.header().dataset_id(), file->id(), file->record_count() * manifest.header().record_size()});
      }
    }
  }
  std::vector<Guarantee> guarantees;
  guarantees.reserve(files_by_disk.size());
  for (const auto& [directory, files] : files_by_disk)
    guarantees.push_back(make_stored_files_guarantee(directory, files));
  return guarantees;
}

Guarantee make_export_guarantee(const fs::path& directory, const std::shared_ptr<const std::set<Files>>& exports) {
  // The parent has the generations.
  return {"looks complete only if it is", directory.parent_path(), [directory, exports](const fs::path& parent_path) {
            const fs::path path = parent_path / directory.filename();
            require_true(io::is_present(path) || io::get_entry_type(path) == 0, "the link is dangling");
            const Files files = read_visible_files(path);
            if (!io::is_present(path / "_SUCCESS") && (files.empty() || !is_importable(path))) return;
            const auto marker = parse_json<pb::ExportMarker>(io::read_small_file(path / "_SUCCESS"));
            require_true(exports->contains(files), "the files are not those of one export");
            require_true(std::ssize(files) == marker.file_names_size(), "_SUCCESS is that of another export");
          }};
}

Guarantee make_exported_files_guarantee(const fs::path& directory, const Files& files, bool is_complete) {
  return {fmt::format("has file_count={} exported files, is_complete={}", files.size(), is_complete),
          directory.parent_path(), [directory, files, is_complete](const fs::path& parent_path) {
            const fs::path path = parent_path / directory.filename();
            require_true(read_visible_files(path) == files, "the files differ");
            if (!is_complete) return;
            require_true(is_importable(path), "an import refuses the directory");
            parse_json<pb::ExportMarker>(io::read_small_file(path / "_SUCCESS"));
          }};
}

}  // namespace pipesort::power_loss
