#include "net/transport/transfer_pool.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "util/numeric.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kMinCpuCount = 4;
// Enough for 10 Gb/s each way with TLS.
constexpr std::size_t kMaxThreadCount = 3;
constexpr std::chrono::milliseconds kLoadSamplePeriod{50};
// A smaller transfer takes less time than waking a thread.
constexpr std::size_t kMinSubmittedSize = 32 * kKiB;

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec)).count();
}

}  // namespace

TransferPool::TransferPool(EventLoop& loop, std::size_t cpu_count, double activation_load)
    : loop_(loop),
      thread_count_(cpu_count < kMinCpuCount ? 0 : std::min(cpu_count / 2, kMaxThreadCount)),
      activation_load_(activation_load) {}

bool TransferPool::should_submit(const void* connection, std::size_t size) {
  if (thread_count_ == 0 || size < kMinSubmittedSize) return false;
  // A connection runs one transfer at a time, so it gains nothing while it is the only busy one.
  const bool is_alone = std::exchange(previous_connection_, connection) == connection && running_count_ == 0;
  return measure_load() >= activation_load_ && !is_alone;
}

std::future<TransferResult> TransferPool::submit(std::function<TransferResult()> transfer,
                                                 std::function<void()> on_finished) {
  if (!threads_) threads_.emplace(thread_count_);
  std::packaged_task<TransferResult()> task(std::move(transfer));
  std::future<TransferResult> result = task.get_future();
  ++running_count_;
  asio::post(*threads_, [this, task = std::move(task), on_finished = std::move(on_finished)]() mutable {
    const double start_seconds = get_thread_cpu_seconds();
    task();
    transfer_cpu_seconds_ += get_thread_cpu_seconds() - start_seconds;
    loop_.post([this, on_finished = std::move(on_finished)] {
      --running_count_;
      on_finished();
    });
  });
  return result;
}

// CPU time, unlike elapsed time, stays low on a machine that has no CPU to spare.
double TransferPool::measure_load() {
  const Clock::time_point now = Clock::now();
  if (now - sample_time_ >= kLoadSamplePeriod) {
    const double cpu_seconds = get_thread_cpu_seconds() + transfer_cpu_seconds_;
    load_ = (cpu_seconds - sample_cpu_seconds_) / Seconds(now - sample_time_).count();
    sample_cpu_seconds_ = cpu_seconds;
    sample_time_ = now;
  }
  return load_;
}

}  // namespace pipesort::net
