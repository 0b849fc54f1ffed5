#include <sys/stat.h>

#include "net/rpc/channel.h"
#include "record/input_validation.h"
#include "storage/file_store.h"
#include "util/wait.h"
#include "worker/tasks/root_paths.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

// Leaves room for the rest of the heartbeat that carries the result.
constexpr std::size_t kMaxListingBytes = net::kMaxChannelMessageSize / 2;

pb::ListedFile describe_match(const storage::FileStore& store, const GlobMatch& match,
                              const record::InputLayout& layout) {
  const pb::Replica replica = store.describe_imported_file(match.path, layout.header_bytes);
  struct stat status {};
  if (::stat(match.path.c_str(), &status) != 0) {
    throw InvalidInputError("cannot read path {}: {}", match.path.string(), describe_errno());
  }
  pb::ListedFile listed;
  *listed.mutable_file() = replica.imported();
  listed.set_disk_index(replica.disk_index());
  listed.set_matched_path(match.path.string());
  listed.set_relative_path(match.relative_path.string());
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
  pb::DatasetTaskResult result;
  for (const GlobMatch& match :
       match_glob(task.glob(), run.get_context().import_roots, *result.mutable_skipped(), stop)) {
    throw_if_cancelled(stop);
    const pb::ListedFile& listed = *result.add_listed_files() =
        describe_match(*run.get_context().storage.store, match, layout);
    run.add_processed_bytes(listed.ByteSizeLong());
    if (run.get_processed_bytes() > kMaxListingBytes) {
      throw InvalidInputError("the paths of the first file_count={} matches of glob={} exceed max_listing_bytes={}",
                              result.listed_files_size(), task.glob(), kMaxListingBytes);
    }
  }
  run.add_result(result);
}

}  // namespace pipesort::worker
