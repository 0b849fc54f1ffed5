#include "worker/control_link.h"

#include <atomic>

#include "io/small_file.h"
#include "net/network_fixture.h"
#include "net/transport/delay_monitor.h"
#include "net/transport/message.h"
#include "temporary_directory.h"

namespace pipesort::worker {
namespace {

// Answers each registration, and each heartbeat unless it is silent.
class FakeCoordinator {
 public:
  FakeCoordinator(std::unique_ptr<net::Transport> transport, std::int64_t revision, std::uint64_t catalog_id = 1)
      : transport_(std::move(transport)) {
    message_.set_leader_revision(revision);
    message_.set_catalog_id(catalog_id);
    message_.set_failure_timeout_ms(400);
    listener_.emplace(*transport_, [this](std::unique_ptr<net::Channel> channel) {
      return net::ChannelCallbacks{
          std::bind_front(&FakeCoordinator::answer, this, channels_.emplace_back(std::move(channel)).get()),
          [](const std::string&) {}};
    });
  }

  std::string get_listen_address() const { return net::get_address(*transport_); }

  std::atomic<int> registration_count = 0;
  std::atomic<int> heartbeat_count = 0;
  std::atomic<bool> is_silent = false;
  std::atomic<float> cluster_delay_seconds = 0;
  std::atomic<float> worker_delay_seconds = 0;

 private:
  void answer(net::Channel* channel, const std::string& bytes) {
    const auto message = net::parse_message<pb::WorkerMessage>(bytes);
    ++(message.has_registration() ? registration_count : heartbeat_count);
    worker_delay_seconds = message.heartbeat().delay_seconds();
    message_.set_cluster_delay_seconds(cluster_delay_seconds);
    if (!is_silent) channel->send(message_);
  }

  const std::unique_ptr<net::Transport> transport_;
  pb::CoordinatorMessage message_;
  std::vector<std::unique_ptr<net::Channel>> channels_;
  std::optional<net::ChannelListener> listener_;
};

class RecordingHandler final : public ControlHandler {
 public:
  pb::Registration create_registration() override { return {}; }
  pb::Heartbeat create_heartbeat(bool is_periodic) override {
    if (!is_periodic) ++requested_heartbeat_count;
    return {};
  }
  void handle_message(pb::CoordinatorMessage message) override { last_revision = message.leader_revision(); }

  std::atomic<std::int64_t> last_revision = 0;
  std::atomic<int> requested_heartbeat_count = 0;
};

class ControlLinkTest : public net::NetworkTest {
 protected:
  // A second call stands for a restart of the worker.
  void start_link(const std::vector<std::string>& addresses) {
    thread = {};
    link.reset();
    leaders.emplace([this] { return std::vector{disks[0].get_path(), disks[1].get_path()}; });
    link.emplace(*transport, addresses, *leaders, handler);
    thread = std::jthread([this](const std::stop_token& stop) { link->run(stop); });
  }

  bool wait_for_revision(std::int64_t revision) const {
    return net::poll_until([&] { return handler.last_revision == revision; });
  }

