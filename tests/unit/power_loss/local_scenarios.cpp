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
#include "storage/files/managed_directory.h"
#include "storage/files/manifest_layout.h"
#include "worker/disk_identity.h"
#include "worker/hardware_store.h"
#include "worker/leader_store.h"
#include "worker/tasks/export_directory.h"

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

pb::ExportTask make_export_task(std::uint64_t attempt) {
  pb::ExportTask task;
  for (std::uint64_t earlier = 1; earlier < attempt; ++earlier) task.add_unsuccessful_attempts(earlier);
  task.mutable_marker()->set_job_id("job");
  task.mutable_marker()->set_format_version(1);
  task.mutable_marker()->set_attempt(attempt);
  return task;
}

// One attempt of one job, with the calls of the worker's export steps.
struct ExportAttempt {
  ExportAttempt(const fs::path& path, pb::ExportTask task)
      : task(std::move(task)), directory(path, this->task, "worker") {}
  ExportAttempt(const fs::path& path, std::uint64_t attempt) : ExportAttempt(path, make_export_task(attempt)) {}

  void claim() const {
    directory.claim();
    directory.remove_files();
  }

  void complete(const Files& files) const {
    for (const auto& [name, contents] : files) {
      io::write_file_atomically(directory.get_staging_path() / name, contents);
      directory.publish_file(name);
    }
    io::sync_directory(directory.get_path());
    directory.complete();
  }

  const pb::ExportTask task;
  const worker::ExportDirectory directory;
};

Files make_export_files(std::size_t file_count) {
  Files files;
  for (std::size_t index = 0; index < file_count; ++index) {
    files[storage::make_export_file_name(0, index)] = fmt::format("file {} of {}", index, file_count);
  }
  return files;
}

// A further attempt of a job replaces the completed first one, and the cleanup after the job removes it.
History record_export_retry(void (worker::ExportDirectory::*clean_up)() const) {
  RecordingFileSystem file_system;
  const fs::path path = file_system.get_root() / "export";
  const auto exports = std::make_shared<std::set<Files>>(std::set{make_export_files(2), make_export_files(3)});
  file_system.set_guarantee(make_export_guarantee("export", exports));
  std::uint64_t attempt_number = 0;
  for (const Files& files : *exports) {
    const ExportAttempt attempt(path, ++attempt_number);
    attempt.claim();
    attempt.complete(files);
  }
  (ExportAttempt(path, ++attempt_number).directory.*clean_up)();
  std::vector<std::string> expected_names;
  if (clean_up == &worker::ExportDirectory::revoke) expected_names = {"_INCOMPLETE"};
  file_system.set_guarantee({"has been cleaned up", "export", [expected_names](const fs::path& copy_path) {
                               require_true(io::list_names(copy_path) == expected_names, "an entry is back");
                             }});
  return file_system.get_history();
}

// Creates no directory, and passes all other calls on.
class FullFileSystem : public RecordingFileSystem {
 public:
  void fill() { is_full_ = true; }

  int mkdir(const Path& path, mode_t mode) override {
    if (!is_full_ || io::is_present(path)) return RecordingFileSystem::mkdir(path, mode);
    errno = ENOSPC;
    return -1;
  }

 private:
  bool is_full_ = false;
};

History record_export_removal_without_space() {
  FullFileSystem file_system;
  const fs::path path = file_system.get_root() / "export";
  const Files files = make_export_files(2);
  file_system.set_guarantee(make_export_guarantee("export", std::make_shared<std::set<Files>>(std::set<Files>{files})));
  const ExportAttempt attempt(path, 1);
  attempt.claim();
  attempt.complete(files);
  file_system.fill();
  ExportAttempt(path, 2).directory.remove();
  EXPECT_TRUE(io::list_names(path).empty());
  return file_system.get_history();
}

pb::ExportTask make_replacement_task(std::uint64_t attempt, pb::ExportTask::Step step) {
  pb::ExportTask task = make_export_task(attempt);
  task.set_mode(pb::ExportTask::replace);
  task.set_step(step);
  task.mutable_marker()->set_job_id("replacement");
  task.clear_unsuccessful_attempts();
  task.add_unsuccessful_attempts(2);
  return task;
}

// A replacement fails after it has written its marker, and is revoked. The next one succeeds.
History record_export_replacement() {
  RecordingFileSystem file_system;
  const fs::path path = file_system.get_root() / "export";
  const Files old_files = make_export_files(2);
  const Files new_files = make_export_files(3);
  const ExportAttempt first(path, 1);
  first.claim();
  first.complete(old_files);
  const auto replace_export = [&](std::uint64_t attempt) {
    const ExportAttempt preparation(path, make_replacement_task(attempt, pb::ExportTask::prepare));
    preparation.directory.claim();
    preparation.directory.retire();
    preparation.complete(new_files);
  };
  const Guarantee is_restored = make_exported_files_guarantee("export", old_files, /*is_complete=*/true);
  const Guarantee is_consistent =
      make_export_guarantee("export", std::make_shared<std::set<Files>>(std::set{old_files, new_files}));
  file_system.set_guarantee(
      {"can be restored", "export", [=](const fs::path& copy_path) {
         is_consistent.check(copy_path);
         ExportAttempt(copy_path, make_replacement_task(3, pb::ExportTask::revoke)).directory.revoke();
         is_restored.check(copy_path);
       }});
  replace_export(2);
  ExportAttempt(path, make_replacement_task(3, pb::ExportTask::revoke)).directory.revoke();
  file_system.set_guarantee(is_restored);
  file_system.set_guarantee(is_consistent);
  replace_export(4);
  ExportAttempt(path, make_replacement_task(5, pb::ExportTask::discard)).directory.remove_backups();
  file_system.set_guarantee({"has no backup", "export", [](const fs::path& copy_path) {
                               for (const std::string& name : io::list_names(copy_path))
                                 require_true(!name.starts_with('.'), name + " exists");
                             }});
  return file_system.get_history();
}

// A file that came back after the step retire would be listed by the new _SUCCESS.
History record_export_retirement() {
  RecordingFileSystem file_system;
  const fs::path path = file_system.get_root() / "export";
  const ExportAttempt first(path, 1);
  first.claim();
  first.complete(make_export_files(2));
  const ExportAttempt second(path, make_replacement_task(2, pb::ExportTask::prepare));
  second.directory.claim();
  second.directory.retire();
  file_system.set_guarantee(make_exported_files_guarantee("export", {}, /*is_complete=*/false));
  return file_system.get_history();
}

History record_export_after_crash() {
  return record_process_crashes(
      prepare_nothing,
      [](RecordingFileSystem& file_system, const fs::path& path) {
        ExportAttempt(file_system.get_root() / path / "a/b", 1).claim();
      },
      [](RecordingFileSystem& file_system, const fs::path& path) {
        const ExportAttempt attempt(file_system.get_root() / path / "a/b", 2);
        attempt.claim();
        attempt.complete(make_export_files(1));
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
          {"ExportRetry", [] { return record_export_retry(&worker::ExportDirectory::revoke); }},
          {"ExportRemoval", [] { return record_export_retry(&worker::ExportDirectory::remove); }},
          {"ExportRemovalWithoutSpace", record_export_removal_without_space},
          {"ExportRetirement", record_export_retirement},
          {"ExportReplacement", record_export_replacement},
          {"ExportAfterProcessCrash", record_export_after_crash},
          {"LocalClusterFiles", record_local_cluster_files},
          {"CredentialRotation", record_credentials}};
}

}  // namespace pipesort::power_loss
