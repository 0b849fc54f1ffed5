#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "coordinator/core/environment.h"
#include "net/channel.h"
#include "util/blocking_queue.h"
#include "util/clock.h"

namespace pipesort {

struct WorkerEvent {
  ConnectionId connection = 0;
  // Absent if the connection has closed.
  std::optional<pb::WorkerMessage> message;
};

// The control connections of one term as leader. Workers can connect only while it exists. Thread-safe.
class WorkerConnections {
 public:
  explicit WorkerConnections(Transport& transport);
  ~WorkerConnections() { close_all(); }

  // Returns the next event in arrival order. Throws CancelledError.
  WorkerEvent wait_for_event(const std::stop_token& stop) { return *events_.pop(stop); }

  // Both ignore a closed connection.
  void send(ConnectionId connection, const pb::CoordinatorMessage& message);
  void close(ConnectionId connection);

  // Also stops accepting connections. Two calls must not be concurrent.
  void close_all();

  // Sends a message without commands on each connection whose last message is older than `idle_time`. It repeats that
  // message's leader identity, so that workers keep their leader while the state machine waits for the catalog.
  void send_heartbeats(Seconds idle_time);

 private:
  struct Connection {
    std::unique_ptr<Channel> channel;
    // Absent until the worker's registration has been answered.
    std::optional<Clock::time_point> last_send_time;
  };

  ChannelCallbacks accept(std::unique_ptr<Channel> channel);

  BlockingQueue<WorkerEvent> events_;
  std::mutex mutex_;
  ConnectionId last_connection_id_ = 0;
  std::map<ConnectionId, Connection> connections_;
  pb::CoordinatorMessage heartbeat_;
  std::optional<ChannelListener> listener_;
};

}  // namespace pipesort
