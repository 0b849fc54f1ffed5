#pragma once

#include <stop_token>

#include "catalog/etcd_gateway.h"

namespace pipesort::catalog {

// Every `interval` until `stop` is requested, discards the history of the whole etcd cluster that is older than one
// interval. Without compaction, etcd keeps every overwritten value and reaches its space quota. Logs errors.
void run_compaction(const EtcdOptions& options, Seconds interval, const std::stop_token& stop);

}  // namespace pipesort::catalog
