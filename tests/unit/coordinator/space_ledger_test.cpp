#include "coordinator/core/space_ledger.h"

#include <gtest/gtest.h>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {
namespace {

// Workers a and b share a host and a file system of 1000 bytes. Worker c has the same file system ID on another host.
WorkerMap make_workers() {
  WorkerMap workers;
  for (const auto& [name, host] : {std::pair("a", "first"), {"b", "first"}, {"c", "second"}}) {
    pb::DiskStatus disk;
    disk.set_file_system_id(1);
    disk.set_available_bytes(1000);
    workers[name] = {.name = name, .host = host, .disks = {disk, disk}};
  }
  return workers;
}

TEST(SpaceLedgerTest, DisksOfOneFileSystemShareItsBytes) {
  const WorkerMap workers = make_workers();
  const SpaceLedger ledger(workers);
  EXPECT_NO_THROW(ledger.check_space("job", {{"a", {250, 250}}, {"b", {250, 250}}, {"c", {500, 500}}}));
  EXPECT_THROW(ledger.check_space("job", {{"a", {250, 250}}, {"b", {250, 251}}}), InsufficientSpaceError);
  EXPECT_DOUBLE_EQ(ledger.get_space_factor("job", {{"a", {100, 100}}, {"b", {50}}, {"c", {100}}}), 4);
}

TEST(SpaceLedgerTest, ReservationCountsAgainstOtherJobsUntilItIsReleased) {
  const WorkerMap workers = make_workers();
  SpaceLedger ledger(workers);
  ledger.reserve_space("put", {{"a", {600}}});
  EXPECT_NO_THROW(ledger.check_space("put", {{"a", {900}}}));
  EXPECT_THROW(ledger.reserve_space("sort", {{"b", {0, 500}}}), InsufficientSpaceError);
  ledger.release_space("put");
  EXPECT_NO_THROW(ledger.reserve_space("sort", {{"b", {0, 500}}}));
}

}  // namespace
}  // namespace pipesort::coordinator
