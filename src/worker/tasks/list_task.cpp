
#include "net/rpc/channel.h"
#include "record/input_validation.h"
#include "storage/files/file_store.h"
#include "util/concurrency/parallel.h"
#include "util/concurrency/wait.h"
#include "worker/heap_allowance.h"
#include "worker/tasks/root_paths.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Leaves room for the rest of the heartbeat that carries the result.
constexpr std::size_t kMaxListingBytes = net::kMaxChannelMessageSize * 3 / 4;
// The result, the report and its frame.
constexpr std::size_t kListingCopyCount = 3;
// Inspecting a file takes a seek, so all disks work at once.
constexpr std::size_t kThreadsPerDisk = 2;

pb::ListedFile describe_match(const storage::FileStore& store, const GlobMatch& match,
                              const record::InputLayout& layout) {
  const pb::Replica replica = store.describe_imported_file(match.path, layout.header_bytes);
  struct stat status {};
  if (io::get_file_system().stat(match.path, status) != 0) {
    throw InvalidInputError("cannot read path {}: {}", match.path, describe_errno());
  }
  pb::ListedFile listed;
  *listed.mutable_file() = replica.imported();
  listed.set_disk_index(replica.disk_index());
  if (match.path != replica.imported().path()) listed.set_matched_path(match.path);
  listed.set_relative_path(std::filesystem::path(match.path).lexically_relative(*match.root));
  const record::InputFile file = record::inspect_input_file(match.path, replica.imported().size(), layout);
  listed.set_record_count(file.get_record_count());
  if (!file.line_terminator.empty()) {
    pb::LineLayout& lines = *listed.mutable_file()->mutable_lines();
    lines.set_terminator(file.line_terminator);
    lines.set_header_bytes(layout.header_bytes);
    lines.set_trailer_bytes(layout.trailer_bytes);
  }
  listed.set_device_id(status.st_dev);
  return listed;
}

}  // namespace

void run_list_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ListTask& task = run.get_spec().list();
  const record::InputLayout layout{run.get_spec().record_size(), task.header_bytes(), task.trailer_bytes(),
                                   task.record_format()};
  Mutex mutex;
  const auto reserve_memory = [&](std::size_t size) { run.get_context().heap->add_bytes(size, stop); };
  pb::DatasetTaskResult result;
  std::size_t file_count = 0;
  std::size_t listing_size = 0;
  const auto serialize_match = [&](int glob_index, const GlobMatch& match) {
    pb::DatasetTaskResult entry;
    *entry.add_listed_files() = describe_match(*run.get_context().storage.store, match, layout);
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
    run.add_processed_bytes(bytes.size());
    return bytes;
  };
  for (int index = 0; index < task.globs_size(); ++index) {
    const std::vector<GlobMatch> matches =
        match_glob(task.globs(index), run.get_context().import_roots, *result.mutable_skipped(), stop, reserve_memory);
    // Each thread takes consecutive matches, which lie on one disk.
    std::vector<std::string> parts(
        std::min(matches.size(), kThreadsPerDisk * run.get_context().disks->get_disk_count()));
    const auto list_part = [&](std::size_t part, const std::stop_token& thread_stop) {
      for (std::size_t rank = part * matches.size() / parts.size(); rank < (part + 1) * matches.size() / parts.size();
           ++rank) {
        throw_if_cancelled(thread_stop);
        parts[part] += serialize_match(index, matches[rank]);
      }
    };
    run_in_parallel(parts.size(), parts.size(), list_part, stop);
    for (std::string& part : parts) *result.mutable_serialized_listing() += std::string(std::move(part));
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
