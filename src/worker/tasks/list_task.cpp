
#include "net/rpc/channel.h"
#include "record/input_validation.h"
#include "storage/file_store.h"
#include "util/wait.h"
#include "worker/heap_allowance.h"
#include "worker/tasks/root_paths.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Leaves room for the rest of the heartbeat that carries the result.
constexpr std::size_t kMaxListingBytes = net::kMaxChannelMessageSize * 3 / 4;
// The result, the report and its frame.
constexpr std::size_t kListingCopyCount = 3;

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
  const auto reserve_memory = [&](std::size_t size) { run.get_context().heap->add_bytes(size, stop); };
  pb::DatasetTaskResult result;
  std::string& listing = *result.mutable_serialized_listing();
  std::size_t file_count = 0;
  const auto add_match = [&](int glob_index, const GlobMatch& match) {
    throw_if_cancelled(stop);
    pb::DatasetTaskResult entry;
    *entry.add_listed_files() = describe_match(*run.get_context().storage.store, match, layout);
    entry.mutable_listed_files(0)->set_glob_index(glob_index);
    const std::string bytes = entry.SerializeAsString();
    ++file_count;
    if (listing.size() + bytes.size() > kMaxListingBytes) {
      throw InvalidInputError("the paths of the first file_count={} matches of glob={} exceed max_listing_bytes={}",
                              file_count, task.globs(glob_index), kMaxListingBytes);
    }
    reserve_memory(kListingCopyCount * bytes.size());
    listing += bytes;
    run.add_processed_bytes(bytes.size());
  };
  for (int index = 0; index < task.globs_size(); ++index) {
    for (const GlobMatch& match : match_glob(task.globs(index), run.get_context().import_roots,
                                             *result.mutable_skipped(), stop, reserve_memory)) {
      add_match(index, match);
    }
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
