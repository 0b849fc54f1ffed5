#include "coordinator/leader/outdated_result.h"

#include <algorithm>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/leader/job_identity.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {
namespace {

// A result outlives the removal of its input, unless that had been replaced before.
bool is_input_replaced(const ClusterState& cluster, const pb::JobRecord& job, const std::string& name) {
  const auto is_other_generation = [&](std::uint64_t dataset_id) {
    return dataset_id != job.input_dataset_ids().at(name) && dataset_id != job.output_dataset_id();
  };
  if (cluster.datasets.has_name(name)) return is_other_generation(cluster.datasets.get_by_name(name)->get_id());
  return std::ranges::any_of(cluster.history.get_job_ids(), [&](const std::string& key) {
    const pb::JobRecord& other = *cluster.history.find_record(key);
    return other.sequence() > job.sequence() && other.status().state() == pb::JobStatus::succeeded &&
           is_other_generation(other.output_dataset_id()) && get_request_names(other.status().request()).output == name;
  });
}

}  // namespace

bool is_unavailable(const ClusterState& cluster, const std::string& name) {
  return cluster.datasets.get_by_name(name)->get_condition(cluster.membership).health == pb::DatasetStatus::unavailable;
}

std::optional<std::string> find_outdated_reason(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                const pb::JobRequest& request) {
  for (const auto& [name, dataset_id] : succeeded.input_dataset_ids()) {
    if (is_input_replaced(cluster, succeeded, name)) return fmt::format("its input {} has been replaced", name);
  }
  const JobDescriptor descriptor = describe_job(succeeded.status().request());
  if (const std::string& name = descriptor.names.output; descriptor.names.has_output) {
    if (!cluster.datasets.has_name(name)) return fmt::format("its output {} has been removed", name);
    if (cluster.datasets.get_by_name(name)->get_id() != succeeded.output_dataset_id())
      return fmt::format("its output {} has been replaced", name);
    if (is_unavailable(cluster, name)) return fmt::format("its output {} is unavailable", name);
  }
  if (descriptor.find_outdated_reason == nullptr) return std::nullopt;
  return descriptor.find_outdated_reason(cluster, succeeded, request);
}

void require_repeatable_job(const pb::JobRequest& succeeded, const pb::JobRequest& request, const std::string& reason) {
  const std::string message = fmt::format("job {} has succeeded, but is outdated: {}", request.job_id(), reason);
  const RequestNames names = get_request_names(succeeded);
  if (names.merged_inputs.size() > 1 && std::ranges::count(names.merged_inputs, names.output) > 0) {
    throw RefusedError("{}; another attempt could add records to dataset {} twice, so it needs a new job_id", message,
                       names.output);
  }
  if (!request.retry_failed()) throw RefusedError("{}; --retry-failed runs it again", message);
}

std::optional<std::string> find_changed_imported_input(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                       const pb::JobRequest& /*request*/) {
  for (const auto& [name, dataset_id] : succeeded.input_dataset_ids()) {
    const DatasetPin input = cluster.datasets.find_by_id(dataset_id);
    for (const auto& [worker_name, worker] : cluster.membership.get_workers()) {
      if (!input || worker.import_failures.empty()) continue;
      for (const Dataset::HeldReplica& held : input->get_replicas(worker_name)) {
        const ImportFailure* failure = worker.find_import_failure(held.file_id);
        if (failure != nullptr && worker.is_disk_usable(held.replica->disk_index()))
          return "its input has changed: " + attribute_error(worker_name, failure->message);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_unverifiable_input(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                                   const pb::JobRequest& request) {
  for (const auto& [name, dataset_id] : succeeded.input_dataset_ids()) {
    if (!cluster.datasets.has_name(name)) return fmt::format("dataset {} has been removed", name);
    if (is_unavailable(cluster, name)) return fmt::format("dataset {} is unavailable", name);
  }
  return find_changed_imported_input(cluster, succeeded, request);
}

std::optional<std::string> find_changed_upload(const ClusterState& cluster, const pb::JobRecord& succeeded,
                                               const pb::JobRequest& request) {
  // Only the job's own arguments can show that it is outdated.
  if (!is_same_command(succeeded, request)) return std::nullopt;
  const pb::PutRequest& put = request.put();
  const auto& fingerprints = cluster.datasets.get_by_name(put.name())->get_header().source_fingerprints();
  const bool has_other_records =
      put.has_source_fingerprint() && put.source_fingerprint() != (fingerprints.contains("") ? fingerprints.at("") : 0);
  if (has_other_records || put.expected_bytes() != succeeded.status().request().put().expected_bytes())
    return "its input has changed";
  return std::nullopt;
}

}  // namespace pipesort::coordinator
