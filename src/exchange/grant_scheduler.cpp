#include "exchange/grant_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "util/error.h"

namespace pipesort::exchange {

template <typename Function>
void GrantScheduler::change_sender(Sender& sender, Function change) {
  Rack& previous_rack = racks_[sender.rack_id];
  previous_rack.in_flight_count -= sender.in_flight_count;
  if (sender.is_queued) previous_rack.queue.erase(sender.key);
  change();
  Rack& rack = racks_[sender.rack_id];
  rack.in_flight_count += sender.in_flight_count;
  if (sender.is_queued) rack.queue.insert(sender.key);
}

void GrantScheduler::set_rack(std::uint32_t sender_index, std::uint32_t rack_id) {
  Sender& sender = senders_[sender_index];
  change_sender(sender, [&] { sender.rack_id = rack_id; });
}

void GrantScheduler::set_finished_step_count(std::uint32_t sender_index, std::uint32_t step_count) {
  Sender& sender = senders_[sender_index];
  change_sender(sender, [&] { sender.key.finished_step_count = step_count; });
}

void GrantScheduler::set_remaining_bytes(std::uint32_t sender_index, std::uint64_t bytes) {
  Sender& sender = senders_[sender_index];
  change_sender(sender, [&] { sender.key.complemented_remaining_bytes = ~bytes; });
}

void GrantScheduler::announce(std::uint32_t sender_index, std::uint64_t page_count) {
  Sender& sender = senders_[sender_index];
  sender.announced_count = std::max(sender.announced_count, page_count);
  enqueue_if_eligible(sender_index);
}

void GrantScheduler::add_link_credit(double page_count) {
  link_credit_ = std::clamp(link_credit_ + page_count, -static_cast<double>(limits_.window_page_count),
                            static_cast<double>(limits_.sender_page_count));
}

std::optional<std::uint32_t> GrantScheduler::issue_grant(std::size_t free_page_count, double link_share) {
  const std::optional<std::uint32_t> sender_index = find_next_sender();
  if (!sender_index) return std::nullopt;
  Sender& sender = senders_[*sender_index];
  const bool has_credit = link_credit_ > 0 && link_share == 1;
  const bool admits_grantee =
      has_credit || grantee_count_ < limits_.max_grantee_count || in_flight_count_ < limits_.min_in_flight_page_count;
  if (sender.in_flight_count == 0 && !admits_grantee) return std::nullopt;
  const std::size_t sender_limit = get_sender_limit();
  const std::size_t window =
      has_credit ? limits_.credit_window_page_count
                 : static_cast<std::size_t>(std::ceil(link_share * static_cast<double>(limits_.window_page_count)));
  const auto page_count = std::min<std::size_t>(
      {sender.announced_count - sender.granted_count, sender_limit - std::min(sender_limit, sender.in_flight_count),
       window - std::min(window, in_flight_count_), free_page_count - reserved_count_});
  if (page_count == 0) return std::nullopt;

  sender.granted_count += page_count;
  outstanding_count_ += page_count;
  add_link_credit(-static_cast<double>(page_count));
  update_counts(sender, sender.in_flight_count + page_count, sender.reserved_count + page_count);
  dequeue(sender);
  enqueue_if_eligible(*sender_index);
  return sender_index;
}

bool GrantScheduler::try_start_frame(std::uint32_t sender_index, std::size_t page_count, std::size_t free_page_count) {
  Sender& sender = senders_[sender_index];
  if (page_count > sender.granted_count - sender.received_count) {
    throw CorruptionError("frame with page_count={} exceeds the grant: granted_count={} received_count={}", page_count,
                          sender.granted_count, sender.received_count);
  }
  if (sender.reserved_count == 0) return page_count <= free_page_count - reserved_count_;
  update_counts(sender, sender.in_flight_count, sender.reserved_count - page_count);
  return true;
}

void GrantScheduler::finish_frame(std::uint32_t sender_index, std::size_t page_count) {
  Sender& sender = senders_[sender_index];
  sender.received_count += page_count;
  outstanding_count_ -= page_count;
  update_counts(sender, sender.in_flight_count - std::min(page_count, sender.in_flight_count), sender.reserved_count);
  enqueue_if_eligible(sender_index);
}

void GrantScheduler::expire_grant(std::uint32_t sender_index) {
  if (outstanding_count_ - in_flight_count_ < limits_.max_expired_page_count)
    update_counts(senders_[sender_index], 0, 0);
}

void GrantScheduler::reset_sender(std::uint32_t sender_index) {
  Sender& sender = senders_[sender_index];
  outstanding_count_ -= sender.granted_count - sender.received_count;
  sender.announced_count = sender.granted_count = sender.received_count;
  update_counts(sender, 0, 0);
}

// Waiting until half of the sender's pages have arrived keeps its link busy with few grant messages.
bool GrantScheduler::is_eligible(const Sender& sender) const {
  const bool has_expired_grant = sender.granted_count - sender.received_count != sender.in_flight_count;
  return sender.announced_count > sender.granted_count && !has_expired_grant &&
         sender.in_flight_count <= get_sender_limit() / 2;
}

// Ordered input leaves one sender per receiver, whose rate is its limit divided by the round-trip time.
std::size_t GrantScheduler::get_sender_limit() const {
  const bool is_contended = grantee_count_ > 1 || queued_count_ > 1;
  return is_contended ? limits_.sender_page_count
                      : std::max(limits_.sender_page_count, limits_.window_page_count * 3 / 4);
}

std::optional<std::uint32_t> GrantScheduler::find_next_sender() {
  std::optional<std::pair<std::size_t, QueueKey>> best;
  for (auto& [id, rack] : racks_) {
    while (!rack.queue.empty() && !is_eligible(senders_[rack.queue.begin()->sender_index])) {
      dequeue(senders_[rack.queue.begin()->sender_index]);
    }
    if (rack.queue.empty()) continue;
    const std::pair candidate(rack.in_flight_count, *rack.queue.begin());
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(best->second.sender_index) : std::nullopt;
}

void GrantScheduler::dequeue(Sender& sender) {
  racks_[sender.rack_id].queue.erase(sender.key);
  sender.is_queued = false;
  --queued_count_;
}

void GrantScheduler::enqueue_if_eligible(std::uint32_t sender_index) {
  Sender& sender = senders_[sender_index];
  if (!is_eligible(sender) || std::exchange(sender.is_queued, true)) return;
  sender.key.sequence_number = ++last_sequence_number_;
  sender.key.sender_index = sender_index;
  racks_[sender.rack_id].queue.insert(sender.key);
  ++queued_count_;
}

void GrantScheduler::update_counts(Sender& sender, std::size_t in_flight_count, std::size_t reserved_count) {
  if (sender.in_flight_count != 0) --grantee_count_;
  if (in_flight_count != 0) ++grantee_count_;
  racks_[sender.rack_id].in_flight_count += in_flight_count - sender.in_flight_count;
  in_flight_count_ += in_flight_count - std::exchange(sender.in_flight_count, in_flight_count);
  reserved_count_ += reserved_count - std::exchange(sender.reserved_count, reserved_count);
}

}  // namespace pipesort::exchange
