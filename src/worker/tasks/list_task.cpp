#include <linux/magic.h>
#include <sys/sysmacros.h>

#include <array>
#include <set>

#include "io/paths.h"
#include "net/rpc/channel.h"
#include "record/formats/file_encoding.h"
#include "record/input_validation.h"
#include "storage/files/file_store.h"
#include "util/concurrency/parallel.h"
#include "util/concurrency/wait.h"
#include "worker/heap_allowance.h"
#include "worker/tasks/export_recognizer.h"
#include "worker/tasks/glob_match.h"
#include "worker/tasks/root_disks.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Leaves space for the rest of the heartbeat that carries the result.
constexpr std::size_t kMaxListingBytes = net::kMaxChannelMessageSize * 3 / 4;
// The result, the report and its frame.
constexpr std::size_t kListingCopyCount = 3;
// Inspecting a file takes a seek, so all disks work at once.
constexpr std::size_t kThreadsPerDisk = 2;

// A disk counts as usable for some seconds after it has been unmounted.
bool is_disk_present(const io::Disk& disk, const storage::RootCalls& calls) {
  try {
    return disk.is_usable() &&
           calls.run(disk.get_directory(), [path = disk.get_directory()] { return io::is_present(path); });
  } catch (const IoError&) {
    return false;
  }
}

// Returns a failed disk whose mount point may be, contain or lie below `root`, or null.
const io::Disk* find_missing_disk(const io::DiskSet& disks, const storage::RootCalls& calls,
                                  const std::filesystem::path& root) {
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    if (storage::is_within_directory(disk.get_directory(), root) && !is_disk_present(disk, calls)) return &disk;
  }
  return find_failed_disk_of_root(disks, root);
}

// Reports the roots whose disk has failed, and those of `entered_roots` whose volume is not mounted.
void add_root_failures(const TaskRun& run, const storage::RootCalls& calls,
                       const std::set<std::filesystem::path>& entered_roots, pb::DatasetTaskResult& result) {
  for (const std::filesystem::path& root : run.get_context().import_roots) {
    const io::Disk* disk = find_missing_disk(*run.get_context().disks, calls, root);
    if (disk == nullptr) continue;
    result.add_import_root_failures(
        fmt::format("import root {:?} may lack files, because disk {:?} has failed or is not mounted", root.string(),
                    disk->get_directory().string()));
  }
  for (const std::filesystem::path& root : entered_roots) {
    try {
      run.get_context().require_mounted_root(calls, root);
    } catch (const IoError& error) {
      result.add_unmounted_root_failures(error.what());
    }
  }
}

bool is_on_remote_file_system(const std::string& path) {
  constexpr auto kTypes = std::to_array<std::uint32_t>(
      {NFS_SUPER_MAGIC, FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC});
  struct statfs status {};
  if (io::get_file_system().statfs(path, status) != 0) io::throw_errno("stat", path);
  return std::ranges::count(kTypes, static_cast<std::uint32_t>(status.f_type)) > 0;
}

pb::ListedFile inspect_match(const std::string& path, const pb::Replica& replica, const record::InputLayout& layout,
                             const pb::ListTask& task) {
  struct stat status {};
  if (io::get_file_system().stat(path, status) != 0) {
    throw InvalidInputError("cannot read path {}: {}", path, describe_errno());
  }
  pb::ListedFile listed;
  *listed.mutable_file() = replica.imported();
  listed.set_disk_index(replica.disk_index());
  if (path != replica.imported().path()) listed.set_matched_path(path);
  listed.set_device_id(status.st_dev);
  listed.set_is_remote(major(status.st_dev) == 0 && is_on_remote_file_system(path));
  if (const auto encoding = record::choose_input_encoding(path, task.format(), task.has_schema());
      !encoding.is_plain()) {
    record::validate_input_encoding(path, encoding, layout);
    *listed.mutable_encoding() = encoding.to_message();
    listed.mutable_file()->clear_offset();
    return listed;
  }
  const record::InputFile file = record::inspect_input_file(path, replica.imported().size(), layout);
  if (layout.format == pb::auto_detect) record::refuse_other_compression(path);
  listed.set_record_count(file.get_record_count());
  if (file.has_lines()) {
    pb::LineLayout& lines = *listed.mutable_file()->mutable_lines();
    lines.set_terminator(file.line_terminator);
    lines.set_inner_break(file.inner_breaks.line_break);
    lines.set_text_columns(file.inner_breaks.text_columns);
    lines.set_header_bytes(layout.header_bytes);
    lines.set_trailer_bytes(layout.trailer_bytes);
  }
  return listed;
}

pb::ListedFile describe_match(const TaskRun& run, const GlobMatch& match, const record::InputLayout& layout,
                              const std::shared_ptr<ExportRecognizer>& exports) {
  const storage::FileStore& store = *run.get_context().storage.store;
  const storage::RootCalls& calls = store.get_import_calls();
  const pb::Replica replica = store.describe_imported_file(match.path, layout.header_bytes);
  pb::ListedFile listed = calls.run(
      match.path, [path = match.path, replica, layout, exports, roots = calls.share_roots(), spec = run.share_spec()] {
        require_path_prefix(replica.imported().path(), *roots, spec->list().path_prefixes());
        pb::ListedFile inspected = inspect_match(path, replica, layout, spec->list());
        exports->set_export_ids(inspected);
        return inspected;
      });
  listed.set_relative_path(std::filesystem::path(match.path).lexically_relative(*match.root));
  return listed;
}

