#pragma once

#include "exchange/exchange.h"
#include "exchange/grant_scheduler.h"
#include "proto/net.pb.h"
#include "util/clock.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::exchange {

// One member's receive pages, grants and end markers, for all senders. It does no I/O. Not thread-safe.
class ExchangeReceiver {
 public:
  // Nothing else may acquire pages from `pool`.
  ExchangeReceiver(const ExchangeOptions& options, std::shared_ptr<BufferPool> pool);

  void set_rack(std::uint32_t sender_index, std::uint32_t rack_id) { grants_.set_rack(sender_index, rack_id); }

  // Applies the sender's announcement, remaining bytes and marker. Returns whether the sender needs a header now.
  bool apply_header(std::uint32_t sender_index, const pb::ExchangeHeader& header);
  void fill_header(std::uint32_t sender_index, pb::ExchangeHeader& header) const;

  // Returns a sender whose grant has been raised, or nothing.
  std::optional<std::uint32_t> issue_grant(double link_share = 1);

  // Returns the pages for a frame, or none if its grant has expired and too few are free. Requires is_accepting().
  // Throws CorruptionError if the pages are not granted, or a size is invalid.
  std::vector<Buffer> try_start_frame(std::uint32_t sender_index, std::span<const std::uint32_t> page_sizes);

  // Returns whether the sender needs a header now.
  bool finish_frame(std::uint32_t sender_index, std::size_t page_count);

  void expire_grant(std::uint32_t sender_index) { grants_.expire_grant(sender_index); }
  // Grants and announcements do not carry over to a new connection.
  void forget_grant(std::uint32_t sender_index) { grants_.reset_sender(sender_index); }
  // Accepts nothing more from a sender whose pages were lost. The receiver then never seals.
  void mark_broken(std::uint32_t sender_index);

  // Returns whether the completed marker has risen: the lowest of the senders' markers whose pages have arrived. The
  // last one seals the receiver, which releases the pool.
  bool try_complete_steps();
  Marker get_completed_marker() const { return completed_marker_; }

  bool is_sealed() const { return pool_ == nullptr; }
  bool is_accepting(std::uint32_t sender_index) const;
  bool is_broken(std::uint32_t sender_index) const;
  bool has_open_grant(std::uint32_t sender_index) const;
  // Returns whether the sender has announced pages that have not arrived.
  bool is_sender_waiting(std::uint32_t sender_index) const;
  bool has_pages_in_flight() const { return grants_.get_in_flight_count() != 0; }
  bool has_free_pages() const { return !is_sealed() && pool_->get_free_count() != 0; }

 private:
  struct PendingMarker {
    std::uint32_t number;
    std::uint64_t page_count;
  };
  struct Sender {
    bool is_broken = false;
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
  Marker completed_marker_ = 0;
  // A marker was acknowledged since the last try_complete_steps().
  bool may_complete_ = false;
};

}  // namespace pipesort::exchange
