#include "exchange/exchange.h"

#include "exchange/exchange_hops.h"
#include "net/transport/transport_core.h"
#include "util/mutex.h"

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

// The pages for the receivers of one group share a queue, which ends at this member's relay in that group.
struct SendPlan {
  struct Receiver {
    std::uint32_t queue_index = 0;
    std::uint32_t target_index = 0;
  };

  std::vector<Receiver> receivers;
  // The member at which each queue ends.
  std::vector<std::uint32_t> next_member_indexes;
};

SendPlan make_send_plan(const ExchangeOptions& options) {
  SendPlan plan{.receivers = std::vector<SendPlan::Receiver>(options.members.size())};
  for (std::uint32_t index = 0; index < options.members.size(); ++index) {
    if (options.relay && options.relay->topology.find_relay(options.member_index, index) != index) continue;
    const std::vector<std::uint32_t> group =
        options.relay ? options.relay->topology.get_group(index) : std::vector{index};
    for (std::uint32_t position = 0; position < group.size(); ++position) {
      plan.receivers[group[position]] = {static_cast<std::uint32_t>(plan.next_member_indexes.size()), position};
    }
    plan.next_member_indexes.push_back(index);
  }
  return plan;
}

}  // namespace

// Passes the callers' requests to the hops, in order, waking the event loop once for each batch of them.
class Exchange::State : public std::enable_shared_from_this<State> {
 public:
  using Command = std::function<void(ExchangeHops&)>;

  State(net::EventLoop& loop, const ExchangeOptions& options)
      : page_size(options.page_size),
        member_count(options.members.size()),
        loop_(loop),
        send_plan_(make_send_plan(options)),
        batcher_(send_plan_.next_member_indexes.size(), options.held_page_count,
                 std::bind_front(&State::queue_pages, this)) {}

  void open(ExchangeRouter& router, const std::shared_ptr<MemoryArena>& arena, const ExchangeOptions& options,
            const std::stop_token& stop) {
    const auto create_pool = [&](std::size_t page_count) {
      auto pool = std::make_shared<BufferPool>(arena, page_size, page_count, stop);
      pool->set_release_callback([state = weak_from_this()] {
        if (const std::shared_ptr<State> locked = state.lock()) locked->request_update();
      });
      return pool;
    };
    std::shared_ptr<BufferPool> receive_pool = create_pool(options.receive_page_count);
    std::shared_ptr<BufferPool> relay_pool =
        options.relay ? create_pool(options.relay->receive_page_count + options.relay->held_page_count) : nullptr;
    loop_.run_and_wait([&] {
      hops_ = std::make_unique<ExchangeHops>(loop_, router, options, std::move(receive_pool), std::move(relay_pool),
                                             mailbox);
      hops_->update();
    });
  }

  void close() {
    {
      const MutexLock lock(mutex_);
      // Stays set, so that nothing is posted any more.
      is_update_requested_ = true;
      is_closed_ = true;
    }
    loop_.run_and_wait([this] { hops_.reset(); });
    flush();
    take_pages().clear();
    mailbox.drop_pages();
  }

  void send(std::uint32_t member_index, Buffer page) {
    const SendPlan::Receiver& receiver = send_plan_.receivers[member_index];
    batcher_.add(receiver.queue_index, {.buffer = std::move(page), .target_index = receiver.target_index});
  }

  void flush() { batcher_.flush(); }

  // `command` runs after the pages that were sent earlier have been queued.
  void run_command(Command command) {
    loop_.post([self = shared_from_this(), command = std::move(command)] { self->update(command); });
  }

  const std::size_t page_size;
  const std::size_t member_count;
  ExchangeMailbox mailbox;

 private:
  using Pages = std::vector<std::pair<std::uint32_t, ExchangePage>>;

  void queue_pages(std::uint32_t queue_index, std::vector<ExchangePage> pages) {
    const MutexLock lock(mutex_);
    for (ExchangePage& page : pages) pages_.emplace_back(send_plan_.next_member_indexes[queue_index], std::move(page));
    post_update();
  }

  void request_update() {
    const MutexLock lock(mutex_);
    post_update();
  }

  Pages take_pages() {
    const MutexLock lock(mutex_);
    return std::exchange(pages_, {});
  }

  void post_update() REQUIRES(mutex_) {
    if (!std::exchange(is_update_requested_, true)) run_command(nullptr);
  }

  void update(const Command& command) {
    Pages pages;
    {
      const MutexLock lock(mutex_);
      if (is_closed_) return;
      is_update_requested_ = false;
      pages.swap(pages_);
    }
    for (auto& [member_index, page] : pages) hops_->send(member_index, std::move(page));
    if (command) command(*hops_);
    hops_->update();
  }

  net::EventLoop& loop_;
  const SendPlan send_plan_;
  PageBatcher batcher_;
  // For event loop handlers only.
  std::unique_ptr<ExchangeHops> hops_;
  Mutex mutex_;
  Pages pages_ GUARDED_BY(mutex_);
  bool is_update_requested_ GUARDED_BY(mutex_) = false;
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

Exchange::Exchange(net::Transport& transport, const std::shared_ptr<MemoryArena>& arena, const ExchangeOptions& options,
                   const std::stop_token& stop) {
  validate_options(options);
  state_ = std::make_shared<State>(transport.get_core().loop, options);
  state_->open(accept_exchange_connections(transport), arena, options, stop);
}

Exchange::~Exchange() { state_->close(); }

void Exchange::send(std::uint32_t member_index, Buffer page) {
  check_member_index(member_index, state_->member_count);
  if (page.size() == 0 || page.size() > state_->page_size) {
    throw InvalidInputError("exchange: page with size={}, expected 1 to {}", page.size(), state_->page_size);
  }
  state_->send(member_index, std::move(page));
}

void Exchange::flush() { state_->flush(); }

void Exchange::send_marker(Marker marker) {
  flush();
  state_->run_command([marker](ExchangeHops& hops) { hops.send_marker(marker); });
}

void Exchange::announce_capacity(double factor) {
  state_->run_command([factor](ExchangeHops& hops) { hops.announce_capacity(factor); });
}

std::vector<Buffer> Exchange::receive(std::size_t max_page_count, const std::stop_token& stop) {
  return state_->mailbox.receive(max_page_count, stop);
}

void Exchange::remove_members(std::span<const std::uint32_t> lost_member_indexes) {
  for (const std::uint32_t member_index : lost_member_indexes) check_member_index(member_index, state_->member_count);
  state_->run_command([indexes = std::vector(lost_member_indexes.begin(), lost_member_indexes.end())](
                          ExchangeHops& hops) { hops.remove_members(indexes); });
}

ExchangeStatus Exchange::get_status() const { return state_->mailbox.get_status(); }

void Exchange::wait_until_delivered(std::uint32_t epoch, const std::stop_token& stop) {
  state_->mailbox.wait_until_delivered(epoch, stop);
}

}  // namespace pipesort::exchange
