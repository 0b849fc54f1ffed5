#include "coordinator/server/http_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <latch>

#include "coordinator/server/bounded_http_server.h"
#include "proto/common.pb.h"
#include "temporary_directory.h"
#include "util/error.h"
#include "util/json.h"

namespace pipesort::coordinator {
namespace {

using testing::HasSubstr;

class HttpServerTest : public testing::Test {
 protected:
  static constexpr int kBlockedClientCount = 100;

  // The first request initializes static variables of cpp-httplib, whose guards ThreadSanitizer cannot see.
  void SetUp() override { ASSERT_TRUE(connect(credentials.token).Post("/echo/first", "{}", "application/json")); }

  std::vector<Route> create_routes() {
    return {{"POST",
             "/echo/{name}",
             [](const HttpRequest& request) { return HttpResponse{request.path_parameter + ":" + request.body}; },
             {"known"}},
            {.method = "POST",
             .path = "/large",
             .handler =
                 [this](const HttpRequest& request) {
                   EXPECT_LE(++large_request_count, kMaxLargeBodyCount);
                   std::this_thread::sleep_for(std::chrono::milliseconds(20));
                   --large_request_count;
                   return HttpResponse{std::to_string(request.body.size())};
                 },
             .max_body_size = kMiB},
            {"DELETE", "/fail/{code}",
             [](const HttpRequest& request) -> HttpResponse {
               throw Error(static_cast<ErrorCode>(std::stoi(request.path_parameter)), "injected");
             }},
            {"GET", "/block",
             [this](const HttpRequest&) {
               all_clients_blocked.arrive_and_wait();
               return HttpResponse{"{}"};
             }},
            {"GET", "/public", [](const HttpRequest&) { return HttpResponse{"{}"}; }, {}, /*requires_token=*/false}};
  }

  httplib::Client connect(const std::string& token) const {
    httplib::Client client("127.0.0.1", server.get_port());
    client.set_bearer_token_auth(token);
    client.set_read_timeout(std::chrono::seconds(30));
    return client;
  }

  const TemporaryDirectory directory;
  const net::Credentials credentials = net::create_credentials(directory.get_path() / "credentials");
  std::atomic<int> large_request_count = 0;
  std::latch all_clients_blocked{kBlockedClientCount};
  const HttpServer server{{"127.0.0.1", 0}, credentials, /*force_tls=*/false, create_routes()};
};

TEST_F(HttpServerTest, HandlerReceivesDecodedParameterAndBody) {
  EXPECT_EQ(connect(credentials.token).Post("/echo/a b?known=1", "body", "application/json")->body, "a b:body");
}

TEST_F(HttpServerTest, OnlyPublicRoutesAnswerWithoutTheToken) {
  for (const std::string& token : {std::string(), credentials.token.substr(1), credentials.token + "0"}) {
    EXPECT_EQ(connect(token).Post("/echo/a")->status, 401);
    EXPECT_EQ(connect(token).Post("/public")->status, 401);
    EXPECT_EQ(connect(token).Get("/public")->status, 200);
  }
}

TEST_F(HttpServerTest, ErrorCodesMapToHttpStatuses) {
  for (const auto& [code, status] : std::map<int, int>{{1, 500}, {2, 400}, {3, 409}, {4, 404}, {5, 503}, {6, 409}}) {
    const httplib::Result result = connect(credentials.token).Delete("/fail/" + std::to_string(code));
    EXPECT_EQ(result->status, status);
    EXPECT_EQ(parse_json<pb::Error>(result->body).code(), code);
  }
}

TEST_F(HttpServerTest, UnknownRouteAndQueryParameterAreNamed) {
  EXPECT_THAT(connect(credentials.token).Get("/missing")->body, HasSubstr("no route for GET /missing"));
  EXPECT_THAT(connect(credentials.token).Post("/echo/a?knwon=1")->body, HasSubstr("unknown query parameter knwon"));
}

TEST_F(HttpServerTest, OversizedBodyIsRefused) {
  const httplib::Result result =
      connect(credentials.token).Post("/echo/a", std::string(kSmallHttpBodySize + 1, ' '), "application/json");
  EXPECT_EQ(result->status, 400);
  EXPECT_THAT(result->body, HasSubstr("exceeds max_size"));
}

TEST_F(HttpServerTest, LargeBodiesAreHandledAFewAtATime) {
  std::vector<std::jthread> clients(8);
  for (std::jthread& client : clients) {
    client = std::jthread([this] {
      EXPECT_EQ(connect(credentials.token).Post("/large", std::string(kMiB + 1, ' '), "application/json")->status, 400);
      EXPECT_EQ(connect(credentials.token).Post("/large", std::string(kMiB, ' '), "application/json")->body, "1048576");
    });
  }
}

TEST_F(HttpServerTest, HeadSizeIsLimitedForEachRequestWithAndWithoutTls) {
  const auto make_headers = [](std::size_t total_size) {
    httplib::Headers headers;
    while (headers.size() < total_size / kKiB) headers.emplace("X-Padding", std::string(kKiB, 'x'));
    return headers;
  };
  const HttpServer tls_server({"127.0.0.1", 0}, credentials, /*force_tls=*/true, create_routes());
  for (const std::string& url : {fmt::format("http://127.0.0.1:{}", server.get_port()),
                                 fmt::format("https://127.0.0.1:{}", tls_server.get_port())}) {
    httplib::Client client(url);
    client.set_ca_cert_path(credentials.ca_path);
    client.set_keep_alive(true);
    for (int index = 0; index < 3; ++index) {
      EXPECT_EQ(client.Get("/public", make_headers(kMaxHttpHeadSize / 2))->status, 200) << url;
    }
    // Closing a connection with unread bytes resets it, which may discard the response.
    const httplib::Result result = client.Get("/public", make_headers(kMaxHttpHeadSize));
    EXPECT_TRUE(!result || result->status == 400) << url;
  }
}

TEST_F(HttpServerTest, RangeHeaderIsIgnored) {
  EXPECT_EQ(connect("").Get("/public", {{"Range", "bytes=0-1,0-1"}})->body, "{}");
}

TEST_F(HttpServerTest, BlockedHandlersDoNotExhaustThreads) {
  std::vector<std::jthread> clients(kBlockedClientCount);
  for (std::jthread& client : clients) {
    client = std::jthread([this] { EXPECT_TRUE(connect(credentials.token).Get("/block")); });
  }
}

TEST_F(HttpServerTest, PortInUseIsRefused) {
  EXPECT_THROW(HttpServer({"127.0.0.1", server.get_port()}, credentials, /*force_tls=*/false, {}), UnavailableError);
}

TEST_F(HttpServerTest, TlsServerRequiresVersion13) {
  const HttpServer tls_server({"127.0.0.1", 0}, credentials, /*force_tls=*/true, create_routes());
  const auto is_accepted = [&](int max_version) {
    httplib::SSLClient client("127.0.0.1", tls_server.get_port());
    client.set_ca_cert_path(credentials.ca_path);
    SSL_CTX_set_max_proto_version(client.ssl_context(), max_version);
    return static_cast<bool>(client.Get("/public"));
  };
  EXPECT_TRUE(is_accepted(TLS1_3_VERSION));
  EXPECT_FALSE(is_accepted(TLS1_2_VERSION));
  EXPECT_FALSE(httplib::Client("127.0.0.1", tls_server.get_port()).Get("/public"));
}

}  // namespace
}  // namespace pipesort::coordinator
