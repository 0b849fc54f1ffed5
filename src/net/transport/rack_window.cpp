#include "net/transport/rack_window.h"

#include <algorithm>
#include <utility>

#include "util/numeric.h"

namespace pipesort::net {
namespace {

// Beyond the path's own round trips. With a receiver's delayed acknowledgement, it stays below the 200 ms after which
// TCP retransmits.
constexpr Seconds kTargetQueueDelay{0.08};
// One segment is in the queue, one has passed it, and one is being replaced.
constexpr std::size_t kMinWindowSegmentCount = 3;
constexpr std::size_t kMinRackWindowSize = 32 * kKiB;
constexpr double kOverdueDelayFactor = 4;
// A flow keeps its turn until its frame ends or it has written this much. The control frames of the other flows then
// seldom wait behind a started frame, and consecutive segments are acknowledged without a delay.
constexpr std::size_t kMaxTurnBytes = 256 * kKiB;
// The kernel signals no acknowledgements.
constexpr std::chrono::milliseconds kAcknowledgementPollInterval{8};

Seconds choose_target_delay(const PathProperties& path) { return kTargetQueueDelay + 2 * path.round_trip_time; }

}  // namespace

RackWindow::Flow::~Flow() {
  window_.dequeue_flow(*this);
  window_.pending_flows_.remove(this);
  if (!is_overdue_) window_.pending_bytes_ -= pending_bytes_;
}

std::size_t RackWindow::Flow::reserve_bytes(std::size_t size, bool is_frame_started, std::function<void()> on_turn) {
  if (!std::exchange(is_queued_, true)) {
    const bool keeps_turn = is_frame_started && turn_bytes_ < kMaxTurnBytes;
    if (!keeps_turn) turn_bytes_ = 0;
    window_.queue_.insert(keeps_turn ? window_.queue_.begin() : window_.queue_.end(), this);
  }
  const Flow* const next_flow = window_.find_next_flow();
  if (is_overdue_ ||
      (next_flow == this && (window_.get_free_bytes() < size || window_.controller_.is_outdated(Clock::now()))))
    window_.update_flows();
  const std::size_t allowed_size = window_.find_next_flow() == this ? std::min(size, window_.get_free_bytes()) : 0;
  if (allowed_size == 0) {
    on_turn_ = std::move(on_turn);
  } else {
    window_.dequeue_flow(*this);
    if (pending_bytes_ == 0) {
      window_.pending_flows_.push_back(this);
      checkpoint_bytes_ = allowed_size;
      checkpoint_time_ = Clock::now();
    }
    reserved_bytes_ = allowed_size;
    pending_bytes_ += allowed_size;
    turn_bytes_ += allowed_size;
    window_.pending_bytes_ += allowed_size;
  }
  window_.wake_next_flow();
  return allowed_size;
}

std::size_t RackWindow::Flow::update_pending_bytes(Clock::time_point now) {
  const std::size_t acknowledged_bytes =
      subtract_saturating(pending_bytes_, get_unacknowledged_bytes(descriptor_) + reserved_bytes_);
  pending_bytes_ -= acknowledged_bytes;
  checkpoint_bytes_ = subtract_saturating(checkpoint_bytes_, acknowledged_bytes);
  if (checkpoint_bytes_ == 0) {
    checkpoint_bytes_ = pending_bytes_;
    checkpoint_time_ = now;
  }
  is_overdue_ = pending_bytes_ > 0 &&
                (is_overdue_ || now - checkpoint_time_ > kOverdueDelayFactor * window_.controller_.get_target_delay());
  return acknowledged_bytes;
}

RackWindow::RackWindow(EventLoop& loop, const PathProperties& path)
    : segment_size_(path.segment_size),
      controller_(std::max(kMinRackWindowSize, kMinWindowSegmentCount * segment_size_), choose_target_delay(path),
                  Clock::now()),
      timer_(loop) {}

void RackWindow::add_path(const PathProperties& path) { controller_.limit_target_delay(choose_target_delay(path)); }

void RackWindow::update_flows() {
  const Clock::time_point now = Clock::now();
  std::size_t acknowledged_bytes = 0;
  pending_bytes_ = 0;
  for (Flow* flow : pending_flows_) {
    acknowledged_bytes += flow->update_pending_bytes(now);
    if (!flow->is_overdue_) pending_bytes_ += flow->pending_bytes_;
  }
  pending_flows_.remove_if([](const Flow* flow) { return flow->pending_bytes_ == 0; });
  controller_.add_acknowledged_bytes(acknowledged_bytes, now);
}

// Whole segments cost the fewest packets.
std::size_t RackWindow::get_free_bytes() const {
  return round_down(subtract_saturating(controller_.get_size() + segment_size_ / 2, pending_bytes_), segment_size_);
}

RackWindow::Flow* RackWindow::find_next_flow() const {
  const auto flow = std::ranges::find(queue_, false, &Flow::is_overdue_);
  return flow != queue_.end() ? *flow : nullptr;
}

void RackWindow::dequeue_flow(Flow& flow) {
  if (std::exchange(flow.is_queued_, false)) queue_.erase(std::ranges::find(queue_, &flow));
}

void RackWindow::wake_next_flow() {
  Flow* const flow = find_next_flow();
  if (flow != nullptr && flow->is_waiting() && get_free_bytes() > 0) std::exchange(flow->on_turn_, nullptr)();
  if (!queue_.empty() && !is_timer_running_) start_poll_timer();
}

void RackWindow::start_poll_timer() {
  is_timer_running_ = true;
  timer_.start(Clock::now() + kAcknowledgementPollInterval, [this] {
    is_timer_running_ = false;
    update_flows();
    // A flow that has not come back for its turn waits for its socket or for an emulated link.
    while (find_next_flow() != nullptr && !find_next_flow()->is_waiting()) dequeue_flow(*find_next_flow());
    wake_next_flow();
  });
}

}  // namespace pipesort::net
