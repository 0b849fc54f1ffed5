#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace pipesort::exchange {

struct GrantLimits {
  std::size_t window_page_count = 1;
  std::size_t sender_page_count = 1;
  std::size_t max_grantee_count = 1;
  // max_grantee_count applies only while at least this many pages are in flight, so that small grants can overlap.
  std::size_t min_in_flight_page_count = 0;
  // Replaces window_page_count and max_grantee_count while the link has credit.
  std::size_t credit_window_page_count = 0;
  // Granted pages that have expired and not arrived.
  std::size_t max_expired_page_count = SIZE_MAX;
};

// Decides which senders may send how many pages to one receiver. It does no I/O.
//
// The next grant goes to the rack with the fewest pages in flight, so that no uplink idles while its senders wait.
// Within that rack, and among racks that tie, it goes to the sender that is furthest behind: in the earliest step, and
// with the most remaining bytes. Senders that tie take turns. journal/fair-grants.md has the alternatives.
//
// A grant reserves receive pages and a part of the window until its pages have
// arrived, or until it expires. A sender may still use an expired grant, and gets no other until it has. Not
// thread-safe.
class GrantScheduler {
 public:
  GrantScheduler(std::size_t sender_count, const GrantLimits& limits) : limits_(limits), senders_(sender_count) {}

  // All three start as zero.
  void set_rack(std::uint32_t sender_index, std::uint32_t rack_id);
  void set_finished_step_count(std::uint32_t sender_index, std::uint32_t step_count);
  void set_remaining_bytes(std::uint32_t sender_index, std::uint64_t bytes);

  // `page_count` is cumulative.
  void announce(std::uint32_t sender_index, std::uint64_t page_count);

  // Adds the pages that the link could have carried since the previous call. Every grant uses credit, so credit remains
  // only while the limits leave the link idle: with long round trips, small grants, or senders in TCP slow start.
  void add_link_credit(double page_count);

  // Raises the granted count of the next sender and returns its index, or nothing if no grant is possible.
  // `link_share`, in (0, 1], is the part of the window that other jobs leave.
  std::optional<std::uint32_t> issue_grant(std::size_t free_page_count, double link_share = 1);

  // Returns whether the caller may take `page_count` free pages for a frame, which is always so for an unexpired grant.
  // Throws CorruptionError if the pages were not granted.
  bool try_start_frame(std::uint32_t sender_index, std::size_t page_count, std::size_t free_page_count);
  void finish_frame(std::uint32_t sender_index, std::size_t page_count);

  // Does nothing while max_expired_page_count is reached. The receiver itself is then the likely cause of the delay,
  // and further grants would overflow its socket buffers.
  void expire_grant(std::uint32_t sender_index);

  // Forgets the sender's announced and granted pages that have not arrived.
  void reset_sender(std::uint32_t sender_index);

  std::uint64_t get_announced_count(std::uint32_t sender_index) const { return senders_[sender_index].announced_count; }
  std::uint64_t get_granted_count(std::uint32_t sender_index) const { return senders_[sender_index].granted_count; }
  std::uint64_t get_received_count(std::uint32_t sender_index) const { return senders_[sender_index].received_count; }
  // Returns the pages of all unexpired grants that have not completely arrived.
  std::size_t get_in_flight_count() const { return in_flight_count_; }

 private:
  // The smallest is served first.
  struct QueueKey {
    std::uint32_t finished_step_count = 0;
    std::uint64_t complemented_remaining_bytes = UINT64_MAX;
    std::uint64_t sequence_number = 0;
    std::uint32_t sender_index = 0;

    auto operator<=>(const QueueKey&) const = default;
  };

  struct Rack {
    // Its senders that wait for a grant. Some may no longer be eligible.
    std::set<QueueKey> queue;
    std::size_t in_flight_count = 0;
  };

  struct Sender {
    std::uint32_t rack_id = 0;
    QueueKey key;
    // Cumulative.
    std::uint64_t announced_count = 0;
    std::uint64_t granted_count = 0;
    std::uint64_t received_count = 0;
    std::size_t in_flight_count = 0;
    // The pages in flight whose frame has not started.
    std::size_t reserved_count = 0;
    bool is_queued = false;
  };

  bool is_eligible(const Sender& sender) const;
  std::size_t get_sender_limit() const;
  std::optional<std::uint32_t> find_next_sender();
  // Calls `change`, which may change the sender's key and rack, and keeps the sender queued if it is.
  template <typename Function>
  void change_sender(Sender& sender, Function change);
  void dequeue(Sender& sender);
  void enqueue_if_eligible(std::uint32_t sender_index);
  void update_counts(Sender& sender, std::size_t in_flight_count, std::size_t reserved_count);

  const GrantLimits limits_;
  std::vector<Sender> senders_;
  // By ID.
  std::map<std::uint32_t, Rack> racks_;
  std::size_t queued_count_ = 0;
  std::uint64_t last_sequence_number_ = 0;
  // Granted and not received, whether expired or not.
  std::size_t outstanding_count_ = 0;
  std::size_t in_flight_count_ = 0;
  std::size_t reserved_count_ = 0;
  std::size_t grantee_count_ = 0;
  // In pages, from minus the window to the limit of one sender.
  double link_credit_ = 0;
};

}  // namespace pipesort::exchange
