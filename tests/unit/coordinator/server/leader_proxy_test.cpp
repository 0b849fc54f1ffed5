#include "coordinator/server/leader_proxy.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::coordinator {
namespace {

class LeaderProxyTest : public testing::Test {
 protected:
  LeaderProxyTest() { proxy.set_leader(net::Address{"127.0.0.1", leader.get_port()}); }

  std::vector<Route> create_routes() {
    return {{"POST", "/echo", [this](const HttpRequest& received) {
               ++request_count;
               return HttpResponse{fmt::format("{} {} {}", received.body, received.client_host, received.is_forwarded)};
             }}};
  }

  const TemporaryDirectory directory;
  const net::Credentials credentials = net::create_credentials(directory.get_path() / "credentials");
  std::atomic<int> request_count = 0;
  const HttpServer leader{{"127.0.0.1", 0}, credentials, /*force_tls=*/true, create_routes()};
  LeaderProxy proxy{credentials, /*force_tls=*/true};
  HttpRequest request{.method = "POST",
                      .target = "/echo",
                      .body = "body",
                      .authorization = "Bearer " + credentials.token,
                      .client_host = "client"};
};

TEST_F(LeaderProxyTest, LeaderSeesTheBodyAndTheHostOfTheClient) {
  EXPECT_EQ(proxy.forward_request(request).body, "body client true");
}

TEST_F(LeaderProxyTest, NamedClientCannotClaimAnotherHost) {
  const std::string token = net::derive_token(credentials.token, "a.writer.1");
  httplib::SSLClient client("127.0.0.1", leader.get_port());
  client.set_ca_cert_path(credentials.ca_path);
  client.set_bearer_token_auth(token);
  const httplib::Headers headers = {{kProxyAuthorizationHeader, "Bearer " + token}, {kForwardedForHeader, "other"}};
  EXPECT_EQ(client.Post("/echo", headers, "body", "application/json")->body, "body 127.0.0.1 false");
}

TEST_F(LeaderProxyTest, RequestKeepsTheTokenOfItsClient) {
  request.authorization = "Bearer wrong";
  request.body.clear();
  EXPECT_EQ(proxy.forward_request(request).status, 401);
}

TEST_F(LeaderProxyTest, OldOrForwardedRequestIsDropped) {
  HttpRequest old_request = request;
  old_request.age = Seconds(3);
  EXPECT_THROW(proxy.forward_request(old_request), UnavailableError);
  request.is_forwarded = true;
  EXPECT_THROW(proxy.forward_request(request), UnavailableError);
  EXPECT_EQ(request_count, 0);
}

TEST_F(LeaderProxyTest, ServerWithAForeignCertificateGetsNoRequest) {
  net::Credentials foreign = net::create_credentials(directory.get_path() / "foreign");
  foreign.accepted_tokens = credentials.accepted_tokens;
  const HttpServer foreign_server({"127.0.0.1", 0}, foreign, /*force_tls=*/true, create_routes());
  proxy.set_leader(net::Address{"127.0.0.1", foreign_server.get_port()});
  EXPECT_THROW(proxy.forward_request(request), UnavailableError);
  EXPECT_EQ(request_count, 0);
}

}  // namespace
}  // namespace pipesort::coordinator
