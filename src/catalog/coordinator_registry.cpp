#include "catalog/coordinator_registry.h"

#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/logging.h"

namespace pipesort::catalog {
namespace {

constexpr std::chrono::seconds kLeaseTtl{15};
constexpr Seconds kRefreshInterval{2};
// Short, because the destructor waits for a request.
constexpr Seconds kRequestTimeout{1};

}  // namespace

CoordinatorRegistry::CoordinatorRegistry(const CatalogOptions& options, std::string address)
    : key_prefix_(options.prefix + "coordinators/"),
      address_(std::move(address)),
      client_(options.etcd, kRequestTimeout),
      addresses_{address_},
      refresh_thread_([this](const std::stop_token& stop) {
        do {
          refresh_addresses();
        } while (sleep_unless_stopped(kRefreshInterval, stop));
      }) {}

std::set<std::string> CoordinatorRegistry::list_addresses() const {
  const MutexLock lock(mutex_);
  return addresses_;
}

void CoordinatorRegistry::refresh_addresses() {
  try {
    if (lease_id_ == 0 || !client_.renew_lease(lease_id_)) {
      const std::int64_t lease_id = client_.create_lease(kLeaseTtl);
      client_.create(key_prefix_ + std::to_string(lease_id), address_, lease_id);
      lease_id_ = lease_id;
    }
    std::set<std::string> addresses{address_};
    client_.scan(key_prefix_, [&](EtcdEntry entry) { addresses.insert(std::move(entry.value)); });
    const MutexLock lock(mutex_);
    addresses_ = std::move(addresses);
  } catch (const Error& error) {
    // The election reports the same failure as a warning.
    spdlog::debug("coordinator_registry_failed error={}", quote_log_value(error.what()));
  }
}

}  // namespace pipesort::catalog
