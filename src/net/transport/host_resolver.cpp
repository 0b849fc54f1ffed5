#include "net/transport/host_resolver.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <cstdlib>

#include "util/error.h"

namespace pipesort::net {
namespace {

// A machine that restarts under the same name may have a new address.
constexpr Seconds kMaxAddressAge{5};

HostAddresses look_up_with_system(const std::string& host) {
  asio::io_context context;
  std::error_code error;
  HostAddresses addresses;
  for (const auto& entry :
       asio::ip::tcp::resolver(context).resolve(host, "0", asio::ip::tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address().to_string());
  }
  if (addresses.empty()) throw UnavailableError("cannot resolve host {}: {}", host, error.message());
  return addresses;
}

}  // namespace

bool HostLookup::is_ready() const {
  return is_finished() || (!previous_addresses_.empty() && Clock::now() >= start_time_ + kStaleAddressDelay);
}

HostAddresses HostLookup::wait_for_addresses() const {
  if (!previous_addresses_.empty()) {
    result_.wait_until(start_time_ + kStaleAddressDelay);
    if (!is_finished() || result_.get().addresses.empty()) return previous_addresses_;
  }
  if (result_.get().addresses.empty()) throw UnavailableError("{}", result_.get().failure);
  return result_.get().addresses;
}

HostLookup HostResolver::start_lookup(const std::string& host) {
  const auto promise = std::make_shared<std::promise<HostLookup::Result>>();
  HostLookup lookup;
  lookup.result_ = promise->get_future().share();
  lookup.start_time_ = Clock::now();
  std::error_code error;
  asio::ip::make_address(host, error);
  if (!error) {
    promise->set_value({.addresses = {host}});
    return lookup;
  }

  const MutexLock lock(mutex_);
  if (const auto entry = lookups_.find(host); entry != lookups_.end()) {
    const HostLookup& last = entry->second;
    if (!last.is_finished()) return last;
    const HostAddresses& addresses = last.result_.get().addresses;
    if (!addresses.empty() && lookup.start_time_ - last.start_time_ < max_age_) return last;
    lookup.previous_addresses_ = addresses.empty() ? last.previous_addresses_ : addresses;
  }
  try {
    threads_.post([this, host, promise](const std::stop_token&) {
      try {
        promise->set_value({.addresses = look_up_host_(host)});
      } catch (const std::exception& failure) {
        promise->set_value({.failure = failure.what()});
      }
    });
  } catch (const std::system_error& failure) {
    promise->set_value({.failure = fmt::format("cannot start a thread to resolve host {}: {}", host, failure.what())});
  }
  return lookups_[host] = lookup;
}

HostResolver& get_system_resolver() {
  // Never destroyed, so that the exit does not wait for a silent name server.
  static auto* const resolver = [] {
    std::atexit([] { get_system_resolver().join_exited_threads(); });
    return new HostResolver(look_up_with_system, kMaxAddressAge);
  }();
  return *resolver;
}

}  // namespace pipesort::net
