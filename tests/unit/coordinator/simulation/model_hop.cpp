#include "coordinator/simulation/model_hop.h"

#include <algorithm>
#include <utility>

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::uint32_t kPageSize = kIoAlignment;

exchange::ExchangeReceiver make_receiver(World& world, std::size_t member_count) {
  const exchange::ExchangeOptions options{.members = std::vector<exchange::ExchangeMember>(member_count),
                                          .page_size = kPageSize,
                                          .receive_page_count = 4 + world.choose(28)};
  return {options, std::make_shared<BufferPool>(world.arena, kPageSize, options.receive_page_count)};
}

}  // namespace

ModelHop::ModelHop(World& world, std::size_t member_count)
    : peers_(member_count), receiver_(make_receiver(world, member_count)) {}

void ModelHop::send(std::uint32_t index, ModelPage page) {
  Peer& peer = peers_[index];
  peer.is_header_due |= peer.sender.add_page({});
  peer.pages.push_back(std::move(page));
  ++queued_page_count_;
}

void ModelHop::send_marker(exchange::Marker marker) {
  if (marker <= marker_) return;
  marker_ = marker;
  for (Peer& peer : peers_) {
    peer.sender.add_marker(marker);
    peer.is_header_due = true;
  }
}

ModelHop::Frame& ModelHop::add_frame(std::uint32_t index) {
  Frame& frame = peers_[index].frames.emplace_back();
  peers_[index].sender.fill_header(frame.header);
  receiver_.fill_header(index, frame.header);
  return frame;
}

void ModelHop::send_granted_pages(std::uint32_t index) {
  Peer& peer = peers_[index];
  while (const std::size_t page_count = peer.sender.take_frame().size()) {
    for (Frame& frame = add_frame(index); frame.pages.size() < page_count; peer.pages.pop_front()) {
      frame.pages.emplace_back(std::move(peer.pages.front())).buffer = {};
    }
    queued_page_count_ -= page_count;
  }
}

void ModelHop::receive_frame(ModelHop& sender, std::uint32_t sender_index, std::uint32_t own_index) {
  Frame frame = std::move(sender.peers_[own_index].frames.front());
  sender.peers_[own_index].frames.pop_front();
  Peer& peer = peers_[sender_index];
  peer.sender.apply_header(frame.header);
  peer.is_header_due |= receiver_.apply_header(sender_index, frame.header);
  send_granted_pages(sender_index);
  if (frame.pages.empty() || !receiver_.is_accepting(sender_index)) return;

  std::vector<Buffer> buffers = receiver_.try_start_frame(sender_index, std::vector(frame.pages.size(), kPageSize));
  if (buffers.empty()) throw InvariantViolation("granted pages have no space");
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    arrived_pages_.emplace_back(std::move(frame.pages[index])).buffer = std::move(buffers[index]);
  }
  peer.is_header_due |= receiver_.finish_frame(sender_index, buffers.size());
}

std::vector<ModelPage> ModelHop::update() {
  receiver_.try_complete_steps();
  while (const std::optional<std::uint32_t> index = receiver_.issue_grant()) peers_[*index].is_header_due = true;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (std::exchange(peers_[index].is_header_due, false)) add_frame(index);
  }
  if (std::ranges::all_of(peers_, &exchange::ExchangeSender::is_marker_acknowledged, &Peer::sender)) {
    delivered_marker_ = marker_;
  }
  return std::exchange(arrived_pages_, {});
}

}  // namespace pipesort::coordinator::simulation
