#pragma once

#include "worker/round/round.h"

namespace pipesort::worker {

// Sends the requests of one disk at the same time, and passes each response to the round's machine. If an owner cannot
// be reached, it is unknown whether it gave a chunk away, so this waits until the round is truncated.
// Throws CancelledError, and the error of an owner's handler.
void steal_chunks(Round& round, std::size_t disk_index, std::vector<OwnerRequest> requests,
                  const std::stop_token& stop);

}  // namespace pipesort::worker
