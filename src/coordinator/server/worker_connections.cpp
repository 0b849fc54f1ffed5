#include "coordinator/server/worker_connections.h"

#include "net/transport/message.h"
#include "util/logging.h"

namespace pipesort::coordinator {

WorkerConnections::WorkerConnections(net::Transport& transport) : transport_(transport) {
  listener_.emplace(transport, [this](std::unique_ptr<net::Channel> channel) { return accept(std::move(channel)); });
}

net::ChannelCallbacks WorkerConnections::accept(std::unique_ptr<net::Channel> channel) {
  const MutexLock lock(mutex_);
  const ConnectionId connection = ++last_connection_id_;
  connections_[connection].channel = std::move(channel);
  return {.on_message =
              [this, connection](const std::string& bytes) {
                has_received_message_ = true;
                events_.push(WorkerEvent{connection, net::parse_message<pb::WorkerMessage>(bytes)});
              },
          .on_close =
              [this, connection](const std::string& reason) {
                spdlog::debug("worker_connection_closed connection={} reason={}", connection, quote_log_value(reason));
                events_.push(WorkerEvent{connection, std::nullopt});
                // On any other thread, each close would wait for the event loop.
                close(connection);
              }};
}

WorkerEvent WorkerConnections::wait_for_event(const std::stop_token& stop) {
  while (true) {
    if (std::optional<WorkerEvent> event = *events_.pop(stop)) return std::move(*event);
    reached_markers_.push({});
  }
}

void WorkerConnections::wait_for_backlog(const std::stop_token& stop) {
  transport_.wait_for_event_loop();
  events_.push(std::nullopt);
  reached_markers_.pop(stop);
}

void WorkerConnections::send(ConnectionId connection, const pb::CoordinatorMessage& message) {
  auto bytes = std::make_shared<const std::string>(message.SerializeAsString());
  const MutexLock lock(mutex_);
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  found->second.channel->send(std::move(bytes));
  if (!message.refusal().empty()) return;
  if (!found->second.last_heartbeat_time) found->second.last_heartbeat_time = Clock::now();
  heartbeat_.set_leader_revision(message.leader_revision());
  heartbeat_.set_catalog_id(message.catalog_id());
  heartbeat_.set_failure_timeout_ms(message.failure_timeout_ms());
}

void WorkerConnections::close(ConnectionId connection) {
  MutexLock lock(mutex_);
  const auto closed_connection = connections_.extract(connection);
  // The channel's destructor waits for the event loop, which takes the mutex in accept().
  lock.unlock();
}

void WorkerConnections::close_all() {
  listener_.reset();
  MutexLock lock(mutex_);
  const auto closed_connections = std::exchange(connections_, {});
  lock.unlock();
}

void WorkerConnections::set_cluster_delay(Seconds delay) {
  const MutexLock lock(mutex_);
  heartbeat_.set_cluster_delay_seconds(static_cast<float>(delay.count()));
}

void WorkerConnections::send_heartbeats(Seconds interval) {
  const MutexLock lock(mutex_);
  const auto bytes = std::make_shared<const std::string>(heartbeat_.SerializeAsString());
  const Clock::time_point now = Clock::now();
  for (auto& [id, connection] : connections_) {
    if (!connection.last_heartbeat_time || now - *connection.last_heartbeat_time < interval) continue;
    connection.channel->send(bytes);
    connection.last_heartbeat_time = now;
  }
}

}  // namespace pipesort::coordinator
