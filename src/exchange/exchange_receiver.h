#pragma once

#include "exchange/exchange.h"
#include "exchange/grant_scheduler.h"
#include "proto/net.pb.h"
#include "util/buffer_pool.h"
#include "util/clock.h"

namespace pipesort::exchange {

// One member's receive pages, grants and end markers, for all senders. It does no I/O. Not thread-safe.
class ExchangeReceiver {
 public:
  // Nothing else may acquire pages from `pool`.
  ExchangeReceiver(const ExchangeOptions& options, std::shared_ptr<BufferPool> pool);

  // Applies the sender's announcement and marker. Returns whether the sender needs a header now.
  bool apply_header(std::uint32_t sender_index, const pb::ExchangeHeader& header);
  void fill_header(std::uint32_t sender_index, pb::ExchangeHeader& header) const;

  // Returns a sender whose grant has been raised, or nothing.
  std::optional<std::uint32_t> issue_grant();

  // Returns the pages for a frame, or none if its grant has expired and too few are free. Requires is_accepting().
  // Throws CorruptionError if the pages are not granted, or a size is invalid.
  std::vector<Buffer> try_start_frame(std::uint32_t sender_index, std::span<const std::uint32_t> page_sizes);

  // Returns whether the sender needs a header now.
  bool finish_frame(std::uint32_t sender_index, std::size_t page_count);

  void expire_grant(std::uint32_t sender_index) { grants_.expire_grant(sender_index); }
  // Grants and announcements do not carry over to a new connection.
  void forget_grant(std::uint32_t sender_index) { grants_.reset_sender(sender_index); }
  // Accepts nothing more from a sender whose pages were lost. The receiver cannot seal until the sender is removed.
  void mark_broken(std::uint32_t sender_index);
  void remove_sender(std::uint32_t sender_index);
  // Call it after the senders that have left are removed.
  void set_epoch(std::uint32_t epoch);

  // Returns whether the completed marker has risen: the lowest of the remaining senders' markers whose pages have
  // arrived, if all of them are of this epoch.
  bool try_complete_steps();
  Marker get_completed_marker() const { return completed_marker_; }
  // Releases the pool, and accepts no more pages.
  void seal() { pool_.reset(); }

  bool is_sealed() const { return pool_ == nullptr; }
  bool is_accepting(std::uint32_t sender_index) const;
  bool is_broken(std::uint32_t sender_index) const;
  bool has_open_grant(std::uint32_t sender_index) const;
  // Returns whether the sender has announced pages that have not arrived.
  bool is_sender_waiting(std::uint32_t sender_index) const;
  bool has_pages_in_flight() const { return grants_.get_in_flight_count() != 0; }
  bool has_free_pages() const { return !is_sealed() && pool_->get_free_count() != 0; }

 private:
  enum class State : std::uint8_t { kAccepted, kBroken, kRemoved };
  struct PendingMarker {
    std::uint32_t number;
    std::uint64_t page_count;
  };
  struct Sender {
    State state = State::kAccepted;
    // A header from the sender has been answered since the seal.
    bool is_seal_reported = false;
    std::uint32_t marker_number = 0;
    std::uint32_t acknowledged_marker_number = 0;
    // Markers whose pages have not all arrived, ascending.
    std::vector<PendingMarker> pending_markers;
  };

  bool try_acknowledge(std::uint32_t sender_index);

  const std::size_t page_size_;
  const double credit_pages_per_second_;
  Stopwatch credit_stopwatch_;
  // Null once sealed.
  std::shared_ptr<BufferPool> pool_;
  GrantScheduler grants_;
  std::vector<Sender> senders_;
  std::uint32_t epoch_ = 0;
  Marker completed_marker_;
  // A marker was acknowledged or the epoch changed since the last try_complete_steps().
  bool may_complete_ = false;
};

}  // namespace pipesort::exchange
