#include "client/upload.h"

#include <algorithm>

#include "client/uploader.h"
#include "record/content_hash.h"
#include "record/formats/input_reader.h"
#include "record/formats/parquet_inputs.h"
#include "record/sort_key.h"
#include "storage/input_selection.h"
#include "util/cpu_count.h"
#include "util/crc32.h"
#include "util/job_reference.h"
#include "util/logging.h"
#include "util/random_id.h"
#include "util/utf8.h"

namespace pipesort::client {
namespace {

// A stream cannot be read twice.
bool has_stream(const UploadListing& listing) {
  return std::ranges::any_of(listing.inputs, [](const record::InputSource& input) { return !input.status; });
}

record::InputLayout make_input_layout(const UploadOptions& options, const pb::PutRequest& request) {
  record::validate_record_size(request.record_size());
  return {request.record_size(), options.header_bytes, options.trailer_bytes, options.record_format};
}

// Gives `request` the schema of Parquet inputs if it has none.
UploadListing list_inputs(const UploadOptions& options, pb::PutRequest& request, const std::stop_token& stop) {
  constexpr std::size_t kMaxThreadCount = 8;
  record::DecodeOptions decoding{.format = options.format,
                                 .compression = options.compression,
                                 .thread_count = std::min(get_cpu_count(), kMaxThreadCount)};
  if (request.has_schema()) decoding.set_schema(request.schema());
  UploadListing listing = list_upload_inputs(options.paths, make_input_layout(options, request), decoding);
  if (request.has_schema()) return listing;
  const std::optional<pb::Schema> schema = record::infer_parquet_schema(listing.inputs, stop);
  if (!schema) return listing;
  *request.mutable_schema() = *schema;
  request.set_record_size(schema->record_size());
  return list_inputs(options, request, stop);
}

// Does nothing if the records of an input are counted only during the upload.
void validate_file_counts(const UploadListing& listing, const storage::InputExpectation& expectation) {
  std::vector<std::uint64_t> record_counts;
  for (const record::InputSource& input : listing.inputs) {
    if (!input.has_known_size()) return;
    record_counts.push_back(input.file.get_record_count());
  }
  validate_counts(listing, record_counts, expectation);
}

// Reads and counts all inputs, and returns a request without files, for the comparison with the upload of `job`.
pb::PutCommitRequest summarize_inputs(const UploadListing& listing, const storage::InputExpectation& expectation,
                                      std::size_t record_size, const pb::JobStatus& job, const std::stop_token& stop) {
  record::InputReader reader(listing.inputs);
  std::vector<std::byte> block(divide_rounding_up(kMiB, record_size) * record_size);
  record::Tally tally;
  std::uint64_t content_hash = 0;
  while (const std::size_t size = reader.read(block, stop)) {
    content_hash += record::compute_content_hash(Bytes(block).first(size), record_size, tally.record_count);
    tally.add_consecutive(Bytes(block).first(size), record_size, tally.record_count);
  }
  validate_counts(listing, reader.get_record_counts(), expectation);
  // A job of release 0.4.1 or an earlier one lacks is_upload_complete, and has stored the ordinal_hash.
  if (job.is_upload_complete()) tally.ordinal_hash = content_hash;
  return make_commit_request(tally);
}

// Updates `job`, and returns whether this call has cancelled it. A job that another client has submitted or completed
// continues. The upload's own error matters more than a failure to cancel, after which the job ends by its timeout.
bool try_cancel_own_job(ApiClient& api, const pb::JobRequest& request, pb::JobStatus& job) {
  try {
    job = api.get_job(format_job_reference(job));
    if (is_job_finished(job) || !is_submitted_with(job, request) || job.is_upload_complete()) return false;
    job = api.cancel_job(format_job_reference(job));
  } catch (const Error& error) {
    // The token has been revoked, which is also why the upload has failed.
    if (error.get_code() == ErrorCode::kRefused) throw;
    spdlog::warn("put_not_cancelled job_id={} error={}", quote_log_value(job.job_id()), quote_log_value(error.what()));
  }
  return job.state() == pb::JobStatus::cancelled;
}

// Returns an earlier job's success only if it has uploaded the same records.
pb::JobStatus submit_put(ApiClient& api, pb::JobRequest request, const UploadListing& listing,
                         const storage::InputExpectation& expectation, const std::stop_token& stop) {
  // A stream that has been read for the comparison cannot be uploaded, so under retry_failed it counts as changed.
  if (request.retry_failed() && has_stream(listing))
    request.mutable_put()->set_source_fingerprint(generate_random_id());
  try {
    pb::JobStatus status = api.submit_job(request, stop);
    if (status.state() != pb::JobStatus::succeeded) return status;
    const pb::PutCommitRequest summary =
        summarize_inputs(listing, expectation, request.put().record_size(), status, stop);
    request.mutable_put()->set_source_fingerprint(summary.source_fingerprint());
    status = api.submit_job(request, stop);
    if (!is_job_finished(status) && has_stream(listing)) {
      try_cancel_own_job(api, request, status);
      throw Error(ErrorCode::kFailed,
                  "job {} has started again while its records were compared with the stream, which cannot be read "
                  "twice; repeat the command with --retry-failed",
                  status.job_id());
    }
    // A request that was sent again gets its own job without a check, although another client has completed it.
    const bool is_unchecked = status.state() == pb::JobStatus::succeeded && is_submitted_with(status, request);
    return is_unchecked ? api.commit_put(format_job_reference(status), summary, stop) : status;
  } catch (const CancelledError&) {
    throw UnavailableError("interrupted before the outcome of job {} was known", request.job_id());
  }
}

// The paths identify a repeated request, whose size is limited. A checksum stands for those that do not fit.
void add_source_paths(const std::vector<std::string>& paths, pb::PutRequest& request) {
  // JSON expands a byte to at most 6, and a path to at most 3 more.
  constexpr std::size_t kMaxTotalSize = 32 * kKiB;
  std::size_t total_size = 0;
  std::uint32_t crc = 0;
  for (const std::string& path : paths) {
    total_size += path.size() + 1;
    if (total_size <= kMaxTotalSize) request.add_source_paths(replace_invalid_utf8(path));
    crc = compute_crc32(std::as_bytes(std::span(path.c_str(), path.size() + 1)), crc);
  }
  if (total_size > kMaxTotalSize)
    request.add_source_paths(fmt::format("path_count={} crc32={:08x}", paths.size(), crc));
}

}  // namespace

bool is_submitted_with(const pb::JobStatus& job, const pb::JobRequest& request) {
  return job.request().submission_id() == request.submission_id();
}

pb::JobStatus upload_dataset(ApiClient& api, net::Transport& transport, const UploadOptions& options,
                             const std::stop_token& stop) {
  pb::JobRequest request = options.request;
  const UploadListing listing = list_inputs(options, *request.mutable_put(), stop);
  const record::InputLayout layout = make_input_layout(options, request.put());
  const storage::InputExpectation expectation{options.expected_file_count, options.expected_record_count,
                                              request.put().allow_empty()};

  validate_file_counts(listing, expectation);
  request.mutable_put()->set_expected_bytes(get_total_size(listing.inputs).value_or(0));
  add_source_paths(options.paths, *request.mutable_put());
  pb::JobStatus status = submit_put(api, request, listing, expectation, stop);
  if (is_job_finished(status)) return status;
  // The coordinator compares the request with that of the client that has completed the upload.
  const auto commit_without_upload = [&] {
    return api.commit_put(format_job_reference(status),
                          summarize_inputs(listing, expectation, layout.record_size, status, stop), stop);
  };
  std::optional<pb::PutCommitRequest> commit;
  try {
    if (!status.is_upload_complete()) {
      Transfer transfer(transport, layout.record_size, options.on_progress);
      commit = upload_records(api, transfer, format_job_reference(status), request.put(), listing, layout, expectation,
                              stop);
    }
  } catch (const std::exception&) {
    if (try_cancel_own_job(api, request, status)) throw;
    // The workers cancel the writes of a job that has ended, so the job's own error is the cause.
    if (status.has_error()) return status;
    if (stop.stop_requested()) throw UnavailableError("interrupted; job {} was not cancelled", status.job_id());
    if (!status.is_upload_complete()) throw;
    if (has_stream(listing)) {
      throw UnavailableError(
          "another client has completed the upload of job {}; repeat the command to compare its records",
          status.job_id());
    }
  }
  try {
    return commit ? api.commit_put(format_job_reference(status), *commit, stop) : commit_without_upload();
  } catch (const CancelledError&) {
    if (!stop.stop_requested()) throw;
    if (is_submitted_with(status, request) && commit && api.cancel_job(format_job_reference(status)).has_error()) throw;
    throw UnavailableError("interrupted before job {} had confirmed the records", status.job_id());
  }
}

}  // namespace pipesort::client
