#include "cli/argument_parsers.h"
#include "cli/commands/commands.h"
#include "cli/local_cluster/local_cluster.h"
#include "cli/progress_line.h"
#include "plan/pipeline_settings.h"
#include "plan/profiles.h"
#include "util/error.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

using SettingsUpdate = std::function<void(ClusterSettings&)>;

struct StartArguments {
  std::string directory;
  const plan::Profile* profile = nullptr;
  // One for each option given. They override the profile.
  std::vector<SettingsUpdate> updates;
  std::vector<std::string> s3_roots;
};

std::uint64_t parse_worker_memory(const std::string& text) {
  const std::uint64_t bytes = parse_size(text);
  if (bytes < plan::kMinWorkerMemoryBytes) {
    throw InvalidInputError("'{}' is below a worker's minimum of {}MiB", text, plan::kMinWorkerMemoryBytes / kMiB);
  }
  return bytes;
}

void apply_arguments(const StartArguments& arguments, ClusterSettings& settings) {
  if (const plan::Profile* profile = arguments.profile) {
    settings.memory_bytes = profile->memory_bytes;
    settings.disk_count = profile->disk_count;
    settings.thread_count = profile->thread_count;
    settings.disk_bytes_per_second = profile->disk_bytes_per_second;
    settings.seek_time = Seconds(profile->seek_seconds);
    settings.link_bytes_per_second = profile->link_bytes_per_second;
  }
  for (const SettingsUpdate& update : arguments.updates) update(settings);
  if (!arguments.s3_roots.empty()) settings.s3_roots = arguments.s3_roots;
  validate_s3_settings(settings);
}

LocalCluster start_with_progress(Context& context, const StartArguments& arguments) {
  ProgressLine progress(context.is_quiet());
  return start_local_cluster(
      arguments.directory, [&](ClusterSettings& settings) { apply_arguments(arguments, settings); },
      [&](ProcessRole role, std::size_t unready_count) {
        progress.show(fmt::format("starting {}", get_role_name(role)), fmt::format("waiting for {}", unready_count));
      },
      context.get_stop_token());
}

void run_start(Context& context, const StartArguments& arguments) {
  const LocalCluster cluster = start_with_progress(context, arguments);
  const ClusterLayout& layout = cluster.layout;
  context.print_result(
      format_process_table(layout, cluster.processes),
      fmt::format("cluster is ready with {} worker(s)\nclient configuration: {}\nstatus page: {}://{}/ (token in {})\n",
                  layout.settings.node_count, layout.get_client_config_path().string(),
                  layout.settings.tls ? "https" : "http",
                  net::format_address(layout.get_service_address({ProcessRole::kCoordinator, 0})),
                  layout.get_credentials_directory().string()));
}

Command add_directory_command(Context& context, Command group, const std::string& name, const std::string& description,
                              const std::vector<std::string>& examples, std::string& directory) {
  const Command command = group.add_command(name, description, examples);
  context.add_output_options(command);
  command.add_path("--directory", "DIR", "Holds the cluster's data, configuration and logs", directory).require();
  return command;
}

void add_start_command(Context& context, Command group) {
  const auto arguments = std::make_shared<StartArguments>();
  const Command command = add_directory_command(
      context, group, "start", "Start or reopen a cluster; options that are left out keep their stored values",
      {"cluster start --directory demo --nodes 4", "cluster start --directory demo --nodes 8 --profile standin"},
      arguments->directory);
  const auto add_setting = [&](const char* name, const char* value_name, const char* description, auto member,
                               auto parse) {
    command.add_option(name, value_name, description, [arguments, member, parse](const std::string& text) {
      arguments->updates.push_back(
          [member, value = parse(text)](ClusterSettings& settings) { settings.*member = value; });
    });
  };
  add_setting("--nodes", "N", "Workers; required for a new cluster", &ClusterSettings::node_count,
              make_range_parser(1, kMaxLocalNodeCount));
  add_setting("--coordinators", "K", "One leader and K-1 standbys (default: 1)", &ClusterSettings::coordinator_count,
              make_range_parser(1, kMaxLocalCoordinatorCount));
  add_setting("--etcd-members", "M", "Members of the catalog (default: 1)", &ClusterSettings::etcd_member_count,
              make_range_parser(1, kMaxLocalEtcdMemberCount));
  command.add_option("--profile", "NAME", "Emulated hardware: " + list_profile_names(), arguments->profile,
                     [](const std::string& name) { return &plan::find_profile(name); });
  add_setting("--memory", "SIZE", "Per worker (default: 256MiB)", &ClusterSettings::memory_bytes, parse_worker_memory);
  add_setting("--disks", "D", "Per worker (default: 4)", &ClusterSettings::disk_count,
              make_range_parser(1, kMaxLocalDiskCount));
  add_setting("--threads", "T", "Per worker (default: its share of the CPUs, up to 4)", &ClusterSettings::thread_count,
              parse_thread_count);
  add_setting("--disk-bandwidth", "RATE", "Of each emulated disk (default: no limit)",
              &ClusterSettings::disk_bytes_per_second, parse_rate);
  add_setting("--seek-time", "DURATION", "Of each emulated disk (default: 0)", &ClusterSettings::seek_time,
              parse_duration);
  add_setting("--link-bandwidth", "RATE", "Of each worker's emulated link (default: no limit)",
              &ClusterSettings::link_bytes_per_second, parse_rate);
  add_setting("--racks", "R", "Worker I is in rack I mod R (default: no racks)", &ClusterSettings::rack_count,
              make_range_parser(1, kMaxLocalNodeCount));
  add_setting("--uplink-bandwidth", "RATE", "Of the emulated uplink that a rack's workers share (default: no limit)",
              &ClusterSettings::uplink_bytes_per_second, parse_rate);
  add_setting("--failure-timeout", "DURATION", "Silence after which a worker is lost (default: 10s)",
              &ClusterSettings::failure_timeout, parse_duration);
  const auto keep_text = [](const std::string& text) { return text; };
  const auto make_absolute = [](const std::string& path) { return (std::filesystem::absolute(".") / path).string(); };
  add_setting("--s3-endpoint", "URL", "Of an S3-compatible store", &ClusterSettings::s3_endpoint, keep_text);
  add_setting("--s3-region", "NAME", "Its region (default: us-east-1)", &ClusterSettings::s3_region, keep_text);
  add_setting("--s3-credentials-file", "FILE", "In AWS's format", &ClusterSettings::s3_credentials_file, make_absolute);
  add_setting("--s3-ca-file", "FILE", "Its CA (default: the system's)", &ClusterSettings::s3_ca_file, make_absolute);
  command.add_strings("--s3-root", "URL", "s3://BUCKET[/PATH] for imports and exports; repeatable",
                      arguments->s3_roots);
  command.add_flag("--tls", "Use TLS although all traffic is on loopback", [arguments] {
    arguments->updates.emplace_back([](ClusterSettings& settings) { settings.tls = true; });
  });
  command.set_action([&context, arguments] { run_start(context, *arguments); });
}

