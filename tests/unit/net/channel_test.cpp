#include "net/rpc/channel.h"

#include "net/transport/handshake.h"
#include "network_fixture.h"
#include "tcp_proxy.h"
#include "util/concurrency/blocking_queue.h"

namespace pipesort::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string make_message(std::size_t size) { return fmt::format("{:x>{}}", "", size); }

// Returns each message to its sender, except "close".
class EchoServer {
 public:
  explicit EchoServer(Transport& transport)
      : listener_(transport, [](std::unique_ptr<Channel> accepted) {
          const auto channel = std::make_shared<std::unique_ptr<Channel>>(std::move(accepted));
          const auto echo_message = [channel](std::string text) {
            const auto message = std::make_shared<const std::string>(std::move(text));
            (*channel)->send(message);
            if (*message == "close") channel->reset();
          };
          return ChannelCallbacks{.on_message = echo_message, .on_close = [](const std::string&) {}};
        }) {}

 private:
  ChannelListener listener_;
};

class TestClient {
 public:
  TestClient(Transport& transport, const std::string& address)
      : channel_(
            connect_channel(transport, address,
                            {.on_message = [this](std::string message) { events_.push(std::move(message)); },
                             .on_close = [this](const std::string& reason) { events_.push("closed: " + reason); }})) {}

  void send(std::string message) { channel_->send(std::make_shared<const std::string>(std::move(message))); }
  std::string wait_for_event() { return events_.pop({}).value(); }

 private:
  BlockingQueue<std::string> events_;
  std::unique_ptr<Channel> channel_;
};

// The parameter is force_tls.
class ChannelTest : public NetworkTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns the echo, or the reason for the failure.
  std::string send_message(const std::string& address, TransportOptions options = {}) {
    const std::unique_ptr<Transport> transport = create_transport(std::move(options));
    TestClient client(*transport, address);
    client.send(kMessage);
    return client.wait_for_event();
  }

  static constexpr const char* kMessage = "a confidential message";
  const std::unique_ptr<Transport> server = create_transport({.force_tls = GetParam()});
  std::optional<EchoServer> echo_server{*server};
  TcpProxy proxy{server->get_listen_address().port};
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, ChannelTest, testing::Bool());

TEST_P(ChannelTest, DeliversMessagesInOrderUpToTheLimit) {
  const std::unique_ptr<Transport> transport = create_transport();
  TestClient client(*transport, get_address(*server));
  const std::vector<std::size_t> sizes = {0, 1, 111, 112, 113, 5000, kMaxChannelMessageSize, 7};
  for (const std::size_t size : sizes) client.send(make_message(size));
  for (const std::size_t size : sizes) EXPECT_TRUE(client.wait_for_event() == make_message(size));
  EXPECT_THROW(client.send(std::string(kMaxChannelMessageSize + 1, 'x')), InvalidInputError);
}

TEST_P(ChannelTest, LastMessageArrivesBeforeTheClose) {
  const std::unique_ptr<Transport> transport = create_transport();
  TestClient client(*transport, get_address(*server));
  client.send("close");
  EXPECT_EQ(client.wait_for_event(), "close");
  EXPECT_THAT(client.wait_for_event(), StartsWith("closed: "));
}

TEST_P(ChannelTest, IsClosedWithoutAListener) {
  echo_server.reset();
  EXPECT_THAT(send_message(get_address(*server)), StartsWith("closed: "));
}

TEST_P(ChannelTest, EncryptsIfEitherEndRequiresItAndNeverSendsTheToken) {
  EXPECT_EQ(send_message(proxy.get_address(), {.force_tls = true}), kMessage);
  EXPECT_THAT(proxy.get_traffic(), Not(HasSubstr(kMessage)));
  EXPECT_EQ(send_message(proxy.get_address()), kMessage);
  EXPECT_EQ(proxy.get_traffic().find(kMessage) == std::string::npos, GetParam());
  EXPECT_THAT(proxy.get_traffic(), Not(HasSubstr(credentials.token)));
}

TEST_P(ChannelTest, RejectsAnotherToken) {
  Credentials other = credentials;
  other.token = std::string(64, '0');
  EXPECT_THAT(send_message(get_address(*server), {.credentials = other}), HasSubstr("authentication failed"));
  EXPECT_EQ(server->get_link_usage().bytes_received, 0);
}

TEST_P(ChannelTest, RejectsACertificateOfAnotherCa) {
  const Credentials other = create_credentials(directory.get_path() / "other");
  Credentials foreign_certificate = credentials;
  foreign_certificate.certificate_path = other.certificate_path;
  foreign_certificate.key_path = other.key_path;
  EXPECT_THAT(send_message(get_address(*server), {.credentials = foreign_certificate, .force_tls = true}),
              HasSubstr("authentication failed"));
  Credentials foreign_ca = credentials;
  foreign_ca.ca_path = other.ca_path;
  EXPECT_THAT(send_message(get_address(*server), {.credentials = foreign_ca, .force_tls = true}),
              HasSubstr("certificate verify failed"));
}

TEST_P(ChannelTest, RejectsAnAlteredGreeting) {
  for (const std::size_t offset :
       {offsetof(Greeting, server_incarnation), sizeof(Greeting) + offsetof(Greeting, nonce)}) {
    proxy.corrupt_offset = proxy.get_traffic().size() + offset;
    EXPECT_THAT(send_message(proxy.get_address()), HasSubstr("authentication failed"));
  }
}

TEST_P(ChannelTest, SilentServerTimesOut) {
  proxy.is_paused = true;
  EXPECT_THAT(send_message(proxy.get_address(), {.handshake_timeout = 50ms}), HasSubstr("handshake_timeout=50ms"));
}

TEST_P(ChannelTest, ConsecutiveRotationStagesInteroperate) {
  namespace fs = std::filesystem;
  std::vector<Credentials> stages = {credentials};
  for (const RotationStage stage : {RotationStage::kPrepared, RotationStage::kActivated, RotationStage::kFinished}) {
    const fs::path copy = directory.get_path() / std::to_string(stages.size());
    fs::copy(stages.back().ca_path.parent_path(), copy, fs::copy_options::recursive);
    EXPECT_EQ(rotate_credentials(copy), stage);
    stages.push_back(load_credentials(copy));
  }
  const auto is_compatible = [&](std::size_t client_stage, std::size_t server_stage) {
    const std::unique_ptr<Transport> transport = create_transport({.credentials = stages[server_stage]});
    const EchoServer echo(*transport);
    return send_message(get_address(*transport), {.credentials = stages[client_stage], .force_tls = GetParam()}) ==
           kMessage;
  };
  for (std::size_t stage = 1; stage < stages.size(); ++stage) {
    EXPECT_TRUE(is_compatible(stage - 1, stage));
    EXPECT_TRUE(is_compatible(stage, stage - 1));
  }
  EXPECT_FALSE(is_compatible(0, 3));
}

TEST_P(ChannelTest, BusyPortIsReported) {
  EXPECT_THROW(create_transport({.listen_address = server->get_listen_address()}), UnavailableError);
}

}  // namespace
}  // namespace pipesort::net
