#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>
#include <unordered_set>

#include "net/transport/delay_monitor.h"
#include "net/transport/frame_reader.h"
#include "net/transport/frame_writer.h"
#include "net/transport/handshake.h"
#include "net/transport/link.h"
#include "net/transport/shard_selector.h"
#include "net/transport/transfer_sampler.h"
#include "net/transport/transport.h"
#include "net/transport/uplink.h"

namespace pipesort::net {

class Connection;

// What the connections of one Transport share.
struct ConnectionContext {
  ConnectionContext(EventLoop& event_loop, TransportOptions transport_options);

  EventLoop& loop;
  TransportOptions options;
  TlsContext tls_context;
  Link send_link;
  Link receive_link;
  // Null unless the process has a rack.
  const std::unique_ptr<Uplink> uplink;
  DelayMonitor delay_monitor;
  ShardSelector shard_selector;
  // Keeps each connection alive until it is closed.
  std::unordered_set<std::shared_ptr<Connection>> connections;
};

// Receives the events of a connection. None is delivered from within a call on that connection. An exception from any
// but on_close() closes the connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // The peer is authenticated.
  virtual void on_open(Connection& /*connection*/) {}

  // If `payload_size` is not zero, the connection reads nothing more until receive_payload() is called.
  virtual void on_header(std::string header, std::size_t payload_size) = 0;

  // Returns the buffers that were passed to receive_payload(), filled and verified.
  virtual void on_payload(std::vector<Buffer>&& /*buffers*/) {}

  // The last event, unless close() is called first. `is_corrupt` means that the peer sent an invalid frame.
  virtual void on_close(const std::string& reason, bool is_corrupt) = 0;
};

