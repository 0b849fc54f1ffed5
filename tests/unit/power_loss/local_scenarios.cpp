#include <gtest/gtest.h>

#include "cli/local_cluster/cluster_files.h"
#include "io/disk/disk_marker.h"
#include "io/paths.h"
#include "io/small_file.h"
#include "power_loss/guarantees.h"
#include "power_loss/sample_records.h"
#include "power_loss/scenarios.h"
#include "storage/files/block_checksums.h"
#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "storage/files/managed_directory.h"
#include "storage/files/manifest_layout.h"
#include "worker/disk_identity.h"
#include "worker/hardware_store.h"
#include "worker/leader_store.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/export_generation.h"

namespace pipesort::power_loss {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kDatasetId = 1;
constexpr std::uint64_t kFileId = 2;

using Step = std::function<void(RecordingFileSystem&, const fs::path&)>;

// For each sync of `action`: lets the process die there, and calls `recover`. Each step gets the same new, durable
// directory, relative to the root. In the last iteration the action succeeds.
History record_process_crashes(const Step& prepare, const Step& action, const Step& recover) {
  RecordingFileSystem file_system;
  bool has_crashed = true;
  for (std::size_t sync_count = 0; has_crashed; ++sync_count) {
    const fs::path directory = fmt::format("crash-after-{}", sync_count);
    io::make_directories_durably(file_system.get_root() / directory);
    prepare(file_system, directory);
    file_system.fail_syncs_after(sync_count);
    try {
      action(file_system, directory);
    } catch (const IoError&) {
      if (!file_system.has_failed_sync()) throw;
    }
    has_crashed = file_system.has_failed_sync();
    file_system.resume_syncs();
    recover(file_system, directory);
  }
  return file_system.get_history();
}

void prepare_nothing(RecordingFileSystem& /*file_system*/, const fs::path& /*directory*/) {}

// The managed files of one disk, in one process.
struct OpenDisk {
  explicit OpenDisk(const fs::path& path) : disk({.directory = path}) {}

  std::shared_ptr<io::File> write_anonymous_file(const std::string& contents) const {
    FileDescriptor descriptor =
        io::get_file_system().open(disk.get_directory(), O_RDWR | O_TMPFILE, io::kPrivateFileMode);
    io::write_fully(descriptor, disk.get_directory(), contents);
    return std::make_shared<io::File>(std::move(descriptor), disk.get_directory());
  }

  void commit_file() {
    const std::string data(kRecordSize, 'x');
    pb::ChecksumFile checksums = storage::create_checksums(kFileId);
    storage::extend_checksums(checksums, std::as_bytes(std::span(data)));
    directory.commit_file(kDatasetId, kFileId, write_anonymous_file(data),
                          write_anonymous_file(checksums.SerializeAsString()), {});
  }

