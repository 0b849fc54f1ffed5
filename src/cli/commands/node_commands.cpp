#include <iostream>

#include "cli/commands/commands.h"
#include "cli/job_runner.h"
#include "cli/text_output.h"
#include "util/concurrency/wait.h"

namespace pipesort::cli {
namespace {

Command add_node_operation(Context& context, Command nodes, const std::string& name, const std::string& description,
                           const std::function<void(const std::string& worker)>& operation) {
  const Command command = context.add_client_command(nodes, name, description, {"nodes " + name + " worker-3"});
  const auto worker = std::make_shared<std::string>();
  command.add_string("NAME", "", "Worker name", *worker).require();
  command.set_action([&context, worker, operation] {
    operation(*worker);
    context.print_committed_result("{}", "");
  });
  return command;
}

// The state of an unknown worker is `down`.
pb::NodeStatus get_node_status(Context& context, const std::string& worker) {
  const pb::NodeList list = context.get_api().list_nodes(context.get_stop_token());
  const auto node = std::ranges::find(list.nodes(), worker, &pb::NodeStatus::name);
  if (node != list.nodes().end()) return *node;
  pb::NodeStatus status;
  status.set_state(pb::NodeStatus::down);
  return status;
}

// Throws RefusedError if the worker cannot become empty without the operator.
void check_draining_node(const std::string& worker, const pb::NodeStatus& node) {
  if (node.state() == pb::NodeStatus::down || node.state() == pb::NodeStatus::up) {
    throw RefusedError("worker {} is down or no longer draining, so it cannot delete its records", worker);
  }
  if (node.remaining_exports().empty()) return;
  throw RefusedError(
      "worker {} holds a part of the exports [{}]; write each again with `export --replace`, or remove it with "
      "`unexport`, and then repeat this command",
      worker, fmt::join(node.remaining_exports(), ", "));
}

void refuse_unwritable_disks(const pb::NodeStatus& node) {
  for (const pb::DiskStatus& disk : node.disks()) {
    std::string failure = disk.failure().empty() ? disk.write_failure() : disk.failure();
    if (failure.empty()) failure = disk.scan_failure();
    if (failure.empty()) continue;
    throw RefusedError(
        "no dataset needs worker {} any more, but it cannot delete its copies in {}: {}; stop the worker, erase that "
        "disk, and run `nodes remove`",
        node.name(), disk.directory(), failure);
  }
}

pb::JobStatus run_repair(Context& context, const std::set<std::string>& names) {
  pb::JobRequest request;
  request.mutable_repair()->mutable_datasets()->Add(names.begin(), names.end());
  return follow_job(context, context.get_api().submit_job(prepare_submission(request)));
}

// Returns the repair if only unavailable datasets have made it fail, which may have lost their files elsewhere. Throws
// the error of any other failure.
std::optional<pb::JobStatus> repair_datasets(Context& context, std::set<std::string> names) {
  const std::size_t dataset_count = names.size();
  pb::JobStatus repair = run_repair(context, names);
  if (repair.state() == pb::JobStatus::succeeded) return std::nullopt;
  const pb::DatasetList list = context.get_api().list_datasets();
  for (const pb::DatasetStatus& dataset : list.datasets()) {
    if (dataset.health() == pb::DatasetStatus::unavailable) names.erase(dataset.name());
  }
  if (repair.state() != pb::JobStatus::failed || names.size() == dataset_count) report_job(context, repair);
  if (names.empty()) return repair;
  const pb::JobStatus second_repair = run_repair(context, names);
  if (second_repair.state() != pb::JobStatus::succeeded) report_job(context, second_repair);
  return repair;
}

// Calls repair_datasets() for each batch of the worker's datasets, and returns the first repair that it returns.
std::optional<pb::JobStatus> repair_remaining_datasets(Context& context, const pb::NodeStatus& node) {
  // That many names of kMaxNameSize bytes fit into the 256 KiB of a request.
  constexpr int kMaxBatchSize = 1000;
  const auto& names = node.remaining_datasets();
  std::optional<pb::JobStatus> failed_repair;
  for (int start = 0; start < names.size(); start += kMaxBatchSize) {
    const int end = std::min(start + kMaxBatchSize, names.size());
    std::optional<pb::JobStatus> repair = repair_datasets(context, {names.begin() + start, names.begin() + end});
    if (!failed_repair) failed_repair = std::move(repair);
  }
  return failed_repair;
}

void wait_until_retired(Context& context, const std::string& worker) {
  constexpr Seconds kPollInterval{0.25};
  std::optional<int> repaired_job_count;
  std::optional<pb::JobStatus> failed_repair;
  for (std::string reported_message;; sleep_for(kPollInterval, context.get_stop_token())) {
    const pb::NodeStatus node = get_node_status(context, worker);
    // Each job that has ended since the latest repair may have published files on the worker.
    if (!node.remaining_datasets().empty() && repaired_job_count != node.remaining_jobs_size()) {
      repaired_job_count = node.remaining_jobs_size();
      failed_repair = repair_remaining_datasets(context, node);
      continue;
    }
    if (failed_repair && !node.dependent_datasets().empty()) report_job(context, *failed_repair);
    check_draining_node(worker, node);
    if (node.state() == pb::NodeStatus::drained && !node.is_deleting()) return refuse_unwritable_disks(node);
    std::string message;
    if (!node.remaining_jobs().empty()) {
      message = fmt::format("waiting for the jobs [{}], which may have written to the worker\n",
                            fmt::join(node.remaining_jobs(), ", "));
    } else if (!node.remaining_datasets().empty()) {
      message = fmt::format("waiting for the readers and jobs that use the worker's files of [{}]\n",
                            fmt::join(node.remaining_datasets(), ", "));
    }
    if (std::exchange(reported_message, message) != message && !context.is_quiet()) std::cerr << message;
  }
}

void retire_node(Context& context, const std::string& worker) {
  context.get_api().drain_node(worker);
  try {
    wait_until_retired(context, worker);
  } catch (const CancelledError&) {
    throw UnavailableError("interrupted; worker {} keeps draining until `nodes undrain`", worker);
  }
}

void add_nodes_command(Context& context, Command root) {
  const Command nodes = context.add_client_command(root, "nodes", "List, drain, retire or remove workers",
                                                   {"nodes", "nodes --json", "nodes drain worker-3"});
  nodes.set_action([&context] {
    const pb::NodeList list = context.get_api().list_nodes();
    context.print_result(list, format_node_list(list));
  });
  add_node_operation(context, nodes, "drain",
                     "Start moving a worker's data away; 'nodes' shows it as drained when done",
                     [&context](const std::string& worker) { context.get_api().drain_node(worker); });
  add_node_operation(context, nodes, "undrain", "Return a drained worker to service",
                     [&context](const std::string& worker) { context.get_api().undrain_node(worker); });
  add_node_operation(context, nodes, "retire", "Drain a worker, and wait until it holds no dataset or export",
                     std::bind_front(retire_node, std::ref(context)));
  const auto force = std::make_shared<bool>(false);
  add_node_operation(context, nodes, "remove", "Forget a worker that has been stopped",
                     [&context, force](const std::string& worker) { context.get_api().remove_node(worker, *force); })
      .add_flag("--force", "Even if it holds a part of an export or of an unavailable dataset", *force);
}

void add_calibrate_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "calibrate", "Measure disks, memory and links for the planner", {"calibrate", "calibrate --json"});
  const auto request = std::make_shared<pb::JobRequest>();
  request->mutable_calibrate();
  add_job_options(command, *request);
  command.set_action([&context, request] {
    const pb::JobStatus status = follow_job(context, context.get_api().submit_job(prepare_submission(*request)));
    if (status.state() != pb::JobStatus::succeeded) return report_job(context, status);
    const pb::NodeList list = context.get_api().list_nodes();
    context.print_result(list, format_hardware_list(list));
  });
}

}  // namespace

void add_node_commands(Context& context, Command root) {
  add_nodes_command(context, root);
  add_calibrate_command(context, root);
}

}  // namespace pipesort::cli
