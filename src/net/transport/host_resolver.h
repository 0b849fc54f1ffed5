#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "util/concurrency/thread_pool.h"

namespace pipesort::net {

// Numeric IP addresses, in order of preference.
using HostAddresses = std::vector<std::string>;

// One lookup of a host name, which may still be running. Copyable and thread-safe.
class HostLookup {
 public:
  // A lookup that takes longer than this yields the previous addresses of the host, if there are any.
  static constexpr std::chrono::milliseconds kStaleAddressDelay{250};

  // Returns whether wait_for_addresses() would return at once.
  bool is_ready() const;

  // Returns at least one address. Throws UnavailableError if the lookup has failed and no earlier one has succeeded.
  HostAddresses wait_for_addresses() const;

 private:
  friend class HostResolver;

  struct Result {
    // Empty after a failure.
    HostAddresses addresses;
    std::string failure;
  };

  bool is_finished() const { return result_.wait_for(Seconds(0)) == std::future_status::ready; }

  std::shared_future<Result> result_;
  HostAddresses previous_addresses_;
  Clock::time_point start_time_;
};

// Looks up host names concurrently, and remembers their addresses. A silent name server then delays only the first
// connection to a host, and the loss of all name servers does not affect known hosts. Thread-safe.
class HostResolver {
 public:
  // Blocks. Returns at least one address, or throws UnavailableError.
  using LookupFunction = std::function<HostAddresses(const std::string& host)>;

  // A host is looked up again if its last lookup has failed, or started more than `max_age` ago.
  HostResolver(LookupFunction look_up_host, Seconds max_age)
      : look_up_host_(std::move(look_up_host)), max_age_(max_age) {}

  // Does not block. A numeric address needs no lookup and no thread.
  HostLookup start_lookup(const std::string& host);

  // Does not wait for a pending lookup.
  void join_exited_threads() { threads_.join_exited_threads(); }

 private:
  // The system's resolver blocks, so each pending lookup needs a thread.
  static constexpr std::size_t kMaxThreadCount = 512;

  const LookupFunction look_up_host_;
  const Seconds max_age_;
  Mutex mutex_;
  std::map<std::string, HostLookup> lookups_ GUARDED_BY(mutex_);
  ThreadPool threads_{kMaxThreadCount};
};

// Returns the resolver of this process, which calls getaddrinfo().
HostResolver& get_system_resolver();

// Calls `send`, which returns an httplib::Result, with `client` set to each address of `host` until one accepts the
// connection. Throws UnavailableError if `host` has no address.
template <typename HttpClient, typename Send>
auto send_to_resolved_host(HttpClient& client, const std::string& host, const Send& send) {
  if (client.is_socket_open()) return send();
  const HostAddresses addresses = get_system_resolver().start_lookup(host).wait_for_addresses();
  for (auto address = addresses.begin();;) {
    client.set_hostname_addr_map({{host, *address}});
    auto result = send();
    using HttpError = decltype(result.error());
    const bool is_unreachable =
        result.error() == HttpError::Connection || result.error() == HttpError::ConnectionTimeout;
    if (!is_unreachable || ++address == addresses.end()) return result;
  }
}

}  // namespace pipesort::net
