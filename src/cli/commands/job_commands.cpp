#include "cli/breakdown_output.h"
#include "cli/commands/commands.h"
#include "cli/job_filter.h"
#include "cli/job_output.h"
#include "cli/job_runner.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

void add_status_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "status", "Show a job's progress, bottleneck, stragglers and events",
                                 {"status nightly-0412", "status nightly-0412 --breakdown"});
  const auto job_id = std::make_shared<std::string>();
  const auto shows_breakdown = std::make_shared<bool>();
  command.add_string("ID", "", "Job ID", *job_id).require();
  command.add_flag("--breakdown", "Show where the time of a sort has gone", *shows_breakdown);
  command.set_action([&context, job_id, shows_breakdown] {
    const pb::JobStatus status = context.get_api().get_job(*job_id);
    if (*shows_breakdown && !status.request().has_sort())
      throw InvalidInputError("--breakdown needs a sort, but job {} has kind={}", *job_id, status.kind());
    context.print_result(status, *shows_breakdown ? format_breakdown(status) : format_job_details(status));
  });
}

void wait_for_job(Context& context, const std::string& job_id) {
  report_job(context, follow_job(context, context.get_api().get_job(job_id)));
}

void cancel_job(Context& context, const std::string& job_id) {
  const pb::JobStatus status = follow_job(context, context.get_api().cancel_job(job_id));
  context.print_committed_result(status, format_job_result(status));
  if (status.state() == pb::JobStatus::succeeded) throw RefusedError("job {} has already succeeded", job_id);
  if (status.counters().contains("unexport_interrupted"))
    throw RefusedError("job {} has begun a removal, which the workers finish", job_id);
}

void add_job_id_command(Context& context, Command root, const std::string& name, const std::string& description,
                        void (*run)(Context&, const std::string&)) {
  const Command command = context.add_client_command(root, name, description, {name + " nightly-0412"});
  const auto job_id = std::make_shared<std::string>();
  command.add_string("ID", "", "Job ID", *job_id).require();
  command.set_action([&context, job_id, run] { run(context, *job_id); });
}

void add_jobs_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "jobs", "List queued, running and recent jobs, latest first",
      {"jobs --limit 20", "jobs --state queued --state running", "jobs --kind sort --dataset history --json"});
  const auto filter = std::make_shared<JobFilter>();
  filter->add_options(command);
  command.set_action([&context, filter] {
    const pb::JobList list = filter->select_jobs(context.get_api().list_jobs());
    context.print_result(list, format_job_list(list));
  });
}

}  // namespace

void add_job_commands(Context& context, Command root) {
  add_jobs_command(context, root);
  add_status_command(context, root);
  add_job_id_command(context, root, "wait", "Wait for a job, and exit with its result", wait_for_job);
  add_job_id_command(context, root, "cancel", "Cancel a job that has not been published", cancel_job);
}

}  // namespace pipesort::cli
