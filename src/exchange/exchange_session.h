#pragma once

#include <list>
#include <unordered_map>

#include "exchange/exchange_receiver.h"
#include "exchange/exchange_router.h"
#include "exchange/exchange_sender.h"
#include "exchange/silence_detector.h"
#include "net/transport/connection_probe.h"

namespace pipesort::exchange {

// The event loop's side of an Exchange: connects the senders and the receiver to the connections, and publishes the
// received pages and the status in `mailbox`. The member itself is a peer whose frames are handed over directly. For
// event loop handlers only.
class ExchangeSession final : public RoundHandler {
 public:
  // Call start() next. Throws InvalidInputError for invalid members.
  ExchangeSession(net::EventLoop& loop, ExchangeRouter& router, ExchangeOptions options,
                  std::shared_ptr<BufferPool> pool, ExchangeMailbox& mailbox);
  ~ExchangeSession() override;

  // Starts to connect, and closes the connections that the round does not use.
  void start();

  // See the functions of Exchange. Call update() afterwards.
  void send(std::uint32_t member_index, std::vector<Buffer> pages);
  void set_remaining_bytes(std::uint64_t bytes) { remaining_bytes_ = bytes; }
  void send_marker(Marker marker);
  void announce_capacity(double factor);

  // Issues grants, sends the headers that are due, and publishes the received pages and the status.
  void update();

 private:
  struct Peer {
    MemberPair pair;
    net::Address address;
    // Null unless connected.
    net::Connection* connection = nullptr;
    ExchangeSender sender;
    // The connection's received byte count at the previous tick.
    std::uint64_t tick_byte_count = 0;
    // Since its latest header, or the latest answer to the bytes that follow that.
    std::uint32_t frame_tick_count = 0;
    // The page sizes of a frame that arrived after its grant had expired, and waits for free pages.
    std::vector<std::uint32_t> blocked_page_sizes;
    // The latest ones, while the peer is silent.
    std::list<net::ConnectionProbe> connection_probes;
    double capacity_factor = 0;
    bool had_grant_at_tick = false;
    bool was_connected = false;
    // The connection is from an earlier round, and no header of this round has arrived on it.
    bool is_connection_inherited = false;
    bool is_header_due = false;
  };

  double get_active_weight() const override { return receiver_.has_pages_in_flight() ? options_.link_weight : 0; }
  void on_connected(std::uint64_t remote, net::Connection& connection) override;
  void on_disconnected(std::uint64_t remote, bool is_corrupt) override;
  bool on_header(std::uint64_t remote, const pb::ExchangeHeader& header, std::size_t payload_size) override;
  void on_payload(std::uint64_t remote, std::vector<Buffer> pages) override;
  bool has_page_traffic(std::uint64_t remote) const override;

  // Returns nothing for an incarnation that is no member.
  std::optional<std::uint32_t> find_peer_index(std::uint64_t incarnation) const;
  void connect_if_client(const Peer& peer);
  pb::ExchangeHeader make_header(std::uint32_t index) const;
  void request_header(std::uint32_t index);
  void send_header(std::uint32_t index, const pb::ExchangeHeader& header);
  void apply_header(std::uint32_t index, const pb::ExchangeHeader& header);
  void send_frame(std::uint32_t index, std::vector<Buffer> pages);
  void accept_pages(std::uint32_t index, std::vector<Buffer> pages);
  void resume_blocked_frames();
  void issue_grants();
  void publish_status();

  void log_unreachable_peer(std::uint32_t index) const;
  void start_tick_timer();
  void start_connection_probe(std::uint32_t index);
  void check_peer(std::uint32_t index);
  bool is_answer_due(std::uint32_t index) const;

  ExchangeRouter& router_;
  const ExchangeOptions options_;
  ExchangeMailbox& mailbox_;
  std::vector<Peer> peers_;
  std::unordered_map<std::uint64_t, std::uint32_t> indexes_by_incarnation_;
  ExchangeReceiver receiver_;
  SilenceDetector silence_detector_;
  net::Timer tick_timer_;
  std::vector<std::uint32_t> due_header_indexes_;
  std::deque<std::uint32_t> blocked_frame_indexes_;
  std::vector<Buffer> unpublished_pages_;
  Marker marker_ = 0;
  std::uint64_t remaining_bytes_ = 0;
  double capacity_factor_ = 0;
  // Sent to other members.
  std::uint64_t data_frame_count_ = 0;
  std::uint64_t control_frame_count_ = 0;
  std::uint64_t payload_byte_count_ = 0;
  std::uint64_t expired_grant_count_ = 0;
  const Stopwatch stopwatch_;
  // The time until the last peer was first connected.
  double connect_seconds_ = 0;
  ExchangeStatus status_;
  bool may_status_differ_ = false;
};

}  // namespace pipesort::exchange
