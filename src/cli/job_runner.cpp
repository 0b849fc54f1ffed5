#include "cli/job_runner.h"

#include "cli/job_output.h"
#include "cli/progress_line.h"
#include "util/error.h"
#include "util/job_reference.h"
#include "util/random_id.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

// The outcome of a failed job is known, so it never has the exit code of an unreachable cluster or a cancellation.
ErrorCode get_failure_code(const pb::Error& error) {
  const auto code = static_cast<ErrorCode>(error.code());
  const bool is_specific =
      code == ErrorCode::kInvalidInput || code == ErrorCode::kRefused || code == ErrorCode::kNotFound;
  return is_specific ? code : ErrorCode::kFailed;
}

bool may_succeed(const pb::JobStatus& status) {
  return !client::is_job_finished(status) || status.state() == pb::JobStatus::succeeded;
}

std::string format_job_hint(const std::string& job_id) {
  return fmt::format("job {0} may be running; use 'pipesort wait {0}' or 'pipesort cancel {0}'", job_id);
}

// Returns call(), whose failure to get an answer says nothing about the job.
template <typename Call>
pb::JobStatus call_with_job_hint(const std::string& job_id, const Call& call) {
  const std::string hint = format_job_hint(job_id);
  try {
    return call();
  } catch (const UnavailableError& error) {
    throw UnavailableError("{}; {}", error.what(), hint);
  } catch (const CancelledError&) {
    throw UnavailableError("interrupted; {}", hint);
  }
}

pb::JobStatus upload_with_progress(Context& context, client::UploadOptions options) {
  ProgressLine progress(context.is_quiet());
  options.on_progress = [&](std::uint64_t done_bytes, std::uint64_t total_bytes) {
    progress.show_transfer("upload", done_bytes, total_bytes);
  };
  return client::upload_dataset(context.get_api(), context.get_transport(), options, context.get_stop_token());
}

}  // namespace

void add_job_options(Command command, pb::JobRequest& request) {
  command.add_string("--job-id", "ID", "The same ID and arguments attach to the earlier job",
                     *request.mutable_job_id());
  command.add_flag("--retry-failed", "If job ID has not succeeded or is outdated, run another attempt",
                   [&request] { request.set_retry_failed(true); });
  command.add_option("--priority", "N", "Higher values leave the queue first (default: 0)",
                     [&request](const std::string& value) { request.set_priority(parse_signed_integer(value)); });
  command.add_option(
      "--deadline", "DURATION", "Preempt a job of lower priority, and report risk; the job is not stopped",
      [&request](const std::string& value) { request.set_deadline_seconds(parse_duration(value).count()); });
}

std::shared_ptr<JobArguments> declare_job(Context& context, Command command) {
  auto arguments = std::make_shared<JobArguments>();
  add_job_options(command, arguments->request);
  command.add_flag("--detach", "Print the job ID and return without waiting", arguments->detach);
  command.set_action([&context, arguments] { run_job(context, *arguments); });
  return arguments;
}

pb::JobRequest prepare_submission(pb::JobRequest request) {
  if (request.job_id().empty()) {
    if (request.retry_failed()) throw InvalidInputError("--retry-failed requires --job-id");
    request.set_job_id(client::generate_job_id(request));
  }
  request.set_submission_id(generate_random_id());
  return request;
}

void run_job(Context& context, const JobArguments& arguments) {
  const pb::JobRequest request = prepare_submission(arguments.request);
  context.mark_job_pending();
  for (bool has_attached = false;; has_attached = true) {
    const pb::JobStatus status = call_with_job_hint(
        request.job_id(), [&] { return context.get_api().submit_job(request, context.get_stop_token()); });
    const bool is_repeated = !client::is_submitted_with(status, request);
    const bool was_finished = client::is_job_finished(status);
    if (is_repeated && was_finished && has_attached) return report_job(context, status);
    if (is_repeated && was_finished) ProgressLine(context.is_quiet()).print_notice(format_finished_job_notice(status));
    if (arguments.detach && may_succeed(status)) return context.print_committed_result(status, status.job_id() + "\n");
    const pb::JobStatus final_status = follow_job(context, status);
    // The input of a job that was running already may have changed since. The next submission checks that.
    const bool needs_check = is_repeated && !was_finished && final_status.state() == pb::JobStatus::succeeded;
    if (!needs_check) return report_job(context, final_status);
  }
}

void run_put_job(Context& context, client::UploadOptions options) {
  options.request = prepare_submission(options.request);
  context.mark_job_pending();
  pb::JobStatus status = upload_with_progress(context, options);
  try {
    status = follow_job(context, status);
  } catch (const UnavailableError&) {
    if (!context.get_stop_token().stop_requested() || !client::is_submitted_with(status, options.request)) throw;
    status =
        call_with_job_hint(status.job_id(), [&] { return context.get_api().cancel_job(format_job_reference(status)); });
  }
  report_job(context, status);
}

pb::JobStatus follow_job(Context& context, const pb::JobStatus& initial_status) {
  ProgressLine progress(context.is_quiet());
  context.mark_job_pending();
  std::uint64_t seen_event_count = 0;
  const auto show_status = [&](const pb::JobStatus& status) {
    for (const std::string& line : format_new_events(status, seen_event_count)) progress.print_notice(line);
    if (client::is_job_finished(status)) return;
    const std::string& phase = status.phase().empty() ? pb::JobStatus::State_Name(status.state()) : status.phase();
    progress.show(status.job_id() + " " + phase, format_job_progress(status));
  };
  show_status(initial_status);
  if (client::is_job_finished(initial_status)) return initial_status;
  pb::JobStatus final_status = call_with_job_hint(initial_status.job_id(), [&] {
    try {
      return context.get_api().wait_for_job(format_job_reference(initial_status), show_status,
                                            context.get_stop_token());
    } catch (const CancelledError&) {
      throw;
    } catch (const Error& error) {
      // A revoked token, or a job that the coordinator has forgotten, says nothing about the outcome.
      throw UnavailableError("{}", error.what());
    }
  });
  show_status(final_status);
  return final_status;
}

void report_job(Context& context, const pb::JobStatus& status) {
  if (may_succeed(status)) return context.print_committed_result(status, format_job_result(status));
  context.print_result(status, format_job_result(status));
  if (status.state() == pb::JobStatus::cancelled) throw CancelledError("job {} was cancelled", status.job_id());
  if (status.state() == pb::JobStatus::failed) {
    throw Error(get_failure_code(status.error()), "job {} failed: {}{}", status.job_id(), status.error().message(),
                status.advice().empty() ? "" : "\nnext step: " + status.advice());
  }
}

}  // namespace pipesort::cli
