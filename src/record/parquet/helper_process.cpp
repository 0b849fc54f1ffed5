#include "record/parquet/helper_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <optional>

#include "io/io_error.h"
#include "io/paths.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kPipeBytes = kMiB;
constexpr std::size_t kMaxErrorTextSize = 2 * kKiB;

class ProcessSink final : public RecordSink {
 public:
  ProcessSink(std::filesystem::path program, std::string argument, ByteSink write_bytes)
      : program_(std::move(program)), argument_(std::move(argument)), write_bytes_(std::move(write_bytes)) {}

  void write(Bytes bytes) override { get_process().write(bytes, {}); }
  void finish() override { get_process().finish({}); }

 private:
  HelperProcess& get_process() { return process_ ? *process_ : process_.emplace(program_, argument_, write_bytes_); }

  const std::filesystem::path program_;
  const std::string argument_;
  const ByteSink write_bytes_;
  std::optional<HelperProcess> process_;
};

}  // namespace

HelperProcess::HelperProcess(std::filesystem::path program, std::string argument, ByteSink write_output)
    : program_(std::move(program)),
      write_output_(std::move(write_output)),
      buffer_(write_output_ ? kPipeBytes : kMaxErrorTextSize) {
  std::array<FileDescriptor, 3> child_pipes;
  for (std::size_t index = 0; index < pipes_.size(); ++index) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) io::throw_errno("create a pipe to", program_);
    pipes_[index] = FileDescriptor(ends[index == STDIN_FILENO ? 1 : 0]);
    child_pipes[index] = FileDescriptor(ends[index == STDIN_FILENO ? 0 : 1]);
    ::fcntl(pipes_[index].get(), F_SETFL, O_NONBLOCK);
    // A failure costs only speed.
    if (index != STDERR_FILENO) ::fcntl(pipes_[index].get(), F_SETPIPE_SZ, kPipeBytes);
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int index = 0; index < 3; ++index) posix_spawn_file_actions_adddup2(&actions, child_pipes[index].get(), index);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::string path = program_.string();
  const std::array<char*, 3> arguments{path.data(), argument.data()};
  const std::array<char*, 1> environment{};
  const int error_number =
      ::posix_spawn(&process_id_, path.c_str(), &actions, nullptr, arguments.data(), environment.data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) io::throw_io_error(error_number, "cannot run " + path);
}

HelperProcess::~HelperProcess() {
  if (process_id_ == 0) return;
  ::kill(process_id_, SIGKILL);
  wait_for_exit();
}

void HelperProcess::write(Bytes bytes, const std::stop_token& stop) {
  while (!bytes.empty()) {
    if (!wait_for_pipe(STDIN_FILENO, stop)) continue;
    const ssize_t size = ::write(pipes_[STDIN_FILENO].get(), bytes.data(), bytes.size());
    if (size >= 0) {
      bytes = bytes.subspan(size);
    } else if (errno != EAGAIN && errno != EINTR) {
      finish(stop);
      throw IoError("{} has not read all of its input", program_.string());
    }
  }
}

void HelperProcess::read(MutableBytes destination, const std::stop_token& stop) {
  while (!destination.empty()) {
    const std::size_t size = read_pipe(STDOUT_FILENO, destination).size();
    destination = destination.subspan(size);
    if (!pipes_[STDOUT_FILENO]) {
      finish(stop);
      throw IoError("{} has not written all of its output", program_.string());
    }
    if (size == 0) wait_for_pipe(STDOUT_FILENO, stop);
  }
}

void HelperProcess::finish(const std::stop_token& stop) {
  pipes_[STDIN_FILENO] = {};
  if (!write_output_) pipes_[STDOUT_FILENO] = {};
  while (pipes_[STDOUT_FILENO] || pipes_[STDERR_FILENO]) wait_for_pipe(STDIN_FILENO, stop);
  const int status = wait_for_exit();
  if (status == 0) return;
  throw IoError("{} ended with {}={}: {:?}", program_.string(), WIFEXITED(status) ? "exit_code" : "signal",
                WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status), error_text_);
}

bool HelperProcess::wait_for_pipe(std::size_t index, const std::stop_token& stop) {
  constexpr int kStopPollIntervalMs = 100;
  throw_if_cancelled(stop);
  std::array<pollfd, 3> entries{{
      {.fd = index == STDIN_FILENO ? pipes_[STDIN_FILENO].get() : -1, .events = POLLOUT},
      {.fd = index == STDOUT_FILENO || write_output_ ? pipes_[STDOUT_FILENO].get() : -1, .events = POLLIN},
      {.fd = pipes_[STDERR_FILENO].get(), .events = POLLIN},
  }};
  if (::poll(entries.data(), entries.size(), kStopPollIntervalMs) < 0 && errno != EINTR)
    io::throw_errno("wait for", program_);
  if (write_output_ && entries[STDOUT_FILENO].revents != 0) {
    if (const Bytes bytes = read_pipe(STDOUT_FILENO, buffer_); !bytes.empty()) write_output_(bytes);
  }
  if (entries[STDERR_FILENO].revents != 0) {
    const Bytes bytes = read_pipe(STDERR_FILENO, buffer_);
    error_text_.append(reinterpret_cast<const char*>(bytes.data()),
                       std::min(bytes.size(), kMaxErrorTextSize - error_text_.size()));
  }
  return entries.at(index).revents != 0;
}

Bytes HelperProcess::read_pipe(std::size_t index, MutableBytes buffer) {
  const ssize_t size = ::read(pipes_[index].get(), buffer.data(), buffer.size());
  if (size < 0 && errno != EAGAIN && errno != EINTR) io::throw_errno("read from", program_);
  if (size == 0) pipes_[index] = {};
  return buffer.first(std::max<ssize_t>(size, 0));
}

int HelperProcess::wait_for_exit() {
  int status = -1;
  while (::waitpid(process_id_, &status, 0) < 0 && errno == EINTR) {
  }
  process_id_ = 0;
  return status;
}

std::filesystem::path find_parquet_helper() {
  std::filesystem::path path = io::resolve_path("/proc/self/exe").replace_filename("pipesort-parquet");
  if (io::is_present(path)) return path;
  throw InvalidInputError(
      "the format parquet needs the program {}, which is not installed; build it with 'make parquet', as "
      "docs/parquet.md describes",
      path.string());
}

std::unique_ptr<RecordSink> create_process_sink(std::filesystem::path program, std::string argument,
                                                ByteSink write_bytes) {
  return std::make_unique<ProcessSink>(std::move(program), std::move(argument), std::move(write_bytes));
}

}  // namespace pipesort::record
