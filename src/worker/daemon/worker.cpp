#include "worker/daemon/worker.h"

#include <sys/mman.h>
#include <unistd.h>

#include <link.h>
#include <malloc.h>

#include <thread>

#include "io/memory_limit.h"
#include "plan/pipeline_settings.h"
#include "util/concurrency/thread_limit.h"
#include "util/concurrency/wait.h"
#include "util/descriptor_limit.h"
#include "util/logging.h"
#include "worker/round/round_task.h"
#include "worker/tasks/dataset_task.h"
#include "worker/worker_node.h"

namespace pipesort::worker {
namespace {

// Descriptors for files and for the connections of replication and clients.
constexpr std::uint64_t kBaseDescriptorCount = 256;
// Descriptors for the exchange with one other member.
constexpr std::uint64_t kDescriptorsPerMember = 2;
// A worker does not know the cluster's size at its start. One that cannot join even a small sort would fail them all.
constexpr std::uint64_t kMinMemberCount = 128;
// A worker that has lacked a thread starts again once it can have this many.
constexpr std::size_t kRestartThreadCount = 16;
constexpr Seconds kThreadProbeInterval{1};

std::unique_ptr<Task> create_task(HolderTable& holders, WorkerContext context, pb::TaskSpec spec) {
  if (context.reserve_bytes == 0) context.bucket_store_bytes = holders.sum_memory_bytes(spec);
  if (spec.has_holder()) return holders.create_task(context, spec);
  if (spec.has_dataset()) return create_dataset_task(context, std::move(*spec.mutable_dataset()));
  if (!spec.has_round()) throw InvalidInputError("the task is of a kind that this version does not support");
  raise_descriptor_limit(kBaseDescriptorCount + kDescriptorsPerMember * spec.round().members_size());
  return create_round_task(context, std::move(*spec.mutable_round()), holders);
}

void check_memory_limit(const WorkerConfig& config) {
  const std::uint64_t usable_bytes = io::get_usable_memory_bytes();
  // The kernel rounds a cgroup's limit down to whole pages.
  if (usable_bytes >= round_down(config.memory_bytes, sysconf(_SC_PAGESIZE))) return;
  throw RefusedError("the worker needs memory={} bytes, but its cgroup or machine allows only {} bytes",
                     config.memory_bytes, usable_bytes);
}

// Much code runs only at the start, but would count as resident for good. The kernel maps the rest again on its next
// use.
void release_code_pages() {
  const auto release_segments = [](dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
      auto* const address = reinterpret_cast<std::byte*>(object->dlpi_addr + segment.p_vaddr);
      const MutableBytes pages = get_whole_pages({address, segment.p_memsz}, sysconf(_SC_PAGESIZE));
      madvise(pages.data(), pages.size(), MADV_DONTNEED);
    }
    return 0;
  };
  dl_iterate_phdr(release_segments, nullptr);
}

void release_code_pages_periodically(const std::stop_token& stop) {
  constexpr Seconds kReleaseInterval{0.25};
  while (sleep_unless_stopped(kReleaseInterval, stop)) release_code_pages();
}

// Returns false if the node could not start a thread that it needs to obey its coordinator. Its destruction ends its
// tasks, which frees their threads, and the cluster recovers as from a restart of the process.
bool try_run_node(const WorkerConfig& config, const std::stop_token& stop) {
  try {
    HolderTable holders;
    WorkerNode node(config, std::bind_front(create_task, std::ref(holders)), stop);
    release_code_pages();
    node.run(stop);
    return true;
  } catch (const std::exception& error) {
    if (!is_thread_limit_error(error)) throw;
    spdlog::error("worker_waits_for_threads error={}", quote_log_value(describe_exception(error)));
    return false;
  }
}

}  // namespace

void run_worker(const std::filesystem::path& config_path, const std::stop_token& stop) {
  // Each further malloc arena keeps freed memory of its own, outside the budget. glibc ignores this setting once it has
  // more than eight, and load_worker_config() starts threads.
  mallopt(M_ARENA_MAX, 2);
  const WorkerConfig config = load_worker_config(config_path);
  configure_logging(config.name, config.log_level);
  raise_descriptor_limit(kBaseDescriptorCount + kDescriptorsPerMember * kMinMemberCount);
  check_memory_limit(config);
  // Otherwise one large control message raises these limits to its size, and that much freed memory stays resident.
  mallopt(M_MMAP_THRESHOLD, 4 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 2 * kMiB);
  // The smallest arena takes a part of the allowance for the program, so only the code in use may stay resident.
  std::jthread code_releaser;
  if (plan::get_arena_bytes(get_plannable_memory_bytes(config)) == plan::get_arena_bytes(plan::kMinWorkerMemoryBytes)) {
    code_releaser = std::jthread(release_code_pages_periodically);
  }
  serve_worker(config, stop);
}

void serve_worker(const WorkerConfig& config, const std::stop_token& stop) {
  try {
    while (!try_run_node(config, stop)) {
      do {
        sleep_for(kThreadProbeInterval, stop);
      } while (!can_start_threads(kRestartThreadCount));
    }
  } catch (const CancelledError&) {
    if (!stop.stop_requested()) throw;
  }
  spdlog::info("worker_stopped");
}

}  // namespace pipesort::worker
