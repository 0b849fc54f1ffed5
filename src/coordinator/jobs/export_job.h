#pragma once

#include <memory>
#include <string>

#include "coordinator/core/export_ledger.h"
#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// The job replaces what an attempt of `base_job_id` has exported, unless that is empty.
std::unique_ptr<Job> create_export_job(const pb::ExportRequest& request, const std::string& base_job_id,
                                       JobContext& context, ExportLedger& ledger);

std::unique_ptr<Job> create_unexport_job(const pb::UnexportRequest& request, JobContext& context, ExportLedger& ledger);

}  // namespace pipesort::coordinator
