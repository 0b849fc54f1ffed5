#pragma once

#include "net/s3/s3_client.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {

// Returns ObjectUpload.part_fingerprint.
std::uint64_t compute_part_fingerprint(const std::vector<std::string>& part_etags);

// Uploads the task's sections as the parts of objects below `prefix`, without completing them, and adds the uploads to
// the task's result. After a failure it aborts them.
void upload_export_objects(TaskRun& run, net::S3Client& client, const net::ObjectUrl& prefix,
                           const std::stop_token& stop);

}  // namespace pipesort::worker
