#include "exchange/exchange.h"

#include "exchange/exchange_session.h"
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
}

}  // namespace

Exchange::Exchange(net::Transport& transport, const std::shared_ptr<MemoryArena>& arena, const ExchangeOptions& options,
                   const std::stop_token& stop)
    : loop_(transport.get_core().loop),
      page_size_(options.page_size),
      member_count_(options.members.size()),
      update_trigger_(std::make_shared<net::LoopTrigger>(loop_, [this] {
        if (session_) session_->update();
      })) {
  validate_options(options);
  batcher_.emplace(member_count_, options.held_page_count, std::bind_front(&Exchange::post_pages, this));
  auto receive_pool = std::make_shared<BufferPool>(arena, page_size_, options.receive_page_count, stop);
  receive_pool->set_release_callback([trigger = update_trigger_] { trigger->request_run(); });
  receive_pool_ = receive_pool;
  ExchangeRouter& router = accept_exchange_connections(transport);
  loop_.run_and_wait([&] {
    session_ = std::make_unique<ExchangeSession>(loop_, router, options, std::move(receive_pool), mailbox_);
    session_->start();
    session_->update();
  });
}

// The loop first runs the functions that this object has posted.
Exchange::~Exchange() {
  update_trigger_->cancel();
  loop_.run_and_wait([this] { session_.reset(); });
}

template <typename Function>
void Exchange::post_update(Function function) {
  loop_.post([this, function = std::move(function)]() mutable {
    if (!session_) return;
    function();
    session_->update();
  });
}

std::shared_ptr<BufferPool> Exchange::create_send_pool(std::size_t page_count, const std::stop_token& stop) const {
  return std::shared_ptr(receive_pool_)->create_sibling(page_count, stop);
}

void Exchange::send(std::uint32_t member_index, Buffer page) {
  check_member_index(member_index, member_count_);
  if (page.size() == 0 || page.size() > page_size_) {
    throw InvalidInputError("exchange: page with size={}, expected 1 to {}", page.size(), page_size_);
  }
  batcher_->add(member_index, std::move(page));
}

void Exchange::post_pages(std::uint32_t member_index, std::vector<Buffer> pages) {
  post_update([this, member_index, pages = std::move(pages)]() mutable {
    session_->set_remaining_bytes(remaining_bytes_);
    session_->send(member_index, std::move(pages));
  });
}

void Exchange::flush() { batcher_->flush(); }

void Exchange::send_marker(Marker marker) {
  flush();
  post_update([this, marker] { session_->send_marker(marker); });
}

void Exchange::announce_capacity(double factor) {
  post_update([this, factor] { session_->announce_capacity(factor); });
}

void Exchange::close() {
  loop_.post([this] { session_.reset(); });
}

}  // namespace pipesort::exchange
