#include "catalog/compaction.h"

#include "catalog/etcd_client.h"
#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/logging.h"

namespace pipesort::catalog {

void run_compaction(const EtcdOptions& options, Seconds interval, const std::stop_token& stop) {
  constexpr Seconds kRequestTimeout{2};
  EtcdClient client(options, kRequestTimeout);
  std::int64_t previous_revision = 0;
  std::int64_t compacted_revision = 0;
  while (sleep_unless_stopped(interval, stop)) {
    try {
      const std::int64_t revision = std::exchange(previous_revision, client.get_revision());
      if (revision == compacted_revision) continue;
      compacted_revision = revision;
      client.compact(revision);
      spdlog::debug("catalog_compacted revision={}", revision);
    } catch (const Error& error) {
      spdlog::warn("catalog_compaction_failed error={}", quote_log_value(error.what()));
    }
  }
}

}  // namespace pipesort::catalog
