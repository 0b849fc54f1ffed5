#include "coordinator/jobs/create_job.h"

namespace pipesort::coordinator {

std::unique_ptr<Job> create_job(const pb::JobRequest& request, JobContext& context) {
  switch (request.kind_case()) {
    case pb::JobRequest::kGenerate:
      return create_generate_job(request.generate(), context);
    case pb::JobRequest::kPut:
      return create_put_job(request.put(), context);
    case pb::JobRequest::kImport:
      return create_import_job(request.import(), context);
    case pb::JobRequest::kVerify:
      return create_verify_job(request.verify(), context);
    case pb::JobRequest::kRepair:
      return create_repair_job(request.repair(), context);
    case pb::JobRequest::kCalibrate:
      return create_calibrate_job(context);
    default:
      throw InvalidInputError("job request has unknown kind={}", static_cast<int>(request.kind_case()));
  }
}

}  // namespace pipesort::coordinator
