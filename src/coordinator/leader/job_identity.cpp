#include "coordinator/leader/job_identity.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "util/error.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

const std::string& get_owner(const pb::JobRecord* record) { return record->status().owner(); }

JobAttempts select_by_owner(JobAttempts candidates, const std::string& owner) {
  std::erase_if(candidates, [&](const pb::JobRecord* record) { return get_owner(record) != owner; });
  return candidates;
}

void clear_expected_counts(pb::ImportRequest& request) {
  request.clear_expected_file_count();
  request.clear_expected_record_count();
  request.clear_allow_empty();
}

}  // namespace

std::uint64_t compute_argument_fingerprint(pb::JobRequest request) {
  request.clear_job_id();
  request.clear_priority();
  request.clear_deadline_seconds();
  request.clear_retry_failed();
  request.clear_submission_id();
  if (request.has_put()) request.mutable_put()->clear_source_fingerprint();
  return compute_fingerprint(request.SerializeAsString());
}

std::uint64_t compute_command_fingerprint(pb::JobRequest request) {
  if (request.has_put()) request.mutable_put()->clear_expected_bytes();
  return compute_argument_fingerprint(std::move(request));
}

void check_arguments(const pb::JobRecord& earlier, const pb::JobRequest& request) {
  if (earlier.argument_fingerprint() == compute_argument_fingerprint(request)) return;
  throw RefusedError("job_id={} belongs to a {} job with other arguments", earlier.status().job_id(),
                     earlier.status().kind());
}

void check_arguments_except_counts(const pb::JobRecord& earlier, const pb::JobRequest& request) {
  pb::JobRequest earlier_request = earlier.status().request();
  if (request.has_import() && earlier_request.has_import()) {
    pb::JobRequest uncounted_request = request;
    clear_expected_counts(*uncounted_request.mutable_import());
    clear_expected_counts(*earlier_request.mutable_import());
    if (compute_argument_fingerprint(uncounted_request) == compute_argument_fingerprint(earlier_request)) return;
  }
  check_arguments(earlier, request);
}

bool is_same_command(const pb::JobRecord& earlier, pb::JobRequest request) {
  if (request.has_put()) request.mutable_put()->set_expected_bytes(earlier.status().request().put().expected_bytes());
  return earlier.argument_fingerprint() == compute_argument_fingerprint(std::move(request));
}

JobAttempts select_repeated_job(JobAttempts candidates, const pb::JobRequest& request, const std::string& client_name) {
  auto match = std::ranges::find(candidates, client_name, get_owner);
  if (match == candidates.end()) {
    match = std::ranges::find_if(candidates, [&](const auto* record) { return is_same_command(*record, request); });
  }
  if (match == candidates.end()) return {};
  const std::string& owner = get_owner(*match);
  return select_by_owner(std::move(candidates), owner);
}

const pb::JobRecord* select_attempt(JobAttempts candidates, const JobReference& reference,
                                    const std::string& client_name) {
  std::set<std::string> owners;
  for (const pb::JobRecord* record : candidates) owners.insert(get_owner(record));
  if (reference.owner || owners.contains(client_name)) {
    candidates = select_by_owner(std::move(candidates), reference.owner.value_or(client_name));
  } else if (owners.size() > 1) {
    throw InvalidInputError("job_id={} belongs to the clients [{}]; name one, as in {}~{}", reference.job_id,
                            fmt::join(owners, ", "), *owners.rbegin(), reference.job_id);
  }
  std::erase_if(candidates, [&](const pb::JobRecord* record) {
    return reference.attempt != 0 && record->status().attempt() != reference.attempt;
  });
  return candidates.empty() ? nullptr : candidates.back();
}

void check_repeated_commit(const pb::JobRecord& record, const pb::PutCommitRequest& request) {
  const pb::PutCommitRequest& accepted = record.put_commit();
  if (request.source_fingerprint() == accepted.source_fingerprint() &&
      request.tally().SerializeAsString() == accepted.tally().SerializeAsString()) {
    return;
  }
  throw RefusedError("another client has uploaded other records for job_id={}; storing these needs a new job_id",
                     record.status().job_id());
}

bool is_written_under_id(const pb::DatasetHeader& header, const std::string& job_id) {
  // The two differ only for a later attempt of release 0.5.0.
  return header.job_id() == job_id || header.requested_job_id() == job_id;
}

bool is_own_output(const pb::DatasetHeader& header, const pb::JobRecord& record) {
  if (header.dataset_id() == record.succeeded_dataset_id()) return true;
  // Nothing shows that a forgotten attempt is outdated, so other arguments do not replace its result. Release 0.4.1
  // has stored neither requested_job_id nor the fingerprint.
  const pb::JobRequest& request = record.status().request();
  return request.retry_failed() && is_written_under_id(header, record.status().job_id()) &&
         (header.requested_job_id().empty() || header.command_fingerprint() == compute_command_fingerprint(request));
}

void migrate_job_record(const JobHistory& history, pb::JobRecord& record) {
  if (!record.key().empty()) return;
  pb::JobStatus& status = *record.mutable_status();
  if (record.argument_fingerprint() == 0)
    record.set_argument_fingerprint(compute_argument_fingerprint(status.request()));
  if (const pb::JobRecord* succeeded = history.find_record(record.succeeded_attempt_id()))
    record.set_succeeded_dataset_id(succeeded->output_dataset_id());
  const std::string& key = *record.mutable_key() = status.job_id();
  std::uint32_t attempt = 1;
  if (const std::string& job_id = record.base_job_id(); !job_id.empty() && key.size() > job_id.size()) {
    std::from_chars(key.data() + job_id.size() + 1, key.data() + key.size(), attempt);
    record.add_earlier_attempt_numbers(attempt);
    status.set_job_id(job_id);
    status.mutable_request()->set_job_id(job_id);
  }
  status.set_attempt(attempt);
  status.set_owner(status.submitted_by());
}

}  // namespace pipesort::coordinator
