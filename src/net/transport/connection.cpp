#include "net/transport/connection.h"

#include "net/security/audit_record.h"
#include "net/transport/failure_timer.h"
#include "net/transport/socket_options.h"
#include "util/logging.h"
#include "util/numeric.h"

namespace pipesort::net {
namespace {

using asio::ip::tcp;

// After this many bytes, or transfers, a step yields to the other connections.
constexpr std::size_t kMaxStepSize = 512 * kKiB;
constexpr int kMaxStepTransferCount = 16;
// A connection with only smaller transfers gains nothing from another thread.
constexpr std::size_t kMinShardedTransferSize = 32 * kKiB;
constexpr std::chrono::milliseconds kMinLookupPollInterval{1};
constexpr std::chrono::milliseconds kMaxLookupPollInterval{50};

}  // namespace

ConnectionContext::ConnectionContext(EventLoop& event_loop, TransportOptions transport_options)
    : loop(event_loop),
      options(std::move(transport_options)),
      tls_context(create_tls_context(options.credentials)),
      send_link(loop, options.link_bytes_per_second),
      receive_link(loop, options.link_bytes_per_second),
      uplink(options.rack.empty() ? nullptr : std::make_unique<Uplink>(loop, options.rack, options.uplink_state_file)),
      delay_monitor(loop),
      shard_selector(loop.get_shard_count(), options.max_shard_load,
                     std::bind_front(&EventLoop::get_cpu_seconds, &loop)) {}

struct Connection::Setup {
  explicit Setup(EventLoop& loop) : lookup_timer(loop) {}

