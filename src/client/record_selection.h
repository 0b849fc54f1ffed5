#pragma once

#include "client/download.h"
#include "client/key_search.h"

namespace pipesort::client {

// Returns the records that `options` selects, as nonempty and disjoint ranges in the dataset's order. Throws
// InvalidInputError, without any key in the message, and the errors of KeySearch::find_records().
std::vector<FoundRecords> select_records(const pb::Manifest& manifest, const DownloadOptions& options,
                                         const KeySearch::RecordFetcher& fetch_records, const std::stop_token& stop);

}  // namespace pipesort::client
