#pragma once

#include <functional>
#include <stop_token>

#include "catalog/etcd_gateway.h"

namespace pipesort::catalog {

// Every few seconds until `stop` is requested, calls `on_size` with the bytes of the largest database among the members
// that answer. One member that reaches its quota makes the whole etcd cluster refuse writes.
void watch_database_size(const EtcdOptions& options, const std::function<void(std::int64_t)>& on_size,
                         const std::stop_token& stop);

}  // namespace pipesort::catalog
