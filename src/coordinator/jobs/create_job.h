#pragma once

#include <memory>

#include "coordinator/core/import_job_context.h"
#include "coordinator/core/repair_job_context.h"

namespace pipesort::coordinator {

// These throw InvalidInputError if the request is invalid.
std::unique_ptr<Job> create_generate_job(const pb::GenerateRequest& request, JobContext& context);
// A put that `is_resumed` has been admitted before, and continues although too few workers are up for its replicas.
std::unique_ptr<Job> create_put_job(const pb::PutRequest& request, JobContext& context, bool is_resumed = false);
std::unique_ptr<Job> create_import_job(const pb::ImportRequest& request, ImportJobContext& context);
std::unique_ptr<Job> create_join_job(const pb::JoinRequest& request, JobContext& context);
std::unique_ptr<Job> create_verify_job(const pb::VerifyRequest& request, JobContext& context);
std::unique_ptr<Job> create_repair_job(const pb::RepairRequest& request, RepairJobContext& context);
std::unique_ptr<Job> create_calibrate_job(JobContext& context);

}  // namespace pipesort::coordinator
