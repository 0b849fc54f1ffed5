#pragma once

#define FUSE_USE_VERSION 35
#include <fuse_lowlevel.h>

#include <cstdint>
#include <map>

#include "util/concurrency/mutex.h"

namespace pipesort::client {

// The unanswered requests of a mount. The kernel lets no process die before its request has an answer, and that can
// take minutes while the cluster is unreachable. Thread-safe.
class PendingRequests {
 public:
  // Returns the argument for take_request().
  std::uint64_t add_request(fuse_req_t request);
  // Returns the request, which the caller must answer, or null if it has been answered.
  fuse_req_t take_request(std::uint64_t request_id);

  // Answers with EINTR where /proc shows that the process has been told to terminate. Other signals interrupt nothing,
  // because many programs take a failed stat() or opendir() for a missing file. Call it periodically.
  void interrupt_terminated_callers();

 private:
  Mutex mutex_;
  std::map<std::uint64_t, fuse_req_t> requests_ GUARDED_BY(mutex_);
  std::uint64_t last_request_id_ GUARDED_BY(mutex_) = 0;
};

}  // namespace pipesort::client