  const std::unique_ptr<net::Transport> transport = create_transport();
  RecordingHandler handler;
  std::array<TemporaryDirectory, 2> disks;
  std::optional<LeaderStore> leaders;
  std::optional<ControlLink> link;
  std::jthread thread;
};

TEST_F(ControlLinkTest, FindsTheLeaderAndSendsHeartbeats) {
  const std::unique_ptr<net::Transport> standby = create_transport();
  const FakeCoordinator leader(create_transport(), 5);
  start_link({net::get_address(*standby), leader.get_listen_address()});
  ASSERT_TRUE(wait_for_revision(5));
  EXPECT_TRUE(net::poll_until([&] { return leader.heartbeat_count >= 3; }));
  EXPECT_TRUE(net::poll_until([&] {
    link->request_heartbeat();
    return handler.requested_heartbeat_count > 0;
  }));
}

TEST_F(ControlLinkTest, LeavesASilentLeaderAndRejectsItAfterwards) {
  FakeCoordinator old_leader(create_transport(), 5);
  auto new_leader = std::make_unique<FakeCoordinator>(create_transport(), 9);
  start_link({old_leader.get_listen_address(), new_leader->get_listen_address()});
  ASSERT_TRUE(net::poll_until([&] { return handler.last_revision != 0; }));
  old_leader.is_silent = true;
  ASSERT_TRUE(wait_for_revision(9));
  old_leader.is_silent = false;
  const int previous_count = old_leader.registration_count;
  new_leader->is_silent = true;
  ASSERT_TRUE(net::poll_until([&] { return old_leader.registration_count >= previous_count + 2; }));
  EXPECT_EQ(handler.last_revision, 9);
}

TEST_F(ControlLinkTest, ReturnsToTheLeaderSoonIfTheStandbyIsSilent) {
  FakeCoordinator leader(create_transport(), 5);
  // The timeouts then have their largest extension, so the load of this machine cannot extend them further.
  leader.cluster_delay_seconds = 1000;
  FakeCoordinator standby(create_transport(), 5);
  standby.is_silent = true;
  start_link({leader.get_listen_address(), standby.get_listen_address()});
  ASSERT_TRUE(wait_for_revision(5));
  const int registration_count = leader.registration_count;
  leader.is_silent = true;
  ASSERT_TRUE(net::poll_until([&] { return leader.registration_count > registration_count; }));
  // A heartbeat is due every 40 ms, and the wait is 0.4 s instead of 2 s.
  EXPECT_LE(standby.heartbeat_count, 10);
}

TEST_F(ControlLinkTest, RejectsADeposedLeaderAfterARestartWithADamagedDisk) {
  const FakeCoordinator old_leader(create_transport(), 5);
  const FakeCoordinator new_leader(create_transport(), 9);
  start_link({new_leader.get_listen_address()});
  ASSERT_TRUE(wait_for_revision(9));
  thread = {};
  io::write_file_atomically(disks[0].get_path() / "leader.json", "{");
  start_link({old_leader.get_listen_address()});
  ASSERT_TRUE(net::poll_until([&] { return old_leader.registration_count >= 2; }));
  EXPECT_EQ(handler.last_revision, 9);
}

TEST_F(ControlLinkTest, ReportsItsOwnDelayButNotTheClusters) {
  FakeCoordinator leader(create_transport(), 5);
  leader.cluster_delay_seconds = 1000;
  start_link({leader.get_listen_address()});
  ASSERT_TRUE(wait_for_revision(5));
  transport->get_delay_monitor().record_local_delay(Seconds(100));
  EXPECT_TRUE(net::poll_until([&] { return leader.worker_delay_seconds == 100; }));
}

TEST_F(ControlLinkTest, WaitsLongerForTheLeaderOfAnOverloadedCluster) {
  FakeCoordinator leader(create_transport(), 5);
  leader.cluster_delay_seconds = 1000;
  const std::unique_ptr<net::Transport> standby = create_transport();
  start_link({leader.get_listen_address(), net::get_address(*standby)});
  ASSERT_TRUE(wait_for_revision(5));
  const int registration_count = leader.registration_count;
  const Stopwatch stopwatch;
  leader.is_silent = true;
  ASSERT_TRUE(net::poll_until([&] { return leader.registration_count > registration_count; }));
  // The limit is 2 s instead of 0.2 s, and counts from the last answer.
  EXPECT_GT(stopwatch.get_seconds(), 1);
}

TEST_F(ControlLinkTest, AcceptsALowerRevisionFromARestoredCatalog) {
  FakeCoordinator old_leader(create_transport(), 9);
  const FakeCoordinator restored_leader(create_transport(), 2, /*catalog_id=*/2);
  start_link({old_leader.get_listen_address(), restored_leader.get_listen_address()});
  ASSERT_TRUE(net::poll_until([&] { return handler.last_revision != 0; }));
  old_leader.is_silent = true;
  EXPECT_TRUE(wait_for_revision(2));
}

TEST_F(ControlLinkTest, DiskThatHasMissedAMoveDoesNotNameTheFormerCatalog) {
  std::vector directories = {disks[0].get_path(), disks[1].get_path()};
  LeaderStore([&] { return directories; }).accept_leader(/*catalog_id=*/1, /*leader_revision=*/9);
  LeaderStore([&] { return std::vector{directories[1]}; }).accept_leader(/*catalog_id=*/2, /*leader_revision=*/3);
  const LeaderStore store([&] { return directories; });
  ASSERT_EQ(store.get_leaders().size(), 1);
  EXPECT_EQ(store.get_leaders().at(2).leader_revision(), 3);
}

}  // namespace
}  // namespace pipesort::worker
