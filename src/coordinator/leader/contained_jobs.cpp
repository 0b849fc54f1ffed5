#include "coordinator/leader/contained_jobs.h"

#include <algorithm>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/leader/job_identity.h"

namespace pipesort::coordinator {
namespace {

// The entry of release 0.5.0 for the ID of a later attempt, such as `ID.2`, under which a client may repeat the command
// of `record`. Other commands may use that ID.
std::string make_attempt_entry(const std::string& attempt_id, const pb::JobRecord& record) {
  return fmt::format("{}/{:016x}", attempt_id, compute_command_fingerprint(record.status().request()));
}

// Up to release 0.4.1, contained_job_ids omits the ID of an attempt and a generated one. Only the header has that of
// the latest sort.
bool has_unlisted_sort_id(const pb::DatasetHeader& header) {
  return header.requested_job_id().empty() && !header.key().empty();
}

bool contains_job(const pb::Manifest& manifest, const pb::JobRecord& record) {
  const std::string& job_id = record.status().job_id();
  return std::ranges::binary_search(manifest.contained_job_ids(), job_id) ||
         std::ranges::binary_search(manifest.contained_job_ids(), make_attempt_entry(job_id, record)) ||
         (has_unlisted_sort_id(manifest.header()) && manifest.header().job_id() == job_id);
}

const pb::Manifest& get_bound_input(const DatasetRegistry& datasets, const pb::JobRecord& record,
                                    const std::string& name) {
  return *datasets.find_by_id(record.input_dataset_ids().at(name))->get_manifest();
}

}  // namespace

std::set<std::string> list_contained_job_ids(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  const std::vector<std::string> inputs = get_request_names(record.status().request()).merged_inputs;
  if (inputs.empty()) return {};
  std::set<std::string> job_ids = {record.status().job_id()};
  for (const std::string& name : inputs) {
    const pb::Manifest& input = get_bound_input(datasets, record, name);
    job_ids.insert(input.contained_job_ids().begin(), input.contained_job_ids().end());
    if (has_unlisted_sort_id(input.header())) job_ids.insert(input.header().job_id());
  }
  for (const std::uint32_t number : record.earlier_attempt_numbers())
    job_ids.insert(make_attempt_entry(fmt::format("{}.{}", record.status().job_id(), number), record));
  return job_ids;
}

void refuse_contained_job(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  const RequestNames names = get_request_names(record.status().request());
  const std::vector<std::string>& inputs = names.merged_inputs;
  const std::string& job_id = record.status().job_id();
  for (const std::string& name : inputs) {
    if (inputs.size() == 1 || !contains_job(get_bound_input(datasets, record, name), record)) continue;
    throw RefusedError("input {} already contains the records of job_id={}; another merge needs a new job_id", name,
                       job_id);
  }
  if (inputs.empty() || !datasets.has_name(names.output) || std::ranges::count(inputs, names.output) > 0) return;
  const pb::Manifest& output = *datasets.get_by_name(names.output)->get_manifest();
  if (!contains_job(output, record) || is_written_under_id(output.header(), job_id) ||
      is_own_output(output.header(), record)) {
    return;
  }
  throw RefusedError(
      "dataset {} already contains the records of job_id={}, and those that job {} has added would be lost; replacing "
      "it needs a new job_id",
      names.output, job_id, output.header().job_id());
}

}  // namespace pipesort::coordinator
