#pragma once

#include <deque>
#include <map>
#include <set>

#include "exchange/handshake_window.h"
#include "net/transport/connection.h"
#include "util/numeric.h"

namespace pipesort::pb {
class ExchangeHeader;
}

namespace pipesort::exchange {

inline constexpr net::FrameLimits kExchangeLimits{.max_header_size = 4 * kKiB, .max_payload_size = 64 * kMiB};

// The incarnations at the two ends of an exchange connection.
struct MemberPair {
  std::uint64_t local = 0;
  std::uint64_t remote = 0;

  auto operator<=>(const MemberPair&) const = default;

  // True at exactly one of the two ends, and for about half of a member's peers.
  bool is_local_client() const { return (local < remote) == (mix_bits(local ^ remote) % 2 == 0); }
};

// One member's side of one round. `remote` is an incarnation, which need not be a member of the round.
class RoundHandler {
 public:
  virtual ~RoundHandler() = default;

  // Returns the round's link weight while it has granted pages that have not arrived, and otherwise zero.
  virtual double get_active_weight() const = 0;

  // `connection` is valid until on_disconnected().
  virtual void on_connected(std::uint64_t remote, net::Connection& connection) = 0;
  virtual void on_disconnected(std::uint64_t remote, bool is_corrupt) = 0;

  // Returns false to have the payload discarded. Otherwise, if there is one, it must call receive_payload().
  virtual bool on_header(std::uint64_t remote, const pb::ExchangeHeader& header, std::size_t payload_size) = 0;
  virtual void on_payload(std::uint64_t remote, std::vector<Buffer> pages) = 0;

  // Returns whether the round has sent or granted pages to `remote`, which closing the connection could lose.
  virtual bool has_page_traffic(std::uint64_t remote) const = 0;
};

// Keeps one connection per pair of members, across rounds, and passes each frame to its round. Frames of unknown rounds
// are discarded. For event loop handlers only.
class ExchangeRouter {
 public:
  static constexpr net::Service kService = net::Service::kExchange;

  explicit ExchangeRouter(net::ConnectionContext& context) : context_(context) {}

  // Throws InvalidInputError if the member already has this round.
  void add_round(std::uint64_t round_id, std::uint64_t local, RoundHandler& handler);
  void remove_round(std::uint64_t round_id, std::uint64_t local) { rounds_.erase({local, round_id}); }

  // Returns the active weight of the rounds of other jobs, which have another incarnation than `local`.
  double sum_other_weights(std::uint64_t local) const;

  // Makes one attempt to connect, unless the pair has a connection or an attempt. Attempts start a few at a time.
  void connect(const MemberPair& pair, const net::Address& address);
  bool is_connect_queued(const MemberPair& pair) const;
  // Returns whether the attempt waits for a name server.
  bool is_resolving(const MemberPair& pair) const;

  net::ConnectionContext& get_context() const { return context_; }

  // Replaces the pair's connection, if it has one.
  void accept(net::Connection& connection);

  // Returns null unless the pair has an open connection.
  net::Connection* find_connection(const MemberPair& pair) const;

  // Returns whether RoundHandler::has_page_traffic() is true for any round of the pair.
  bool has_page_traffic(const MemberPair& pair) const;

  void disconnect(const MemberPair& pair, bool is_corrupt = false);

  // Closes the connections of `local` to all but `kept_remotes`, and returns their heap memory to the system.
  void disconnect_others(std::uint64_t local, const std::set<std::uint64_t>& kept_remotes);

 private:
  class Route;

  void start_queued_attempts();
  void open_route(Route& route);
  RoundHandler* find_round(std::uint64_t round_id, std::uint64_t local) const;

  net::ConnectionContext& context_;
  // By local incarnation and round ID.
  std::map<std::pair<std::uint64_t, std::uint64_t>, RoundHandler*> rounds_;
  std::map<MemberPair, std::shared_ptr<Route>> routes_;
  std::deque<std::pair<std::weak_ptr<Route>, net::Address>> queued_attempts_;
  std::size_t running_attempt_count_ = 0;
  HandshakeWindow handshake_window_;
};

// Makes `transport` accept the connections of members whose round starts before its own. Thread-safe.
ExchangeRouter& accept_exchange_connections(net::Transport& transport);

}  // namespace pipesort::exchange
