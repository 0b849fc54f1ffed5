#include "exchange/exchange_session.h"

#include <cmath>
#include <numeric>

#include "util/logging.h"

namespace pipesort::exchange {

ExchangeSession::ExchangeSession(net::EventLoop& loop, ExchangeRouter& router, ExchangeOptions options,
                                 std::shared_ptr<BufferPool> pool, ExchangeMailbox& mailbox)
    : router_(router),
      options_(std::move(options)),
      mailbox_(mailbox),
      peers_(options_.members.size()),
      receiver_(options_, std::move(pool)),
      silence_detector_(peers_.size()),
      tick_timer_(loop) {
  const std::uint64_t local = options_.members[options_.member_index].incarnation;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const ExchangeMember& member = options_.members[index];
    peers_[index].pair = {.local = local, .remote = member.incarnation};
    peers_[index].address = net::parse_address(member.address);
    if (!indexes_by_incarnation_.emplace(member.incarnation, index).second) {
      throw InvalidInputError("exchange member_index={} repeats incarnation={:016x}", index, member.incarnation);
    }
  }
  router_.add_round(options_.round_id, local, *this);
}

// A connection with pending pages or answers is closed, because it may hold pages for as long as its peer is silent.
// But a cancelled round may end only after the next one has begun to use the connection.
ExchangeSession::~ExchangeSession() {
  spdlog::info(
      "exchange_ended peer_count={} data_frame_count={} control_frame_count={} payload_bytes={} connect_seconds={:.2f} "
      "expired_grant_count={}",
      peers_.size() - 1, data_frame_count_, control_frame_count_, payload_byte_count_, connect_seconds_,
      expired_grant_count_);
  router_.remove_round(options_.round_id, peers_.front().pair.local);
  for (const std::uint32_t index : blocked_frame_indexes_) peers_[index].connection->receive_payload({});
  for (const Peer& peer : peers_) {
    const bool is_busy = peer.connection && (peer.connection->is_busy() || peer.sender.is_waiting());
    if ((is_busy || options_.closes_connections) && !router_.has_page_traffic(peer.pair)) router_.disconnect(peer.pair);
  }
}

void ExchangeSession::start() {
  std::set<std::uint64_t> incarnations = options_.kept_incarnations;
  for (const Peer& peer : peers_) incarnations.insert(peer.pair.remote);
  router_.disconnect_others(peers_.front().pair.local, incarnations);
  // Each member starts with its successor, so that the first attempts do not all go to member 0.
  for (std::uint32_t distance = 1; distance < peers_.size(); ++distance) {
    const std::uint32_t index = (options_.member_index + distance) % peers_.size();
    Peer& peer = peers_[index];
    peer.connection = router_.find_connection(peer.pair);
    peer.was_connected = peer.is_connection_inherited = peer.connection != nullptr;
    if (peer.connection) receiver_.set_rack(index, peer.connection->get_peer_rack_id());
    connect_if_client(peer);
    // If the peer has dropped a connection from an earlier round, this header reveals it.
    if (peer.connection && peer.pair.is_local_client()) request_header(index);
  }
  start_tick_timer();
}

void ExchangeSession::send(std::uint32_t member_index, std::vector<Buffer> pages) {
  for (Buffer& page : pages) {
    if (peers_[member_index].sender.add_page(std::move(page))) request_header(member_index);
  }
}

void ExchangeSession::send_marker(Marker marker) {
  if (marker <= marker_) return;
  marker_ = marker;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    peers_[index].sender.add_marker(marker);
    request_header(index);
  }
  may_status_differ_ = true;
}

void ExchangeSession::announce_capacity(double factor) {
  capacity_factor_ = factor;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) request_header(index);
}

void ExchangeSession::update() {
  // A header to this member itself takes effect at once, and can make further ones due.
  do {
    for (const std::uint32_t index : std::exchange(due_header_indexes_, {})) {
      peers_[index].is_header_due = false;
      send_header(index, make_header(index));
    }
    may_status_differ_ |= receiver_.try_complete_steps();
    issue_grants();
  } while (!due_header_indexes_.empty());

  const bool lacks_pages = !receiver_.has_free_pages() || !blocked_frame_indexes_.empty();
  mailbox_.publish_pages(std::exchange(unpublished_pages_, {}), lacks_pages && !receiver_.has_pages_in_flight());
  if (std::exchange(may_status_differ_, false)) publish_status();
}

