#include <future>
#include <set>

#include "net/rpc/link_calibration.h"
#include "net/rpc/rpc_client.h"
#include "net/rpc/rpc_server.h"
#include "network_fixture.h"
#include "proto/common.pb.h"
#include "util/concurrency/blocking_queue.h"
#include "util/concurrency/wait.h"

namespace pipesort::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint32_t kEchoMethodId = 1;
constexpr std::uint32_t kDeferredMethodId = 2;

// The parameter is force_tls.
class RpcTest : public NetworkTest, public testing::WithParamInterface<bool> {
 protected:
  RpcRequest make_request(std::uint32_t method_id, std::size_t payload_size = 0) const {
    RpcRequest request{.address = address, .method_id = method_id};
    if (payload_size != 0) request.payload = std::make_shared<Buffer>(create_random_buffer(payload_size, payload_size));
    return request;
  }

  std::future<RpcResponse> start_call(RpcRequest request, const std::stop_token& stop = {}) {
    return std::async(std::launch::async, [this, request = std::move(request), stop]() mutable {
      return client.call(std::move(request), stop);
    });
  }

  void echo_call(const std::shared_ptr<RpcCall>& call) const {
    call->receive_payload(arena->allocate(call->get_payload_size() + 1), [call](Buffer payload) {
      call->reply(parse_message<pb::Error>(call->get_body()), std::move(payload));
    });
  }

  const std::unique_ptr<Transport> server = create_transport({.force_tls = GetParam()});
  const std::unique_ptr<Transport> client_transport = create_transport();
  const std::string address = get_address(*server);
  BlockingQueue<std::shared_ptr<RpcCall>> deferred_calls;
  const RpcMethod echo_method{*server, kEchoMethodId, [this](const auto& call) { echo_call(call); }};
  const RpcMethod deferred_method{*server, kDeferredMethodId, [this](const auto& call) { deferred_calls.push(call); }};
  RpcClient client{*client_transport};
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, RpcTest, testing::Bool());

TEST_P(RpcTest, ServerLearnsThatTheCallerHasCancelledItsOnlyCall) {
  const std::stop_source stop;
  std::future<RpcResponse> response = start_call(make_request(kDeferredMethodId), stop.get_token());
  const std::shared_ptr<RpcCall> call = deferred_calls.pop({}).value();
  EXPECT_FALSE(call->get_disconnection_token().stop_requested());
  stop.request_stop();
  EXPECT_THROW(response.get(), CancelledError);
  EXPECT_FALSE(sleep_unless_stopped(60s, call->get_disconnection_token()));
}

TEST_P(RpcTest, DestructorWaitsForTheCallsThatCallbacksRepeat) {
  auto closing_client = std::make_unique<RpcClient>(*client_transport);
  std::atomic<int> remaining_count = 10'000;
  const RpcClient::Callback repeat_call = [&, &caller = *closing_client](const std::exception_ptr&,
                                                                         const RpcResponse&) {
    if (--remaining_count > 0) caller.start_call(make_request(kDeferredMethodId), repeat_call);
  };
  closing_client->start_call(make_request(kDeferredMethodId), repeat_call);
  closing_client.reset();
  EXPECT_EQ(remaining_count, 0);
}