  io::Disk disk;
  storage::ManagedDirectory directory{disk};
};

// The coordinator counts the files of a restarted worker's inventory as replicas.
History record_inventory_after_crash() {
  return record_process_crashes(
      prepare_nothing,
      [](RecordingFileSystem& file_system, const fs::path& path) {
        OpenDisk(file_system.get_root() / path).commit_file();
      },
      [](RecordingFileSystem& file_system, const fs::path& path) {
        OpenDisk disk(file_system.get_root() / path);
        const std::vector<pb::StoredDataset> datasets = disk.directory.list_datasets();
        if (datasets.empty() || datasets[0].file_ids().empty()) disk.commit_file();
        file_system.set_guarantee(make_stored_files_guarantee(path, {{kDatasetId, kFileId, kRecordSize}}));
      });
}

// A published dataset is safe from a command to abandon it.
Guarantee make_published_guarantee(const fs::path& path) {
  return {"has the published marker", path, [](const fs::path& copy_path) {
            require_true(OpenDisk(copy_path).directory.is_published(kDatasetId), "the marker is lost");
          }};
}

History record_publication() {
  return record_process_crashes(
      [](RecordingFileSystem& file_system, const fs::path& path) {
        OpenDisk(file_system.get_root() / path).commit_file();
      },
      [](RecordingFileSystem& file_system, const fs::path& path) {
        OpenDisk disk(file_system.get_root() / path);
        if (!disk.disk.is_usable()) return;
        disk.directory.publish_dataset(kDatasetId, {kFileId}, Clock::now(), {});
        if (!file_system.has_failed_sync()) file_system.set_guarantee(make_published_guarantee(path));
      },
      [](RecordingFileSystem& file_system, const fs::path& path) {
        OpenDisk(file_system.get_root() / path).directory.publish_dataset(kDatasetId, {kFileId}, Clock::now(), {});
        file_system.set_guarantee(make_published_guarantee(path));
      });
}

// The coordinator drops its tombstone after the deletion, so a file that came back would stay forever.
History record_deletion() {
  RecordingFileSystem file_system({{"plain/", ""}, {"foreign/", ""}});
  for (const fs::path path : {"plain", "foreign"}) {
    OpenDisk disk(file_system.get_root() / path);
    disk.commit_file();
    if (path == "foreign") {
      io::write_file_atomically(storage::get_dataset_directory(disk.disk.get_directory(), kDatasetId) / "notes", "");
    }
    disk.directory.delete_dataset(kDatasetId, {});
    file_system.set_guarantee(
        {"has no file of the deleted dataset", path, [](const fs::path& copy_path) {
           require_true(!io::is_present(storage::get_managed_path(copy_path, kDatasetId, kFileId)), "the file is back");
         }});
  }
  return file_system.get_history();
}

History record_worker_metadata() {
  RecordingFileSystem file_system(list_new_disk_files("disk"));
  const fs::path directory = file_system.get_root() / "disk";
  io::DiskSet disks({{.directory = directory}});
  record_replacement(file_system, io::get_disk_marker_path("disk"),
                     [&] { const worker::DiskIdentities identities(disks); });
  for (const std::int64_t revision : {1, 2}) {
    record_replacement(file_system, "disk/leader.json", [&] {
      worker::LeaderStore([&] { return std::vector{directory}; }).accept_leader(/*catalog_id=*/1, revision);
    });
  }
  const auto arena = std::make_shared<MemoryArena>(kMiB);
  worker::HardwareStore hardware({.advertised_address = {"127.0.0.1", 0}}, disks, *arena, {});
  record_replacement(file_system, "disk/calibration.json", [&] { hardware.store_hardware(hardware.get_hardware()); });
  return file_system.get_history();
}

History record_sort_file() {
  const SampleRecords records;
  RecordingFileSystem file_system({{"output", "old"}, {"other/", ""}});
  for (const fs::path path : {"output", "other/output"}) {
    record_replacement(file_system, path, [&] {
      run_command({"sort-file", records.get_path(), file_system.get_root() / path, "--threads=1", "--replace"});
    });
    EXPECT_TRUE(io::read_small_file(file_system.get_root() / path) == records.get_sorted_bytes());
  }
  return file_system.get_history();
}

Files make_export_files(std::size_t file_count) {
  Files files;
  for (std::size_t index = 0; index < file_count; ++index) {
    files[storage::make_export_file_name(0, index)] = fmt::format("file {} of {}", index, file_count);
  }
  return files;
}

worker::GenerationDirectory get_generation(const fs::path& link_path, std::uint64_t id) {
  return worker::GenerationDirectory(storage::make_generation_path(link_path, id));
}

// The calls of the worker's steps for one attempt, whose generation has `file_count` files and that number as its ID.
void publish_generation(const fs::path& link_path, std::size_t file_count) {
  const worker::GenerationDirectory generation = get_generation(link_path, file_count);
  generation.create(/*stop=*/{});
  std::vector<std::string> names;
  for (const auto& [name, contents] : make_export_files(file_count)) {
    io::write_file_atomically(storage::make_generation_path(link_path, file_count) / worker::make_staged_name(name),
                              contents);
    names.push_back(name);
  }
  generation.seal(names);
  pb::ExportMarker marker;
  marker.set_format_version(1);
  generation.publish(marker, /*plain_export_ids=*/{});
}

Guarantee make_entry_count_guarantee(const fs::path& directory, std::size_t entry_count) {
  return {fmt::format("has entry_count={}", entry_count), directory, [entry_count](const fs::path& copy_path) {
            require_true(io::list_names(copy_path).size() == entry_count, "an entry is back");
          }};
}

// A replacement fails after it has put its link in place, and is rolled back. The next one succeeds, and is removed.
History record_export_replacement() {
  RecordingFileSystem file_system(Files{{"root/", ""}});
  const fs::path link = "root/export";
  const fs::path path = file_system.get_root() / link;
  const Guarantee is_consistent = make_export_guarantee(
      link,
      std::make_shared<std::set<Files>>(std::set{make_export_files(1), make_export_files(2), make_export_files(3)}));
  const Guarantee is_restored = make_exported_files_guarantee(link, make_export_files(1), /*is_complete=*/true);
  file_system.set_guarantee(is_consistent);
  publish_generation(path, 1);
  file_system.set_guarantee({"can be restored", "root", [=](const fs::path& copy_path) {
                               is_consistent.check(copy_path);
                               get_generation(copy_path / "export", 2).roll_back();
                               is_restored.check(copy_path);
                             }});
  publish_generation(path, 2);
  get_generation(path, 2).roll_back();
  file_system.set_guarantee(is_restored);
  file_system.set_guarantee(is_consistent);
  publish_generation(path, 3);
  file_system.set_guarantee(make_exported_files_guarantee(link, make_export_files(3), /*is_complete=*/true));
  get_generation(path, 1).remove();
  get_generation(path, 3).commit();
  const fs::path container = storage::make_generation_path(link, 3).parent_path();
  file_system.set_guarantee({"has no previous link", container, [](const fs::path& copy_path) {
                               require_true(io::get_entry_type(copy_path / ".export-previous") == 0, "it is back");
                             }});
  file_system.set_guarantee(is_consistent);
  get_generation(path, 3).remove();
  file_system.set_guarantee(make_entry_count_guarantee("root", 0));
  return file_system.get_history();
}

History record_plain_export_removal() {
  const Files files = make_export_files(2);
  Files entries{{"root/export/_SUCCESS", fmt::format(R"({{"format_version": 1, "file_names": ["{}", "{}"]}})",
                                                     files.begin()->first, files.rbegin()->first)}};
  for (const auto& [name, contents] : files) entries["root/export/" + name] = contents;
  RecordingFileSystem file_system(entries);
  file_system.set_guarantee(
      make_export_guarantee("root/export", std::make_shared<std::set<Files>>(std::set<Files>{files})));
  worker::remove_exported_files(file_system.get_root() / "root/export");
  worker::remove_export_marker(file_system.get_root() / "root/export");
  file_system.add_crash_point("after the removal");
  return file_system.get_history();
}

History record_export_after_crash() {
  return record_process_crashes(
      prepare_nothing,
      [](RecordingFileSystem& file_system, const fs::path& path) {
        get_generation(file_system.get_root() / path / "a/b", 2).create(/*stop=*/{});
      },
      [](RecordingFileSystem& file_system, const fs::path& path) {
        publish_generation(file_system.get_root() / path / "a/b", 1);
        file_system.set_guarantee(make_exported_files_guarantee(path / "a/b", make_export_files(1), true));
      });
}

History record_local_cluster_files() {
  RecordingFileSystem file_system;
  const cli::ClusterLayout layout{file_system.get_root() / "cluster",
                                  {.host = "127.0.0.1", .first_port = 1, .node_count = 1, .disk_count = 1}};
  const cli::ProcessSlot slot{cli::ProcessRole::kWorker, 0};
  const fs::path disk_directory = layout.list_disks(slot).at(0);
  record_replacement(file_system, (disk_directory / cli::kEmulationFileName).lexically_relative(file_system.get_root()),
                     [&] { cli::write_process_files(layout, slot, /*overwrite=*/true); });
  return file_system.get_history();
}

// An operator repeats an interrupted stage. Whenever that starts a new rotation, the old token must be gone.
History record_credentials() {
  RecordingFileSystem file_system;
  const fs::path path = "a/credentials";
  const fs::path directory = file_system.get_root() / path;
  const std::string old_token = net::create_credentials(directory).token;
  file_system.set_guarantee({"can be rotated", path, [old_token](const fs::path& copy_path) {
                               if (net::rotate_credentials(copy_path) != net::RotationStage::kPrepared) {
                                 net::load_credentials(copy_path);
                                 return;
                               }
                               const net::Credentials credentials = net::load_credentials(copy_path);
                               require_true(credentials.token == old_token || !credentials.authenticate(old_token),
                                            "the old token is accepted");
                             }});
  while (net::rotate_credentials(directory) != net::RotationStage::kFinished) continue;
  file_system.set_guarantee({"has finished the rotation", path, [old_token](const fs::path& copy_path) {
                               require_true(!net::load_credentials(copy_path).authenticate(old_token),
                                            "the old token is accepted");
                               require_true(net::rotate_credentials(copy_path) == net::RotationStage::kPrepared,
                                            "the rotation is unfinished");
                             }});
  return file_system.get_history();
}

}  // namespace

std::vector<Scenario> list_local_scenarios() {
  return {{"InventoryAfterProcessCrash", record_inventory_after_crash},
          {"Publication", record_publication},
          {"Deletion", record_deletion},
          {"DiskMarkerLeaderAndCalibration", record_worker_metadata},
          {"SortFile", record_sort_file},
          {"PlainExportRemoval", record_plain_export_removal},
          {"ExportReplacement", record_export_replacement},
          {"ExportAfterProcessCrash", record_export_after_crash},
          {"LocalClusterFiles", record_local_cluster_files},
          {"CredentialRotation", record_credentials}};
}

}  // namespace pipesort::power_loss
