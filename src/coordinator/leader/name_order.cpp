#include "coordinator/leader/name_order.h"

#include <algorithm>
#include <regex>

#include "util/attempt_id.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

void bind_name(const DatasetRegistry& datasets, const RequestNames& names, const std::string& name,
               pb::JobRecord& record) {
  const std::uint64_t dataset_id = datasets.has_name(name) ? datasets.get_by_name(name)->get_id() : 0;
  if (name == names.output) record.set_replaced_dataset_id(dataset_id);
  // An input that has been removed keeps the generation that the job has pinned.
  if (dataset_id != 0 && std::ranges::count(names.inputs, name) > 0) {
    (*record.mutable_input_dataset_ids())[name] = dataset_id;
  }
}

// All attempts of a job share the result.
const std::string& get_requested_job_id(const pb::JobRecord& record) {
  return record.base_job_id().empty() ? record.status().job_id() : record.base_job_id();
}

bool is_generated_sort_id(const std::string& job_id) {
  static const std::regex pattern("sort-[0-9a-f]{16}");
  return std::regex_match(job_id, pattern);
}

bool contains_job(const Dataset& dataset, const std::string& job_id) {
  return std::ranges::binary_search(dataset.get_manifest()->contained_job_ids(), job_id);
}

}  // namespace

void bind_names(const DatasetRegistry& datasets, const std::set<std::string>& written_names, pb::JobRecord& record) {
  const RequestNames names = get_request_names(record.status().request());
  std::set<std::string> distinct_names(names.inputs.begin(), names.inputs.end());
  if (names.has_output && !record.status().request().has_put()) distinct_names.insert(names.output);
  for (const std::string& name : distinct_names) {
    bind_name(datasets, names, name, record);
    if (written_names.contains(name)) record.add_pending_names(name);
  }
}

bool bind_pending_names(const DatasetRegistry& datasets, const std::set<std::string>& written_names,
                        pb::JobRecord& record) {
  auto& pending_names = *record.mutable_pending_names();
  const auto first_bound = std::stable_partition(pending_names.begin(), pending_names.end(),
                                                 [&](const std::string& name) { return written_names.contains(name); });
  if (first_bound == pending_names.end()) return false;
  const RequestNames names = get_request_names(record.status().request());
  for (auto name = first_bound; name != pending_names.end(); ++name) bind_name(datasets, names, *name, record);
  pending_names.erase(first_bound, pending_names.end());
  return true;
}

void check_output_name(const DatasetRegistry& datasets, const RequestNames& names, const std::string& base_job_id) {
  if (!names.has_output || names.replaces_output || !datasets.has_name(names.output)) return;
  if (parse_attempt_number(datasets.get_by_name(names.output)->get_header().job_id(), base_job_id)) return;
  throw RefusedError("dataset {} already exists: remove it, or use --replace", names.output);
}

void check_output_generation(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  const RequestNames names = get_request_names(record.status().request());
  check_output_name(datasets, names, record.base_job_id());
  if (!names.has_output || record.status().request().has_put()) return;
  if (!datasets.has_name(names.output)) {
    if (!record.input_dataset_ids().contains(names.output)) return;
    throw RefusedError("dataset {} was removed after this job had taken it as input, and the job would restore it",
                       names.output);
  }
  const DatasetPin current = datasets.get_by_name(names.output);
  if (current->get_id() == record.replaced_dataset_id()) return;
  throw RefusedError(
      "job {} has written dataset {} while this job was unfinished, and its records would be lost; submit this job "
      "again if it should replace them",
      current->get_header().job_id(), names.output);
}

std::set<std::string> list_contained_job_ids(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  std::set<std::string> job_ids;
  if (!record.status().request().has_sort()) return job_ids;
  for (const std::string& name : list_inputs(record.status().request().sort())) {
    const auto manifest = datasets.find_by_id(record.input_dataset_ids().at(name))->get_manifest();
    job_ids.insert(manifest->contained_job_ids().begin(), manifest->contained_job_ids().end());
  }
  // Nobody repeats a random ID, so it would only enlarge every later manifest.
  if (!is_generated_sort_id(get_requested_job_id(record))) job_ids.insert(get_requested_job_id(record));
  return job_ids;
}

void refuse_contained_job(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  if (!record.status().request().has_sort()) return;
  const std::string& job_id = get_requested_job_id(record);
  const std::vector<std::string> inputs = list_inputs(record.status().request().sort());
  for (const std::string& name : inputs) {
    if (inputs.size() == 1 || !contains_job(*datasets.find_by_id(record.input_dataset_ids().at(name)), job_id))
      continue;
    throw RefusedError("input {} already contains the records of job_id={}; another merge needs a new job_id", name,
                       job_id);
  }
  const std::string& name = record.status().request().sort().output();
  if (!datasets.has_name(name) || std::ranges::count(inputs, name) > 0) return;
  const DatasetPin output = datasets.get_by_name(name);
  if (!contains_job(*output, job_id) || parse_attempt_number(output->get_header().job_id(), job_id)) return;
  throw RefusedError(
      "dataset {} already contains the records of job_id={}, and those that job {} has added would be lost; replacing "
      "it needs a new job_id",
      name, job_id, output->get_header().job_id());
}

}  // namespace pipesort::coordinator
