#include "cli/job_runner.h"

#include "cli/progress_line.h"
#include "cli/text_output.h"
#include "util/error.h"
#include "util/units.h"

namespace pipesort {
namespace {

// The outcome of a failed job is known, so it never has the exit code of an unreachable cluster or a cancellation.
ErrorCode get_failure_code(const pb::Error& error) {
  const auto code = static_cast<ErrorCode>(error.code());
  const bool is_specific =
      code == ErrorCode::kInvalidInput || code == ErrorCode::kRefused || code == ErrorCode::kNotFound;
  return is_specific ? code : ErrorCode::kFailed;
}

// Returns call(), whose failure to get an answer says nothing about the job.
template <typename Call>
pb::JobStatus call_with_job_hint(const std::string& job_id, const Call& call) {
  const std::string hint =
      fmt::format("job {0} may be running; use 'pipesort wait {0}' or 'pipesort cancel {0}'", job_id);
  try {
    return call();
  } catch (const UnavailableError& error) {
    throw UnavailableError("{}; {}", error.what(), hint);
  } catch (const CancelledError&) {
    throw UnavailableError("interrupted; {}", hint);
  }
}

}  // namespace

void add_job_options(Command command, pb::JobRequest& request) {
  command.add_string("--job-id", "ID", "The same ID and arguments attach to the earlier job",
                     *request.mutable_job_id());
  command.add_option("--priority", "N", "Higher values leave the queue first (default: 0)",
                     [&request](const std::string& value) { request.set_priority(parse_signed_integer(value)); });
  command.add_option(
      "--deadline", "DURATION", "Report risk if the job may take longer; it is not stopped",
      [&request](const std::string& value) { request.set_deadline_seconds(parse_duration(value).count()); });
}

std::shared_ptr<JobArguments> declare_job(Context& context, Command command) {
  auto arguments = std::make_shared<JobArguments>();
  add_job_options(command, arguments->request);
  command.add_flag("--detach", "Print the job ID and return without waiting", arguments->detach);
  command.set_action([&context, arguments] { run_job(context, *arguments); });
  return arguments;
}

void run_job(Context& context, const JobArguments& arguments) {
  pb::JobRequest request = arguments.request;
  if (request.job_id().empty()) request.set_job_id(generate_job_id(request));
  const pb::JobStatus status = call_with_job_hint(
      request.job_id(), [&] { return context.get_api().submit_job(request, context.get_stop_token()); });
  const bool may_succeed = !is_job_finished(status) || status.state() == pb::JobStatus::succeeded;
  if (arguments.detach && may_succeed) {
    context.print_result(status, status.job_id() + "\n");
  } else {
    report_job(context, follow_job(context, status));
  }
}

pb::JobStatus follow_job(Context& context, const pb::JobStatus& initial_status) {
  if (is_job_finished(initial_status)) return initial_status;
  ProgressLine progress(context.is_quiet());
  int printed_event_count = 0;
  const auto show_status = [&](const pb::JobStatus& status) {
    for (; printed_event_count < status.events_size(); ++printed_event_count) {
      const pb::JobEvent& event = status.events(printed_event_count);
      progress.print_notice(fmt::format("{} {}: {}", status.job_id(), event.kind(), event.message()));
    }
    const std::string& phase = status.phase().empty() ? pb::JobStatus::State_Name(status.state()) : status.phase();
    progress.show(status.job_id() + " " + phase, format_job_progress(status));
  };
  show_status(initial_status);
  return call_with_job_hint(initial_status.job_id(), [&] {
    return context.get_api().wait_for_job(initial_status.job_id(), show_status, context.get_stop_token());
  });
}

void report_job(Context& context, const pb::JobStatus& status) {
  context.print_result(status, format_job_result(status));
  if (status.state() == pb::JobStatus::cancelled) throw CancelledError("job {} was cancelled", status.job_id());
  if (status.state() == pb::JobStatus::failed) {
    throw Error(get_failure_code(status.error()), "job {} failed: {}", status.job_id(), status.error().message());
  }
}

}  // namespace pipesort
