#include <sys/stat.h>

#include "cli/argument_parsers.h"
#include "cli/commands/commands.h"
#include "cli/text_output.h"
#include "coordinator/server/run_coordinator.h"
#include "net/security/credentials.h"
#include "util/error.h"
#include "util/json.h"
#include "worker/daemon/worker.h"

namespace pipesort::cli {
namespace {

void add_process_command(Command root, const std::string& role, const std::function<void(const std::string&)>& run) {
  const Command command = root.add_command(role, fmt::format("Run one {} until SIGTERM", role),
                                           {fmt::format("{0} --config /etc/pipesort/{0}.toml", role)});
  const auto config_path = std::make_shared<std::string>();
  command.add_path("--config", "FILE", "TOML configuration", *config_path).require();
  command.set_action([config_path, run] { run(*config_path); });
}

struct CredentialsArguments {
  std::string directory;
  std::vector<std::string> hosts;
};

void run_credentials_create(Context& context, const CredentialsArguments& arguments) {
  net::create_credentials(arguments.directory, arguments.hosts);
  context.print_committed_result(format_json(Json{{"directory", arguments.directory}}),
                                 fmt::format("created credentials in {}\n", arguments.directory));
}

void run_credentials_rotate(Context& context, const CredentialsArguments& arguments) {
  const net::RotationStage stage = net::rotate_credentials(arguments.directory, arguments.hosts);
  const int stage_number = static_cast<int>(stage) + 1;
  const bool is_finished = stage == net::RotationStage::kFinished;
  context.print_committed_result(
      format_json(Json{{"directory", arguments.directory}, {"stage", stage_number}, {"finished", is_finished}}),
      fmt::format("rotation stage {} of 3: copy {} to every host and restart each process, one at a time{}\n",
                  stage_number, arguments.directory,
                  is_finished ? "; then copy its ca.pem to other programs that use the API, such as Prometheus"
                              : "; then run this command again"));
}

void add_credentials_command(Context& context, Command group, const std::string& name, const std::string& description,
                             void (*run)(Context&, const CredentialsArguments&)) {
  const Command command = group.add_command(
      name, description,
      {"credentials " + name + " --directory credentials --host '*.sort.example.com' --host 10.0.0.5"});
  context.add_output_options(command);
  const auto arguments = std::make_shared<CredentialsArguments>();
  command.add_path("--directory", "DIR", "The credentials directory", arguments->directory).require();
  command.add_strings("--host", "HOST", "DNS name, wildcard or IP address of a coordinator or etcd member; repeatable",
                      arguments->hosts);
  command.set_action([&context, arguments, run] { run(context, *arguments); });
}

using CatalogOperation = std::size_t (*)(const std::filesystem::path&, const std::filesystem::path&);

void add_catalog_command(Context& context, Command group, const std::string& name, const std::string& description,
                         CatalogOperation operation) {
  const Command command = group.add_command(
      name, description, {"catalog " + name + " --config /etc/pipesort/coordinator.toml catalog.bak"});
  context.add_output_options(command);
  const auto config_path = std::make_shared<std::string>();
  const auto backup_path = std::make_shared<std::string>();
  command.add_path("--config", "FILE", "A coordinator's configuration, which names etcd", *config_path).require();
  command.add_path("PATH", "", "The backup file", *backup_path).require();
  command.set_action([&context, name, config_path, backup_path, operation] {
    const std::size_t entry_count = operation(*config_path, *backup_path);
    const std::string next_step =
        name == "restore" ? "start the coordinators, and then run `pipesort catalog adopt --workers N`\n" : "";
    context.print_committed_result(format_json(Json{{"entry_count", entry_count}}),
                                   fmt::format("catalog {} finished: {} entries\n{}", name, entry_count, next_step));
  });
}

void add_adopt_command(Context& context, Command group) {
  const Command command = context.add_client_command(
      group, "adopt", "Confirm the workers of a restored or new catalog, and admit those of another one",
      {"catalog adopt --workers 400"});
  const auto request = std::make_shared<pb::AdoptRequest>();
  command
      .add_option(
          "--workers", "N", "The number of the cluster's workers, including those that are down",
          [request](const std::string& value) { request->set_worker_count(make_range_parser(1, UINT32_MAX)(value)); })
      .require();
  command.set_action([&context, request] {
    context.get_api().adopt_workers(*request, context.get_stop_token());
    const pb::NodeList list = context.get_api().list_nodes(context.get_stop_token());
    context.print_committed_result(list, format_node_list(list));
  });
}

}  // namespace

void add_service_commands(Context& context, Command root) {
  add_process_command(root, "coordinator", [&context](const std::string& path) {
    coordinator::run_coordinator(path, context.get_stop_token());
  });
  add_process_command(root, "worker", [&context](const std::string& path) {
    // The group may read exports. A later chmod would clear the S_ISGID of a directory whose group is not the worker's.
    ::umask(::umask(S_IRWXG | S_IRWXO) & ~(S_IRGRP | S_IXGRP));
    worker::run_worker(path, context.get_stop_token());
  });

  const Command credentials = root.add_command("credentials", "Manage the credentials of a cluster and its clients",
                                               {"credentials create --directory credentials --host 10.0.0.5"});
  credentials.require_command();
  add_credentials_command(context, credentials, "create", "Create a CA, a certificate, its key and a token",
                          run_credentials_create);
  add_credentials_command(context, credentials, "rotate", "Advance a rotation by one of its three stages",
                          run_credentials_rotate);
  add_token_commands(context, credentials);

  const Command catalog = root.add_command("catalog", "Back up or restore the catalog, or confirm its workers",
                                           {"catalog backup --config /etc/pipesort/coordinator.toml catalog.bak"});
  catalog.require_command();
  add_catalog_command(context, catalog, "backup", "Write a consistent snapshot of the catalog",
                      coordinator::back_up_catalog);
  add_catalog_command(context, catalog, "restore", "Load a snapshot into an empty catalog",
                      coordinator::restore_catalog);
  add_adopt_command(context, catalog);
}

}  // namespace pipesort::cli
