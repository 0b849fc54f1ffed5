#pragma once

#include <stop_token>

#include "proto/sort_round.pb.h"
#include "util/concurrency/wait.h"
#include "util/error.h"

namespace pipesort::worker {

// The threads of a member's sending half.
class RecordSender {
 public:
  virtual ~RecordSender() = default;

  // Sends, and then releases the buffers. Throws CancelledError if `stop` is requested, and the faults of the source.
  void run(const std::stop_token& stop) {
    const std::stop_callback forward_stop(stop, [this] { end_sending(); });
    try {
      send(send_stop_.get_token());
    } catch (const CancelledError&) {
      throw_if_cancelled(stop);
      if (!send_stop_.stop_requested()) throw;
    }
    release_memory();
  }
  // Makes run() return without sending the rest. Thread-safe.
  void end_sending() { send_stop_.request_stop(); }

  // These are thread-safe. check_disks() is called several times per second.
  virtual void add_stage_times(pb::RoundResult& result) const = 0;
  virtual void check_disks() {}

 private:
  // Ends by CancelledError after end_sending().
  virtual void send(const std::stop_token& stop) = 0;
  virtual void release_memory() = 0;

  std::stop_source send_stop_;
};

}  // namespace pipesort::worker
