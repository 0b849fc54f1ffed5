#include "net/exchange.h"

#include "net/exchange_session.h"
#include "net/transport_core.h"

namespace pipesort {
namespace {

constexpr std::size_t kMaxPageSize = kExchangeLimits.max_payload_size / 2;

void validate_options(const ExchangeOptions& options) {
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

// Passes the callers' requests to the session, in order, waking the event loop once for each batch of them.
class Exchange::State : public std::enable_shared_from_this<State> {
 public:
  using Command = std::function<void(ExchangeSession&)>;

  State(EventLoop& loop, const ExchangeOptions& options)
      : page_size(options.page_size), member_count(options.members.size()), loop_(loop) {}

  void open(ExchangeRouter& router, ExchangeOptions options, std::shared_ptr<BufferPool> pool) {
    pool->set_release_callback([state = weak_from_this()] {
      if (const std::shared_ptr<State> locked = state.lock()) locked->request_update();
    });
    loop_.run_and_wait([&] {
      session_ = std::make_shared<ExchangeSession>(loop_, router, std::move(options), std::move(pool), mailbox);
      session_->start();
      session_->update();
    });
  }

  void close() {
    {
      const std::lock_guard lock(mutex_);
      // Stays set, so that nothing is posted any more.
      is_update_requested_ = true;
      is_closed_ = true;
    }
    loop_.run_and_wait([this] { session_.reset(); });
    pages_.clear();
    mailbox.drop_pages();
  }

  void send(std::uint32_t member_index, std::span<Buffer> pages) {
    const std::lock_guard lock(mutex_);
    for (Buffer& page : pages) pages_.emplace_back(member_index, std::move(page));
    post_update();
  }

  // `command` runs after the pages that were sent earlier have been queued.
  void run_command(Command command) {
    loop_.post([self = shared_from_this(), command = std::move(command)] { self->update(command); });
  }

  void check_member_index(std::uint32_t member_index) const {
    if (member_index < member_count) return;
    throw InvalidInputError("exchange: member_index={} is not below member_count={}", member_index, member_count);
  }

  const std::size_t page_size;
  const std::size_t member_count;
  ExchangeMailbox mailbox;

 private:
  using Pages = std::vector<std::pair<std::uint32_t, Buffer>>;

  void request_update() {
    const std::lock_guard lock(mutex_);
    post_update();
  }

  // Requires mutex_.
  void post_update() {
    if (!std::exchange(is_update_requested_, true)) run_command(nullptr);
  }

  void update(const Command& command) {
    Pages pages;
    {
      const std::lock_guard lock(mutex_);
      if (is_closed_) return;
      is_update_requested_ = false;
      pages.swap(pages_);
    }
    for (auto& [member_index, page] : pages) session_->send(member_index, std::move(page));
    if (command) command(*session_);
    session_->update();
  }

  EventLoop& loop_;
  // For the event loop thread only.
  std::shared_ptr<ExchangeSession> session_;
  std::mutex mutex_;
  Pages pages_;
  bool is_update_requested_ = false;
  bool is_closed_ = false;
};

Exchange::Exchange(Transport& transport, const std::shared_ptr<MemoryArena>& arena, ExchangeOptions options,
                   const std::stop_token& stop)
    : state_(std::make_shared<State>(transport.get_core().loop, options)) {
  state_->check_member_index(options.member_index);
  validate_options(options);
  auto pool = std::make_shared<BufferPool>(arena, options.page_size, options.receive_page_count, stop);
  state_->open(transport.get_core().exchange_router, std::move(options), std::move(pool));
}

Exchange::~Exchange() { state_->close(); }

void Exchange::send(std::uint32_t member_index, std::span<Buffer> pages) {
  state_->check_member_index(member_index);
  for (const Buffer& page : pages) {
    if (page.size() == 0 || page.size() > state_->page_size) {
      throw InvalidInputError("exchange: page with size={}, expected 1 to {}", page.size(), state_->page_size);
    }
  }
  state_->send(member_index, pages);
}

void Exchange::finish_sending(std::uint32_t epoch) {
  state_->run_command([epoch](ExchangeSession& session) { session.finish_sending(epoch); });
}

std::vector<Buffer> Exchange::receive(std::size_t max_page_count, const std::stop_token& stop) {
  return state_->mailbox.receive(max_page_count, stop);
}

void Exchange::remove_members(std::span<const std::uint32_t> lost_member_indexes) {
  for (const std::uint32_t member_index : lost_member_indexes) state_->check_member_index(member_index);
  state_->run_command([indexes = std::vector(lost_member_indexes.begin(), lost_member_indexes.end())](
                          ExchangeSession& session) { session.remove_members(indexes); });
}

bool Exchange::is_sealed() const { return state_->mailbox.get_status().is_sealed; }

bool Exchange::is_delivered(std::uint32_t epoch) const {
  return state_->mailbox.get_status().delivered_marker_number > epoch;
}

void Exchange::wait_until_delivered(std::uint32_t epoch, const std::stop_token& stop) {
  state_->mailbox.wait_until_delivered(epoch, stop);
}

std::vector<std::uint32_t> Exchange::get_unreachable_members() const {
  return state_->mailbox.get_status().unreachable_member_indexes;
}

}  // namespace pipesort
