#include "coordinator/jobs/put_commit.h"

#include <set>
#include <unordered_set>

#include "coordinator/tasks/job_support.h"
#include "storage/files/storage_context.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

void validate_put_frames(const pb::PutRequest& put, const pb::DataFile& file) {
  if (file.has_frames() != put.compress()) {
    throw InvalidInputError("put has compress={}, but file {} has {}frames", put.compress(), format_id(file.id()),
                            file.has_frames() ? "" : "no ");
  }
  try {
    if (file.has_frames())
      storage::make_file_info(/*dataset_id=*/0, file.id(), put.record_size(), file).get_framed_shape();
  } catch (const CorruptionError& error) {
    throw InvalidInputError("put file {}: {}", format_id(file.id()), error.what());
  }
}

}  // namespace

void validate_put_commit(const pb::PutRequest& put, const pb::PutCommitRequest& commit) {
  std::unordered_set<std::uint64_t> file_ids;
  Uint128 record_count = 0;
  for (const pb::DataFile& file : commit.files()) {
    if (!file_ids.insert(file.id()).second) throw InvalidInputError("put lists file {} twice", format_id(file.id()));
    record_count += file.record_count();
    validate_put_frames(put, file);
    std::set<std::string> holders;
    for (const pb::Replica& replica : file.replicas()) {
      if (!replica.has_imported()) holders.insert(replica.worker());
    }
    if (holders.empty() || std::ssize(holders) != file.replicas_size()) {
      throw InvalidInputError("put file {} needs managed replicas on distinct workers, but has replica_count={}",
                              format_id(file.id()), file.replicas_size());
    }
  }
  validate_dataset_size("put", record_count, put.record_size());
  if (record_count != commit.tally().record_count()) {
    throw InvalidInputError("put files have record_count={}, but the tally has record_count={}", record_count,
                            commit.tally().record_count());
  }
}

}  // namespace pipesort::coordinator