void add_content_fingerprint(TaskRun& run, pb::ImportedFile& file, const std::stop_token& stop) {
  const auto fingerprint = run.get_context().storage.store->get_tmpfs_checksums().compute_content_fingerprint(
      file, [&](std::size_t size) { run.add_processed_bytes(size); }, stop);
  if (fingerprint) file.set_content_fingerprint(*fingerprint);
}

// For a file that cannot be imported because a disk has failed. Its identity still shows whether it is the file that
// was copied. Returns nothing if it cannot be read.
std::optional<pb::ListedFile> find_file_identity(TaskRun& run, const std::string& path, const std::stop_token& stop) {
  try {
    const io::FileStatus status = run.get_context().storage.store->get_import_calls().run(path, [path] {
      struct stat raw_status {};
      if (io::get_file_system().stat(path, raw_status) != 0) io::throw_errno("stat", path);
      return io::convert_status(raw_status);
    });
    pb::ListedFile listed;
    pb::ImportedFile& file = *listed.mutable_file();
    file.set_path(path);
    file.set_inode(status.inode);
    file.set_size(status.size);
    file.set_mtime_ns(status.mtime_ns);
    file.set_ctime_ns(status.ctime_ns);
    add_content_fingerprint(run, file, stop);
    return listed;
  } catch (const io::ResourceLimitError&) {
    throw;
  } catch (const IoError&) {
    return std::nullopt;
  }
}

record::InputLayout get_input_layout(const pb::DatasetTaskSpec& spec) {
  return {spec.record_size(), spec.list().header_bytes(), spec.list().trailer_bytes(), spec.list().record_format()};
}

}  // namespace

void run_list_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ListTask& task = run.get_spec().list();
  const record::InputLayout layout = get_input_layout(run.get_spec());
  const storage::RootCalls& calls = run.get_context().storage.store->get_import_calls();
  Mutex mutex;
  const auto reserve_memory = [&](std::size_t size) {
    run.get_context().heap->add_bytes(size, stop);
    // Each directory entry and each file counts as progress.
    run.add_processed_bytes(size);
  };
  pb::DatasetTaskResult result;
  std::size_t file_count = 0;
  std::size_t listing_size = 0;
  std::set<std::filesystem::path> entered_roots;
  const auto record_entry = [&](const std::filesystem::path& root) { entered_roots.insert(root); };
  // add_root_failures() reports such a root.
  const auto has_failed_disk = [&](const std::filesystem::path& root) {
    return find_missing_disk(*run.get_context().disks, calls, root) != nullptr;
  };
  RootCallback skip_failed_root;
  if (task.skips_unusable_roots()) {
    skip_failed_root = [&](const std::filesystem::path& root) {
      if (!has_failed_disk(root)) throw;
    };
  }
  const std::size_t thread_count = kThreadsPerDisk * run.get_context().disks->get_disk_count();
  const auto serialize_match = [&](int glob_index, const GlobMatch& match,
                                   const std::shared_ptr<ExportRecognizer>& exports) {
    pb::DatasetTaskResult entry;
    try {
      *entry.add_listed_files() = describe_match(run, match, layout, exports);
      add_content_fingerprint(run, *entry.mutable_listed_files(0)->mutable_file(), stop);
    } catch (const Error& error) {
      if (!task.skips_unusable_roots()) throw;
      if (dynamic_cast<const IoError*>(&error) == nullptr || !has_failed_disk(*match.root)) {
        // The files of a copy may be deleted at any time.
        if (calls.run(match.path, [path = match.path] { return io::is_present(path); })) throw;
        return std::string();
      }
      const std::optional<pb::ListedFile> listed = find_file_identity(run, match.path, stop);
      if (!listed) return std::string();
      entry.Clear();
      *entry.add_listed_files() = *listed;
    }
    entry.mutable_listed_files(0)->set_glob_index(glob_index);
    std::string bytes = entry.SerializeAsString();
    const MutexLock lock(mutex);
    ++file_count;
    listing_size += bytes.size();
    if (listing_size > kMaxListingBytes) {
      throw InvalidInputError("the paths of the first file_count={} matches of glob={} exceed max_listing_bytes={}",
                              file_count, task.globs(glob_index), kMaxListingBytes);
    }
    reserve_memory(kListingCopyCount * bytes.size());
    return bytes;
  };
  for (int index = 0; index < task.globs_size(); ++index) {
    const std::vector<GlobMatch> matches =
        match_glob(task.globs(index), calls, *result.mutable_skipped(), stop, reserve_memory, task.path_prefixes(),
                   skip_failed_root, record_entry);
    // Each thread takes consecutive matches, which lie on one disk.
    std::vector<std::string> parts(std::min(matches.size(), thread_count));
    const auto list_part = [&](std::size_t part, const std::stop_token& thread_stop) {
      const auto exports = std::make_shared<ExportRecognizer>();
      for (std::size_t rank = part * matches.size() / parts.size(); rank < (part + 1) * matches.size() / parts.size();
           ++rank) {
        throw_if_cancelled(thread_stop);
        parts[part] += serialize_match(index, matches[rank], exports);
      }
      run.add_result(exports->get_result());
    };
    run_in_parallel(parts.size(), parts.size(), list_part, stop);
    for (std::string& part : parts) *result.mutable_serialized_listing() += std::string(std::move(part));
  }
  add_root_failures(run, calls, entered_roots, result);
  run.add_result(result);
}

}  // namespace pipesort::worker
