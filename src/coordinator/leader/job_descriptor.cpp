#include "coordinator/leader/job_descriptor.h"

#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/export_job.h"
#include "coordinator/leader/job_runner.h"
#include "coordinator/leader/outdated_result.h"
#include "coordinator/leader/pending_validation.h"
#include "coordinator/sort/control/sort_job.h"
#include "net/s3/object_url.h"
#include "record/query/filtered_join.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

template <typename Request>
RequestNames get_output_names(const Request& request, const std::string& output) {
  return {.has_output = true,
          .output = output,
          .replaces_output = request.replace(),
          .allows_empty_output = request.allow_empty()};
}

JobDescriptor describe_sort_job(const pb::SortRequest& request) {
  JobDescriptor job{.names = get_output_names(request, request.output())};
  job.names.inputs = job.names.merged_inputs = list_inputs(request);
  if (!request.partition_like().empty()) job.names.inputs.push_back(request.partition_like());
  job.choose_reserve_budget = choose_budget_of_sort;
  job.recovery = JobRecovery::kResume;
  job.find_outdated_reason = find_changed_imported_input;
  job.validate_pending_request = validate_pending_request;
  job.create_job = [](const JobArguments& arguments) -> std::unique_ptr<Job> {
    return std::make_unique<SortJob>(arguments.request.sort(), arguments.context, std::move(arguments.progress));
  };
  return job;
}

JobDescriptor describe_join_job(const pb::JoinRequest& request) {
  JobDescriptor job{.names = get_output_names(request, request.output())};
  job.names.inputs = {request.left(), request.right()};
  job.waits_for_input_in_queue = true;
  job.reserves_space_late = true;
  job.validate_pending_request = [](const DatasetRegistry&, const WorkerMap&, const NameWriters&,
                                    const pb::JobRecord& record) {
    record::validate_join_filter(record.status().request().join().filter());
  };
  job.create_job = [](const JobArguments& arguments) {
    return create_join_job(arguments.request.join(), arguments.context);
  };
  return job;
}

JobDescriptor describe_generate_job(const pb::GenerateRequest& request) {
  JobDescriptor job{.names = get_output_names(request, request.name())};
  job.choose_reserve_budget = choose_budget_of_generate;
  job.create_job = [](const JobArguments& arguments) {
    return create_generate_job(arguments.request.generate(), arguments.context);
  };
  return job;
}

JobDescriptor describe_put_job(const pb::PutRequest& request) {
  JobDescriptor job{.names = get_output_names(request, request.name())};
  job.starts_without_budget = true;
  job.choose_reserve_budget = choose_budget_by_status;
  job.recovery = JobRecovery::kKeepUpload;
  job.find_outdated_reason = find_changed_upload;
  job.create_job = [](const JobArguments& arguments) {
    return create_put_job(arguments.request.put(), arguments.context, arguments.context.is_resumed_upload());
  };
  return job;
}

JobDescriptor describe_import_job(const pb::ImportRequest& request) {
  JobDescriptor job{.names = get_output_names(request, request.name())};
  // Otherwise the client could import the files of a dataset that it may not read.
  job.paths = {net::Access::kRead, "the files", list_globs(request)};
  job.shared_resources = kExportedFilesResource;
  job.starts_without_budget = true;
  job.reserves_space_late = true;
  job.checks_own_files = true;
  job.choose_reserve_budget = choose_budget_by_status;
  job.create_job = [](const JobArguments& arguments) {
    return create_import_job(arguments.request.import(), arguments.context);
  };
  return job;
}

JobDescriptor describe_verify_job(const pb::VerifyRequest& request) {
  JobDescriptor job{.names = {.inputs = list_inputs(request)}};
  job.names.inputs.insert(job.names.inputs.begin(), request.name());
  job.proof_advice = "check the names and the key with its types; if they are right, create the dataset again";
  job.find_outdated_reason = find_unverifiable_input;
  job.validate_pending_request = validate_pending_request;
  job.create_job = [](const JobArguments& arguments) {
    return create_verify_job(arguments.request.verify(), arguments.context);
  };
  return job;
}

