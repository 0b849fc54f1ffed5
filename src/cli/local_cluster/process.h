#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "util/clock.h"

// Detached processes that outlive the command that started them.
namespace pipesort::cli {

// Identifies a process within one boot, even after its pid has been reused.
struct ProcessId {
  pid_t pid = 0;
  // Clock ticks from boot to the start of the process.
  std::uint64_t start_ticks = 0;
};

enum class ProcessState : std::uint8_t {
  kRunning,
  // Stopped by a signal.
  kPaused,
  // Killed or partly exited. It may still hold its ports and locks.
  kExiting,
  kExited,
};

ProcessState get_process_state(ProcessId process);

// Returns the nice increment at which `process_count` busy processes together get the CPU share of a few normal ones on
// each of `cpu_count` CPUs. Zero if they are no more than that.
int choose_nice_increment(std::size_t process_count, std::size_t cpu_count);

// Starts `command` in a session of its own, with its output appended to `log_path`. With a positive `nice_increment` it
// gets only a process group of its own, because the kernel may give each session an equal CPU share, whatever its nice
// values. A program name without a slash is looked up in PATH. Throws Error.
ProcessId spawn_process(const std::vector<std::string>& command, const std::filesystem::path& working_directory,
                        const std::filesystem::path& log_path, int nice_increment = 0);

// Sends SIGTERM, and SIGKILL after `grace_period`, and returns when all have exited. Throws Error if one survives.
void terminate_processes(std::vector<ProcessId> processes, Seconds grace_period);

// Returns the exit status of a child that has exited, or 0 if it has none.
int reap_exit_code(ProcessId process);

}  // namespace pipesort::cli
