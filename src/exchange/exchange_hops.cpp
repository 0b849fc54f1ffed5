#include "exchange/exchange_hops.h"

#include <numeric>

namespace pipesort::exchange {
namespace {

std::vector<std::uint32_t> list_last_hop_members(const ExchangeOptions& options) {
  if (options.relay) return options.relay->topology.get_group(options.member_index);
  std::vector<std::uint32_t> indexes(options.members.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// Returns the options of a direct exchange among `member_indexes`.
ExchangeOptions select_members(ExchangeOptions options, const std::vector<std::uint32_t>& member_indexes) {
  std::vector<ExchangeMember> members;
  members.reserve(member_indexes.size());
  for (const std::uint32_t index : member_indexes) members.push_back(std::move(options.members[index]));
  options.members = std::move(members);
  options.member_index = std::ranges::find(member_indexes, options.member_index) - member_indexes.begin();
  options.relay.reset();
  return options;
}

}  // namespace

std::optional<std::uint32_t> ExchangeHops::Hop::find_index(std::uint32_t member_index) const {
  const auto position = std::ranges::lower_bound(member_indexes, member_index);
  if (position == member_indexes.end() || *position != member_index) return std::nullopt;
  return position - member_indexes.begin();
}

ExchangeHops::ExchangeHops(net::EventLoop& loop, ExchangeRouter& router, const ExchangeOptions& options,
                           std::shared_ptr<BufferPool> receive_pool, std::shared_ptr<BufferPool> relay_pool,
                           ExchangeMailbox& mailbox)
    : mailbox_(mailbox), on_change_(options.on_change) {
  Hop& last_hop = hops_.emplace_back(Hop{.member_indexes = list_last_hop_members(options)});
  last_hop.session = std::make_shared<ExchangeSession>(
      loop, router, select_members(options, last_hop.member_indexes), std::move(receive_pool),
      HopConsumer{.on_pages = std::bind_front(&ExchangeMailbox::publish_pages, &mailbox),
                  .on_status = [this] { publish_status(); }});
  if (options.relay) create_relay_hop(loop, router, options, std::move(relay_pool));

  std::set<std::uint64_t> incarnations;
  for (const Hop& hop : hops_) {
    for (const std::uint32_t index : hop.member_indexes) incarnations.insert(options.members[index].incarnation);
  }
  router.disconnect_others(options.members[options.member_index].incarnation, incarnations);
  for (const Hop& hop : hops_) hop.session->start();
}

void ExchangeHops::create_relay_hop(net::EventLoop& loop, ExchangeRouter& router, const ExchangeOptions& options,
                                    std::shared_ptr<BufferPool> pool) {
  const RelayOptions& relay = options.relay.value();
  const auto group_size = static_cast<std::uint32_t>(hops_.front().member_indexes.size());
  relay_batcher_.emplace(group_size, relay.held_page_count,
                         std::bind_front(&ExchangeSession::send, &get_last_session()));
  Hop hop{.member_indexes = relay.topology.list_first_hop_members(options.member_index)};
  ExchangeOptions hop_options = select_members(options, hop.member_indexes);
  hop_options.round_id = ~options.round_id;
  hop_options.receive_page_count = relay.receive_page_count;
  hop.session = std::make_shared<ExchangeSession>(
      loop, router, std::move(hop_options), std::move(pool),
      HopConsumer{.is_relay = true,
                  .target_count = group_size,
                  .on_pages = [this](std::vector<ExchangePage> pages,
                                     bool /*is_exhausted*/) { forward_pages(std::move(pages)); },
                  .on_status =
                      [this] {
                        forward_marker();
                        publish_status();
                      }});
  hops_.push_back(std::move(hop));
}

void ExchangeHops::update() {
  for (const Hop& hop : hops_) hop.session->update();
}

void ExchangeHops::forward_pages(std::vector<ExchangePage> pages) {
  if (pages.empty()) return;
  for (ExchangePage& page : pages) relay_batcher_->add(page.target_index, {.buffer = std::move(page.buffer)});
  get_last_session().update();
}

void ExchangeHops::forward_marker() {
  const Marker marker = get_first_session().get_status().completed_marker;
  if (marker == 0) return;
  relay_batcher_->flush();
  get_last_session().send_marker(marker);
  get_last_session().update();
}

void ExchangeHops::publish_status() {
  const HopStatus& last_status = get_last_session().get_status();
  ExchangeStatus status{.completed_step_count = last_status.completed_marker,
                        .completed_page_count = status_.completed_page_count,
                        .delivered_marker = get_first_session().get_status().delivered_marker,
                        .min_capacity_factor = last_status.min_capacity_factor};
  if (status.completed_step_count != status_.completed_step_count)
    status.completed_page_count = mailbox_.get_published_page_count();
  for (const Hop& hop : hops_) {
    for (const std::uint32_t index : hop.session->get_status().unreachable_member_indexes) {
      status.unreachable_member_indexes.push_back(hop.member_indexes[index]);
    }
  }
  std::ranges::sort(status.unreachable_member_indexes);
  if (status == status_) return;
  status_ = status;
  mailbox_.publish_status(std::move(status));
  if (on_change_) on_change_(status_);
}

}  // namespace pipesort::exchange
