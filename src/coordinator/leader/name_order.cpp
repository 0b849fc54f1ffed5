#include "coordinator/leader/name_order.h"

#include <algorithm>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/leader/job_identity.h"
#include "util/attempt_id.h"

namespace pipesort::coordinator {
namespace {

RequestNames get_record_names(const pb::JobRecord& record) { return get_request_names(record.status().request()); }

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

// The entry of Manifest.contained_job_ids for a client that repeats a command under the ID of one of its attempts.
// Other commands may use that ID.
std::string make_attempt_entry(const std::string& attempt_id, const pb::JobRecord& record) {
  return fmt::format("{}/{:016x}", attempt_id, compute_command_fingerprint(record.status().request()));
}

// Returns the entries of `output` for the attempts of the command that has written it, and for their requested IDs.
// Returns none unless `record` repeats that command under one of those IDs.
std::set<std::string> list_repeated_job_ids(const pb::Manifest& output, const pb::JobRecord& record) {
  if (output.header().command_fingerprint() != compute_command_fingerprint(record.status().request())) return {};
  const std::string suffix = make_attempt_entry("", record);
  const auto get_base_id = [](const std::string& attempt_id) { return attempt_id.substr(0, attempt_id.rfind('.')); };
  const std::string& writer_id = output.header().requested_job_id();
  const std::string writer_base_id = contains_job(output, writer_id + suffix) ? get_base_id(writer_id) : writer_id;
  std::set<std::string> entries;
  for (const std::string& entry : output.contained_job_ids()) {
    if (!entry.ends_with(suffix)) continue;
    const std::string attempt_id = entry.substr(0, entry.size() - suffix.size());
    const std::string base_id = get_base_id(attempt_id);
    // An input may contain unrelated jobs of the same command.
    if (base_id != writer_id && base_id != writer_base_id) continue;
    for (const std::string& job_id : {entry, attempt_id, base_id}) {
      if (contains_job(output, job_id)) entries.insert(job_id);
    }
  }
  const std::string& requested_id = get_requested_job_id(record);
  if (!entries.contains(requested_id) && !entries.contains(requested_id + suffix)) return {};
  return entries;
}

// Up to release 0.4.1, contained_job_ids omits the ID of an attempt and a generated one. Only the header has that of
// the latest sort.
bool has_unlisted_sort_id(const pb::DatasetHeader& header) {
  return header.requested_job_id().empty() && !header.key().empty();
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
  return !std::all_of(begin, end,
                      [](const auto& entry) { return is_in_place_merge(entry.second->status().request()); });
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
  if (!names.replaces_output && !is_replaced_by_retry(*current->get_manifest(), record)) {
    throw RefusedError("dataset {} already exists: remove it, or use --replace", names.output);
  }
  if (current->get_id() == record.replaced_dataset_id()) return;
  throw RefusedError(
      "job {} has written dataset {} while this job was unfinished, and its records would be lost; submit this job "
      "again if it should replace them",
      current->get_header().job_id(), names.output);
}

std::set<std::string> list_contained_job_ids(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  std::set<std::string> job_ids;
  const RequestNames names = get_record_names(record);
  if (names.merged_inputs.empty()) return job_ids;
  for (const std::string& name : names.merged_inputs) {
    const auto manifest = datasets.find_by_id(record.input_dataset_ids().at(name))->get_manifest();
    job_ids.insert(manifest->contained_job_ids().begin(), manifest->contained_job_ids().end());
    if (has_unlisted_sort_id(manifest->header())) job_ids.insert(manifest->header().job_id());
  }
  job_ids.insert(get_requested_job_id(record));
  if (record.status().job_id() != get_requested_job_id(record))
    job_ids.insert(make_attempt_entry(record.status().job_id(), record));
  for (const std::uint32_t number : record.earlier_attempt_numbers())
    job_ids.insert(make_attempt_entry(make_attempt_id(get_requested_job_id(record), number), record));
  // The output of a repetition also stands for the other IDs under which its command has run.
  if (const std::string& name = names.output; datasets.has_name(name))
    job_ids.merge(list_repeated_job_ids(*datasets.get_by_name(name)->get_manifest(), record));
  return job_ids;
}

void refuse_contained_job(const DatasetRegistry& datasets, const pb::JobRecord& record) {
  const RequestNames names = get_record_names(record);
  if (names.merged_inputs.empty()) return;
  const std::string& job_id = get_requested_job_id(record);
  const auto contains_records = [&](const pb::Manifest& manifest) {
    return contains_job(manifest, job_id) || contains_job(manifest, make_attempt_entry(job_id, record)) ||
           (has_unlisted_sort_id(manifest.header()) && manifest.header().job_id() == job_id);
  };
  const std::vector<std::string>& inputs = names.merged_inputs;
  for (const std::string& name : inputs) {
    const auto input = datasets.find_by_id(record.input_dataset_ids().at(name))->get_manifest();
    if (inputs.size() == 1 || !contains_records(*input)) continue;
    throw RefusedError("input {} already contains the records of job_id={}; another merge needs a new job_id", name,
                       job_id);
  }
  const std::string& name = names.output;
  if (!datasets.has_name(name) || std::ranges::count(inputs, name) > 0) return;
  const auto output = datasets.get_by_name(name)->get_manifest();
  if (!contains_records(*output) || output->header().job_id() == job_id || is_written_by_attempt(*output, record) ||
      !list_repeated_job_ids(*output, record).empty()) {
    return;
  }
  throw RefusedError(
      "dataset {} already contains the records of job_id={}, and those that job {} has added would be lost; replacing "
      "it needs a new job_id",
      name, job_id, output->header().job_id());
}

}  // namespace pipesort::coordinator