JobDescriptor describe_export_job(const pb::ExportRequest& request, bool retries) {
  const bool is_in_store = net::is_object_url(request.directory());
  JobDescriptor job{.names = {.inputs = {request.name()}}};
  job.paths = {net::Access::kWrite, "export", {request.directory()}};
  if (is_in_store && !request.directory().ends_with('/')) job.paths.paths.front() += '/';
  // The parts of an upload and the encoders exceed a share of the reserve.
  if (is_in_store || request.format() > pb::records || request.compression() != pb::uncompressed)
    job.choose_reserve_budget = [](const BudgetQuery&) { return std::optional<std::size_t>(); };
  job.exclusive_resources = kExportDirectoriesResource;
  if ((request.replace() || retries) && !is_in_store) job.exclusive_resources |= kExportedFilesResource;
  // A running export would exclude other exports and imports.
  job.waits_for_input_in_queue = true;
  job.checks_own_files = true;
  job.find_outdated_reason = [](const ClusterState& cluster, const pb::JobRecord& succeeded, const pb::JobRequest&) {
    const pb::JobStatus& status = succeeded.status();
    const std::string& directory = status.request().export_().directory();
    // Only the store knows its exports.
    if (net::is_object_url(directory)) return std::optional<std::string>();
    return cluster.exports.find_outdated_reason(status.owner(), status.job_id(), directory);
  };
  job.create_job = [](const JobArguments& arguments) {
    return create_export_job(arguments.context, arguments.cluster, arguments.context.get_record());
  };
  return job;
}

JobDescriptor describe_unexport_job(const pb::UnexportRequest& request) {
  JobDescriptor job{.paths = {net::Access::kWrite, "export", {request.directory()}}};
  if (!request.dry_run()) job.exclusive_resources = kExportDirectoriesResource | kExportedFilesResource;
  job.starts_without_budget = true;
  job.create_job = [](const JobArguments& arguments) {
    return create_unexport_job(arguments.context, arguments.cluster, arguments.context.get_record());
  };
  return job;
}

JobDescriptor describe_repair_job(const pb::RepairRequest& request) {
  JobDescriptor job{.required_role = net::ClientRole::kAdministrator};
  job.exclusive_resources = kPlacementsResource;
  job.is_repair = true;
  job.restores_protection = !request.scrub();
  job.choose_reserve_budget = choose_budget_of_repair;
  job.create_job = [](const JobArguments& arguments) {
    return create_repair_job(arguments.request.repair(), arguments.context);
  };
  return job;
}

JobDescriptor describe_calibrate_job() {
  JobDescriptor job{.required_role = net::ClientRole::kAdministrator};
  // It would otherwise measure the other jobs.
  job.needs_all_memory = true;
  job.create_job = [](const JobArguments& arguments) { return create_calibrate_job(arguments.context); };
  return job;
}

[[noreturn]] void throw_missing_kind() {
  throw InvalidInputError("job request has no kind, expected a field such as \"sort\"");
}

}  // namespace

JobDescriptor describe_job(const pb::JobRequest& request) {
  // Without a default label, the compiler reports a kind that has no descriptor.
  switch (request.kind_case()) {
    case pb::JobRequest::kSort:
      return describe_sort_job(request.sort());
    case pb::JobRequest::kJoin:
      return describe_join_job(request.join());
    case pb::JobRequest::kGenerate:
      return describe_generate_job(request.generate());
    case pb::JobRequest::kPut:
      return describe_put_job(request.put());
    case pb::JobRequest::kImport:
      return describe_import_job(request.import());
    case pb::JobRequest::kVerify:
      return describe_verify_job(request.verify());
    case pb::JobRequest::kExport:
      return describe_export_job(request.export_(), request.retry_failed());
    case pb::JobRequest::kUnexport:
      return describe_unexport_job(request.unexport());
    case pb::JobRequest::kRepair:
      return describe_repair_job(request.repair());
    case pb::JobRequest::kCalibrate:
      return describe_calibrate_job();
    case pb::JobRequest::KIND_NOT_SET:
      break;
  }
  return {.required_role = net::ClientRole::kAdministrator,
          .create_job = [](const JobArguments&) -> std::unique_ptr<Job> { throw_missing_kind(); }};
}

JobDescriptor describe_attempt(const pb::JobRecord& record) {
  JobDescriptor job = describe_job(record.status().request());
  // Of the jobs that check their own files, only an export has an input.
  if (!record.checks_result_only()) return job;
  return {.paths = job.paths,
          .exclusive_resources = kExportDirectoriesResource,
          .starts_without_budget = true,
          .choose_reserve_budget = choose_budget_by_status,
          .checks_own_files = true,
          .create_job = [](const JobArguments& arguments) {
            return create_export_check_job(arguments.context, arguments.cluster, arguments.context.get_record());
          }};
}

RequestNames get_request_names(const pb::JobRequest& request) { return describe_job(request).names; }

bool are_exclusive(const JobDescriptor& first, const JobDescriptor& second) {
  return first.has_exclusive_use(second.shared_resources | second.exclusive_resources) ||
         second.has_exclusive_use(first.shared_resources);
}

std::string get_job_kind(const pb::JobRequest& request) {
  if (request.kind_case() == pb::JobRequest::KIND_NOT_SET) throw_missing_kind();
  return pb::JobRequest::descriptor()->FindFieldByNumber(request.kind_case())->name();
}

}  // namespace pipesort::coordinator
