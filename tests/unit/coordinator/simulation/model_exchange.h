#pragma once

#include <functional>
#include <optional>

#include "coordinator/simulation/model_hop.h"
#include "exchange/exchange_status.h"

namespace pipesort::coordinator::simulation {

// One member's exchange. Frames are delayed at random, and wait while their link is broken.
class ModelExchange {
 public:
  // Returns null for a member that cannot be reached.
  using FindPeer = std::function<ModelExchange*(std::uint32_t member_index)>;

  ModelExchange(World& world, const pb::RoundSpec& spec, FindPeer find_peer);

  void send(ModelPage page);
  void send_marker(exchange::Marker marker) { end_.send_marker(marker); }
  // Receives some frames.
  void advance();

  // Removes up to `max_page_count` pages that have arrived.
  std::vector<ModelPage> receive(std::size_t max_page_count);
  std::size_t get_queued_page_count() const { return end_.get_queued_page_count(); }
  // It lists no unreachable members.
  const exchange::ExchangeStatus& get_status() const { return status_; }
  // Returns whether the two members have a connection.
  bool is_peer(std::uint32_t member_index) const { return find_index(member_index).has_value(); }

 private:
  std::optional<std::uint32_t> find_index(std::uint32_t member_index) const;
  void receive_frames();

  World& world_;
  const std::uint32_t member_index_;
  const FindPeer find_peer_;
  // Ascending.
  const std::vector<std::uint32_t> member_indexes_;
  ModelHop end_;
  std::deque<ModelPage> pages_;
  std::uint64_t arrived_page_count_ = 0;
  exchange::ExchangeStatus status_;
};

}  // namespace pipesort::coordinator::simulation
