#pragma once

#include <list>

#include "proto/net.pb.h"
#include "util/buffer.h"

namespace pipesort::exchange {

// The pages and end markers that one member has for one receiver. It does no I/O. Not thread-safe.
class ExchangeSender {
 public:
  // Returns whether the receiver needs a header now. A page needs none while earlier ones wait for a grant,
  // because their frame will announce it.
  bool add_page(Buffer page);
  void add_marker(std::uint32_t marker_number);

  // Applies the receiver's grant and acknowledgement.
  void apply_header(const pb::ExchangeHeader& header);
  void fill_header(pb::ExchangeHeader& header) const;

  // Removes and returns the granted pages for one frame. Returns none if there are none.
  std::vector<Buffer> take_frame();

  // Grants do not carry over to a new connection.
  void forget_grant() { granted_count_ = sent_count_; }

  std::uint64_t get_sent_count() const { return sent_count_; }
  bool is_marker_acknowledged() const { return acknowledged_marker_number_ == marker_number_; }
  bool is_waiting() const { return !pages_.empty() || !is_marker_acknowledged(); }

 private:
  std::list<Buffer> pages_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t granted_count_ = 0;
  std::uint64_t marker_page_count_ = 0;
  std::uint32_t marker_number_ = 0;
  std::uint32_t acknowledged_marker_number_ = 0;
};

}  // namespace pipesort::exchange
