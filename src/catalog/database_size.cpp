#include "catalog/database_size.h"

#include <deque>

#include "catalog/etcd_client.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::catalog {

void watch_database_size(const EtcdOptions& options, const std::function<void(DatabaseSize)>& on_size,
                         const std::stop_token& stop) {
  constexpr Seconds kInterval{5};
  constexpr Seconds kRequestTimeout{1};
  std::deque<EtcdClient> members;
  for (const net::Address& endpoint : options.endpoints) {
    members.emplace_back(EtcdOptions{{endpoint}, options.credentials}, kRequestTimeout);
  }
  std::vector<std::optional<std::int64_t>> quotas(members.size());
  do {
    std::vector<DatabaseSize> sizes;
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (stop.stop_requested()) return;
      try {
        sizes.push_back({members[index].get_database_size(), quotas[index]});
        // If get_quota() throws, the size is reported with the previous quota.
        sizes.back().quota_bytes = quotas[index] = members[index].get_quota();
      } catch (const Error& error) {
        spdlog::debug("catalog_size_unknown error={}", quote_log_value(error.what()));
      }
    }
    if (!sizes.empty()) on_size(std::ranges::min(sizes, {}, &DatabaseSize::get_free_bytes));
  } while (sleep_unless_stopped(kInterval, stop));
}

}  // namespace pipesort::catalog