void ExchangeSession::on_connected(std::uint64_t remote, net::Connection& connection) {
  const std::optional<std::uint32_t> index = find_peer_index(remote);
  if (!index) return;
  Peer& peer = peers_[*index];
  peer.connection = &connection;
  if (!std::exchange(peer.was_connected, true)) connect_seconds_ = stopwatch_.get_seconds();
  peer.tick_byte_count = 0;
  receiver_.set_rack(*index, connection.get_peer_rack_id());
  pb::ExchangeHeader header = make_header(*index);
  header.set_resumed_page_count(peer.sender.get_sent_count());
  // If the peer's end of the round does not exist yet, it has sent nothing and discards this header.
  send_header(*index, header);
}

void ExchangeSession::on_disconnected(std::uint64_t remote, bool is_corrupt) {
  const std::optional<std::uint32_t> index = find_peer_index(remote);
  if (!index) return;
  Peer& peer = peers_[*index];
  peer.connection = nullptr;
  // The peer's earlier round has closed it, and the new attempt may wait in a long queue.
  if (std::exchange(peer.is_connection_inherited, false)) peer.was_connected = false;
  peer.sender.forget_grant();
  receiver_.forget_grant(*index);
  if (is_corrupt) receiver_.mark_broken(*index);
  std::erase(blocked_frame_indexes_, *index);
  may_status_differ_ = true;
  update();
}

bool ExchangeSession::on_header(std::uint64_t remote, const pb::ExchangeHeader& header, std::size_t payload_size) {
  const std::optional<std::uint32_t> index = find_peer_index(remote);
  if (!index) return false;
  peers_[*index].is_connection_inherited = false;
  peers_[*index].frame_tick_count = 0;
  const std::uint64_t page_bytes =
      std::accumulate(header.page_sizes().begin(), header.page_sizes().end(), std::uint64_t{0});
  if (page_bytes != payload_size) {
    throw CorruptionError("frame with payload_size={} lists pages of {} bytes", payload_size, page_bytes);
  }
  apply_header(*index, header);
  const bool is_accepted = payload_size != 0 && receiver_.is_accepting(*index);
  if (is_accepted) {
    const std::span<const std::uint32_t> page_sizes(header.page_sizes().data(), header.page_sizes().size());
    if (std::vector<Buffer> pages = receiver_.try_start_frame(*index, page_sizes); !pages.empty()) {
      peers_[*index].connection->receive_payload(std::move(pages));
    } else {
      peers_[*index].blocked_page_sizes.assign(page_sizes.begin(), page_sizes.end());
      blocked_frame_indexes_.push_back(*index);
    }
  }
  update();
  return is_accepted;
}

void ExchangeSession::on_payload(std::uint64_t remote, std::vector<Buffer> pages) {
  const std::optional<std::uint32_t> index = find_peer_index(remote);
  if (!index || !receiver_.is_accepting(*index)) return;
  accept_pages(*index, std::move(pages));
  update();
}

bool ExchangeSession::has_page_traffic(std::uint64_t remote) const {
  const std::optional<std::uint32_t> index = find_peer_index(remote);
  return index && (peers_[*index].sender.get_sent_count() > 0 || receiver_.has_open_grant(*index));
}

std::optional<std::uint32_t> ExchangeSession::find_peer_index(std::uint64_t incarnation) const {
  const auto entry = indexes_by_incarnation_.find(incarnation);
  if (entry == indexes_by_incarnation_.end() || entry->second == options_.member_index) return std::nullopt;
  return entry->second;
}

void ExchangeSession::connect_if_client(const Peer& peer) {
  if (!peer.connection && peer.pair.is_local_client()) router_.connect(peer.pair, peer.address);
}

pb::ExchangeHeader ExchangeSession::make_header(std::uint32_t index) const {
  pb::ExchangeHeader header;
  header.set_round_id(options_.round_id);
  header.set_capacity_factor(capacity_factor_);
  header.set_remaining_bytes(remaining_bytes_);
  peers_[index].sender.fill_header(header);
  receiver_.fill_header(index, header);
  return header;
}

