#pragma once

#include "util/clock.h"

// A request that has a ticket takes effect only under the leader that has issued the ticket, only within
// kTicketLifetime, and only until its client obtains the ticket for a retry. No clocks of two hosts are compared.
namespace pipesort {

inline constexpr const char* kTicketHeader = "Pipesort-Ticket";
inline constexpr Seconds kTicketLifetime{10};

}  // namespace pipesort
