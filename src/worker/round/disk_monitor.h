#pragma once

#include "worker/round/record_sender.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// Tells the round's sender the time and the rates of the disks, several times per second, until the round has a result.
// Throws CancelledError.
void monitor_disks(Round& round, RecordSender& sender, const std::stop_token& stop);

}  // namespace pipesort::worker
