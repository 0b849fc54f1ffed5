#pragma once

#include <functional>
#include <limits>
#include <optional>
#include <stop_token>

#include "catalog/etcd_gateway.h"

namespace pipesort::catalog {

struct DatabaseSize {
  std::int64_t used_bytes = 0;
  // The last quota that could be read from the member, if any.
  std::optional<std::int64_t> quota_bytes;

  std::int64_t get_free_bytes() const {
    return quota_bytes.value_or(std::numeric_limits<std::int64_t>::max()) - used_bytes;
  }
};

// Every few seconds until `stop` is requested, calls `on_size` for the member that is closest to its quota, among those
// that answer. One member that reaches its quota makes the whole etcd cluster refuse writes.
void watch_database_size(const EtcdOptions& options, const std::function<void(DatabaseSize)>& on_size,
                         const std::stop_token& stop);

}  // namespace pipesort::catalog
