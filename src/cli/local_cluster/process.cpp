#include "cli/local_cluster/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <thread>

#include "io/process_status.h"
#include "io/small_file.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

constexpr Seconds kExitPollInterval{0.01};
constexpr Seconds kKillTimeout{60};

// Field numbers of /proc/PID/stat, as in proc(5).
constexpr std::size_t kFlagsField = 9;
constexpr std::size_t kThreadCountField = 20;
constexpr std::size_t kPendingSignalsField = 31;
// PF_EXITING and PF_SIGNALED.
constexpr std::uint64_t kExitingFlags = 0x4 | 0x400;

void send_signal(const std::vector<ProcessId>& processes, int signal) {
  for (const ProcessId process : processes) {
    if (get_process_state(process) != ProcessState::kExited && ::kill(process.pid, signal) != 0 && errno != ESRCH) {
      throw Error(ErrorCode::kFailed, "cannot signal pid={}: {}", process.pid, describe_errno());
    }
  }
}

// Removes the processes that exit within `timeout`.
void remove_exited(std::vector<ProcessId>& processes, Seconds timeout) {
  for (const Stopwatch stopwatch;; std::this_thread::sleep_for(kExitPollInterval)) {
    std::erase_if(processes, [](ProcessId process) { return get_process_state(process) == ProcessState::kExited; });
    if (processes.empty() || stopwatch.get_seconds() >= timeout.count()) return;
  }
}

}  // namespace

ProcessState get_process_state(ProcessId process) {
  const std::vector<std::string> fields = io::read_stat_fields(process.pid);
  if (fields.empty() || std::stoull(fields.at(io::kStartTicksField)) != process.start_ticks)
    return ProcessState::kExited;
  const std::string& state = fields.at(io::kStateField);
  if ((state == "Z" || state == "X") && std::stoi(fields.at(kThreadCountField)) <= 1) return ProcessState::kExited;
  const bool is_killed = (std::stoull(fields.at(kPendingSignalsField)) >> (SIGKILL - 1) & 1) != 0;
  if (is_killed || (std::stoull(fields.at(kFlagsField)) & kExitingFlags) != 0) return ProcessState::kExiting;
  return state == "T" ? ProcessState::kPaused : ProcessState::kRunning;
}

int choose_nice_increment(std::size_t process_count, std::size_t cpu_count) {
  constexpr double kNormalProcessesPerCpu = 4;
  constexpr double kWeightRatioPerNiceLevel = 1.25;
  const double excess = static_cast<double>(process_count) / (kNormalProcessesPerCpu * static_cast<double>(cpu_count));
  return static_cast<int>(std::log(std::max(excess, 1.0)) / std::log(kWeightRatioPerNiceLevel));
}

ProcessId spawn_process(const std::vector<std::string>& command, const std::filesystem::path& working_directory,
                        const std::filesystem::path& log_path, int nice_increment) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   io::kPublicFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, working_directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  const short detach_flag = nice_increment > 0 ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID;
  posix_spawnattr_setflags(&attributes,
                           static_cast<short>(detach_flag | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF));

  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  pid_t pid = 0;
  const int error_number =
      ::posix_spawnp(&pid, command.front().c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    throw Error(ErrorCode::kFailed, "cannot start {}: {}", command.front(), describe_errno(error_number));
  }
  // The nice value belongs to each thread, and the group includes those that have already started.
  if (nice_increment > 0) ::setpriority(PRIO_PGRP, pid, ::getpriority(PRIO_PROCESS, 0) + nice_increment);
  // The child has not been reaped, so its entry exists even if it has already exited.
  return {.pid = pid, .start_ticks = std::stoull(io::read_stat_fields(pid).at(io::kStartTicksField))};
}

void terminate_processes(std::vector<ProcessId> processes, Seconds grace_period) {
  send_signal(processes, SIGTERM);
  send_signal(processes, SIGCONT);
  remove_exited(processes, grace_period);
  send_signal(processes, SIGKILL);
  remove_exited(processes, kKillTimeout);
  if (!processes.empty()) {
    throw Error(ErrorCode::kFailed, "pid={} still exists {} s after SIGKILL", processes.front().pid,
                kKillTimeout.count());
  }
}

int reap_exit_code(ProcessId process) {
  int status = 0;
  return ::waitpid(process.pid, &status, WNOHANG) == process.pid && WIFEXITED(status) ? WEXITSTATUS(status) : 0;
}

}  // namespace pipesort::cli