void ExchangeSession::request_header(std::uint32_t index) {
  if (!std::exchange(peers_[index].is_header_due, true)) due_header_indexes_.push_back(index);
}

// A peer that is not connected gets the same state from on_connected().
void ExchangeSession::send_header(std::uint32_t index, const pb::ExchangeHeader& header) {
  if (index == options_.member_index) return apply_header(index, header);
  if (!peers_[index].connection) return;
  ++control_frame_count_;
  peers_[index].connection->send_urgent(net::OutgoingFrame(header.SerializeAsString()));
}

void ExchangeSession::apply_header(std::uint32_t index, const pb::ExchangeHeader& header) {
  ExchangeSender& sender = peers_[index].sender;
  const bool was_acknowledged = sender.is_marker_acknowledged();
  sender.apply_header(header);
  if (std::isfinite(header.capacity_factor()) && header.capacity_factor() > 0) {
    may_status_differ_ |=
        std::exchange(peers_[index].capacity_factor, header.capacity_factor()) != header.capacity_factor();
  }
  if (receiver_.apply_header(index, header) || header.probe()) request_header(index);
  may_status_differ_ |= sender.is_marker_acknowledged() != was_acknowledged || receiver_.is_broken(index);
  for (std::vector<Buffer> pages = sender.take_frame(); !pages.empty(); pages = sender.take_frame()) {
    send_frame(index, std::move(pages));
  }
}

void ExchangeSession::send_frame(std::uint32_t index, std::vector<Buffer> pages) {
  pb::ExchangeHeader header = make_header(index);
  for (const Buffer& page : pages) header.add_page_sizes(page.size());
  if (index != options_.member_index) {
    net::OutgoingFrame::Payload payload;
    payload.reserve(pages.size());
    for (Buffer& page : pages) {
      payload_byte_count_ += page.size();
      payload.push_back(std::make_shared<const Buffer>(std::move(page)));
    }
    ++data_frame_count_;
    return peers_[index].connection->send(net::OutgoingFrame(header.SerializeAsString(), std::move(payload)));
  }
  if (receiver_.apply_header(index, header)) request_header(index);
  std::vector<Buffer> received = receiver_.try_start_frame(index, {header.page_sizes().data(), pages.size()});
  for (std::size_t page_index = 0; page_index < pages.size(); ++page_index) {
    Buffer& page = pages[page_index];
    if (!BufferPool::try_swap_memory(page, received[page_index])) {
      std::ranges::copy(page.get_bytes(), received[page_index].data());
    }
  }
  accept_pages(index, std::move(received));
}

void ExchangeSession::accept_pages(std::uint32_t index, std::vector<Buffer> pages) {
  if (receiver_.finish_frame(index, pages.size())) request_header(index);
  std::ranges::move(pages, std::back_inserter(unpublished_pages_));
}

void ExchangeSession::resume_blocked_frames() {
  for (; !blocked_frame_indexes_.empty(); blocked_frame_indexes_.pop_front()) {
    const std::uint32_t index = blocked_frame_indexes_.front();
    std::vector<Buffer> pages;
    if (receiver_.is_accepting(index)) {
      pages = receiver_.try_start_frame(index, peers_[index].blocked_page_sizes);
      if (pages.empty()) return;
    }
    peers_[index].connection->receive_payload(std::move(pages));
  }
}

// Blocked frames get free pages first, because they block their connections.
void ExchangeSession::issue_grants() {
  resume_blocked_frames();
  if (!blocked_frame_indexes_.empty()) return;
  const double link_share =
      options_.link_weight / (options_.link_weight + router_.sum_other_weights(peers_.front().pair.local));
  while (const std::optional<std::uint32_t> index = receiver_.issue_grant(link_share)) request_header(*index);
}

