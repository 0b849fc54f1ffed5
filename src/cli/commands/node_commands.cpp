#include "cli/commands/commands.h"
#include "cli/job_runner.h"
#include "cli/text_output.h"

namespace pipesort::cli {
namespace {

using NodeOperation = void (client::ApiClient::*)(const std::string&, const std::stop_token&);

void add_node_operation(Context& context, Command nodes, const std::string& name, const std::string& description,
                        NodeOperation operation) {
  const Command command = context.add_client_command(nodes, name, description, {"nodes " + name + " worker-3"});
  const auto worker = std::make_shared<std::string>();
  command.add_string("NAME", "", "Worker name", *worker).require();
  command.set_action([&context, worker, operation] {
    (context.get_api().*operation)(*worker, {});
    context.print_result("{}", "");
  });
}

void add_nodes_command(Context& context, Command root) {
  const Command nodes = context.add_client_command(root, "nodes", "List, drain or remove workers",
                                                   {"nodes", "nodes --json", "nodes drain worker-3"});
  nodes.set_action([&context] {
    const pb::NodeList list = context.get_api().list_nodes();
    context.print_result(list, format_node_list(list));
  });
  add_node_operation(context, nodes, "drain",
                     "Start moving a worker's data away; 'nodes' shows it as drained when done",
                     &client::ApiClient::drain_node);
  add_node_operation(context, nodes, "undrain", "Return a drained worker to service", &client::ApiClient::undrain_node);
  add_node_operation(context, nodes, "remove", "Forget a worker that has been stopped",
                     &client::ApiClient::remove_node);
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
