#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <variant>

#include "coordinator/store/environment.h"
#include "net/rpc/channel.h"
#include "util/clock.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/mutex.h"

namespace pipesort::coordinator {

struct WorkerEvent {
  ConnectionId connection = 0;
  // Absent if the connection has closed.
  std::optional<pb::WorkerMessage> message;
};

// The control connections of one term as leader. Workers can connect only while it exists. Thread-safe.
class WorkerConnections {
 public:
  explicit WorkerConnections(net::Transport& transport);
  ~WorkerConnections() { close_all(); }

  // Returns the next event in arrival order. Throws CancelledError.
  WorkerEvent wait_for_event(const std::stop_token& stop);

  // Returns when the messages that the event loop was ready to read have been handled, that is, when wait_for_event()
  // is called again after the last of them. Calls must not be concurrent. Throws CancelledError.
  void wait_for_backlog(const std::stop_token& stop);

  // Both ignore a closed connection.
  void send(ConnectionId connection, const pb::CoordinatorMessage& message);
  void close(ConnectionId connection);

  // Also stops accepting connections. Two calls must not be concurrent.
  void close_all();

  // Sends a message without commands on each connection whose last such message is older than `interval`. It repeats
  // the leader's identity from send(), so that workers keep their leader while the state machine waits for the catalog.
  void send_heartbeats(Seconds interval);

  // Sets the value of later heartbeats.
  void set_cluster_delay(Seconds delay);

  // Returns whether any message has arrived since the previous call.
  bool take_received_flag() { return has_received_message_.exchange(false); }

 private:
  struct Connection {
    std::unique_ptr<net::Channel> channel;
    // Absent until the worker's registration has been answered.
    std::optional<Clock::time_point> last_heartbeat_time;
  };

  net::ChannelCallbacks accept(std::unique_ptr<net::Channel> channel);

  net::Transport& transport_;
  // An empty entry is a marker of wait_for_backlog().
  BlockingQueue<std::optional<WorkerEvent>> events_;
  BlockingQueue<std::monostate> reached_markers_;
  std::atomic<bool> has_received_message_ = false;
  Mutex mutex_;
  ConnectionId last_connection_id_ GUARDED_BY(mutex_) = 0;
  std::map<ConnectionId, Connection> connections_ GUARDED_BY(mutex_);
  pb::CoordinatorMessage heartbeat_ GUARDED_BY(mutex_);
  std::optional<net::ChannelListener> listener_;
};

}  // namespace pipesort::coordinator
