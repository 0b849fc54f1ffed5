#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands/commands.h"
#include "util/error.h"
#include "util/logging.h"

namespace {

// A file or connection must not get the number of a closed standard stream. Unlike /dev/null, an unconnected socket
// fails every read, write and open.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::socket(AF_UNIX, SOCK_STREAM, 0);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  // A closed pipe or socket becomes EPIPE, which is reported like any other write error.
  std::signal(SIGPIPE, SIG_IGN);
  // The default logger writes to standard output, which carries records and JSON documents.
  pipesort::configure_logging("client", "warning");
  pipesort::cli::Context context;
  try {
    pipesort::cli::run_command_line(argument_count, arguments, [&](pipesort::cli::Command root) {
      pipesort::cli::add_all_commands(context, root);
    });
    return 0;
  } catch (const std::exception& exception) {
    const auto* error = dynamic_cast<const pipesort::Error*>(&exception);
    const int exit_code = static_cast<int>(error != nullptr ? error->get_code() : pipesort::ErrorCode::kFailed);
    context.print_error(exit_code, exception.what());
    return exit_code;
  }
}
