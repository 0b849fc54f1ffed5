#pragma once

#include <functional>
#include <stop_token>
#include <thread>

#include "util/error.h"
#include "util/file_descriptor.h"

namespace pipesort::cli {

// Turns SIGINT, SIGTERM and SIGHUP into a stop request. If a second signal arrives, or the handler still exists 15 s
// later, the process exits with the result of `on_forced_exit`, which runs on the handler's thread. Construct it before
// any other thread, which then inherit the signal mask.
class InterruptHandler {
 public:
  explicit InterruptHandler(std::function<ErrorCode()> on_forced_exit);
  ~InterruptHandler();

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void watch_signals();

  const std::function<ErrorCode()> on_forced_exit_;
  std::stop_source stop_source_;
  FileDescriptor signals_;
  FileDescriptor shutdown_event_;
  std::jthread thread_;
};

}  // namespace pipesort::cli
