#pragma once

#include "cli/context.h"

// Each function adds one group of commands to `root`. `context` must outlive the parser.
namespace pipesort::cli {

// cluster start, stop and throttle.
void add_cluster_commands(Context& context, Command root);
// generate, put and import.
void add_input_commands(Context& context, Command root);
// sort, sort-file and verify.
void add_sort_commands(Context& context, Command root);
// get, manifest, ls, rm, expire and repair.
void add_dataset_commands(Context& context, Command root);
// mount, export and unexport.
void add_handover_commands(Context& context, Command root);
// jobs, status, wait and cancel.
void add_job_commands(Context& context, Command root);
// nodes and calibrate.
void add_node_commands(Context& context, Command root);
void add_plan_command(Context& context, Command root);
// coordinator, worker, credentials and catalog.
void add_service_commands(Context& context, Command root);
// token create, list and revoke, below `credentials`.
void add_token_commands(Context& context, Command credentials);

// The global options, and all of the above.
void add_all_commands(Context& context, Command root);

}  // namespace pipesort::cli
