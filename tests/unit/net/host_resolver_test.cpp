#include "net/transport/host_resolver.h"

#include <latch>
#include <semaphore>

#include "net/rpc/channel.h"
#include "network_fixture.h"
#include "util/concurrency/blocking_queue.h"

namespace pipesort::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using HostResolverTest = NetworkTest;

TEST_F(HostResolverTest, ConnectionsToManyHostsWaitForTheirLookupsConcurrently) {
  constexpr int kHostCount = 32;
  // No lookup returns until all are running.
  std::latch running_lookups(kHostCount);
  HostResolver resolver(
      [&](const std::string&) {
        running_lookups.arrive_and_wait();
        return HostAddresses{"127.0.0.1"};
      },
      Seconds(3600));
  const auto server = create_transport();
  const auto client = create_transport({.resolver = &resolver});
  BlockingQueue<std::string> events;
  const ChannelListener listener(*server, [&](std::unique_ptr<Channel> accepted) {
    events.push("accepted");
    return ChannelCallbacks{.on_message = [channel = std::shared_ptr(std::move(accepted))](const std::string&) {},
                            .on_close = [](const std::string&) {}};
  });
  std::vector<std::unique_ptr<Channel>> channels;
  channels.reserve(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    channels.push_back(connect_channel(*client,
                                       fmt::format("worker-{}.test:{}", index, server->get_listen_address().port),
                                       {.on_message = [](const std::string&) {},
                                        .on_close = [&](const std::string& reason) { events.push(reason); }}));
  }
  for (int index = 0; index < kHostCount; ++index) EXPECT_EQ(events.pop({}), "accepted");
}

TEST_F(HostResolverTest, ConnectionTriesTheNextAddressAfterAFailure) {
  // The server listens only on the second address.
  HostResolver resolver([](const std::string&) { return HostAddresses{"127.0.0.2", "127.0.0.1"}; }, Seconds(3600));
  const auto server = create_transport();
  const auto client = create_transport({.resolver = &resolver});
  BlockingQueue<std::string> events;
  const ChannelListener listener(*server, [&](std::unique_ptr<Channel> accepted) {
    events.push("accepted");
    return ChannelCallbacks{.on_message = [channel = std::shared_ptr(std::move(accepted))](const std::string&) {},
                            .on_close = [](const std::string&) {}};
  });
  const auto channel = connect_channel(
      *client, fmt::format("worker.test:{}", server->get_listen_address().port),
      {.on_message = [](const std::string&) {}, .on_close = [&](const std::string& reason) { events.push(reason); }});
  EXPECT_EQ(events.pop({}), "accepted");
}

TEST_F(HostResolverTest, SilentAndFailedLookupsYieldThePreviousAddresses) {
  std::counting_semaphore<> answers(1);
  std::atomic<int> lookup_count = 0;
  HostResolver resolver(
      [&](const std::string&) -> HostAddresses {
        answers.acquire();
        const int count = ++lookup_count;
        if (count == 2) throw UnavailableError("no name server");
        return {count == 1 ? "127.0.0.1" : "127.0.0.2"};
      },
      /*max_age=*/Seconds(0));
  const auto resolve_host = [&] { return resolver.start_lookup("worker.test").wait_for_addresses(); };
  EXPECT_THAT(resolve_host(), ElementsAre("127.0.0.1"));
  EXPECT_THAT(resolve_host(), ElementsAre("127.0.0.1"));
  answers.release();
  ASSERT_TRUE(poll_until([&] { return lookup_count == 2; }));
  EXPECT_THAT(resolve_host(), ElementsAre("127.0.0.1"));
  answers.release(1'000'000);
  EXPECT_TRUE(poll_until([&] { return resolve_host().front() == "127.0.0.2"; }));
}

TEST_F(HostResolverTest, FailureOfTheFirstLookupClosesTheConnectionWithItsReason) {
  HostResolver resolver([](const std::string& host) -> HostAddresses { throw UnavailableError("unknown {}", host); },
                        Seconds(3600));
  const auto client = create_transport({.resolver = &resolver});
  BlockingQueue<std::string> events;
  const auto channel = connect_channel(
      *client, "worker.test:1",
      {.on_message = [](const std::string&) {}, .on_close = [&](const std::string& reason) { events.push(reason); }});
  EXPECT_THAT(events.pop({}).value(), HasSubstr("unknown worker.test"));
}

TEST_F(HostResolverTest, SystemResolverKnowsLocalhost) {
  EXPECT_THAT(get_system_resolver().start_lookup("localhost").wait_for_addresses(), testing::Contains("127.0.0.1"));
}

}  // namespace
}  // namespace pipesort::net