TEST_P(RpcTest, CarriesBodyAndPayloadBothWays) {
  for (const std::size_t payload_size : {0, 1, 100, 16384, 65537, 5'000'000}) {
    pb::Error body;
    body.set_message(std::string(payload_size % 70'000, 'x'));
    RpcRequest request = make_request(kEchoMethodId, payload_size);
    request.body = body.SerializeAsString();
    request.response_buffer = arena->allocate(5'000'000);
    const std::string expected_payload = request.payload ? convert_to_string(*request.payload) : "";
    const RpcResponse response = client.call(std::move(request));
    EXPECT_EQ(parse_message<pb::Error>(response.body).message(), body.message());
    EXPECT_TRUE(convert_to_string(response.payload) == expected_payload) << "payload_size=" << payload_size;
  }
}

TEST_P(RpcTest, ConnectionsWithLargePayloadsSpreadOverTheThreads) {
  for (const auto& [cpu_count, expected_thread_count] : {std::pair(2U, 1U), {3U, 3U}, {8U, 4U}, {16U, 8U}}) {
    const std::unique_ptr<Transport> sharded_server =
        create_transport({.force_tls = GetParam(), .cpu_count = cpu_count});
    std::set<std::thread::id> thread_ids;
    const RpcMethod method(*sharded_server, kEchoMethodId, [&](const std::shared_ptr<RpcCall>& call) {
      call->receive_payload(arena->allocate(kMiB), [&, call](Buffer payload) {
        thread_ids.insert(std::this_thread::get_id());
        call->reply(pb::Error(), std::move(payload));
      });
    });
    const auto send_payloads = [&] {
      RpcClient own_client(*client_transport);
      const auto payload = std::make_shared<const Buffer>(create_random_buffer(kMiB, 1));
      for (int index = 0; index < 4; ++index) {
        const RpcResponse response = own_client.call({.address = get_address(*sharded_server),
                                                      .method_id = kEchoMethodId,
                                                      .payload = payload,
                                                      .response_buffer = arena->allocate(kMiB)});
        EXPECT_TRUE(convert_to_string(response.payload) == convert_to_string(*payload));
      }
    };
    std::vector<std::future<void>> clients(8);
    for (std::future<void>& result : clients) result = std::async(std::launch::async, send_payloads);
    for (std::future<void>& result : clients) result.get();
    EXPECT_EQ(thread_ids.size(), expected_thread_count);
  }
}

TEST_P(RpcTest, CancellationDuringTransfersOfAnotherThreadFreesTheBuffers) {
  const std::unique_ptr<Transport> sharded_transport = create_transport({.cpu_count = 4});
  const auto payload = std::make_shared<const Buffer>(create_random_buffer(8 * kMiB, 1));
  const std::size_t free_bytes = arena->get_free_bytes();
  for (std::size_t attempt = 0; attempt < 16; ++attempt) {
    const LinkUsage usage = sharded_transport->get_link_usage();
    RpcClient cancelled_client(*sharded_transport);
    cancelled_client.start_call({.address = address,
                                 .method_id = kEchoMethodId,
                                 .payload = payload,
                                 .response_buffer = arena->allocate(8 * kMiB)},
                                [](const std::exception_ptr& /*error*/, RpcResponse /*response*/) {});
    // The first attempts end within the request, and the others within the response.
    ASSERT_TRUE(poll_until([&] {
      const LinkUsage current = sharded_transport->get_link_usage();
      return current.bytes_sent + current.bytes_received > usage.bytes_sent + usage.bytes_received + attempt * kMiB;
    }));
  }
  EXPECT_EQ(payload.use_count(), 1);
  EXPECT_TRUE(poll_until([&] { return arena->get_free_bytes() == free_bytes; }));
}

TEST_P(RpcTest, ResolvesHostNames) {
  RpcRequest request = make_request(kEchoMethodId);
  request.address = format_address({.host = "localhost", .port = server->get_listen_address().port});
  EXPECT_NO_THROW(client.call(std::move(request)));
}

TEST_P(RpcTest, ErrorKeepsCodeAndMessageAndSkipsThePayload) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::future<RpcResponse> response = start_call(make_request(kDeferredMethodId, 3 * kMiB));
    deferred_calls.pop({}).value()->fail(std::make_exception_ptr(NotFoundError("no file {{7}}")));
    EXPECT_THAT([&] { response.get(); }, ThrowsMessage<NotFoundError>("no file {7}"));
  }
}

TEST_P(RpcTest, UnansweredAndUnknownCallsFail) {
  std::future<RpcResponse> response = start_call(make_request(kDeferredMethodId));
  deferred_calls.pop({});
  EXPECT_THAT([&] { response.get(); }, ThrowsMessage<UnavailableError>(HasSubstr("without a response")));
  EXPECT_THAT([&] { client.call(make_request(99, kMiB)); }, ThrowsMessage<UnavailableError>(HasSubstr("method_id=99")));
}

