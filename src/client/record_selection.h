#pragma once

#include "client/download.h"
#include "client/key_search.h"

namespace pipesort::client {

// Calls `search` with the current placement, and may call it again after an UnavailableError. `search` then resumes,
// and it advances `position`.
using SearchRunner = std::function<void(const std::function<void(KeySearch&)>& search, const std::uint64_t& position)>;

// Returns the records that `options` selects, as nonempty and disjoint ranges in the dataset's order. `header` replaces
// that of `manifest`. Throws InvalidInputError, without any key in the message, and the errors of
// KeySearch::find_records().
std::vector<FoundRecords> select_records(const pb::Manifest& manifest, const pb::DatasetHeader& header,
                                         const DownloadOptions& options, const SearchRunner& run_search,
                                         const std::stop_token& stop);

}  // namespace pipesort::client
