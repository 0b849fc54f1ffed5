#include "coordinator/simulation/model_exchange.h"

#include <algorithm>
#include "exchange/round_peers.h"

namespace pipesort::coordinator::simulation {

ModelExchange::ModelExchange(World& world, const pb::RoundSpec& spec, FindPeer find_peer)
    : world_(world),
      member_index_(spec.member_index()),
      find_peer_(std::move(find_peer)),
      member_indexes_(exchange::list_peer_indexes(spec)),
      end_(world, member_indexes_.size()) {}

std::optional<std::uint32_t> ModelExchange::find_index(std::uint32_t member_index) const {
  const auto position = std::ranges::find(member_indexes_, member_index);
  if (position == member_indexes_.end()) return std::nullopt;
  return position - member_indexes_.begin();
}

void ModelExchange::send(ModelPage page) {
  const std::uint32_t index = find_index(page.receiver_index).value();
  end_.send(index, std::move(page));
}

void ModelExchange::receive_frames() {
  for (std::uint32_t index = 0; index < member_indexes_.size(); ++index) {
    ModelExchange* peer = find_peer_(member_indexes_[index]);
    if (peer == nullptr) continue;
    const std::uint32_t own_index = peer->find_index(member_index_).value();
    while (peer->end_.has_frame_for(own_index) && world_.choose_percent(85)) {
      end_.receive_frame(peer->end_, index, own_index);
    }
  }
}

void ModelExchange::advance() {
  receive_frames();
  for (ModelPage& page : end_.update()) {
    pages_.push_back(std::move(page));
    ++arrived_page_count_;
  }
  if (const std::uint32_t count = end_.get_completed_marker(); count > status_.completed_step_count) {
    status_.completed_step_count = count;
    status_.completed_page_count = arrived_page_count_;
  }
  status_.delivered_marker = end_.get_delivered_marker();
}

std::vector<ModelPage> ModelExchange::receive(std::size_t max_page_count) {
  std::vector<ModelPage> pages;
  for (; !pages_.empty() && pages.size() < max_page_count; pages_.pop_front()) {
    pages.push_back(std::move(pages_.front()));
  }
  return pages;
}

}  // namespace pipesort::coordinator::simulation