TEST_P(RpcTest, ProcessWithoutListenerOpensAConnectionForEachThreadOnceItsPayloadsAreLarge) {
  const auto count_connections = [&](Transport& transport, std::size_t response_bytes) {
    RpcClient caller(transport);
    for (int index = 0; index < 5; ++index) {
      RpcRequest request = make_request(kDeferredMethodId);
      request.response_buffer = arena->allocate(response_bytes);
      caller.start_call(std::move(request), [](const std::exception_ptr&, const RpcResponse&) {});
    }
    std::vector<std::shared_ptr<RpcCall>> calls(5);
    for (std::shared_ptr<RpcCall>& call : calls) call = deferred_calls.pop({}).value();
    std::size_t count = 0;
    transport.get_core().loop.run_and_wait([&] { count = transport.get_core().context.connections.size(); });
    return count;
  };
  Transport large_client({.credentials = credentials, .cpu_count = 3});
  EXPECT_EQ(count_connections(large_client, kMiB), 1);
  EXPECT_EQ(count_connections(large_client, 8 * kMiB), 3);
  Transport small_client({.credentials = credentials, .cpu_count = 2});
  EXPECT_EQ(count_connections(small_client, 8 * kMiB), 1);
  EXPECT_EQ(count_connections(*create_transport({.cpu_count = 3}), 8 * kMiB), 1);
}

TEST_P(RpcTest, SmallCallPassesBlockedPayload) {
  RpcRequest upload = make_request(kDeferredMethodId, 32 * kMiB);
  upload.response_buffer = arena->allocate(32 * kMiB);
  std::future<RpcResponse> response = start_call(std::move(upload));
  const std::shared_ptr<RpcCall> blocked_call = deferred_calls.pop({}).value();
  client.call(make_request(kEchoMethodId));
  EXPECT_LT(server->get_link_usage().bytes_received, kKiB);
  echo_call(blocked_call);
  EXPECT_EQ(response.get().payload.size(), 32 * kMiB);
}

TEST_P(RpcTest, TimeoutFreesThePayloadAndSparesOtherCalls) {
  std::future<RpcResponse> other_response = start_call(make_request(kDeferredMethodId));
  const std::shared_ptr<RpcCall> other_call = deferred_calls.pop({}).value();
  for (const std::size_t payload_size : {std::size_t{0}, 32 * kMiB}) {
    RpcRequest request = make_request(kDeferredMethodId, payload_size);
    request.timeout = 50ms;
    EXPECT_THAT([&] { client.call(std::move(request)); }, ThrowsMessage<UnavailableError>(HasSubstr("timeout=50ms")));
  }
  EXPECT_TRUE(poll_until([&] { return arena->get_free_bytes() == arena->get_capacity(); }));
  other_call->reply(pb::Error());
  EXPECT_NO_THROW(other_response.get());
}

TEST_P(RpcTest, StopRequestAndDestructionCancel) {
  const std::stop_source stop_source;
  std::future<RpcResponse> response = start_call(make_request(kDeferredMethodId), stop_source.get_token());
  const std::shared_ptr<RpcCall> call = deferred_calls.pop({}).value();
  stop_source.request_stop();
  EXPECT_THROW(response.get(), CancelledError);

  std::exception_ptr error;
  RpcClient(*client_transport).start_call(make_request(kDeferredMethodId), [&](std::exception_ptr result, RpcResponse) {
    error = std::move(result);
  });
  EXPECT_THROW(std::rethrow_exception(error), CancelledError);
}

