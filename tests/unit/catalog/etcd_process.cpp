#include "catalog/etcd_process.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "io/small_file.h"
#include "util/error.h"
#include "util/file_descriptor.h"

namespace pipesort::catalog {
namespace {

pid_t spawn_process(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT,
                                     io::kPrivateFileMode);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  pid_t process_id = 0;
  const int error_number = ::posix_spawnp(&process_id, pointers[0], &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) throw IoError("cannot start {}: {}", arguments[0], describe_errno(error_number));
  return process_id;
}

}  // namespace

EtcdProcess::EtcdProcess()
    : options_{.endpoints = {reserve_loopback_address()},
               .credentials = net::create_credentials(directory_.get_path() / "credentials")} {
  const std::string client_url = "https://" + net::format_address(options_.endpoints[0]);
  const std::filesystem::path log_path = directory_.get_path() / "etcd.log";
  // setpriv ends etcd if the test program crashes.
  process_id_ =
      spawn_process({"setpriv", "--pdeathsig=KILL", "etcd", "--data-dir", directory_.get_path() / "data",
                     "--listen-client-urls", client_url, "--advertise-client-urls", client_url, "--listen-peer-urls",
                     "http://127.0.0.1:0", "--client-cert-auth", "--trusted-ca-file", options_.credentials.ca_path,
                     "--cert-file", options_.credentials.certificate_path, "--key-file", options_.credentials.key_path},
                    log_path);
  EtcdClient client(options_, Seconds(1));
  const bool is_ready = poll_until([&] {
    try {
      return !client.get("probe");
    } catch (const UnavailableError&) {
      return false;
    }
  });
  if (!is_ready) throw UnavailableError("etcd did not start: {}", io::read_small_file(log_path));
}

EtcdProcess::~EtcdProcess() {
  send_signal(SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

EtcdProcess& EtcdProcess::get_shared() {
  static EtcdProcess process;
  return process;
}

CatalogOptions EtcdProcess::make_options() const {
  return {.etcd = options_, .prefix = "/" + format_id(generate_random_id()) + "/"};
}

void EtcdProcess::send_signal(int signal_number) const {
  ::kill(process_id_, signal_number);
  // Until then, its threads may still serve requests.
  if (signal_number == SIGSTOP) ::waitpid(process_id_, nullptr, WUNTRACED);
}

net::Address reserve_loopback_address() {
  static std::vector<FileDescriptor> reservations;
  const FileDescriptor& socket = reservations.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) != 0 ||
      ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    throw IoError("cannot bind a loopback port: {}", describe_errno());
  }
  return {"127.0.0.1", ntohs(address.sin_port)};
}

bool poll_until(const std::function<bool()>& predicate) {
  const Stopwatch stopwatch;
  while (!predicate()) {
    if (stopwatch.get_seconds() > 30) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace pipesort::catalog
