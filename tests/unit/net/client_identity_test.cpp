#include "net/security/client_identity.h"

#include <future>

#include "io/small_file.h"
#include "net/rpc/channel.h"
#include "network_fixture.h"
#include "proto/net.pb.h"

namespace pipesort::net {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::int64_t kTokenId = 1000;
constexpr std::uint32_t kReaderMethodId = 1;
constexpr std::uint32_t kDefaultMethodId = 2;

class ClientIdentityTest : public NetworkTest {
 protected:
  Credentials create_client(const std::string& name, ClientRole role) const {
    const std::filesystem::path path = directory.get_path() / name;
    create_client_credentials(credentials.ca_path.parent_path(), format_claims(name, role, kTokenId), path);
    return load_client_credentials(path);
  }
};

TEST_F(ClientIdentityTest, TokenCarriesNameAndRole) {
  const ClientIdentity client =
      credentials.authenticate(create_client("a.b@c", ClientRole::kReader).token).value_or(ClientIdentity());
  EXPECT_EQ(client.name, "a.b@c");
  EXPECT_EQ(client.role, ClientRole::kReader);
  EXPECT_EQ(client.token_id, kTokenId);
}

TEST_F(ClientIdentityTest, AnyChangeInvalidatesAToken) {
  const std::string token = create_client("a", ClientRole::kReader).token;
  for (std::size_t index = 0; index < token.size(); ++index) {
    EXPECT_FALSE(credentials.authenticate(std::string(token).replace(index, 1, 1, token[index] ^ 1))) << index;
    EXPECT_FALSE(credentials.authenticate(token.substr(index + 1))) << index;
  }
  EXPECT_FALSE(credentials.authenticate(std::string(token).replace(2, 6, "writer")));
  EXPECT_FALSE(credentials.authenticate(derive_token(token, "a.writer.1")));
  EXPECT_FALSE(credentials.authenticate(derive_token(credentials.token, "a.administrator.1")));
}

TEST_F(ClientIdentityTest, ClientDirectoryHasNoSecretOfTheClusterAndServesNoProcess) {
  const std::filesystem::path path = create_client("a", ClientRole::kWriter).ca_path.parent_path();
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    EXPECT_THAT(io::read_small_file(entry),
                testing::Not(AnyOf(HasSubstr(credentials.token), HasSubstr("PRIVATE KEY"))));
  }
  EXPECT_THAT([&] { load_credentials(path); }, ThrowsMessage<InvalidInputError>(HasSubstr("named client")));
  EXPECT_THROW(create_client_credentials(path, "b.reader.1", directory.get_path() / "b"), InvalidInputError);
  EXPECT_THROW(create_client("a", ClientRole::kWriter), RefusedError);
}

TEST_F(ClientIdentityTest, NamesAreChecked) {
  for (const std::string& name : {std::string(), std::string("a b"), std::string(".a"), std::string("administrator"),
                                  std::string(kMaxClientNameSize + 1, 'a')}) {
    EXPECT_THROW(validate_client_name(name), InvalidInputError) << name;
  }
  const std::string name(kMaxClientNameSize, 'a');
  EXPECT_LE(format_claims(name, ClientRole::kMonitor, std::numeric_limits<std::int64_t>::max()).size(), kMaxClaimsSize);
}

TEST_F(ClientIdentityTest, TokenFromTheFirstStageOutlastsTheRotation) {
  const std::filesystem::path path = credentials.ca_path.parent_path();
  const std::string old_token = create_client("old", ClientRole::kReader).token;
  rotate_credentials(path);
  const std::string new_token = create_client("new", ClientRole::kReader).token;
  for (int stage_number = 1; stage_number <= 3; ++stage_number) {
    EXPECT_EQ(load_credentials(path).authenticate(old_token).has_value(), stage_number < 3);
    EXPECT_TRUE(load_credentials(path).authenticate(new_token));
    rotate_credentials(path);
  }
}

// The parameter is whether connections use TLS.
class NamedConnectionTest : public ClientIdentityTest, public testing::WithParamInterface<bool> {
 protected:
  static void reply_at_once(const std::shared_ptr<RpcCall>& call) { call->reply(pb::DiscardResponse()); }

  void call_method(Transport& transport, std::uint32_t method_id, const std::string& body = "") const {
    RpcClient(transport).call({.address = get_address(*server), .method_id = method_id, .body = body});
  }

  const std::unique_ptr<Transport> server = create_transport({.force_tls = GetParam()});
  const RpcMethod reader_method{*server, kReaderMethodId, reply_at_once, ClientRole::kReader};
  const RpcMethod default_method{*server, kDefaultMethodId, reply_at_once};
};

