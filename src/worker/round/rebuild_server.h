#pragma once

#include "util/thread_pool.h"
#include "worker/round/input_rebuilder.h"
#include "worker/round_service.h"

namespace pipesort::worker {

// Rebuilds pieces of input for the other members of a round, while it exists.
class RebuildServer {
 public:
  // `service` and `rebuilder` must outlive the server.
  RebuildServer(RoundService& service, std::uint64_t round_id, const InputRebuilder& rebuilder,
                std::size_t thread_count);

 private:
  ThreadPool threads_;
  const RoundService::Endpoint endpoint_;
};

}  // namespace pipesort::worker
