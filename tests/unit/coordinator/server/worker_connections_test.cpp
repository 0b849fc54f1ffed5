#include "coordinator/server/worker_connections.h"

#include <gtest/gtest.h>

#include "net/transport/message.h"
#include "temporary_directory.h"

namespace pipesort::coordinator {
namespace {

class WorkerConnectionsTest : public testing::Test {
 protected:
  ConnectionId register_worker() {
    pb::WorkerMessage message;
    message.mutable_registration()->set_worker("worker-0");
    channel->send(message);
    const WorkerEvent event = connections.wait_for_event({});
    EXPECT_EQ(event.message.value().registration().worker(), "worker-0");
    return event.connection;
  }

  const TemporaryDirectory directory;
  net::Transport transport{{.credentials = net::create_credentials(directory.get_path() / "credentials"),
                            .listen_address = {{"127.0.0.1", 0}}}};
  WorkerConnections connections{transport};
  // What the worker receives. It is closed along with the channel.
  BlockingQueue<pb::CoordinatorMessage> received;
  std::unique_ptr<net::Channel> channel = net::connect_channel(
      transport, format_address(transport.get_listen_address()),
      {.on_message =
           [this](const std::string& bytes) { received.push(net::parse_message<pb::CoordinatorMessage>(bytes)); },
       .on_close = [this](const std::string&) { received.close(); }});
};

TEST_F(WorkerConnectionsTest, HeartbeatFollowsTheAnswerToTheRegistrationAndRepeatsNoCommand) {
  const ConnectionId connection = register_worker();
  connections.send_heartbeats(Seconds(0));
  pb::CoordinatorMessage answer;
  answer.set_leader_revision(7);
  answer.set_catalog_id(8);
  answer.set_failure_timeout_ms(9);
  answer.add_release_task_ids(10);
  connections.send(connection, answer);
  connections.send_heartbeats(Seconds(0));

  EXPECT_EQ(received.pop({})->DebugString(), answer.DebugString());
  answer.clear_release_task_ids();
  EXPECT_EQ(received.pop({})->DebugString(), answer.DebugString());
}

TEST_F(WorkerConnectionsTest, MalformedMessageClosesTheConnection) {
  const ConnectionId connection = register_worker();
  channel->send(std::make_shared<const std::string>("\xff"));
  const WorkerEvent event = connections.wait_for_event({});
  EXPECT_EQ(event.connection, connection);
  EXPECT_FALSE(event.message);
}

TEST_F(WorkerConnectionsTest, CloseAllDisconnectsTheWorkers) {
  register_worker();
  connections.close_all();
  EXPECT_FALSE(received.pop({}));
}

}  // namespace
}  // namespace pipesort::coordinator