// An authenticated stream of frames over TCP. For event loop handlers only. Use std::make_shared, and then connect()
// or accept().
//
// It starts on shard 0 of the event loop, and each large transfer may move it to another. Its shard runs its
// transfers without the loop's lock, and delivers its events.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(ConnectionContext& context, std::shared_ptr<ConnectionHandler> handler, FrameLimits limits);
  ~Connection();

  void connect(const Address& address, const ServiceRequest& request);
  void accept(asio::ip::tcp::socket socket, const asio::ip::tcp::endpoint& peer);

  void set_handler(std::shared_ptr<ConnectionHandler> handler, FrameLimits limits);

  // Queues a frame, which may happen before the connection is open. A closed connection drops it.
  void send(OutgoingFrame frame);

  // Queues a frame ahead of all frames with a payload that have not started.
  void send_urgent(OutgoingFrame frame);

  // Answers on_header(): see FrameReader::set_payload_buffers().
  void receive_payload(std::vector<Buffer> buffers);

  // Releases the handler and all buffers, after waiting for a transfer that another shard runs. Queued frames get one
  // last attempt at a non-blocking write.
  void close();
  // Closes the connection at once, and calls the handler's on_close(). The handler itself must not call it.
  void fail(const std::string& reason, bool is_corrupt = false);

  const ServiceRequest& get_request() const { return request_; }
  // Of an accepted connection that is open.
  const ClientIdentity& get_client() const {
    return request_.named_client ? *request_.named_client : get_administrator();
  }
  const std::string& get_peer_name() const { return peer_name_; }
  // Of an open connection: the hash of the name of the peer's rack, or zero if it has none.
  std::uint32_t get_peer_rack_id() const { return peer_rack_id_; }
  std::uint64_t get_received_byte_count() const { return received_byte_count_; }
  std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  bool is_resolving() const { return setup_ && !socket_.is_open(); }
  // Returns whether a frame is partly read, or one with a payload is queued.
  bool is_busy() const;
  // Like is_busy(), but not while reading waits for receive_payload().
  bool is_waiting_for_peer() const;
  TransferSample sample_transfers(Clock::time_point now);
  // See net::get_unanswered_time(). Zero unless the connection is open.
  std::chrono::milliseconds get_unanswered_time();
  // Resets the connection if the kernel has been retransmitting one segment at every call for `timeout`.
  void reset_if_unacknowledged(Clock::duration timeout);

 private:
  struct Setup;
  // The first of consecutive checks that have found a retransmission without any progress.
  struct Retransmission {
    Clock::time_point start_time;
    std::uint64_t sent_byte_count = 0;
    int count = 0;
  };
  // The links that one direction of the connection passes.
  struct Route {
    Link* link = nullptr;
    // Null unless the peer lies outside this process's rack.
    Link* uplink = nullptr;

    // Returns the one that allows fewer bytes now.
    Link& find_bottleneck(bool has_priority) const;
    void reserve(std::size_t size) const;
    void settle(std::size_t reserved_size, std::size_t transferred_size) const;
  };
  using Step = void (Connection::*)(bool has_turn);

  void start_setup();
  void connect_when_resolved(const HostLookup& lookup, std::uint16_t port, std::chrono::milliseconds poll_interval);
  // Tries the `endpoints`, of which there is at least one, in order.
  void connect_to(std::vector<asio::ip::tcp::endpoint> endpoints);
  void start_handshake(Role role, const asio::ip::tcp::endpoint& peer);
  bool advance_handshake();

  // Closes the connection if `function` throws. Does nothing once it is closed.
  template <typename Function>
  void run_guarded(const Function& function);

  // Reading and writing each have at most one pending step, which waits for the loop, the socket or the link. Steps run
  // on the connection's shard.
  void run_step(Step step, bool has_turn);
  void post_step(Step step);
  void wait_for_socket(asio::socket_base::wait_type type, Step step);
  void wait_for_link(Link& link, bool has_priority, Step step);
  // Returns true if a transfer of `size` bytes has moved the connection to another shard.
  bool try_move_to_shard(std::size_t size);
  // Runs `transfer` of up to `max_size` bytes without the loop's lock. Returns nothing if the connection was closed
  // meanwhile.
  template <typename Function>
  std::optional<TransferResult> run_transfer(const Route& route, std::size_t max_size, const Function& transfer);

  void start_writing();
  void write_frames(bool has_turn);
  // Returns the part of `max_size` that the rack's window allows. If that is zero, the next step is scheduled.
  std::size_t reserve_window(std::size_t max_size);
  // Returns false if writing has to wait for the socket, or the connection is closed.
  bool flush_stream();

  void read_frames(bool has_turn);
  TransferResult read_bytes(std::size_t max_size);
  // Returns false if reading has to pause.
  bool dispatch_events();

  void release_resources();

  ConnectionContext& context_;
  Route send_route_{&context_.send_link};
  Route receive_route_{&context_.receive_link};
  // Null once closed.
  std::shared_ptr<ConnectionHandler> handler_;
  FrameLimits limits_;
  std::uint32_t peer_rack_id_ = 0;
  ServiceRequest request_;
  std::string peer_name_;
  asio::ip::tcp::socket socket_;
  std::optional<ByteStream> stream_;
  // Present while the connection is open, if the peer is a worker of another rack.
  std::optional<RackWindow::Flow> flow_;
  // Present until the connection is open.
  std::unique_ptr<Setup> setup_;
  // Present while the connection is open.
  std::optional<FrameReader> reader_;
  bool is_reading_paused_ = false;
  std::uint64_t received_byte_count_ = 0;
  FrameWriter writer_;
  std::uint64_t sent_byte_count_ = 0;
  bool is_writing_ = false;
  bool is_waiting_for_send_link_ = false;
  Retransmission retransmission_;
  TransferSampler sampler_;
  bool is_paced_ = false;
  std::size_t shard_index_ = 0;
  // For the ShardSelector. Present from the first large transfer on.
  std::optional<std::size_t> number_;
  // Held while a transfer uses stream_, and reader_ or writer_, without the loop's lock.
  std::mutex transfer_mutex_;
  // A transfer has thrown, so the stream cannot be used. Guarded by transfer_mutex_.
  bool is_stream_broken_ = false;
};

}  // namespace pipesort::net
