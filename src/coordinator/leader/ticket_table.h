#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "coordinator/store/environment.h"

namespace pipesort::coordinator {

// The tickets that one leader has issued. See util/request_ticket.h.
class TicketTable {
 public:
  explicit TicketTable(CoordinatorEnvironment& environment) : environment_(environment) {}

  // Invalidates `replaced_ticket`, which may be zero or unknown. Throws UnavailableError while its request is running.
  std::uint64_t issue_ticket(std::uint64_t replaced_ticket);
  // The request counts as running until the result is destroyed, which any thread may do. Throws UnavailableError if
  // `ticket` is unknown, used or expired.
  std::shared_ptr<void> redeem_ticket(std::uint64_t ticket);
  void erase_expired_tickets();

 private:
  struct Entry {
    // On the monotonic clock, which unlike the job clock also runs while this process is paused.
    double expiry_seconds = 0;
    bool is_used = false;
    std::weak_ptr<void> running_request;
  };

  CoordinatorEnvironment& environment_;
  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace pipesort::coordinator