TEST_P(NamedConnectionTest, MethodRefusesLowerRolesAndByDefaultAllNamedClients) {
  set_listed_tokens(*server, {{"monitor", kTokenId}, {"writer", kTokenId}});
  Transport monitor({.credentials = create_client("monitor", ClientRole::kMonitor)});
  Transport writer({.credentials = create_client("writer", ClientRole::kWriter)});
  call_method(writer, kReaderMethodId);
  call_method(*create_transport(), kDefaultMethodId);
  EXPECT_THAT([&] { call_method(monitor, kReaderMethodId); }, ThrowsMessage<Error>(HasSubstr("needs role=reader")));
  for (const std::uint32_t method_id : {kDefaultMethodId, kDiscardMethodId}) {
    EXPECT_THAT([&] { call_method(writer, method_id); }, ThrowsMessage<Error>(HasSubstr("needs role=administrator")));
  }
  EXPECT_THROW(call_method(writer, kReaderMethodId, std::string(kMiB, ' ')), UnavailableError);
}

TEST_P(NamedConnectionTest, CallsWaitForTheListOfTokensWhichAppliesToOpenConnections) {
  Transport transport({.credentials = create_client("a", ClientRole::kReader)});
  RpcClient client(transport);
  const auto call_reader_method = [&] { client.call({.address = get_address(*server), .method_id = kReaderMethodId}); };
  std::future<void> first_call = std::async(std::launch::async, call_reader_method);
  EXPECT_EQ(first_call.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  set_listed_tokens(*server, {{"a", kTokenId}});
  first_call.get();
  set_listed_tokens(*server, {{"a", kTokenId + 1}, {"b", kTokenId}});
  server->wait_for_event_loop();
  // A revocation closes the connection, and the client may learn of that only in its next call.
  EXPECT_THAT(call_reader_method, ThrowsMessage<Error>(testing::ContainsRegex("revoked|^peer ")));
  EXPECT_THAT(call_reader_method, ThrowsMessage<Error>(HasSubstr("has been revoked")));
}

TEST_P(NamedConnectionTest, TokenThatIsNotListedYetMayTryAgain) {
  set_listed_tokens(*server, {});
  Transport transport({.credentials = create_client("a", ClientRole::kReader)});
  EXPECT_THAT([&] { call_method(transport, kReaderMethodId); }, ThrowsMessage<Error>(HasSubstr("has not listed")));
  EXPECT_THROW(call_method(transport, kReaderMethodId), UnavailableError);
  set_listed_tokens(*server, {{"a", kTokenId}});
  server->wait_for_event_loop();
  call_method(transport, kReaderMethodId);
}

TEST_P(NamedConnectionTest, ChangedRoleDoesNotAuthenticate) {
  set_listed_tokens(*server, {{"a", kTokenId}});
  Credentials changed = create_client("a", ClientRole::kMonitor);
  changed.token.replace(2, 7, "reader");
  Transport transport({.credentials = changed});
  EXPECT_THROW(call_method(transport, kReaderMethodId), UnavailableError);
}

TEST_P(NamedConnectionTest, WriterCannotOpenTheControlChannelOfWorkers) {
  std::atomic<int> channel_count = 0;
  const ChannelListener listener(*server, [&](std::unique_ptr<Channel>) {
    ++channel_count;
    return ChannelCallbacks{.on_message = [](const std::string&) {}, .on_close = [](const std::string&) {}};
  });
  const auto connect_until_closed = [&](Transport& transport) {
    std::atomic<bool> is_closed = false;
    const std::unique_ptr<Channel> channel = connect_channel(
        transport, get_address(*server),
        {.on_message = [](const std::string&) {}, .on_close = [&](const std::string&) { is_closed = true; }});
    EXPECT_TRUE(poll_until([&] { return is_closed.load(); }));
  };
  Transport writer({.credentials = create_client("a", ClientRole::kWriter)});
  connect_until_closed(writer);
  EXPECT_EQ(channel_count, 0);
  connect_until_closed(*create_transport());
  EXPECT_EQ(channel_count, 1);
}

INSTANTIATE_TEST_SUITE_P(PlainAndTls, NamedConnectionTest, testing::Bool());

TEST_F(ClientIdentityTest, ClusterTokenWithoutTheCertificateIsRefusedUnderTls) {
  const std::unique_ptr<Transport> server = create_transport({.force_tls = true});
  Transport transport({.credentials = {.ca_path = credentials.ca_path, .token = credentials.token}});
  EXPECT_THROW(RpcClient(transport).call({.address = get_address(*server), .method_id = kDiscardMethodId}),
               UnavailableError);
}

}  // namespace
}  // namespace pipesort::net
