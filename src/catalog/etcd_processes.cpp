#include "catalog/etcd_processes.h"

#include <utility>

#include "catalog/etcd_client.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::catalog {

void watch_etcd_processes(const EtcdOptions& options, const std::function<void(const EtcdProcesses&)>& on_processes,
                          const std::stop_token& stop) {
  constexpr Seconds kInterval{5};
  constexpr Seconds kRequestTimeout{1};
  std::set<std::string> previous_identities;
  do {
    EtcdProcesses processes;
    for (const net::Address& endpoint : options.endpoints) {
      if (stop.stop_requested()) return;
      try {
        EtcdClient member(EtcdOptions{{endpoint}, options.credentials}, kRequestTimeout);
        processes.member_count = std::max(processes.member_count, member.get_member_count());
        const std::string epoch = member.get(kCatalogEpochKey).value_or(EtcdEntry{}).value;
        processes.identities.insert(member.get_process_identity() + " " + epoch);
      } catch (const Error& error) {
        spdlog::debug("etcd_process_unknown error={}", quote_log_value(error.what()));
      }
    }
    on_processes(processes);
    if (std::exchange(previous_identities, processes.identities) != processes.identities) {
      spdlog::info("etcd_processes_changed answering_count={} member_count={}", processes.identities.size(),
                   processes.member_count);
    }
  } while (sleep_unless_stopped(kInterval, stop));
}

}  // namespace pipesort::catalog
