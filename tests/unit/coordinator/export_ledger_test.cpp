#include "coordinator/core/export_ledger.h"

#include <gmock/gmock.h>

#include "coordinator/simulation/simulated_cluster.h"

namespace pipesort::coordinator::simulation {
namespace {

class ExportLedgerTest : public testing::Test {
 protected:
  ExportLedgerTest() {
    task_.mutable_marker()->set_job_id("job");
    task_.add_inspected_export_ids(kOldExportId);
  }

  static pb::WorkerRecord make_worker_record() {
    pb::WorkerRecord record;
    record.set_name("down");
    return record;
  }

  // Returns the ledger of a new leader.
  ExportLedger load_ledger() { return {term_, membership_, tasks_, cluster_.store.entries}; }

  static constexpr std::uint64_t kOldExportId = 1;

  SimulatedCluster cluster_{/*seed=*/1, /*worker_count=*/1};
  TermState term_{cluster_, make_short_timeouts(), 1, CatalogWriter(cluster_.store), TimeoutClock(0)};
  Membership membership_{term_, {make_worker_record()}};
  TaskDispatcher tasks_{membership_};
  pb::ExportTask task_;
};

TEST_F(ExportLedgerTest, AttemptIsUnsuccessfulFromItsPublicationUntilItsSuccess) {
  const std::uint64_t first_attempt = load_ledger().begin_attempt(task_);
  EXPECT_THAT(load_ledger().list_changing_export_ids(), testing::IsEmpty());
  load_ledger().begin_publication("job");
  EXPECT_THAT(load_ledger().list_changing_export_ids(),
              testing::ElementsAre(kOldExportId, first_attempt, get_id_of_copies(first_attempt)));

  task_.add_unsuccessful_attempts(first_attempt);
  ExportLedger ledger = load_ledger();
  const std::uint64_t second_attempt = ledger.begin_attempt(task_);
  ledger.begin_publication("job");
  EXPECT_THAT(ledger.list_unsuccessful_attempts(), testing::ElementsAre(first_attempt, second_attempt));
  ledger.stage_success("job", /*completed_workers=*/{});
  ledger.stage_job_end("job");
  term_.catalog.commit();
  EXPECT_THAT(load_ledger().list_unsuccessful_attempts(), testing::ElementsAre(first_attempt));
}

TEST_F(ExportLedgerTest, StoredRevocationThatNamesItsJobRevokesItsAttempt) {
  pb::ExportLedgerRecord record;
  pb::ExportCleanup& cleanup = *record.add_cleanups();
  cleanup.add_workers("down");
  cleanup.mutable_task()->set_step(pb::ExportTask::revoke);
  cleanup.mutable_task()->add_unsuccessful_job_ids("job");
  cleanup.mutable_task()->mutable_marker()->set_attempt(8);
  cluster_.store.entries[kExportLedgerKey] = record.SerializeAsString();
  EXPECT_THAT(load_ledger().list_unsuccessful_attempts(), testing::ElementsAre(7));
}

TEST_F(ExportLedgerTest, RemovalAcceptsOnlyACtimeThatItsWorkerHasReportedBeforeTheJob) {
  task_.set_mode(pb::ExportTask::unexport);
  task_.set_directory("night");
  ExportLedger ledger = load_ledger();
  ledger.set_marker_ctimes({{"down", 90}});
  // The worker's clock has been corrected.
  ledger.set_marker_ctimes({{"down", 50}});
  ledger.begin_attempt(task_, /*holders=*/{}, {{"other", 60}});
  ledger.stage_job_end("job");
  ledger.set_marker_ctimes({{"down", 70}});
  term_.catalog.commit();
  const RemovedExportsByWorker expected_exports = {{"down", {{kOldExportId, 50}}}};
  EXPECT_EQ(load_ledger().list_removed_exports("night"), expected_exports);
}

TEST_F(ExportLedgerTest, RemovalAcceptsNoCtimeOfAWorkerThatHasReportedNone) {
  task_.set_mode(pb::ExportTask::unexport);
  task_.set_directory("night");
  ExportLedger ledger = load_ledger();
  ledger.begin_attempt(task_);
  ledger.stage_job_end("job");
  const RemovedExportsByWorker expected_exports = {{"down", {{kOldExportId, 0}}}};
  EXPECT_EQ(ledger.list_removed_exports("night"), expected_exports);
}

TEST_F(ExportLedgerTest, MigrationAuthorizesNoDeletionForAStoredRemovalThatNamesItsJob) {
  pb::ExportTask expected_task;
  expected_task.set_step(pb::ExportTask::remove);
  expected_task.mutable_marker()->set_attempt(8);
  pb::ExportLedgerRecord record;
  pb::ExportCleanup& cleanup = *record.add_cleanups();
  cleanup.add_workers("down");
  *cleanup.mutable_task() = expected_task;
  cleanup.mutable_task()->add_unsuccessful_job_ids("removal");
  cluster_.store.entries[kExportLedgerKey] = record.SerializeAsString();

  load_ledger().begin_attempt(task_);
  ASSERT_TRUE(record.ParseFromString(cluster_.store.entries[kExportLedgerKey]));
  ASSERT_EQ(record.cleanups_size(), 2);
  EXPECT_EQ(record.cleanups(0).task().DebugString(), expected_task.DebugString());
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
