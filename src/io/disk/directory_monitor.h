#pragma once

#include "io/disk/call_queue.h"
#include "io/disk/device.h"
#include "io/paths.h"

namespace pipesort::io {

struct DirectoryState {
  SpaceBytes space;
  // Of the file to which the path of the disk marker leads, or zeros.
  FileStatus marker;
};

// Reads the state of a disk directory for callers that must not wait for a hung file system, such as heartbeats.
// Thread-safe.
class DirectoryMonitor {
 public:
  DirectoryMonitor(std::filesystem::path directory, std::shared_ptr<Device> device)
      : directory_(std::move(directory)), device_(std::move(device)) {}

  // Returns the current state, or the previous one if a query has been running for a second.
  DirectoryState query_state() const;
  // Like query_state().space.available, but reuses a recent result that is far from zero.
  std::uint64_t estimate_available_bytes() const;
  // Runs a query on the calling thread. Blocks.
  void refresh_state() const;

  // Only for queries, so that they never wait behind calls that need the device.
  CallQueue& get_calls() const { return *calls_; }

 private:
  struct Result {
    Mutex mutex;
    DirectoryState state GUARDED_BY(mutex);
    Clock::time_point query_time GUARDED_BY(mutex);
  };

  std::function<void()> make_query() const;

  const std::filesystem::path directory_;
  const std::shared_ptr<Device> device_;
  const std::shared_ptr<CallQueue> calls_ = std::make_shared<CallQueue>(1);
  const std::shared_ptr<Result> result_ = std::make_shared<Result>();
};

}  // namespace pipesort::io
