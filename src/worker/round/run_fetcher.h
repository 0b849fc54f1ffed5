#pragma once

#include "sort/merge/run_source.h"
#include "util/blocking_queue.h"
#include "util/buffer_pool.h"
#include "util/thread_group.h"
#include "worker/round/round.h"

namespace pipesort::worker {

// A deferred run cannot be read, so the range has to be redone. This member is not at fault.
using DeferredRunLostError = CodedError<ErrorCode::kUnavailable, struct DeferredRunLostErrorTag>;

// The receiving half of a deferred exchange: streams runs from their senders' disks, one piece ahead of the merge.
class RunFetcher {
 public:
  // Waits for the memory of two pieces for each run, and starts to fetch. `round` must outlive the fetcher. Throws
  // DeferredRunLostError if there are runs, but this member has missed the grant and so has no memory for them.
  RunFetcher(const Round& round, std::span<const pb::AnnounceRunsRequest> announcements, const std::stop_token& stop);
  ~RunFetcher();

  // The sources throw DeferredRunLostError and CancelledError.
  std::vector<sort::RunSource*> list_sources() const;

 private:
  class FetchedRun;

  void fail(std::string failure);

  const Round& round_;
  std::shared_ptr<BufferPool> pool_;
  std::vector<std::unique_ptr<FetchedRun>> runs_;
  // In the order in which the merge has freed the runs' buffers, which is about the order in which it needs them.
  BlockingQueue<std::function<void(const std::stop_token&)>> fetches_;
  std::once_flag failure_flag_;
  std::string failure_;
  ThreadGroup threads_;
};

}  // namespace pipesort::worker
