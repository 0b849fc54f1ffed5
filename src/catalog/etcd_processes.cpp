#include "catalog/etcd_processes.h"

#include "catalog/etcd_client.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::catalog {

void watch_etcd_processes(const EtcdOptions& options, const std::function<void(const EtcdProcesses&)>& on_processes,
                          const std::stop_token& stop) {
  constexpr Seconds kInterval{5};
  constexpr Seconds kRequestTimeout{1};
  do {
    EtcdProcesses processes;
    for (const net::Address& endpoint : options.endpoints) {
      if (stop.stop_requested()) return;
      try {
        EtcdClient member(EtcdOptions{{endpoint}, options.credentials}, kRequestTimeout);
        processes.member_count = std::max(processes.member_count, member.get_member_count());
        processes.identities.insert(member.get_process_identity());
      } catch (const Error& error) {
        spdlog::debug("etcd_process_unknown error={}", quote_log_value(error.what()));
      }
    }
    on_processes(processes);
  } while (sleep_unless_stopped(kInterval, stop));
}

}  // namespace pipesort::catalog
