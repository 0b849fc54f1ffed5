#pragma once

#include <deque>
#include <vector>

#include "coordinator/simulation/world.h"
#include "exchange/exchange_receiver.h"
#include "exchange/exchange_sender.h"
#include "sort/buckets/piece_page.h"

namespace pipesort::coordinator::simulation {

struct ModelPage {
  std::uint32_t receiver_index = 0;
  TaggedRecords records;
  // Only in a distribution round.
  sort::PieceTrailer trailer;
  // The receive page that it occupies, if any. Its bytes are not used.
  Buffer buffer;
};

// One member's end of an exchange: the real sender and receiver logic, with queues in place of connections.
// Indexes are positions in the exchange's list of members.
class ModelHop {
 public:
  ModelHop(World& world, std::size_t member_count);

  void send(std::uint32_t index, ModelPage page);
  void send_marker(exchange::Marker marker);

  // Returns whether receive_frame() on the member's end has something to do.
  bool has_frame_for(std::uint32_t index) const { return !peers_[index].frames.empty(); }
  // Moves the next frame from `sender`, which has `sender_index`, to this end, which has `own_index`.
  void receive_frame(ModelHop& sender, std::uint32_t sender_index, std::uint32_t own_index);
  // Completes steps, issues grants, and returns the pages that have arrived since the previous call.
  std::vector<ModelPage> update();

  std::size_t get_queued_page_count() const { return queued_page_count_; }
  exchange::Marker get_completed_marker() const { return receiver_.get_completed_marker(); }
  exchange::Marker get_delivered_marker() const { return delivered_marker_; }

 private:
  struct Frame {
    pb::ExchangeHeader header;
    std::vector<ModelPage> pages;
  };

  struct Peer {
    exchange::ExchangeSender sender;
    // The contents of the pages in `sender`.
    std::deque<ModelPage> pages;
    // Sent, and not yet received.
    std::deque<Frame> frames;
    bool is_header_due = false;
  };

  Frame& add_frame(std::uint32_t index);
  void send_granted_pages(std::uint32_t index);

  std::vector<Peer> peers_;
  exchange::ExchangeReceiver receiver_;
  std::vector<ModelPage> arrived_pages_;
  std::size_t queued_page_count_ = 0;
  exchange::Marker marker_ = 0;
  exchange::Marker delivered_marker_ = 0;
};

}  // namespace pipesort::coordinator::simulation
