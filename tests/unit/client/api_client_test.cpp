#include "client/api_client.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include <mutex>
#include <thread>

#include "net/security/credentials.h"
#include "temporary_directory.h"
#include "util/error.h"
#include "util/json.h"
#include "util/request_ticket.h"

namespace pipesort::client {
namespace {

struct Reply {
  int status;
  std::string body;
};

const Reply kNotLeader{503, R"({"code": 5, "message": "standby"})"};

// Answers requests with `replies` in order, and repeats the last one. It answers readiness probes like its next reply.
class ScriptedCoordinator {
 public:
  explicit ScriptedCoordinator(std::vector<Reply> replies) : replies_(std::move(replies)) {
    const auto handle = [this](const httplib::Request& request, httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      if (request.path == "/v1/ticket") {
        replaced_tickets_.push_back(request.get_param_value("replaces"));
        return response.set_content(fmt::format(R"({{"ticket": "{:016x}"}})", replaced_tickets_.size()),
                                    "application/json");
      }
      const Reply& reply = replies_[std::min(requests_.size(), replies_.size() - 1)];
      if (request.path != "/readyz") requests_.push_back(request);
      response.status = reply.status;
      response.set_content(reply.body, "application/json");
    };
    server_.Get(".*", handle).Post(".*", handle).Delete(".*", handle);
    address_.port = server_.bind_to_any_port(address_.host);
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~ScriptedCoordinator() { server_.stop(); }

  const net::Address& get_address() const { return address_; }

  std::vector<httplib::Request> get_requests() {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

  std::vector<std::string> get_replaced_tickets() {
    const std::lock_guard lock(mutex_);
    return replaced_tickets_;
  }

 private:
  const std::vector<Reply> replies_;
  std::mutex mutex_;
  std::vector<httplib::Request> requests_;
  std::vector<std::string> replaced_tickets_;
  net::Address address_{.host = "127.0.0.1"};
  httplib::Server server_;
  std::jthread thread_;
};

class ApiClientTest : public testing::Test {
 protected:
  ClientConfig make_config(std::vector<net::Address> coordinators) const {
    return {.coordinators = std::move(coordinators), .credentials_directory = directory_.get_path()};
  }

  const std::string& get_token() const { return credentials_.token; }

 private:
  TemporaryDirectory directory_;
  net::Credentials credentials_ = net::create_credentials(directory_.get_path());
};

TEST_F(ApiClientTest, SkipsAStandbyAndAuthenticatesToTheLeader) {
  ScriptedCoordinator standby({kNotLeader});
  ScriptedCoordinator leader({{200, R"({"nodes": [{"name": "a", "field_of_a_newer_server": 1}]})"}});
  EXPECT_EQ(ApiClient(make_config({standby.get_address(), leader.get_address()})).list_nodes().nodes(0).name(), "a");
  EXPECT_TRUE(standby.get_requests().empty());
  EXPECT_EQ(leader.get_requests().at(0).get_header_value("Authorization"), "Bearer " + get_token());
}

TEST_F(ApiClientTest, RetriedSubmissionKeepsItsGeneratedJobId) {
  ScriptedCoordinator coordinator({kNotLeader, {200, "{}"}});
  pb::JobRequest request;
  request.mutable_repair();
  ApiClient(make_config({coordinator.get_address()})).submit_job(request);
  const std::vector<httplib::Request> requests = coordinator.get_requests();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_THAT(parse_json<pb::JobRequest>(requests[0].body).job_id(), testing::StartsWith("repair-"));
  EXPECT_EQ(requests[0].body, requests[1].body);
}

TEST_F(ApiClientTest, RetryOfAChangeReplacesTheTicketOfThePreviousTry) {
  ScriptedCoordinator coordinator({kNotLeader, {200, "{}"}});
  ApiClient api(make_config({coordinator.get_address()}));
  api.drain_node("a");
  api.list_nodes();
  EXPECT_THAT(coordinator.get_replaced_tickets(), testing::ElementsAre("", "0000000000000001"));
  std::vector<std::string> tickets;
  for (const httplib::Request& request : coordinator.get_requests())
    tickets.push_back(request.get_header_value(kTicketHeader));
  EXPECT_THAT(tickets, testing::ElementsAre("0000000000000001", "0000000000000002", ""));
}

TEST_F(ApiClientTest, WaitContinuesThroughAFailover) {
  ScriptedCoordinator coordinator({{200, R"({"state": "running"})"}, kNotLeader, {200, R"({"state": "succeeded"})"}});
  int callback_count = 0;
  const pb::JobStatus status =
      ApiClient(make_config({coordinator.get_address()})).wait_for_job("job", [&](const pb::JobStatus&) {
        ++callback_count;
      });
  EXPECT_EQ(status.state(), pb::JobStatus::succeeded);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(ApiClientTest, MissingDatasetIsAnErrorOnlyOnTheFirstAttemptOfARemoval) {
  ScriptedCoordinator coordinator({kNotLeader, {404, R"({"code": 4, "message": "no dataset"})"}});
  ApiClient api(make_config({coordinator.get_address()}));
  EXPECT_NO_THROW(api.remove_dataset("name", 1));
  EXPECT_THROW(api.remove_dataset("name", 1), NotFoundError);
}

TEST_F(ApiClientTest, NamesAreOnePathSegment) {
  ScriptedCoordinator coordinator({{200, "{}"}});
  ApiClient(make_config({coordinator.get_address()})).get_job("a/b?c d%");
  EXPECT_EQ(coordinator.get_requests().at(0).target, "/v1/jobs/a%2Fb%3Fc%20d%25");
}

TEST_F(ApiClientTest, RetriesEndWithTheTimeoutOrAStopRequest) {
  ScriptedCoordinator coordinator({kNotLeader});
  ClientConfig config = make_config({coordinator.get_address()});
  const std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_THROW(ApiClient(config).list_jobs(stop_source.get_token()), CancelledError);
  config.retry_timeout = Seconds(0.05);
  EXPECT_THAT([&] { ApiClient(config).list_jobs(); },
              testing::ThrowsMessage<UnavailableError>(testing::HasSubstr("standby")));
}

}  // namespace
}  // namespace pipesort::client
