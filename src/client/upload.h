#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/api.pb.h"
#include "proto/file_format.pb.h"
#include "record/input_validation.h"

namespace pipesort::net {
class Transport;
}

namespace pipesort::client {

class ApiClient;

struct UploadOptions {
  // Has `put` set, with name, record_size, replica_count and replace. The upload fills in the other fields of `put`,
  // and job_id must not be empty.
  pb::JobRequest request;
  // Files, directories, or "-" for standard input, in input order.
  std::vector<std::string> paths;
  std::uint64_t header_bytes = 0;
  std::uint64_t trailer_bytes = 0;
  pb::RecordFormat record_format = pb::auto_detect;
  pb::FileFormat format = pb::by_extension;
  std::optional<pb::Compression> compression;
  std::optional<std::uint64_t> expected_file_count;
  std::optional<std::uint64_t> expected_record_count;
  // If set, it is called on one thread at a time. `total_bytes` is 0 if unknown.
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> on_progress;
};

// Returns whether `request` has created `job`, instead of attaching to it.
bool is_submitted_with(const pb::JobStatus& job, const pb::JobRequest& request);

// Submits a put job, writes the records to the workers, asks for the commit, and returns the job's latest status; the
// caller waits for the job to end. Throws InvalidInputError before submitting for what the paths, the sizes and the
// first bytes of the files show. After any later error, it cancels the job unless another client has submitted it or
// completed its upload. Throws RefusedError if that client had other records, and UnavailableError if the job may still
// publish these.
pb::JobStatus upload_dataset(ApiClient& api, net::Transport& transport, const UploadOptions& options,
                             const std::stop_token& stop);

}  // namespace pipesort::client
