#include <iostream>
#include <limits>

#include "cli/argument_parsers.h"
#include "cli/commands/commands.h"
#include "cli/text_output.h"
#include "io/paths.h"
#include "net/security/credentials.h"
#include "util/json.h"

namespace pipesort::cli {
namespace {

struct CreateArguments {
  std::string directory;
  std::string cluster_path;
  std::string name;
  net::ClientRole role = net::ClientRole::kMonitor;
  std::string output_directory;
  net::TokenLimits limits;
};

net::ClientRole parse_role(const std::string& text) {
  const std::optional<net::ClientRole> role = net::parse_client_role(text);
  if (!role) throw InvalidInputError("{:?} is not one of monitor, reader and writer", text);
  return *role;
}

std::string describe_names(const net::TokenLimits& limits, net::Access access) {
  const std::vector<std::string> prefixes = limits.list_prefixes(access);
  return prefixes.empty() ? "all names" : fmt::format("names that begin with {}", fmt::join(prefixes, " or "));
}

// The request presents the credentials from which the token is derived, so no other cluster lists it.
client::ClientConfig select_cluster(Context& context, const CreateArguments& arguments) {
  std::filesystem::path path = arguments.cluster_path;
  if (io::probe_file_type(path) == S_IFDIR) path /= "client.toml";
  const std::filesystem::path sibling_path = std::filesystem::path(arguments.directory) / ".." / "client.toml";
  if (path.empty() && io::is_accessible(sibling_path)) path = sibling_path;
  client::ClientConfig config = path.empty() ? context.get_config() : client::load_client_config(path);
  config.credentials_directory = arguments.directory;
  return config;
}

std::string list_new_token(Context& context, const CreateArguments& arguments) {
  const net::TokenLimits& limits = arguments.limits;
  // These throw for bad arguments, before the catalog lists a token that nobody would get.
  net::format_claims(arguments.name, arguments.role, std::numeric_limits<std::int64_t>::max(), limits);
  net::load_credentials(arguments.directory);
  net::require_empty_directory(arguments.output_directory);
  pb::CreateTokenRequest request;
  request.set_role(std::string(net::get_role_name(arguments.role)));
  request.mutable_read_prefixes()->Add(limits.read_prefixes.begin(), limits.read_prefixes.end());
  request.mutable_write_prefixes()->Add(limits.write_prefixes.begin(), limits.write_prefixes.end());
  if (limits.max_priority) request.set_max_priority(*limits.max_priority);
  const std::stop_token stop = context.get_stop_token();
  return client::ApiClient(select_cluster(context, arguments)).create_token(arguments.name, request, stop).claims();
}

void run_create(Context& context, const CreateArguments& arguments) {
  const net::TokenLimits& limits = arguments.limits;
  const std::string_view role = net::get_role_name(arguments.role);
  if (arguments.role != net::ClientRole::kWriter && (!limits.write_prefixes.empty() || limits.max_priority)) {
    throw InvalidInputError("--write-prefix and --max-priority need role=writer, but role={}", role);
  }
  net::create_client_credentials(arguments.directory, list_new_token(context, arguments), arguments.output_directory);
  std::string text =
      fmt::format("created credentials for {} {} in {}; make that the credentials_directory of its client.toml\n", role,
                  arguments.name, arguments.output_directory);
  if (arguments.role >= net::ClientRole::kReader)
    text += fmt::format("it may read {}\n", describe_names(limits, net::Access::kRead));
  if (arguments.role >= net::ClientRole::kWriter)
    text += fmt::format("it may write {}\n", describe_names(limits, net::Access::kWrite));
  context.print_committed_result(
      format_json(Json{{"directory", arguments.output_directory}, {"name", arguments.name}, {"role", role}}), text);
}

void add_create_command(Context& context, Command group) {
  const Command command = group.add_command(
      "create", "Create the credentials of one named client",
      {"credentials token create --directory credentials --role monitor --name prometheus --output prometheus",
       "credentials token create --directory credentials --role writer --name fraud --output fraud "
       "--read-prefix sorted- --write-prefix fraud- --max-priority 0"});
  context.add_output_options(command);
  const auto arguments = std::make_shared<CreateArguments>();
  command.add_path("--directory", "DIR", "The cluster's credentials directory", arguments->directory).require();
  command.add_path("--cluster", "FILE",
                   "The cluster's client.toml (default: that beside DIR, or else $PIPESORT_CLUSTER)",
                   arguments->cluster_path);
  command.add_option("--role", "ROLE", "monitor, reader or writer", arguments->role, parse_role).require();
  command.add_string("--name", "NAME", "For the audit log, and for revoking it", arguments->name).require();
  command.add_path("--output", "CLIENT_DIR", "The directory to create", arguments->output_directory).require();
  command.add_strings("--read-prefix", "PREFIX",
                      "Read only these names and those that it may write; repeatable (default: all)",
                      arguments->limits.read_prefixes);
  command.add_strings("--write-prefix", "PREFIX",
                      "Write only these datasets and exports; repeatable (default: those that it may read)",
                      arguments->limits.write_prefixes);
  command.add_option("--max-priority", "N", "The highest --priority of its jobs (default: any)",
                     arguments->limits.max_priority, parse_signed_integer);
  command.set_action([&context, arguments] { run_create(context, *arguments); });
}

void run_revoke(Context& context, const std::string& name) {
  net::validate_client_name(name);
  const pb::ClientStatus status = context.get_api().revoke_client(name, context.get_stop_token());
  if (status.role().empty()) {
    std::cerr << "pipesort: warning: no token named " << name
              << " is known; compare the name with `credentials token list`\n";
  }
  context.print_committed_result(status, fmt::format("revoked the tokens named {}\n", name));
}

}  // namespace

void add_token_commands(Context& context, Command credentials) {
  const Command group = credentials.add_command("token", "Create, list or revoke the credentials of named clients",
                                                {"credentials token list"});
  group.require_command();
  add_create_command(context, group);

  context.add_client_command(group, "list", "List the names of the clients", {"credentials token list"})
      .set_action([&context] {
        const pb::ClientList list = context.get_api().list_clients(context.get_stop_token());
        context.print_result(list, format_client_list(list));
      });

  const Command revoke = context.add_client_command(group, "revoke", "Revoke all existing tokens with one name",
                                                    {"credentials token revoke --name prometheus"});
  const auto name = std::make_shared<std::string>();
  revoke.add_string("--name", "NAME", "The client's name", *name).require();
  revoke.set_action([&context, name] { run_revoke(context, *name); });
}

}  // namespace pipesort::cli
