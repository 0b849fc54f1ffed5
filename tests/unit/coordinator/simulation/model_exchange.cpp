#include "coordinator/simulation/model_exchange.h"

#include <algorithm>
#include <numeric>
#include "exchange/round_peers.h"

namespace pipesort::coordinator::simulation {

std::optional<std::uint32_t> ModelExchange::Hop::find_index(std::uint32_t member_index) const {
  const auto position = std::ranges::find(member_indexes, member_index);
  if (position == member_indexes.end()) return std::nullopt;
  return position - member_indexes.begin();
}

ModelExchange::ModelExchange(World& world, const pb::RoundSpec& spec, FindPeer find_peer)
    : world_(world),
      member_index_(spec.member_index()),
      find_peer_(std::move(find_peer)),
      topology_(exchange::make_relay_topology(spec)) {
  const auto add_hop = [&](const std::vector<std::uint32_t>& member_indexes) {
    hops_.push_back({member_indexes, ModelHop(world, member_indexes.size())});
  };
  if (topology_) {
    add_hop(topology_->get_group(member_index_));
    add_hop(topology_->list_first_hop_members(member_index_));
  } else {
    add_hop(exchange::list_peer_indexes(spec));
  }
}

bool ModelExchange::is_peer(std::uint32_t member_index) const {
  return std::ranges::any_of(hops_, [&](const Hop& hop) { return hop.find_index(member_index).has_value(); });
}

void ModelExchange::send(ModelPage page) {
  const std::uint32_t next_index =
      topology_ ? topology_->find_relay(member_index_, page.receiver_index) : page.receiver_index;
  hops_.back().end.send(hops_.back().find_index(next_index).value(), std::move(page));
}

void ModelExchange::receive_frames(std::size_t hop_index) {
  Hop& hop = hops_[hop_index];
  for (std::uint32_t index = 0; index < hop.member_indexes.size(); ++index) {
    ModelExchange* peer = find_peer_(hop.member_indexes[index]);
    if (peer == nullptr) continue;
    Hop& peer_hop = peer->hops_[hop_index];
    const std::uint32_t own_index = peer_hop.find_index(member_index_).value();
    while (peer_hop.end.has_frame_for(own_index) && world_.choose_percent(85)) {
      hop.end.receive_frame(peer_hop.end, index, own_index);
    }
  }
}

void ModelExchange::advance() {
  Hop& last_hop = hops_.front();
  if (topology_) {
    ModelHop& relay = hops_.back().end;
    receive_frames(1);
    for (ModelPage& page : relay.update()) {
      const std::uint32_t index = last_hop.find_index(page.receiver_index).value();
      last_hop.end.send(index, std::move(page));
    }
    last_hop.end.send_marker(relay.get_completed_marker());
  }
  receive_frames(0);
  for (ModelPage& page : last_hop.end.update()) {
    pages_.push_back(std::move(page));
    ++arrived_page_count_;
  }
  if (const std::uint32_t count = last_hop.end.get_completed_marker(); count > status_.completed_step_count) {
    status_.completed_step_count = count;
    status_.completed_page_count = arrived_page_count_;
  }
  status_.delivered_marker = hops_.back().end.get_delivered_marker();
}

std::vector<ModelPage> ModelExchange::receive(std::size_t max_page_count) {
  std::vector<ModelPage> pages;
  for (; !pages_.empty() && pages.size() < max_page_count; pages_.pop_front()) {
    pages.push_back(std::move(pages_.front()));
  }
  return pages;
}

}  // namespace pipesort::coordinator::simulation
