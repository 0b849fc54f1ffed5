#include "record/parquet/helper_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <vector>

#include "io/io_error.h"
#include "io/paths.h"
#include "util/file_descriptor.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kPipeBytes = kMiB;
constexpr std::size_t kMaxErrorTextSize = 2 * kKiB;

class ProcessSink final : public RecordSink {
 public:
  ProcessSink(std::filesystem::path program, std::string argument, ByteSink write_bytes)
      : program_(std::move(program)), argument_(std::move(argument)), write_bytes_(std::move(write_bytes)) {}

  ~ProcessSink() override {
    if (process_id_ == 0) return;
    ::kill(process_id_, SIGKILL);
    wait_for_exit();
  }

  void write(Bytes bytes) override {
    if (process_id_ == 0) start_process();
    while (!bytes.empty()) {
      if (!wait_for_pipes()) continue;
      const ssize_t size = ::write(pipes_[STDIN_FILENO].get(), bytes.data(), bytes.size());
      if (size >= 0) {
        bytes = bytes.subspan(size);
      } else if (errno != EAGAIN && errno != EINTR) {
        finish();
        throw IoError("{} has not read all of its input", program_.string());
      }
    }
  }

  void finish() override {
    if (process_id_ == 0) start_process();
    pipes_[STDIN_FILENO] = {};
    while (pipes_[STDOUT_FILENO] || pipes_[STDERR_FILENO]) wait_for_pipes();
    const int status = wait_for_exit();
    if (status == 0) return;
    throw IoError("{} ended with {}={}: {:?}", program_.string(), WIFEXITED(status) ? "exit_code" : "signal",
                  WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status), error_text_);
  }

 private:
  void start_process() {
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
    const std::array<char*, 3> arguments{path.data(), argument_.data()};
    const std::array<char*, 1> environment{};
    pid_t process_id = 0;
    const int error_number =
        ::posix_spawn(&process_id, path.c_str(), &actions, nullptr, arguments.data(), environment.data());
    posix_spawn_file_actions_destroy(&actions);
    if (error_number != 0) io::throw_io_error(error_number, "cannot run " + path);
    process_id_ = process_id;
    buffer_.resize(kPipeBytes);
  }

  // Passes on what the program has written. Returns whether a write to its input would not block.
  bool wait_for_pipes() {
    std::array<pollfd, 3> entries{};
    for (std::size_t index = 0; index < entries.size(); ++index)
      entries[index] = {.fd = pipes_[index].get(), .events = index == STDIN_FILENO ? short{POLLOUT} : short{POLLIN}};
    if (::poll(entries.data(), entries.size(), -1) < 0 && errno != EINTR) io::throw_errno("wait for", program_);
    if (entries[STDOUT_FILENO].revents != 0) {
      if (const Bytes bytes = read_pipe(STDOUT_FILENO); !bytes.empty()) write_bytes_(bytes);
    }
    if (entries[STDERR_FILENO].revents != 0) {
      const Bytes bytes = read_pipe(STDERR_FILENO);
      error_text_.append(reinterpret_cast<const char*>(bytes.data()),
                         std::min(bytes.size(), kMaxErrorTextSize - error_text_.size()));
    }
    return entries[STDIN_FILENO].revents != 0;
  }

  // Closes the pipe at its end.
  Bytes read_pipe(std::size_t index) {
    const ssize_t size = ::read(pipes_[index].get(), buffer_.data(), buffer_.size());
    if (size < 0 && errno != EAGAIN && errno != EINTR) io::throw_errno("read from", program_);
    if (size == 0) pipes_[index] = {};
    return Bytes(buffer_).first(std::max<ssize_t>(size, 0));
  }

  // Returns the status of waitpid().
  int wait_for_exit() {
    int status = -1;
    while (::waitpid(process_id_, &status, 0) < 0 && errno == EINTR) {
    }
    process_id_ = 0;
    return status;
  }

  const std::filesystem::path program_;
  std::string argument_;
  const ByteSink write_bytes_;
  pid_t process_id_ = 0;
  // By the program's descriptor.
  std::array<FileDescriptor, 3> pipes_;
  std::vector<std::byte> buffer_;
  std::string error_text_;
};

}  // namespace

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
