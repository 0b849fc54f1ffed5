#pragma once

#include "exchange/exchange_mailbox.h"
#include "exchange/exchange_session.h"
#include "exchange/page_batcher.h"

namespace pipesort::exchange {

// The event loop's side of an Exchange: one session for each hop, and the relay between them. Member indexes are those
// of the round. For event loop handlers only.
//
// The relay forwards its receive pages without a copy, and an end marker once its own senders have all finished. The
// two hops share no connection and no pool, and the second never waits for the first, so back-pressure cannot form a
// cycle.
class ExchangeHops {
 public:
  // `relay_pool` is null in a direct exchange. Starts to connect, and closes the connections that the round does not
  // use. Throws InvalidInputError for invalid members.
  ExchangeHops(net::EventLoop& loop, ExchangeRouter& router, const ExchangeOptions& options,
               std::shared_ptr<BufferPool> receive_pool, std::shared_ptr<BufferPool> relay_pool,
               ExchangeMailbox& mailbox);

  // The session on which this member sends its pages, and that on which it receives its own. A direct exchange has one.
  ExchangeSession& get_first_session() const { return *hops_.back().session; }
  ExchangeSession& get_last_session() const { return *hops_.front().session; }
  // Returns the first session's index of a member of that hop.
  std::uint32_t get_first_peer_index(std::uint32_t member_index) const {
    return hops_.back().find_index(member_index).value();
  }

  // Call it after each change to the members or a session.
  void update();

 private:
  struct Hop {
    // Returns the session's index of a member, or nothing if the member is not on this hop.
    std::optional<std::uint32_t> find_index(std::uint32_t member_index) const;

    // Ascending.
    std::vector<std::uint32_t> member_indexes;
    std::shared_ptr<ExchangeSession> session;
  };

  void create_relay_hop(net::EventLoop& loop, ExchangeRouter& router, const ExchangeOptions& options,
                        std::shared_ptr<BufferPool> pool);
  void forward_pages(std::vector<ExchangePage> pages);
  void forward_marker();
  void publish_status();

  ExchangeMailbox& mailbox_;
  const std::function<void(const ExchangeStatus&)> on_change_;
  // The hop to the receivers, followed by the hop to the relays if there is one.
  std::vector<Hop> hops_;
  std::optional<PageBatcher> relay_batcher_;
  ExchangeStatus status_;
};

}  // namespace pipesort::exchange
