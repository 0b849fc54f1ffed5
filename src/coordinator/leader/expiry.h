#pragma once

#include <string>

#include "proto/api.pb.h"

namespace pipesort::coordinator {

// Returns the `datasets` whose name starts with `prefix` and that were created by `max_created_unix_ms`, newest first.
// Of those with the prefix, it spares the `keep_count` newest, and the `keep_count` last in natural name order. The two
// differ after a backfill of older dates, and for names that do not ascend.
pb::DatasetList select_expired_datasets(const pb::DatasetList& datasets, const std::string& prefix,
                                        double max_created_unix_ms, std::uint32_t keep_count);

}  // namespace pipesort::coordinator
