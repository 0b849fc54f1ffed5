#pragma once

#include <future>
#include <set>

#include "exchange/exchange.h"
#include "exchange/exchange_router.h"
#include "net/network_fixture.h"

namespace pipesort::exchange {

using Pages = std::multiset<std::string>;

class ExchangeTest : public net::NetworkTest {
 protected:
  static constexpr std::size_t kPageSize = 16 * kKiB;

  void add_members(std::size_t member_count, const net::TransportOptions& transport_options = {}) {
    for (std::size_t index = 0; index < member_count; ++index) {
      transports.push_back(create_transport(transport_options));
      accept_exchange_connections(*transports.back());
      options.members.push_back({.address = get_address(*transports.back()), .incarnation = transports.size()});
    }
  }

  std::unique_ptr<Exchange> create_exchange(std::uint32_t member_index) {
    options.member_index = member_index;
    return std::make_unique<Exchange>(*transports[member_index], arena, options);
  }

  void start_round() {
    exchanges.clear();
    ++options.round_id;
    for (std::uint32_t index = 0; index < transports.size(); ++index) exchanges.push_back(create_exchange(index));
  }

  // Sends distinct pages of random sizes, and returns their contents.
  Pages send_pages(std::uint32_t sender_index, std::uint32_t receiver_index, std::size_t page_count) {
    Pages pages;
    for (std::size_t index = 0; index < page_count; ++index) {
      ++page_seed;
      Buffer page = create_random_buffer(1 + mix_bits(page_seed) % options.page_size, page_seed);
      pages.insert(net::convert_to_string(page));
      exchanges[sender_index]->send(receiver_index, std::move(page));
    }
    return pages;
  }

  void finish_sending() {
    for (const std::unique_ptr<Exchange>& exchange : exchanges) {
      if (exchange) exchange->send_marker(kAllSteps);
    }
  }

  // Returns whether a page that the member sends to itself now is the first that it receives.
  bool has_no_arrived_page(std::uint32_t index) {
    const Pages expected_pages = send_pages(index, index, 1);
    return expected_pages.contains(net::convert_to_string(exchanges[index]->receive(1, {}).at(0)));
  }

  // Receives on another thread until the exchange is sealed and drained.
  std::future<Pages> start_receiving(std::uint32_t receiver_index, std::size_t batch_page_count = 4) {
    return std::async(std::launch::async, [&exchange = *exchanges[receiver_index], batch_page_count] {
      Pages pages;
      while (true) {
        const std::vector<Buffer> batch = exchange.receive(batch_page_count, {});
        if (batch.empty()) return pages;
        for (const Buffer& page : batch) pages.insert(net::convert_to_string(page));
      }
    });
  }

  void check_all_to_all(std::size_t page_count) {
    std::vector<Pages> expected_pages(exchanges.size());
    std::vector<std::future<Pages>> received_pages;
    for (std::uint32_t receiver = 0; receiver < exchanges.size(); ++receiver) {
      received_pages.push_back(start_receiving(receiver));
      for (std::uint32_t sender = 0; sender < exchanges.size(); ++sender) {
        expected_pages[receiver].merge(send_pages(sender, receiver, page_count));
      }
    }
    finish_sending();
    for (std::uint32_t index = 0; index < exchanges.size(); ++index) {
      EXPECT_TRUE(received_pages[index].get() == expected_pages[index]) << "member_index=" << index;
      exchanges[index]->wait_until_delivered({});
      EXPECT_THAT(exchanges[index]->get_status().unreachable_member_indexes, testing::IsEmpty());
    }
  }

  std::vector<std::unique_ptr<net::Transport>> transports;
  ExchangeOptions options{.page_size = kPageSize, .receive_page_count = 16};
  std::vector<std::unique_ptr<Exchange>> exchanges;
  std::uint64_t page_seed = 0;
};

}  // namespace pipesort::exchange
