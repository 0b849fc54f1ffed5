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
  do {
    std::vector<DatabaseSize> sizes;
    for (EtcdClient& member : members) {
      if (stop.stop_requested()) return;
      try {
        sizes.push_back({member.get_database_size(), member.get_quota()});
      } catch (const Error& error) {
        spdlog::debug("catalog_size_unknown error={}", quote_log_value(error.what()));
      }
    }
    if (!sizes.empty()) on_size(std::ranges::min(sizes, {}, &DatabaseSize::get_free_bytes));
  } while (sleep_unless_stopped(kInterval, stop));
}

}  // namespace pipesort::catalog
