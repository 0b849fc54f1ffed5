#include "coordinator/leader/name_order.h"

#include <algorithm>
#include <set>

#include "coordinator/leader/job_identity.h"

namespace pipesort::coordinator {
namespace {

RequestNames get_record_names(const pb::JobRecord& record) { return describe_attempt(record).names; }

bool is_input_name(const RequestNames& names, const std::string& name) {
  return std::ranges::count(names.inputs, name) > 0;
}

// Whether the job's output has the records of the generation that it replaces, and not only its partition bounds.
bool is_in_place_merge(const pb::JobRequest& request) {
  const RequestNames names = get_request_names(request);
  return std::ranges::count(names.merged_inputs, names.output) > 0;
}

bool is_awaited_writer(const pb::JobRecord& writer, const std::string& name, const RequestNames& names) {
  return !describe_job(writer.status().request()).is_upload() ||
         (is_input_name(names, name) && !(name == names.output && has_open_stream(writer)));
}

// A merge into a history does not depend on the success of the merges before it.
bool is_required_writer(const pb::JobRecord& writer, const std::string& name, const RequestNames& names) {
  return is_awaited_writer(writer, name, names) &&
         !(name == names.output && is_in_place_merge(writer.status().request()));
}

void bind_name(const RequestNames& names, const std::string& name, std::uint64_t dataset_id, pb::JobRecord& record) {
  if (name == names.output) record.set_replaced_dataset_id(dataset_id);
  if (is_input_name(names, name)) (*record.mutable_input_dataset_ids())[name] = dataset_id;
}

// A job may have begun to read an input that is not pending.
bool may_rebind_name(const pb::JobRecord& record, const RequestNames& names, const std::string& name) {
  return is_input_name(names, name) ? is_pending_name(record, name) : name == names.output;
}

}  // namespace

void NameWriters::add_job(const pb::JobRecord& record) {
  if (RequestNames names = get_record_names(record); names.has_output)
    records_.emplace(std::move(names.output), &record);
}

const pb::JobRecord* NameWriters::find_awaited_job(const std::string& name, const RequestNames& names) const {
  for (auto [entry, end] = records_.equal_range(name); entry != end; ++entry) {
    if (is_awaited_writer(*entry->second, name, names)) return entry->second;
  }
  return nullptr;
}

const pb::JobRecord* NameWriters::find_required_job(const std::string& name, const RequestNames& names) const {
  for (auto [entry, end] = records_.equal_range(name); entry != end; ++entry) {
    if (is_required_writer(*entry->second, name, names)) return entry->second;
  }
  return nullptr;
}

bool NameWriters::may_change_record_size(const std::string& name) const {
  const auto [begin, end] = records_.equal_range(name);
  return !std::all_of(begin, end, [](const auto& entry) {
    const pb::JobRequest& request = entry.second->status().request();
    return is_in_place_merge(request) && !request.sort().has_filter();
  });
}

std::vector<std::string> NameWriters::list_names(const DatasetRegistry& datasets) const {
  std::vector<std::string> names;
  for (const DatasetPin& dataset : datasets.list_named()) names.push_back(dataset->get_header().name());
  for (const auto& [name, record] : records_) names.push_back(name);
  return names;
}

bool has_open_stream(const pb::JobRecord& record) {
  const pb::JobRequest& request = record.status().request();
  return request.has_put() && request.put().expected_bytes() == 0 && !record.has_put_commit();
}

bool is_pending_name(const pb::JobRecord& record, const std::string& name) {
  return std::ranges::count(record.pending_names(), name) > 0;
}

void bind_names(const DatasetRegistry& datasets, const NameWriters& earlier_writers, pb::JobRecord& record) {
  const RequestNames names = get_record_names(record);
  std::set<std::string> distinct_names(names.inputs.begin(), names.inputs.end());
  if (names.has_output) distinct_names.insert(names.output);
  for (const std::string& name : distinct_names) {
    const bool is_pending = earlier_writers.find_awaited_job(name, names) != nullptr;
    if (is_pending) record.add_pending_names(name);
    if (datasets.has_name(name) || (is_input_name(names, name) && !is_pending)) {
      bind_name(names, name, datasets.get_by_name(name)->get_id(), record);
    }
  }
  record.set_has_current_bindings(true);
}

bool apply_earlier_outcome(const pb::JobRecord& earlier, pb::JobRecord& record) {
  const std::string name = get_record_names(earlier).output;
  const RequestNames names = get_record_names(record);
  if (name.empty() || !may_rebind_name(record, names, name)) return false;
  const bool has_succeeded = earlier.status().state() == pb::JobStatus::succeeded;
  if (has_succeeded) bind_name(names, name, earlier.output_dataset_id(), record);
  if (!is_input_name(names, name) || !is_required_writer(earlier, name, names)) return has_succeeded;
  // A put can end before a writer that was submitted earlier.
  pb::InputWriter& writer = (*record.mutable_input_writers())[name];
  if (earlier.sequence() > writer.sequence()) {
    writer.set_sequence(earlier.sequence());
    writer.set_job_id(earlier.status().job_id());
    writer.set_state(earlier.status().state());
  }
  return true;
}

bool has_same_output_binding(const pb::JobRecord& previous, const pb::JobRecord& record) {
  const auto serialize_binding = [](const pb::JobRecord& source) {
    pb::JobRecord binding;
    copy_output_binding(source, binding);
    return binding.SerializeAsString();
  };
  return serialize_binding(previous) == serialize_binding(record);
}

void copy_output_binding(const pb::JobRecord& previous, pb::JobRecord& record) {
  const std::string name = get_record_names(previous).output;
  record.set_replaced_dataset_id(previous.replaced_dataset_id());
  if (previous.input_dataset_ids().contains(name))
    (*record.mutable_input_dataset_ids())[name] = previous.input_dataset_ids().at(name);
  if (previous.input_writers().contains(name))
    (*record.mutable_input_writers())[name] = previous.input_writers().at(name);
}

void migrate_bindings(const DatasetRegistry& datasets, const JobHistory& history, pb::JobRecord& record) {
  record.set_has_current_bindings(true);
  const RequestNames names = get_record_names(record);
  std::vector<std::string> unbound_names(record.pending_names().begin(), record.pending_names().end());
  if (describe_job(record.status().request()).is_upload()) unbound_names.push_back(names.output);
  for (const std::string& name : unbound_names) {
    if (!datasets.has_name(name)) continue;
    const DatasetPin current = datasets.get_by_name(name);
    const pb::JobRecord* writer = history.find_record(current->get_header().job_id());
    const bool is_earlier = writer != nullptr && writer->output_dataset_id() == current->get_id()
                                ? writer->sequence() < record.sequence()
                                : current->get_header().created_unix_ms() < record.status().submitted_unix_ms();
    if (is_earlier) bind_name(names, name, current->get_id(), record);
  }
}

bool update_pending_names(const NameWriters& earlier_writers, pb::JobRecord& record) {
  auto& pending_names = *record.mutable_pending_names();
  const RequestNames names = get_record_names(record);
  const auto first_bound = std::remove_if(pending_names.begin(), pending_names.end(), [&](const std::string& name) {
    return earlier_writers.find_awaited_job(name, names) == nullptr;
  });
  if (first_bound == pending_names.end()) return false;
  pending_names.erase(first_bound, pending_names.end());
  return true;
}

bool has_all_inputs(const pb::JobRecord& record) {
  return std::ranges::all_of(get_record_names(record).inputs,
                             [&](const std::string& name) { return record.input_dataset_ids().contains(name); });
}

void check_input_generations(const pb::JobRecord& record) {
  for (const std::string& name : get_record_names(record).inputs) {
    if (is_pending_name(record, name)) continue;
    const auto writer = record.input_writers().find(name);
    if (writer != record.input_writers().end() && writer->second.state() != pb::JobStatus::succeeded) {
      throw RefusedError("input {} lacks the result of the earlier job {}, which has ended with state={}", name,
                         writer->second.job_id(), pb::JobStatus::State_Name(writer->second.state()));
    }
    if (!record.input_dataset_ids().contains(name)) throw RefusedError("no earlier job has created input {}", name);
  }
}

void check_output_generation(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  const RequestNames names = get_record_names(record);
  if (!names.has_output) return;
  if (!datasets.has_name(names.output)) {
    if (!record.input_dataset_ids().contains(names.output)) return;
    throw RefusedError("dataset {} was removed after this job had taken it as input, and the job would restore it",
                       names.output);
  }
  const DatasetPin current = datasets.get_by_name(names.output);
  if (!names.replaces_output && !is_own_output(current->get_header(), record)) {
    throw RefusedError("dataset {} already exists: remove it, or use --replace", names.output);
  }
  if (current->get_id() == record.replaced_dataset_id()) return;
  throw RefusedError(
      "job {} has written dataset {} while this job was unfinished, and its records would be lost; submit this job "
      "again if it should replace them",
      current->get_header().job_id(), names.output);
}

}  // namespace pipesort::coordinator
