#include <grp.h>

#include "cli/commands/commands.h"
#include "cli/job_runner.h"
#include "client/mount/mount.h"
#include "util/error.h"
#include "util/json.h"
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
    client::run_mount(context.get_api(), context.get_transport(), *options, context.get_stop_token());
  });
}

}  // namespace

void add_handover_commands(Context& context, Command root) { add_mount_command(context, root); }

}  // namespace pipesort::cli
