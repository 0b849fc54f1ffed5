#include "coordinator/leader/ticket_table.h"

#include "util/error.h"
#include "util/random_id.h"
#include "util/request_ticket.h"

namespace pipesort::coordinator {

std::uint64_t TicketTable::issue_ticket(std::uint64_t replaced_ticket) {
  if (const auto replaced = entries_.find(replaced_ticket); replaced != entries_.end()) {
    if (!replaced->second.running_request.expired())
      throw UnavailableError("the request with ticket={} is still running", format_id(replaced_ticket));
    entries_.erase(replaced);
  }
  const std::uint64_t ticket = environment_.generate_id();
  entries_[ticket].expiry_seconds = environment_.get_monotonic_seconds() + kTicketLifetime.count();
  return ticket;
}

std::shared_ptr<void> TicketTable::redeem_ticket(std::uint64_t ticket) {
  const auto entry = entries_.find(ticket);
  if (entry == entries_.end() || entry->second.is_used ||
      entry->second.expiry_seconds <= environment_.get_monotonic_seconds()) {
    throw UnavailableError("the request has expired: ticket={} is used, replaced, another leader's, or older than {} s",
                           format_id(ticket), kTicketLifetime.count());
  }
  std::shared_ptr<void> running_request = std::make_shared<bool>();
  entry->second.is_used = true;
  entry->second.running_request = running_request;
  return running_request;
}

void TicketTable::erase_expired_tickets() {
  const double seconds = environment_.get_monotonic_seconds();
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.expiry_seconds <= seconds && entry.second.running_request.expired();
  });
}

}  // namespace pipesort::coordinator
