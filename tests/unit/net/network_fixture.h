#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "net/rpc/rpc_dispatcher.h"
#include "net/transport/transport_core.h"
#include "temporary_directory.h"
#include "util/clock.h"
#include "util/concurrency/memory_arena.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::net {

// Returns false if `predicate` does not hold within 30 seconds.
template <typename Predicate>
bool poll_until(Predicate predicate) {
  for (const Stopwatch stopwatch; !predicate(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    if (stopwatch.get_seconds() > 30) return false;
  }
  return true;
}

inline std::string convert_to_string(const Buffer& buffer) {
  return {reinterpret_cast<const char*>(buffer.data()), buffer.size()};
}

inline std::string get_address(const Transport& transport) { return format_address(transport.get_listen_address()); }

class NetworkTest : public testing::Test {
 protected:
  // Creates the logger before any thread does: ThreadSanitizer cannot see the initialization guard in libspdlog.
  NetworkTest() { spdlog::set_level(spdlog::level::err); }

  // Listens on a free loopback port, and has the fixture's credentials unless `options` has others. Its connections
  // are sharded at any load.
  std::unique_ptr<Transport> create_transport(TransportOptions options = {}) const {
    if (options.credentials.token.empty()) options.credentials = credentials;
    if (!options.listen_address) options.listen_address = Address{.host = "127.0.0.1"};
    options.max_shard_load = 0;
    auto transport = std::make_unique<Transport>(std::move(options));
    TransportCore& core = transport->get_core();
    core.loop.run_and_wait([&] { core.get_service<RpcDispatcher>(); });
    return transport;
  }

  Buffer create_random_buffer(std::size_t size, std::uint64_t seed) const {
    Buffer buffer = arena->allocate(size);
    for (std::size_t index = 0; index < size; ++index) {
      buffer.data()[index] = static_cast<std::byte>(mix_bits((seed << 32) + index / 8 + 1) >> index % 8 * 8);
    }
    return buffer;
  }

  TemporaryDirectory directory;
  const Credentials credentials = create_credentials(directory.get_path() / "credentials");
  const std::shared_ptr<MemoryArena> arena = std::make_shared<MemoryArena>(256 * kMiB);
};

}  // namespace pipesort::net
