#include "cli/local_cluster/process.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "io/small_file.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

TEST(ProcessTest, ProcessThatReusesAPidIsNotSignalled) {
  const TemporaryDirectory directory;
  const ProcessId process = spawn_process({"sleep", "60"}, directory.get_path(), directory.get_path() / "log");
  const ProcessId predecessor{.pid = process.pid, .start_ticks = process.start_ticks - 1};
  EXPECT_EQ(get_process_state(predecessor), ProcessState::kExited);
  terminate_processes({predecessor}, Seconds(0));
  EXPECT_EQ(get_process_state(process), ProcessState::kRunning);
  terminate_processes({process}, Seconds(10));
  EXPECT_EQ(get_process_state(process), ProcessState::kExited);
}

TEST(ProcessTest, ProcessThatIgnoresSigtermIsKilled) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_path = directory.get_path() / "log";
  const ProcessId process =
      spawn_process({"sh", "-c", "trap '' TERM; echo ready; exec sleep 60"}, directory.get_path(), log_path);
  while (io::read_small_file(log_path).empty() && get_process_state(process) == ProcessState::kRunning)
    std::this_thread::yield();
  EXPECT_EQ(io::read_small_file(log_path), "ready\n");
  terminate_processes({process}, Seconds(0.05));
  EXPECT_EQ(get_process_state(process), ProcessState::kExited);
}

TEST(ProcessTest, OnlyManyProcessesPerCpuGetALowerPriority) {
  EXPECT_EQ(choose_nice_increment(/*process_count=*/8, /*cpu_count=*/2), 0);
  const int nice_increment = choose_nice_increment(/*process_count=*/1000, /*cpu_count=*/16);
  EXPECT_EQ(nice_increment, 12);
  const TemporaryDirectory directory;
  const ProcessId process =
      spawn_process({"sleep", "60"}, directory.get_path(), directory.get_path() / "log", nice_increment);
  EXPECT_EQ(getpriority(PRIO_PROCESS, process.pid),
            std::min(getpriority(PRIO_PROCESS, 0) + nice_increment, PRIO_MAX - 1));
  EXPECT_EQ(getpgid(process.pid), process.pid);
  terminate_processes({process}, Seconds(10));
}

TEST(ProcessTest, MissingProgramIsAnError) {
  const TemporaryDirectory directory;
  EXPECT_THROW(
      spawn_process({(directory.get_path() / "absent").string()}, directory.get_path(), directory.get_path() / "log"),
      Error);
}

}  // namespace
}  // namespace pipesort::cli
