#include "exchange/exchange_router.h"

#include <malloc.h>

#include "net/transport/message.h"
#include "net/transport/transport_core.h"
#include "proto/net.pb.h"
#include "util/logging.h"

namespace pipesort::exchange {

class ExchangeRouter::Route final : public net::ConnectionHandler {
 public:
  enum class State : std::uint8_t { kQueued, kConnecting, kOpen };

  Route(ExchangeRouter& router, MemberPair member_pair) : pair(member_pair), router_(router) {}

  void on_open(net::Connection& /*connection*/) override {
    --router_.running_attempt_count_;
    router_.handshake_window_.record_success(Seconds(attempt_stopwatch.get_seconds()),
                                             router_.context_.options.handshake_timeout);
    router_.open_route(*this);
    router_.start_queued_attempts();
  }

  void on_header(std::string header, std::size_t payload_size) override {
    const auto message = net::parse_message<pb::ExchangeHeader>(header);
    round_id_ = message.round_id();
    RoundHandler* const round = router_.find_round(round_id_, pair.local);
    const bool is_accepted = round != nullptr && round->on_header(pair.remote, message, payload_size);
    if (!is_accepted && payload_size != 0) connection->receive_payload({});
  }

  void on_payload(std::vector<Buffer>&& buffers) override {
    RoundHandler* const round = router_.find_round(round_id_, pair.local);
    if (round != nullptr && !buffers.empty()) round->on_payload(pair.remote, std::move(buffers));
  }

  void on_close(const std::string& reason, bool is_corrupt) override {
    spdlog::log(is_corrupt ? spdlog::level::warn : spdlog::level::debug, "exchange_connection_closed reason={}",
                quote_log_value(reason));
    router_.disconnect(pair, is_corrupt);
  }

  const MemberPair pair;
  State state = State::kQueued;
  std::shared_ptr<net::Connection> connection;
  Stopwatch attempt_stopwatch;

 private:
  ExchangeRouter& router_;
  // Of the latest header.
  std::uint64_t round_id_ = 0;
};

void ExchangeRouter::add_round(std::uint64_t round_id, std::uint64_t local, RoundHandler& handler) {
  if (!rounds_.emplace(std::pair(local, round_id), &handler).second) {
    throw InvalidInputError("an exchange with round_id={:016x} already exists", round_id);
  }
}

double ExchangeRouter::sum_other_weights(std::uint64_t local) const {
  double weight = 0;
  for (const auto& [key, round] : rounds_) weight += key.first == local ? 0 : round->get_active_weight();
  return weight;
}

void ExchangeRouter::connect(const MemberPair& pair, const net::Address& address) {
  std::shared_ptr<Route>& route = routes_[pair];
  if (route) return;
  route = std::make_shared<Route>(*this, pair);
  queued_attempts_.emplace_back(route, address);
  start_queued_attempts();
}

bool ExchangeRouter::is_connect_queued(const MemberPair& pair) const {
  const auto route = routes_.find(pair);
  return route != routes_.end() && route->second->state == Route::State::kQueued;
}

bool ExchangeRouter::is_resolving(const MemberPair& pair) const {
  const auto route = routes_.find(pair);
  return route != routes_.end() && route->second->connection && route->second->connection->is_resolving();
}

void ExchangeRouter::accept(net::Connection& connection) {
  const MemberPair pair{.local = connection.get_request().server_incarnation,
                        .remote = connection.get_request().client_incarnation};
  const auto route = std::make_shared<Route>(*this, pair);
  route->connection = connection.shared_from_this();
  connection.set_handler(route, kExchangeLimits);
  disconnect(pair);
  routes_[pair] = route;
  open_route(*route);
}

net::Connection* ExchangeRouter::find_connection(const MemberPair& pair) const {
  const auto route = routes_.find(pair);
  return route != routes_.end() && route->second->state == Route::State::kOpen ? route->second->connection.get()
                                                                               : nullptr;
}

bool ExchangeRouter::has_page_traffic(const MemberPair& pair) const {
  return std::ranges::any_of(rounds_, [&](const auto& entry) {
    return entry.first.first == pair.local && entry.second->has_page_traffic(pair.remote);
  });
}

void ExchangeRouter::disconnect(const MemberPair& pair, bool is_corrupt) {
  const auto node = routes_.extract(pair);
  if (node.empty()) return;
  const Route& route = *node.mapped();
  if (route.connection) route.connection->close();
  if (route.state == Route::State::kConnecting) {
    --running_attempt_count_;
    start_queued_attempts();
  }
  if (route.state != Route::State::kOpen) return;
  for (const auto& [key, round] : rounds_) {
    if (key.first == node.key().local) round->on_disconnected(node.key().remote, is_corrupt);
  }
}

void ExchangeRouter::disconnect_others(std::uint64_t local, const std::set<std::uint64_t>& kept_remotes) {
  std::vector<MemberPair> pairs;
  for (const auto& [pair, route] : routes_) {
    if (pair.local == local && !kept_remotes.contains(pair.remote)) pairs.push_back(pair);
  }
  for (const MemberPair& pair : pairs) disconnect(pair);
  if (!pairs.empty()) malloc_trim(0);
}

void ExchangeRouter::start_queued_attempts() {
  for (; !queued_attempts_.empty() && running_attempt_count_ < handshake_window_.get_size();
       queued_attempts_.pop_front()) {
    const std::shared_ptr<Route> route = queued_attempts_.front().first.lock();
    if (!route) continue;
    ++running_attempt_count_;
    route->state = Route::State::kConnecting;
    route->attempt_stopwatch.restart();
    route->connection = std::make_shared<net::Connection>(context_, route, kExchangeLimits);
    route->connection->connect(queued_attempts_.front().second, {.service = net::Service::kExchange,
                                                                 .client_incarnation = route->pair.local,
                                                                 .server_incarnation = route->pair.remote});
  }
}

void ExchangeRouter::open_route(Route& route) {
  route.state = Route::State::kOpen;
  for (const auto& [key, round] : rounds_) {
    if (key.first == route.pair.local) round->on_connected(route.pair.remote, *route.connection);
  }
}

RoundHandler* ExchangeRouter::find_round(std::uint64_t round_id, std::uint64_t local) const {
  const auto round = rounds_.find({local, round_id});
  return round != rounds_.end() ? round->second : nullptr;
}

ExchangeRouter& accept_exchange_connections(net::Transport& transport) {
  net::TransportCore& core = transport.get_core();
  ExchangeRouter* router = nullptr;
  core.loop.run_and_wait([&] { router = &core.get_service<ExchangeRouter>(); });
  return *router;
}

}  // namespace pipesort::exchange
