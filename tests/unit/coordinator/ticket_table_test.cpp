#include "coordinator/simulation/cluster_test.h"
#include "util/request_ticket.h"

namespace pipesort::coordinator::simulation {
namespace {

using TicketTableTest = ClusterTest;

TEST_F(TicketTableTest, TicketAdmitsOneRequest) {
  const std::uint64_t ticket = get_leader().issue_ticket(0);
  get_leader().redeem_ticket(ticket);
  EXPECT_THROW(get_leader().redeem_ticket(ticket), UnavailableError);
}

TEST_F(TicketTableTest, TicketExpiresAfterItsLifetime) {
  const std::uint64_t early_ticket = get_leader().issue_ticket(0);
  cluster_.run_for(2);
  const std::uint64_t late_ticket = get_leader().issue_ticket(0);
  cluster_.run_for(kTicketLifetime.count() - 1);
  EXPECT_THROW(get_leader().redeem_ticket(early_ticket), UnavailableError);
  EXPECT_NO_THROW(get_leader().redeem_ticket(late_ticket));
}

TEST_F(TicketTableTest, RetryInvalidatesThePreviousTicket) {
  const std::uint64_t ticket = get_leader().issue_ticket(0);
  const std::uint64_t retry_ticket = get_leader().issue_ticket(ticket);
  EXPECT_THROW(get_leader().redeem_ticket(ticket), UnavailableError);
  EXPECT_NO_THROW(get_leader().redeem_ticket(retry_ticket));
}

TEST_F(TicketTableTest, RetryWaitsForARunningRequestBeyondItsLifetime) {
  const std::uint64_t ticket = get_leader().issue_ticket(0);
  std::shared_ptr<void> running_request = get_leader().redeem_ticket(ticket);
  cluster_.run_for(2 * kTicketLifetime.count());
  EXPECT_THROW(get_leader().issue_ticket(ticket), UnavailableError);
  running_request.reset();
  EXPECT_NO_THROW(get_leader().issue_ticket(ticket));
}

TEST_F(TicketTableTest, NewLeaderRefusesTheTicketsOfThePreviousOne) {
  const std::uint64_t ticket = get_leader().issue_ticket(0);
  cluster_.stop_leader(0);
  cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  EXPECT_THROW(get_leader().redeem_ticket(ticket), UnavailableError);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
