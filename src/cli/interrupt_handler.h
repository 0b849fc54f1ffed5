#pragma once

#include <stop_token>
#include <thread>

#include "util/file_descriptor.h"

namespace pipesort::cli {

// Turns SIGINT and SIGTERM into a stop request. If a second signal arrives, or the handler still exists 15 s later, the
// process exits with ErrorCode::kCancelled. Construct it before any other thread, which then inherit the signal mask.
class InterruptHandler {
 public:
  InterruptHandler();
  ~InterruptHandler();

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void watch_signals();

  std::stop_source stop_source_;
  FileDescriptor signals_;
  FileDescriptor shutdown_event_;
  std::jthread thread_;
};

}  // namespace pipesort::cli