  std::optional<FailureTimer> timer;
  Timer lookup_timer;
  std::optional<Handshake> handshake;
};

Link& Connection::Route::find_bottleneck(bool has_priority) const {
  return uplink != nullptr && uplink->get_allowance(has_priority) <= link->get_allowance(has_priority) ? *uplink
                                                                                                       : *link;
}

void Connection::Route::reserve(std::size_t size) const {
  link->reserve(size);
  if (uplink != nullptr) uplink->reserve(size);
}

void Connection::Route::settle(std::size_t reserved_size, std::size_t transferred_size) const {
  link->settle(reserved_size, transferred_size);
  if (uplink != nullptr) uplink->settle(reserved_size, transferred_size);
}

Connection::Connection(ConnectionContext& context, std::shared_ptr<ConnectionHandler> handler, FrameLimits limits)
    : context_(context), handler_(std::move(handler)), limits_(limits), socket_(context.loop.get_context()) {}

Connection::~Connection() = default;

template <typename Function>
void Connection::run_guarded(const Function& function) {
  if (!stream_) return;
  try {
    function();
  } catch (const CorruptionError& error) {
    fail(error.what(), /*is_corrupt=*/true);
  } catch (const std::exception& error) {
    fail(error.what());
  }
}

void Connection::connect(const Address& address, const ServiceRequest& request) {
  request_ = request;
  peer_name_ = format_address(address);
  start_setup();
  connect_when_resolved(context_.options.resolver->start_lookup(address.host), address.port, kMinLookupPollInterval);
}

// It polls, because a lookup may outlive the event loop to which a callback would have to be posted.
void Connection::connect_when_resolved(const HostLookup& lookup, std::uint16_t port,
                                       std::chrono::milliseconds poll_interval) {
  if (!lookup.is_ready()) {
    setup_->lookup_timer.start(Clock::now() + poll_interval, [this, lookup, port, poll_interval] {
      connect_when_resolved(lookup, port, std::min(2 * poll_interval, kMaxLookupPollInterval));
    });
    return;
  }
  try {
    std::vector<tcp::endpoint> endpoints;
    for (const std::string& address : lookup.wait_for_addresses()) {
      endpoints.emplace_back(asio::ip::make_address(address), port);
    }
    connect_to(std::move(endpoints));
  } catch (const UnavailableError& error) {
    context_.loop.post([this, self = shared_from_this(), reason = std::string(error.what())] { fail(reason); });
  }
}

void Connection::accept(tcp::socket socket, const tcp::endpoint& peer) {
  socket_ = std::move(socket);
  peer_name_ = format_address({.host = peer.address().to_string(), .port = peer.port()});
  start_setup();
  context_.loop.post([this, self = shared_from_this(), peer] { start_handshake(Role::kServer, peer); });
}

void Connection::set_handler(std::shared_ptr<ConnectionHandler> handler, FrameLimits limits) {
  handler_ = std::move(handler);
  limits_ = limits;
}

void Connection::send(OutgoingFrame frame) {
  if (!handler_) return;
  if (reader_ && request_.service == Service::kExchange && !is_paced_)
    is_paced_ = try_start_pacing(socket_.native_handle());
  writer_.add(std::move(frame));
  if (reader_) start_writing();
}

void Connection::send_urgent(OutgoingFrame frame) {
  if (!handler_) return;
  writer_.add_urgent(std::move(frame));
  if (flow_ && flow_->is_waiting() && !writer_.is_payload_next()) {
    flow_->interrupt_wait();
    post_step(&Connection::write_frames);
  }
  if (reader_) start_writing();
}

void Connection::receive_payload(std::vector<Buffer> buffers) {
  if (!handler_) return;
  reader_->set_payload_buffers(std::move(buffers));
  if (std::exchange(is_reading_paused_, false)) post_step(&Connection::read_frames);
}

void Connection::close() {
  const std::shared_ptr<Connection> self = shared_from_this();
  // Keeps run_guarded() from reporting a write error to the handler.
  const std::shared_ptr<ConnectionHandler> handler = std::move(handler_);
  run_guarded([this] {
    const std::lock_guard lock(transfer_mutex_);
    if (is_stream_broken_ || !reader_ || !stream_->flush()) return;
    const Link& link = send_route_.find_bottleneck(/*has_priority=*/true);
    const std::size_t size =
        writer_.write(*stream_, writer_.start_write(link.get_allowance(/*has_priority=*/true))).size;
    send_route_.reserve(size);
    send_route_.settle(size, size);
  });
  release_resources();
}

void Connection::start_setup() {
  context_.connections.insert(shared_from_this());
  setup_ = std::make_unique<Setup>(context_.loop);
  setup_->timer.emplace(context_.loop, context_.delay_monitor, context_.options.handshake_timeout, [this] {
    const std::shared_ptr<Connection> self = shared_from_this();
    fail(fmt::format("no answer within handshake_timeout={}ms", context_.options.handshake_timeout.count()));
  });
}

// Unlike asio::async_connect(), this can set an option between opening the socket and connecting it.
void Connection::connect_to(std::vector<tcp::endpoint> endpoints) {
  const tcp::endpoint peer = endpoints.front();
  endpoints.erase(endpoints.begin());
  // After an error, async_connect() opens the socket again and reports that.
  std::error_code ignored_error;
  socket_.close(ignored_error);
  socket_.open(peer.protocol(), ignored_error);
  avoid_bbr(socket_.native_handle());
  auto on_connect = [this, self = shared_from_this(), peer, endpoints](std::error_code error) {
    if (!error) return start_handshake(Role::kClient, peer);
    if (endpoints.empty() || !handler_) return fail("connect: " + error.message());
    connect_to(endpoints);
  };
  socket_.async_connect(peer, context_.loop.make_handler(std::move(on_connect)));
}

void Connection::start_handshake(Role role, const tcp::endpoint& peer) {
  if (!handler_) return;
  try {
    const int descriptor = socket_.native_handle();
    socket_.non_blocking(true);
    set_socket_options(descriptor, role == Role::kClient && request_.service == Service::kChannel);
    if (role == Role::kClient && request_.service == Service::kRpc) detect_half_open_connection(descriptor);
    setup_->handshake.emplace(stream_.emplace(descriptor), role, context_.options.credentials,
                              context_.tls_context.get(),
                              is_tls_required(peer.address().to_string(), context_.options.force_tls), request_,
                              context_.uplink ? context_.uplink->get_rack_id() : 0);
    stream_->flush();
  } catch (const std::exception& error) {
    return fail(error.what());
  }
  run_step(&Connection::read_frames, /*has_turn=*/false);
}

bool Connection::advance_handshake() {
  bool is_authenticated = false;
  try {
    is_authenticated = setup_->handshake->advance();
  } catch (const HandshakeDeniedError& error) {
    if (setup_->handshake->get_role() == Role::kServer) {
      AuditRecord(nullptr, peer_name_, "connect").log_failure(AuthenticationError("{}", error.what()));
    }
    throw;
  }
  if (!stream_->flush()) start_writing();
  if (!is_authenticated) {
    wait_for_socket(tcp::socket::wait_read, &Connection::read_frames);
    return false;
  }
  request_ = setup_->handshake->get_request();
  peer_rack_id_ = setup_->handshake->get_peer_rack_id();
  if (context_.uplink && context_.uplink->get_rack_id() != peer_rack_id_) {
    send_route_.uplink = &context_.uplink->get_send_link();
    receive_route_.uplink = &context_.uplink->get_receive_link();
    const int descriptor = socket_.native_handle();
    if (peer_rack_id_ != 0) flow_.emplace(context_.uplink->find_or_add_window(peer_rack_id_, descriptor), descriptor);
  }
  setup_.reset();
  reader_.emplace(get_payload_check(*stream_));
  if (!writer_.is_empty()) start_writing();
  std::shared_ptr(handler_)->on_open(*this);
  return true;
}

void Connection::run_step(Step step, bool has_turn) {
  // A step that was pending when the connection moved arrives on its previous shard.
  if (!context_.loop.is_current_shard(shard_index_)) return post_step(step);
  run_guarded([&] { (this->*step)(has_turn); });
}

void Connection::post_step(Step step) {
  context_.loop.post([self = shared_from_this(), step] { self->run_step(step, /*has_turn=*/false); }, shard_index_);
}

// A socket error is reported by the step's next system call.
void Connection::wait_for_socket(asio::socket_base::wait_type type, Step step) {
  socket_.async_wait(type, context_.loop.make_handler([self = shared_from_this(), step](std::error_code) {
    self->run_step(step, /*has_turn=*/false);
  }));
}

void Connection::wait_for_link(Link& link, bool has_priority, Step step) {
  link.wait_for_turn(has_priority, [this, self = shared_from_this(), &link, step, has_turn = !has_priority] {
    if (shard_index_ == 0) return run_step(step, has_turn);
    // Keeps the link from giving this turn to the next connection too.
    link.reserve(link.get_turn_size());
    auto take_turn = [self, &link, step, has_turn] {
      link.settle(link.get_turn_size(), 0);
      self->run_step(step, has_turn);
    };
    context_.loop.post(std::move(take_turn), shard_index_);
  });
}

bool Connection::try_move_to_shard(std::size_t size) {
  if (size < kMinShardedTransferSize) return false;
  ShardSelector& selector = context_.shard_selector;
  if (!number_) number_ = selector.take_connection_number(request_.service);
  const std::size_t index = selector.select_shard(*number_, Clock::now());
  if (index == shard_index_) return false;
  tcp::socket socket(context_.loop.get_context(index));
  const tcp protocol = socket_.local_endpoint().protocol();
  // This completes the wait of the other direction's step.
  const int descriptor = socket_.release();
  try {
    socket.assign(protocol, descriptor);
  } catch (...) {
    ::close(descriptor);
    throw;
  }
  socket_ = std::move(socket);
  shard_index_ = index;
  return true;
}

template <typename Function>
std::optional<TransferResult> Connection::run_transfer(const Route& route, std::size_t max_size,
                                                       const Function& transfer) {
  route.reserve(max_size);
  const TransferResult result = context_.loop.run_unlocked(transfer_mutex_, [&] {
    is_stream_broken_ = true;
    const TransferResult transferred = transfer();
    is_stream_broken_ = false;
    return transferred;
  });
  route.settle(max_size, result.size);
  return stream_ ? std::optional(result) : std::nullopt;
}

// The write is deferred, so that the frames queued by one handler leave in one system call.
void Connection::start_writing() {
  if (!std::exchange(is_writing_, true)) post_step(&Connection::write_frames);
}

bool Connection::is_busy() const { return writer_.has_payload() || (reader_ && !reader_->is_between_frames()); }

bool Connection::is_waiting_for_peer() const { return is_reading_paused_ ? writer_.has_payload() : is_busy(); }

std::chrono::milliseconds Connection::get_unanswered_time() {
  return reader_ ? net::get_unanswered_time(socket_.native_handle()) : std::chrono::milliseconds(0);
}

void Connection::reset_if_unacknowledged(Clock::duration timeout) {
  const int count = reader_ ? get_retransmission_count(socket_.native_handle()) : 0;
  const Clock::time_point now = Clock::now();
  if (retransmission_.count == 0 || count < retransmission_.count ||
      sent_byte_count_ != retransmission_.sent_byte_count)
    retransmission_.start_time = now;
  retransmission_.count = count;
  retransmission_.sent_byte_count = sent_byte_count_;
  if (now - retransmission_.start_time < timeout) return;
  spdlog::warn("unacknowledged_connection_reset peer={} retransmission_count={}", quote_log_value(get_peer_name()),
               count);
  // A FIN would wait behind the lost segment.
  run_guarded([this] { reset_on_close(socket_.native_handle()); });
  close();
}

TransferSample Connection::sample_transfers(Clock::time_point now) {
  if (!reader_) return {};
  const TransferSample sample{.is_sending = is_waiting_for_send_link_,
                              .is_receiving = !is_reading_paused_ && !reader_->is_between_frames()};
  return sampler_.complete_sample(sample, socket_.native_handle(), sent_byte_count_ + received_byte_count_, now);
}

void Connection::write_frames(bool has_turn) {
  is_waiting_for_send_link_ = false;
  if (!flush_stream()) return;
  if (!reader_ || writer_.is_empty()) {
    is_writing_ = false;
    return;
  }
  const std::size_t control_size = writer_.get_control_frame_size();
  Link* link = &send_route_.find_bottleneck(has_turn);
  std::size_t allowance = link->get_allowance(has_turn);
  // A control frame overtakes the waiting connections, but the data behind it does not.
  if (allowance == 0 && control_size != 0) {
    link = &send_route_.find_bottleneck(/*has_priority=*/true);
    allowance = std::min(link->get_allowance(/*has_priority=*/true), control_size);
  }
  is_waiting_for_send_link_ = allowance == 0;
  if (allowance == 0) return wait_for_link(*link, control_size != 0, &Connection::write_frames);
  allowance = reserve_window(std::min(allowance, kMaxStepSize));
  if (allowance == 0) return;
  const std::size_t size = writer_.start_write(allowance);
  const bool has_moved = try_move_to_shard(size);
  const auto result =
      has_moved ? std::nullopt : run_transfer(send_route_, size, [&] { return writer_.write(*stream_, size); });
  if (flow_) flow_->finish_write();
  if (has_moved) post_step(&Connection::write_frames);
  if (!result) return;
  writer_.finish_write();
  sent_byte_count_ += result->size;
  if (result->is_blocked) return wait_for_socket(tcp::socket::wait_write, &Connection::write_frames);
  is_writing_ = false;
  if (!writer_.is_empty()) start_writing();
}

// A write ends with its frame, so that a connection usually waits between two frames, where a control frame can pass.
std::size_t Connection::reserve_window(std::size_t max_size) {
  if (!flow_) return max_size;
  const std::size_t size = std::min(max_size, writer_.get_remaining_frame_size());
  if (!writer_.is_payload_next()) return size;
  return flow_->reserve_bytes(size, writer_.is_frame_started(), [this] { post_step(&Connection::write_frames); });
}

// The link was charged when the stream accepted these bytes.
bool Connection::flush_stream() {
  if (stream_->is_flushed()) return true;
  const auto result = run_transfer(send_route_, 0, [&] { return TransferResult{.is_blocked = !stream_->flush()}; });
  if (result && result->is_blocked) wait_for_socket(tcp::socket::wait_write, &Connection::write_frames);
  return result && !result->is_blocked;
}

void Connection::read_frames(bool has_turn) {
  if (setup_ && !advance_handshake()) return;
  if (!dispatch_events()) return;
  std::size_t step_size = 0;
  for (int transfer_count = 0; step_size < kMaxStepSize && transfer_count < kMaxStepTransferCount; ++transfer_count) {
    const bool is_control = reader_->is_between_frames();
    const bool has_priority = std::exchange(has_turn, false) || is_control;
    Link& link = receive_route_.find_bottleneck(has_priority);
    const std::size_t allowance = link.get_allowance(has_priority);
    if (allowance == 0) return wait_for_link(link, is_control, &Connection::read_frames);
    const std::size_t size = std::min({allowance, reader_->get_read_size(), kMaxStepSize});
    if (try_move_to_shard(size)) break;
    const auto result = run_transfer(receive_route_, size, [&] { return read_bytes(size); });
    if (!result) return;
    received_byte_count_ += result->size;
    if (!dispatch_events()) return;
    if (result->is_blocked) return wait_for_socket(tcp::socket::wait_read, &Connection::read_frames);
    step_size += result->size;
  }
  post_step(&Connection::read_frames);
}

TransferResult Connection::read_bytes(std::size_t max_size) {
  IoVector vector(max_size);
  reader_->prepare_read(vector);
  const std::size_t size = stream_->read(vector.get_pieces());
  reader_->commit_read(size);
  return {.size = size, .is_blocked = size < vector.get_size()};
}

bool Connection::dispatch_events() {
  // The copy keeps the handler alive if it closes the connection.
  while (const std::shared_ptr<ConnectionHandler> handler = handler_) {
    switch (reader_->advance(limits_)) {
      case FrameReader::Event::kNeedBytes:
        return true;
      case FrameReader::Event::kHeader:
        handler->on_header(reader_->take_header(), reader_->get_payload_size());
        break;
      case FrameReader::Event::kNeedBuffers:
        is_reading_paused_ = true;
        return false;
      case FrameReader::Event::kPayload:
        handler->on_payload(reader_->take_payload());
        break;
    }
  }
  return false;
}

void Connection::fail(const std::string& reason, bool is_corrupt) {
  const std::shared_ptr<ConnectionHandler> handler = std::move(handler_);
  release_resources();
  if (handler) handler->on_close(fmt::format("peer {}: {}", peer_name_, reason), is_corrupt);
}

void Connection::release_resources() {
  // Waits for a running transfer. No other can start before this handler ends.
  transfer_mutex_.lock();
  transfer_mutex_.unlock();
  setup_.reset();
  flow_.reset();
  reader_.reset();
  stream_.reset();
  writer_ = {};
  std::error_code ignored_error;
  socket_.close(ignored_error);
  // Queued handlers may keep this object longer than its shard exists.
  socket_ = tcp::socket(context_.loop.get_context());
  context_.connections.erase(shared_from_this());
}

}  // namespace pipesort::net