void add_stop_command(Context& context, Command group) {
  const auto directory = std::make_shared<std::string>();
  add_directory_command(context, group, "stop", "Stop the processes and keep the data",
                        {"cluster stop --directory demo"}, *directory)
      .set_action([&context, directory] {
        stop_local_cluster(*directory);
        context.print_result("{}", "cluster is stopped\n");
      });
}

struct ThrottleArguments {
  std::string directory;
  std::optional<std::uint32_t> node_index;
  std::optional<std::uint32_t> disk_index;
  std::optional<double> disk_rate;
  std::optional<Seconds> seek_time;
  std::optional<double> link_rate;
  std::optional<std::uint32_t> rack_index;
  std::optional<double> uplink_rate;
};

void throttle_node(const ThrottleArguments& arguments, std::uint32_t node_index) {
  if (arguments.disk_index && arguments.disk_rate) {
    throttle_local_disk(arguments.directory,
                        {node_index, *arguments.disk_index, *arguments.disk_rate, arguments.seek_time});
  } else if (arguments.disk_index || arguments.disk_rate || arguments.seek_time) {
    throw InvalidInputError("{} is required to change a disk", arguments.disk_index ? "--disk-bandwidth" : "--disk");
  } else if (!arguments.link_rate) {
    throw InvalidInputError("either --disk with --disk-bandwidth, or --link-bandwidth is required");
  }
  if (arguments.link_rate) throttle_local_link(arguments.directory, node_index, *arguments.link_rate);
}

void run_throttle(const ThrottleArguments& arguments) {
  const bool has_node_option =
      arguments.node_index || arguments.disk_index || arguments.disk_rate || arguments.seek_time || arguments.link_rate;
  if (arguments.node_index && !arguments.rack_index && !arguments.uplink_rate) {
    throttle_node(arguments, *arguments.node_index);
  } else if (arguments.rack_index && arguments.uplink_rate && !has_node_option) {
    throttle_local_uplink(arguments.directory, *arguments.rack_index, *arguments.uplink_rate);
  } else {
    throw InvalidInputError("either --node is required, or --rack with only --uplink-bandwidth");
  }
}

void add_throttle_command(Context& context, Command group) {
  const auto arguments = std::make_shared<ThrottleArguments>();
  const Command command = add_directory_command(
      context, group, "throttle", "Change one emulated disk, link or uplink without telling the planner",
      {"cluster throttle --directory demo --node 0 --disk 1 --disk-bandwidth 7MB/s",
       "cluster throttle --directory demo --node 0 --link-bandwidth 25Mb/s",
       "cluster throttle --directory demo --rack 1 --uplink-bandwidth 20MB/s"},
      arguments->directory);
  command.add_option("--node", "I", "Worker index, from 0", arguments->node_index,
                     make_range_parser(0, kMaxLocalNodeCount));
  command.add_option("--disk", "J", "Disk index, from 0", arguments->disk_index,
                     make_range_parser(0, kMaxLocalDiskCount));
  command.add_option("--disk-bandwidth", "RATE", "Of that disk; 0B/s removes the limit", arguments->disk_rate,
                     parse_rate);
  command.add_option("--seek-time", "DURATION", "Of that disk (default: unchanged)", arguments->seek_time,
                     parse_duration);
  command.add_option("--link-bandwidth", "RATE", "Of the worker's link; 0B/s removes the limit", arguments->link_rate,
                     parse_rate);
  command.add_option("--rack", "K", "Rack index, from 0", arguments->rack_index,
                     make_range_parser(0, kMaxLocalNodeCount));
  command.add_option("--uplink-bandwidth", "RATE", "Of that rack's uplink; 0B/s removes the limit",
                     arguments->uplink_rate, parse_rate);
  command.set_action([&context, arguments] {
    run_throttle(*arguments);
    context.print_result("{}", "");
  });
}

}  // namespace

void add_cluster_commands(Context& context, Command root) {
  const Command group = root.add_command("cluster", "Run a cluster of separate processes on this machine",
                                         {"cluster start --directory demo --nodes 4", "cluster stop --directory demo"});
  group.require_command();
  add_start_command(context, group);
  add_stop_command(context, group);
  add_throttle_command(context, group);
}

}  // namespace pipesort::cli
