#include "net/rpc/link_calibration.h"

#include "net/rpc/rpc_dispatcher.h"
#include "util/blocking_queue.h"
#include "util/clock.h"
#include "util/memory_arena.h"

namespace pipesort::net {
namespace {

constexpr std::size_t kPayloadSize = 256 * kKiB;
constexpr std::size_t kConcurrentCallCount = 8;

}  // namespace

double measure_link_rate(Transport& transport, const std::string& address, std::chrono::milliseconds duration,
                         const std::stop_token& stop) {
  const auto payload =
      std::make_shared<const Buffer>(std::make_shared<MemoryArena>(kPayloadSize)->allocate(kPayloadSize));
  BlockingQueue<std::exception_ptr> results;
  RpcClient client(transport);
  const auto start_call = [&] {
    client.start_call(
        {.address = address, .method_id = kDiscardMethodId, .payload = payload},
        [&results](std::exception_ptr error, RpcResponse /*response*/) { results.push(std::move(error)); });
  };
  const auto complete_calls = [&](Seconds minimum_duration) {
    const Stopwatch stopwatch;
    std::size_t byte_count = 0;
    do {
      if (const std::exception_ptr error = results.pop(stop).value()) std::rethrow_exception(error);
      byte_count += kPayloadSize;
      start_call();
    } while (stopwatch.get_seconds() < minimum_duration.count());
    return byte_count / stopwatch.get_seconds();
  };

  for (std::size_t index = 0; index < kConcurrentCallCount; ++index) start_call();
  // The first part covers the handshake and TCP's slow start, and fills the queues on the path.
  complete_calls(duration / 4);
  return complete_calls(duration * 3 / 4);
}

}  // namespace pipesort::net
