#pragma once

#include <functional>
#include <map>
#include <string>

#include "storage/parity/sources.h"

namespace pipesort::storage {

// Encodes the data of `group`, which is one of `sources`, and compares the result with its parity files. Returns a
// description of the first difference by parity file ID. The data is taken to be right, because it has passed the
// checksums that its producer computed.
//
// Takes about `memory_bytes` from `arena`, and calls `on_progress` with the size of each read. Throws UnavailableError
// or BadReplicaError if a file of the group is unreadable, and CancelledError.
std::map<std::uint64_t, std::string> scrub_parity_group(ParitySources& sources, const pb::ParityGroup& group,
                                                        const std::shared_ptr<MemoryArena>& arena,
                                                        std::size_t memory_bytes,
                                                        const std::function<void(std::size_t)>& on_progress,
                                                        const std::stop_token& stop);

}  // namespace pipesort::storage