void ExchangeSession::publish_status() {
  ExchangeStatus status{.completed_step_count = receiver_.get_completed_marker(),
                        .completed_page_count = status_.completed_page_count,
                        .delivered_marker = marker_};
  if (status.completed_step_count != status_.completed_step_count)
    status.completed_page_count = mailbox_.get_published_page_count();
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const double factor = peers_[index].capacity_factor;
    if (factor > 0 && (status.min_capacity_factor == 0 || factor < status.min_capacity_factor))
      status.min_capacity_factor = factor;
    if (!peers_[index].sender.is_marker_acknowledged()) status.delivered_marker = status_.delivered_marker;
    if (receiver_.is_broken(index)) status.page_loss_member_indexes.push_back(index);
    if (peers_[index].connection && silence_detector_.is_stalled(index)) status.stalled_member_indexes.push_back(index);
    if (receiver_.is_broken(index) || silence_detector_.is_unreachable(index)) {
      status.unreachable_member_indexes.push_back(index);
      if (!std::ranges::binary_search(status_.unreachable_member_indexes, index)) log_unreachable_peer(index);
    }
  }
  if (status == status_) return;
  status_ = std::move(status);
  mailbox_.publish_status(status_);
  if (options_.on_change) options_.on_change(status_);
}

void ExchangeSession::log_unreachable_peer(std::uint32_t index) const {
  const Peer& peer = peers_[index];
  spdlog::warn(
      "exchange_peer_unreachable address={} is_connected={} was_connected={} is_client={} lost_pages={} "
      "is_sender_waiting={} "
      "has_open_grant={}",
      net::format_address(peer.address), peer.connection != nullptr, peer.was_connected, peer.pair.is_local_client(),
      receiver_.is_broken(index), peer.sender.is_waiting(), receiver_.has_open_grant(index));
}

void ExchangeSession::start_tick_timer() {
  const Clock::duration interval = Clock::duration(options_.failure_timeout) / SilenceDetector::kTicksPerTimeout;
  tick_timer_.start(Clock::now() + interval, [this] {
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
      if (index != options_.member_index) check_peer(index);
    }
    for (const std::uint32_t index : silence_detector_.choose_probes()) {
      pb::ExchangeHeader header = make_header(index);
      header.set_probe(true);
      send_header(index, header);
    }
    for (const std::uint32_t index : silence_detector_.choose_connection_probes()) start_connection_probe(index);
    // The probes of these peers are not being read.
    for (const std::uint32_t index : blocked_frame_indexes_) request_header(index);
    may_status_differ_ = true;
    start_tick_timer();
    update();
  });
}

void ExchangeSession::start_connection_probe(std::uint32_t index) {
  constexpr std::size_t kMaxProbeCount = 4;
  Peer& peer = peers_[index];
  // Only the peer can restore this connection, and its answer would not show that it can connect to this member.
  if (!peer.connection && !peer.pair.is_local_client()) return;
  if (peer.connection_probes.size() == kMaxProbeCount) peer.connection_probes.pop_front();
  peer.connection_probes.emplace_back(router_.get_context(), peer.address,
                                      [this, index] { silence_detector_.extend_timeout(index); });
}

void ExchangeSession::check_peer(std::uint32_t index) {
  Peer& peer = peers_[index];
  const std::uint64_t byte_count = peer.connection ? peer.connection->get_received_byte_count() : peer.tick_byte_count;
  const bool is_idle = std::exchange(peer.tick_byte_count, byte_count) == byte_count;
  // The peer's probes wait behind a frame that arrives slowly, so it gets an answer without one.
  if (++peer.frame_tick_count > SilenceDetector::kTicksPerTimeout / 4 && !is_idle) {
    peer.frame_tick_count = 0;
    request_header(index);
  }
  if (is_idle && peer.had_grant_at_tick) {
    expired_grant_count_ += silence_detector_.is_silent(index) ? 0 : 1;
    receiver_.expire_grant(index);
  }
  peer.had_grant_at_tick = receiver_.has_open_grant(index);
  // Time in the queue of connection attempts is not silence, but it must not erase that of an earlier attempt.
  if (!router_.is_connect_queued(peer.pair)) silence_detector_.record_tick(index, is_idle && is_answer_due(index));
  if (!silence_detector_.is_silent(index)) peer.connection_probes.clear();
  if (router_.is_resolving(peer.pair)) silence_detector_.extend_timeout(index);
  connect_if_client(peer);
}

// Until the first connection only the client can tell a failure from a long queue of connection attempts.
bool ExchangeSession::is_answer_due(std::uint32_t index) const {
  const Peer& peer = peers_[index];
  if (std::ranges::count(blocked_frame_indexes_, index) != 0) return false;
  if (!peer.was_connected) return peer.pair.is_local_client();
  return peer.sender.is_waiting() || receiver_.has_open_grant(index);
}

}  // namespace pipesort::exchange
