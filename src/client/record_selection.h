#pragma once

#include <deque>

#include "client/download.h"
#include "client/key_search.h"

namespace pipesort::client {

// One for each dataset.
using KeySearches = std::deque<KeySearch>;

// Calls `search` with the current placement, and may call it again after an UnavailableError. `search` then resumes,
// and it advances `position`.
using SearchRunner =
    std::function<void(const std::function<void(KeySearches&)>& search, const std::uint64_t& position)>;

// Returns for each dataset the records that `options` selects, as nonempty and disjoint ranges in its order. All have
// the key and schema of `header`. Throws InvalidInputError, without any key in the message, and the errors of
// KeySearch::find_records().
std::vector<std::vector<FoundRecords>> select_records(const pb::DatasetHeader& header,
                                                      std::span<const int> partition_counts,
                                                      const DownloadOptions& options, const SearchRunner& run_search,
                                                      const std::stop_token& stop);

}  // namespace pipesort::client
