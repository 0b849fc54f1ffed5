#include <grp.h>

#include "cli/commands/commands.h"
#include "cli/job_runner.h"
#include "client/mount/mount.h"
#include "record/formats/file_encoding.h"
#include "util/error.h"
#include "util/json.h"
#include "util/units.h"
#include "util/utf8.h"

namespace pipesort::cli {
namespace {

gid_t find_group_id(const std::string& name) {
  const group* entry = getgrnam(name.c_str());
  if (entry == nullptr) throw InvalidInputError("group {:?} does not exist", name);
  return entry->gr_gid;
}

void add_mount_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "mount", "Show each partition as a read-only file, until unmounted",
                                 {"mount /mnt/pipesort &", "mount /mnt/pipesort --group analysts"});
  const auto options = std::make_shared<client::MountOptions>();
  command
      .add_option("DIRECTORY", "", "An empty directory; DIRECTORY/.local/NAME has only the local partitions",
                  [options](const std::string& value) { options->directory = value; })
      .require();
  command.add_option("--group", "GROUP", "Let this group read too (default: only you)", options->group_id,
                     find_group_id);
  command
      .add_option("--worker", "NAME", "Its partitions are local; repeatable (default: the workers of this host)",
                  [options](const std::string& value) { options->local_workers.insert(value); })
      .allow_repeats();
  command.set_action([&context, options] {
    options->on_mounted = [&context, directory = replace_invalid_utf8(options->directory.string())] {
      context.print_result(format_json(Json{{"mounted", directory}}), fmt::format("mounted {}\n", directory));
    };
    options->credentials_directory = context.get_config().credentials_directory;
    client::run_mount(context.get_api(), context.get_transport(), *options, context.get_stop_token());
  });
}

void add_export_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "export", "Write each partition as a plain file on its node, in parallel",
      {"export output sorted/2027-01-08", "export output s3://results/2027-01-08 --format csv --compression zstd"});
  pb::ExportRequest& request = *declare_job(context, command)->request.mutable_export_();
  command.add_string("NAME", "", "Dataset to export", *request.mutable_name()).require();
  command
      .add_string("DIRECTORY", "", "A path below each worker's export roots, or s3://BUCKET/PATH",
                  *request.mutable_directory())
      .require();
  command.add_flag("--replace", "Replace an earlier export, once the new one is written",
                   [&request] { request.set_replace(true); });
  command.add_option("--format", "FORMAT", "records, csv or parquet (default: records)",
                     [&request](const std::string& value) { request.set_format(record::parse_file_format(value)); });
  command.add_option("--compression", "NAME", "gzip or zstd (default: none)", [&request](const std::string& value) {
    request.set_compression(record::parse_compression(value));
  });
}

void add_unexport_command(Context& context, Command root) {
  const Command command =
      context.add_client_command(root, "unexport", "Remove exports from all nodes",
                                 {"unexport sorted/2027-01-08", "unexport sorted --older-than 7d --dry-run"});
  pb::UnexportRequest& request = *declare_job(context, command)->request.mutable_unexport();
  command.add_string("DIRECTORY", "", "As for export", *request.mutable_directory()).require();
  command.add_option(
      "--older-than", "DURATION", "Every export of at least this age in or below DIRECTORY",
      [&request](const std::string& value) { request.set_older_than_seconds(parse_duration(value).count()); });
  command.add_flag("--dry-run", "List the exports without removing them", [&request] { request.set_dry_run(true); });
}

}  // namespace

void add_handover_commands(Context& context, Command root) {
  add_mount_command(context, root);
  add_export_command(context, root);
  add_unexport_command(context, root);
}

}  // namespace pipesort::cli
