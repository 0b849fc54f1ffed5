#include "exchange/exchange.h"

#include "exchange/exchange_hops.h"
#include "net/transport/loop_trigger.h"
#include "net/transport/transport_core.h"

namespace pipesort::exchange {
namespace {

constexpr std::size_t kMaxPageSize = kExchangeLimits.max_payload_size / 2;

void check_member_index(std::uint32_t member_index, std::size_t member_count) {
  if (member_index < member_count) return;
  throw InvalidInputError("exchange: member_index={} is not below member_count={}", member_index, member_count);
}

void validate_options(const ExchangeOptions& options) {
  check_member_index(options.member_index, options.members.size());
  if (options.page_size == 0 || options.page_size > kMaxPageSize) {
    throw InvalidInputError("exchange: page_size={}, expected 1 to {}", options.page_size, kMaxPageSize);
  }
  if (options.receive_page_count == 0 || options.max_grantee_count == 0 || options.failure_timeout.count() <= 0) {
    throw InvalidInputError(
        "exchange: receive_page_count={}, max_grantee_count={} and failure_timeout={}ms must be positive",
        options.receive_page_count, options.max_grantee_count, options.failure_timeout.count());
  }
  if (options.relay && (options.relay->receive_page_count == 0 ||
                        options.relay->topology.get_member_count() != options.members.size())) {
    throw InvalidInputError(
        "exchange: relay with receive_page_count={} and member_count={}, expected at least 1 and {}",
        options.relay->receive_page_count, options.relay->topology.get_member_count(), options.members.size());
  }
}

// The pages for the receivers of one group share a queue, which ends at this member's relay in that group. Returns the
// member at which each queue ends.
std::vector<std::uint32_t> list_next_members(const ExchangeOptions& options) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < options.members.size(); ++index) {
    if (!options.relay || options.relay->topology.find_relay(options.member_index, index) == index) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

Exchange::Exchange(net::Transport& transport, const std::shared_ptr<MemoryArena>& arena, const ExchangeOptions& options,
                   const std::stop_token& stop)
    : loop_(transport.get_core().loop),
      page_size_(options.page_size),
      routes_(options.members.size()),
      update_trigger_(std::make_shared<net::LoopTrigger>(loop_, [this] {
        if (hops_) hops_->update();
      })) {
  validate_options(options);
  const std::vector<std::uint32_t> next_member_indexes = list_next_members(options);
  for (std::uint32_t queue_index = 0; queue_index < next_member_indexes.size(); ++queue_index) {
    const std::uint32_t index = next_member_indexes[queue_index];
    const std::vector<std::uint32_t> group =
        options.relay ? options.relay->topology.get_group(index) : std::vector{index};
    for (std::uint32_t position = 0; position < group.size(); ++position) {
      routes_[group[position]] = {.queue_index = queue_index, .target_index = position};
    }
  }
  batcher_.emplace(next_member_indexes.size(), options.held_page_count, std::bind_front(&Exchange::post_pages, this));

  const auto create_pool = [&](std::size_t page_count) {
    auto pool = std::make_shared<BufferPool>(arena, page_size_, page_count, stop);
    pool->set_release_callback([trigger = update_trigger_] { trigger->request_run(); });
    return pool;
  };
  std::shared_ptr<BufferPool> receive_pool = create_pool(options.receive_page_count);
  receive_pool_ = receive_pool;
  std::shared_ptr<BufferPool> relay_pool =
      options.relay ? create_pool(options.relay->receive_page_count + options.relay->held_page_count) : nullptr;
  ExchangeRouter& router = accept_exchange_connections(transport);
  loop_.run_and_wait([&] {
    hops_ = std::make_unique<ExchangeHops>(loop_, router, options, std::move(receive_pool), std::move(relay_pool),
                                           mailbox_);
    for (const std::uint32_t index : next_member_indexes) peer_indexes_.push_back(hops_->get_first_peer_index(index));
    hops_->update();
  });
}

// The loop first runs the functions that this object has posted.
Exchange::~Exchange() {
  update_trigger_->cancel();
  loop_.run_and_wait([this] { hops_.reset(); });
}

template <typename Function>
void Exchange::post_update(Function function) {
  loop_.post([this, function = std::move(function)]() mutable {
    if (!hops_) return;
    function();
    hops_->update();
  });
}

std::shared_ptr<BufferPool> Exchange::create_send_pool(std::size_t page_count, const std::stop_token& stop) const {
  return std::shared_ptr(receive_pool_)->create_sibling(page_count, stop);
}

void Exchange::send(std::uint32_t member_index, Buffer page) {
  check_member_index(member_index, routes_.size());
  if (page.size() == 0 || page.size() > page_size_) {
    throw InvalidInputError("exchange: page with size={}, expected 1 to {}", page.size(), page_size_);
  }
  const Route& route = routes_[member_index];
  batcher_->add(route.queue_index, {.buffer = std::move(page), .target_index = route.target_index});
}

void Exchange::post_pages(std::uint32_t queue_index, std::vector<ExchangePage> pages) {
  post_update([this, queue_index, pages = std::move(pages)]() mutable {
    hops_->get_first_session().set_remaining_bytes(remaining_bytes_);
    hops_->get_first_session().send(peer_indexes_[queue_index], std::move(pages));
  });
}

void Exchange::flush() { batcher_->flush(); }

void Exchange::send_marker(Marker marker) {
  flush();
  post_update([this, marker] { hops_->get_first_session().send_marker(marker); });
}

void Exchange::announce_capacity(double factor) {
  post_update([this, factor] { hops_->get_last_session().announce_capacity(factor); });
}

void Exchange::close() {
  loop_.post([this] { hops_.reset(); });
}

}  // namespace pipesort::exchange
