#pragma once

#include <condition_variable>
#include <deque>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "net/rpc/channel.h"
#include "proto/control.pb.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"
#include "worker/leader_store.h"

namespace pipesort::worker {

// A worker sends this many periodic heartbeats in one failure timeout.
inline constexpr int kWorkerHeartbeatsPerTimeout = 10;

// The worker's side of the control protocol. All methods run on the thread of ControlLink::run(), and must not block.
class ControlHandler {
 public:
  virtual ~ControlHandler() = default;

  virtual pb::Registration create_registration() = 0;
  // A heartbeat that is not periodic needs to report only what has changed.
  virtual pb::Heartbeat create_heartbeat(bool is_periodic) = 0;
  // Receives the messages of the current leader.
  virtual void handle_message(pb::CoordinatorMessage message) = 0;
};

// Keeps a worker connected to the leading coordinator: finds it, registers, sends heartbeats, rejects a deposed leader,
// and moves on when the leader is gone or silent.
//
// A new connection costs an overloaded leader more CPU than many heartbeats. So a worker with only one coordinator
// keeps a silent connection for the longest extended timeout. It sends no heartbeats meanwhile, so that a leader whose
// messages are lost notices that.
class ControlLink {
 public:
  ControlLink(net::Transport& transport, std::vector<std::string> coordinators, LeaderStore& leaders,
              ControlHandler& handler);

  // Returns when `stop` is requested.
  void run(const std::stop_token& stop);

  // Sends a heartbeat as soon as possible. Thread-safe, and does not block.
  void request_heartbeat();

  // Returns the factor by which overload now extends the failure timeout.
  double get_timeout_factor() const;

 private:
  struct Events {
    std::deque<pb::CoordinatorMessage> messages;
    std::optional<std::string> close_reason;
    bool is_heartbeat_requested = false;
  };

  // Waits for the first message for `answer_fraction` of the failure timeout. Returns why the connection ended.
  std::string run_connection(const std::string& address, double answer_fraction, const std::stop_token& stop);
  std::unique_ptr<net::Channel> connect(const std::string& address);
  Events wait_for_events(Clock::time_point deadline, const std::stop_token& stop);
  // Returns the reason if the connection must end.
  std::optional<std::string> apply_message(const std::string& address, pb::CoordinatorMessage message);
  void send_heartbeat(net::Channel& channel, bool is_periodic);
  Clock::duration get_timeout_fraction(double fraction) const;

  net::Transport& transport_;
  const std::vector<std::string> coordinators_;
  LeaderStore& leaders_;
  ControlHandler& handler_;
  Seconds failure_timeout_{10};
  // The leader has answered on the current connection.
  bool is_registered_ = false;
  std::string last_refusal_;
  Mutex mutex_;
  std::condition_variable_any event_arrived_;
  Events events_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
