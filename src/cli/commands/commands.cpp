#include "cli/commands/commands.h"

namespace pipesort::cli {

void add_all_commands(Context& context, Command root) {
  context.add_client_options(root);
  add_cluster_commands(context, root);
  add_input_commands(context, root);
  add_sort_commands(context, root);
  add_dataset_commands(context, root);
  add_handover_commands(context, root);
  add_job_commands(context, root);
  add_node_commands(context, root);
  add_plan_command(context, root);
  add_service_commands(context, root);
}

}  // namespace pipesort::cli
