#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "exchange/exchange_mailbox.h"
#include "exchange/exchange_status.h"
#include "exchange/page_batcher.h"
#include "net/transport/transport.h"
#include "util/concurrency/buffer_pool.h"
#include "util/numeric.h"

namespace pipesort::net {
class EventLoop;
class LoopTrigger;
}  // namespace pipesort::net

namespace pipesort::exchange {

class ExchangeSession;

struct ExchangeMember {
  // "host:port".
  std::string address;
  // Distinct for each member.
  std::uint64_t incarnation = 0;
};

struct ExchangeOptions {
  std::uint64_t round_id = 0;
  std::vector<ExchangeMember> members;
  std::uint32_t member_index = 0;
  // The same on all members. Each receive page takes this size, rounded up to kIoAlignment, from the arena.
  std::size_t page_size = 0;
  std::size_t receive_page_count = 0;
  // send() holds up to this many pages back, so that they leave in batches.
  std::size_t held_page_count = 0;
  std::chrono::milliseconds failure_timeout{10'000};
  // Limits on what this receiver has granted and not yet received. At least one page is always allowed.
  std::size_t max_granted_bytes = 4 * kMiB;
  // Further senders are admitted only while less than 256 KiB is granted.
  std::size_t max_grantee_count = 4;
  // The calibrated rate of this member's link, or zero. While the grants do not keep up with it, they may exceed
  // max_grantee_count, and max_granted_bytes up to eight times.
  double link_bytes_per_second = 0;
  // While the rounds of several jobs receive pages, each keeps a part of its grant window in proportion to this.
  double link_weight = 1;
  // Workers that are not members, but whose connections from earlier rounds stay open for later ones.
  std::set<std::uint64_t> kept_incarnations;
  // The connections are not kept for the next round.
  bool closes_connections = false;
  // Optional. Runs on the event loop when the status changes.
  std::function<void(const ExchangeStatus&)> on_change;
};

// One member's end of the all-to-all page transfer of a round. Every member must construct its Exchange before any
// member sends, and keep it until all have finished. Thread-safe.
//
// The receiver completes a step when a marker of every member covers it, and all pages that those count have arrived.
// With the last step it seals. The receive pages return to the arena as soon as the exchange is sealed, closed or
// destroyed and the last page is released. The members never change: without one of them, no further step completes.
class Exchange {
 public:
  // Waits until `arena` has room for the receive pages, and starts to connect to the other members.
  Exchange(net::Transport& transport, const std::shared_ptr<MemoryArena>& arena, const ExchangeOptions& options,
           const std::stop_token& stop = {});
  // Drops the queued pages. No other call may be in progress.
  ~Exchange();

  // Returns a pool for the pages of send(). Those for this member reach receive() without a copy. Its memory returns to
  // the arena together with the receive pages. Waits until the arena has room. Call it before send_marker() and
  // close().
  std::shared_ptr<BufferPool> create_send_pool(std::size_t page_count, const std::stop_token& stop = {}) const;

  // Queues the first size() bytes of `page`, and releases it once they are written to the socket. Does not block.
  // A page for this member is exchanged for a receive page in turn with the other senders, so the receiver never holds
  // the caller's pages. Throws InvalidInputError unless 0 < size() <= page_size.
  void send(std::uint32_t member_index, Buffer page);

  // Sets the bytes that this member has yet to pass to send() before its next marker. Among the senders of a rack,
  // those with more get grants first, so that all finish together.
  void set_remaining_bytes(std::uint64_t bytes) { remaining_bytes_ = bytes; }

  // Queues the pages that send() holds back.
  void flush();

  // Flushes, and sends a marker that counts all pages passed to send() so far.
  void send_marker(Marker marker);

  // Tells the senders how many records this member's memory holds, relative to the plan.
  void announce_capacity(double factor);

  // Waits for `max_page_count` pages and returns them, from any senders. Returns fewer if all receive pages are in use,
  // so that no more can arrive, or if they complete a step. Returns none only when sealed and drained.
  // Destroying a page lets the next one arrive. Throws CancelledError.
  std::vector<Buffer> receive(std::size_t max_page_count, const std::stop_token& stop) {
    return mailbox_.receive(max_page_count, stop);
  }

  // Stops all traffic, and drops the queued and future pages. Pages that have already arrived are still returned by
  // receive(). Does not block.
  void close();

  ExchangeStatus get_status() const { return mailbox_.get_status(); }

  // Waits for ExchangeStatus::is_delivered(). Throws CancelledError.
  void wait_until_delivered(const std::stop_token& stop) { mailbox_.wait_until_delivered(stop); }

 private:
  // Runs `function` on the event loop, after those posted earlier, and then updates the session.
  template <typename Function>
  void post_update(Function function);
  void post_pages(std::uint32_t member_index, std::vector<Buffer> pages);

  net::EventLoop& loop_;
  const std::size_t page_size_;
  const std::size_t member_count_;
  // Released receive pages, which may outlive this object, request an update through it.
  const std::shared_ptr<net::LoopTrigger> update_trigger_;
  std::atomic<std::uint64_t> remaining_bytes_ = 0;
  std::weak_ptr<BufferPool> receive_pool_;
  std::optional<PageBatcher> batcher_;
  ExchangeMailbox mailbox_;
  // For event loop handlers only. Null once closed.
  std::unique_ptr<ExchangeSession> session_;
};

}  // namespace pipesort::exchange
