#include "coordinator/leader/failure_advice.h"

#include "coordinator/jobs/object_import.h"
#include "coordinator/leader/job_descriptor.h"
#include "net/s3/object_url.h"

namespace pipesort::coordinator {
namespace {

template <typename Type>
bool has_type(const Error& error) {
  return dynamic_cast<const Type*>(&error) != nullptr;
}

std::string_view get_remedy(const Error& error, const pb::JobStatus& status) {
  if (has_type<InsufficientSpaceError>(error)) {
    return "free disk space: 'pipesort nodes' shows the full disks, and 'pipesort ls' the datasets to remove";
  }
  if (has_type<ProofError>(error)) {
    if (const std::string_view advice = describe_job(status.request()).proof_advice; !advice.empty()) return advice;
    return "nothing was published; check the memory and the kernel logs of the workers, and report the error if it "
           "recurs";
  }
  if (error.get_code() == ErrorCode::kInvalidInput) return "correct the input or the argument that the error names";
  if (error.get_code() == ErrorCode::kNotFound) return "check the name that the error gives";
  if (error.get_code() != ErrorCode::kFailed) return "correct the cause that the error names";
  if (status.counters().contains("unexport_interrupted")) {
    return "let the workers finish the removal; exit code 4 of a repetition means that the export is gone";
  }
  if (status.phase() == "waiting_for_input") {
    return "bring back the workers, disks or import roots that the error names; if they are gone, load the input again";
  }
  if (status.phase() == "upload") return "check the client's machine and its network";
  if (status.counters().contains("no_progress_timeout")) {
    return "look for a hung disk or mount in 'pipesort nodes' and the workers' logs, and restart that worker";
  }
  if (const pb::JobRequest& request = status.request();
      net::is_object_url(request.export_().directory()) || is_object_import(request.import())) {
    return "correct the cause that the error names, in the object store or in the workers' s3_* settings";
  }
  if (status.counters().contains("round_limit_reached")) {
    return "drain the workers that the job's events name most often; 'pipesort calibrate' tests their network";
  }
  return "restart the workers that 'pipesort nodes' shows as down; 'pipesort ls' shows the datasets that have lost "
         "files, and have to be loaded again";
}

}  // namespace

std::string get_failure_advice(const Error& error, const pb::JobStatus& status) {
  return fmt::format("{}. Then repeat the command, with --retry-failed if it has a --job-id",
                     get_remedy(error, status));
}

}  // namespace pipesort::coordinator
