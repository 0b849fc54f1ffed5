#pragma once

#include "util/concurrency/thread_pool.h"
#include "worker/round/round.h"
#include "worker/round_service.h"

namespace pipesort::worker {

// Rebuilds pieces of input for the other members of a round, while it exists.
class RebuildServer {
 public:
  // `round` must have a rebuilder, and outlive the server.
  explicit RebuildServer(const Round& round);

 private:
  ThreadPool threads_;
  const RoundService::Endpoint endpoint_;
};

}  // namespace pipesort::worker
