#pragma once

#include <memory>

#include "cli/argument_parsers.h"
#include "cli/context.h"
#include "client/upload.h"

namespace pipesort::cli {

// The arguments of a command that submits a job.
struct JobArguments {
  pb::JobRequest request;
  bool detach = false;
};

// Adds --job-id, --retry-failed, --priority and --deadline, which fill in `request`.
void add_job_options(Command command, pb::JobRequest& request);

// Adds the job options and --detach, and makes run_job() the action of `command`. The action keeps the
// returned arguments alive.
std::shared_ptr<JobArguments> declare_job(Context& context, Command command);

// Returns `request` with a submission ID, and a random job ID if it has none. Throws InvalidInputError.
pb::JobRequest prepare_submission(pb::JobRequest request);

// Submits the job, waits for it unless it is detached, and reports its status.
void run_job(Context& context, const JobArguments& arguments);

// Uploads the records, waits for the job, and reports its status. An interrupt cancels a job that this call has
// submitted.
void run_put_job(Context& context, client::UploadOptions options);

// Returns the final status of the job, showing its progress and events. An interrupt leaves the job running, and throws
// UnavailableError.
pb::JobStatus follow_job(Context& context, const pb::JobStatus& initial_status);

// Prints `status`. If the job has failed or been cancelled, then throws the Error that gives the exit code.
void report_job(Context& context, const pb::JobStatus& status);

// Adds --replicas, --parity, --compress, --no-compress, --replace and --allow-empty to a command that creates a
// dataset.
template <typename Request>
void add_output_dataset_options(Command command, Request& request, const std::string& default_replica_count) {
  command.add_option("--replicas", "R", "Copies, in different failure domains (default: " + default_replica_count + ")",
                     [&request](const std::string& value) { request.set_replica_count(parse_replica_count(value)); });
  if constexpr (requires { request.parity(); }) {
    command.add_flag("--parity", "One copy, with Reed-Solomon parity that survives two lost failure domains",
                     [&request] { request.set_parity(true); });
  }
  Option compress =
      command.add_flag("--compress", "Store the dataset compressed (default: only if all input datasets are)",
                       [&request] { request.set_compress(true); });
  command.add_flag("--no-compress", "Store plain records", [&request] { request.set_compress(false); })
      .exclude(compress);
  command.add_flag("--replace", "Swap an existing dataset of that name atomically",
                   [&request] { request.set_replace(true); });
  command.add_flag("--allow-empty", "Accept an empty dataset under --replace, and empty files under --expect-files",
                   [&request] { request.set_allow_empty(true); });
}

}  // namespace pipesort::cli