TEST_P(RpcTest, ClosingStalledCallersFreesAReplyThatTheClientDoesNotRead) {
  // Exceeds the socket buffers.
  constexpr std::size_t kPayloadSize = 64 * kMiB;
  RpcRequest request = make_request(kDeferredMethodId);
  request.response_buffer = std::make_shared<MemoryArena>(kPayloadSize)->allocate(kPayloadSize);
  std::future<RpcResponse> response = start_call(std::move(request));
  const std::shared_ptr<RpcCall> call = deferred_calls.pop({}).value();
  BlockingQueue<bool> paused;
  BlockingQueue<bool> resumed;
  client.start_call(make_request(kEchoMethodId), [&](const std::exception_ptr&, const RpcResponse&) {
    paused.close();
    resumed.pop({});
  });
  paused.pop({});

  const auto server_arena = std::make_shared<MemoryArena>(kPayloadSize);
  call->reply(pb::Error(), server_arena->allocate(kPayloadSize));
  const Stopwatch stopwatch;
  while (server_arena->get_free_bytes() == 0 && stopwatch.get_seconds() < 30) {
    close_stalled_callers(*server, /*max_check_count=*/3);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(server_arena->get_free_bytes(), kPayloadSize);
  resumed.close();
  EXPECT_THROW(response.get(), UnavailableError);
}

TEST_P(RpcTest, OversizedResponseFailsOnlyItsCall) {
  RpcRequest request = make_request(kEchoMethodId, kMiB);
  request.response_buffer = arena->allocate(kIoAlignment);
  EXPECT_THROW(client.call(std::move(request)), CorruptionError);
  request = make_request(kEchoMethodId, kKiB);
  request.response_buffer = arena->allocate(kIoAlignment);
  EXPECT_EQ(client.call(std::move(request)).payload.size(), kKiB);
}

TEST_P(RpcTest, InvalidRequestFails) {
  EXPECT_THROW(client.call({.address = "no-port"}), InvalidInputError);
  EXPECT_THROW(client.call({.address = address, .body = std::string(kMaxRpcBodySize + kMiB, 'x')}), InvalidInputError);
}

using LinkTest = NetworkTest;

// The bytes may be early by the link's queue time and one turn.
constexpr double kMaxEarlySeconds = 0.013;

TEST_F(LinkTest, CheckFailsForASlowSenderButNotForASlowPeer) {
  constexpr double kSlowRate = 100e3;
  constexpr double kSufficientRate = 10 * kSlowRate;
  const std::unique_ptr<Transport> slow = create_transport({.link_bytes_per_second = kSlowRate});
  const std::array<std::unique_ptr<Transport>, 2> peers = {create_transport(), create_transport()};
  EXPECT_LT(check_link_rate(*slow, std::array{get_address(*peers[0]), get_address(*peers[1])}, kSufficientRate),
            2 * kSlowRate);
  EXPECT_GE(check_link_rate(*peers[0], std::array{get_address(*slow), get_address(*peers[1])}, kSufficientRate),
            kSufficientRate);
}

TEST_F(LinkTest, CapsEachDirectionOfTheProcessAndBanksNoIdleTime) {
  constexpr double kRate = 10e6;
  const std::unique_ptr<Transport> limited = create_transport({.link_bytes_per_second = kRate});
  const std::array<std::unique_ptr<Transport>, 2> peers = {create_transport(), create_transport()};
  // The second iteration's direction has been idle during the first.
  for (const bool is_sending : {true, false}) {
    const Stopwatch stopwatch;
    const LinkUsage usage_before = limited->get_link_usage();
    std::vector<std::future<double>> rates;
    rates.reserve(peers.size());
    for (const std::unique_ptr<Transport>& peer : peers) {
      rates.push_back(std::async(std::launch::async, [&] {
        return measure_link_rate(is_sending ? *limited : *peer, get_address(is_sending ? *peer : *limited), 200ms);
      }));
    }
    for (std::future<double>& rate : rates) EXPECT_GT(rate.get(), 0);
    const LinkUsage usage = limited->get_link_usage();
    const std::uint64_t byte_count =
        is_sending ? usage.bytes_sent - usage_before.bytes_sent : usage.bytes_received - usage_before.bytes_received;
    EXPECT_GE(byte_count, kMiB);
    EXPECT_LE(byte_count, kRate * (stopwatch.get_seconds() + kMaxEarlySeconds));
  }
}

}  // namespace
}  // namespace pipesort::net
