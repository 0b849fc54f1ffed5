#include "coordinator/core/catalog_lineage.h"
#include "coordinator/simulation/cluster_test.h"
#include "coordinator/store/catalog.h"
#include "coordinator/store/catalog_restore.h"
#include "coordinator/store/lineage_record.h"

namespace pipesort::coordinator::simulation {
namespace {

class DatasetLifecycleTest : public ClusterTest {
 protected:
  DatasetLifecycleTest() { generate_input(/*replica_count=*/2); }

  pb::DatasetStatus::Health get_health() { return get_leader().list_datasets().datasets(0).health(); }
  pb::NodeStatus::State get_node_state(int index) { return get_leader().list_nodes().nodes(index).state(); }

  void replace_catalog(catalog::CatalogEntries entries) {
    cluster_.stop_leader(0);
    cluster_.store.entries = std::move(entries);
    cluster_.run_for(10);
  }
};

TEST_F(DatasetLifecycleTest, RemovedInputStaysUntilItsSortEnds) {
  start_sort_until(pb::RoundProgress::sample);
  get_leader().remove_dataset("input");
  EXPECT_THROW(get_leader().get_manifest("input"), NotFoundError);
  cluster_.stop_leader(1);
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
  cluster_.run_for(1);
  EXPECT_EQ(cluster_.world.manifests.size(), 1);
}

TEST_F(DatasetLifecycleTest, LeasePinsAReplacedGenerationAcrossFailoverUntilItExpires) {
  const pb::ReadLease lease = get_leader().acquire_lease("input");
  const std::uint64_t dataset_id = lease.manifest().header().dataset_id();
  pb::JobRequest request = make_sort_request("sort", "input", "input");
  request.mutable_sort()->set_replace(true);
  get_leader().submit_job(request);
  cluster_.stop_leader(0);
  cluster_.run_until("the sort ends", [&] {
    get_leader().renew_lease(lease.lease_id());
    return get_leader().is_job_finished("sort");
  });
  cluster_.run_for(1);
  EXPECT_NE(get_leader().get_manifest("input").header().dataset_id(), dataset_id);
  EXPECT_TRUE(cluster_.get_worker(0).disks[0].datasets.contains(dataset_id));

  cluster_.run_for(lease.ttl_seconds() + 1);
  EXPECT_THROW(get_leader().renew_lease(lease.lease_id()), NotFoundError);
  EXPECT_FALSE(cluster_.get_worker(0).disks[0].datasets.contains(dataset_id));
}

TEST_F(DatasetLifecycleTest, EmptyCatalogDeletesNothing) {
  start_sort_until(pb::RoundProgress::sync);
  const std::size_t file_count = count_files();
  replace_catalog({});
  EXPECT_EQ(count_files(), file_count);
}

TEST_F(DatasetLifecycleTest, RestoredCatalogKeepsWhatWasPublishedAfterTheBackup) {
  start_sort_until(pb::RoundProgress::exchange);
  const catalog::CatalogEntries backup = cluster_.store.entries;
  ASSERT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
  const std::size_t file_count = count_files();
  replace_catalog(prepare_restored_catalog(backup, /*new_catalog_id=*/7, /*unix_ms=*/1));
  EXPECT_EQ(read_catalog_header(cluster_.store.entries).catalog_id(), 7);
  EXPECT_EQ(get_leader().get_job_status("sort").state(), pb::JobStatus::failed);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
  EXPECT_EQ(count_files(), file_count);
}

TEST_F(DatasetLifecycleTest, RestoreDropsOnlyTheDeletionsOfOutdatedLeaders) {
  const auto add_tombstone = [](catalog::CatalogEntries& entries, std::uint64_t dataset_id, std::int64_t revision) {
    pb::Tombstone tombstone;
    tombstone.set_leader_revision(revision);
    tombstone.mutable_command()->set_dataset_id(dataset_id);
    entries[make_catalog_key(kTombstonePrefix, dataset_id)] = tombstone.SerializeAsString();
  };
  catalog::CatalogEntries entries = cluster_.store.entries;
  // This revision is one of an earlier etcd cluster.
  add_tombstone(entries, /*dataset_id=*/1, /*revision=*/1'000'000);
  entries = prepare_restored_catalog(entries, /*new_catalog_id=*/7, /*unix_ms=*/1);
  add_tombstone(entries, /*dataset_id=*/2, /*revision=*/9);
  add_tombstone(entries, /*dataset_id=*/3, /*revision=*/10);
  pb::LineageRecord lineage = read_lineage_record(entries);
  lineage.set_min_outdated_revision(10);
  entries[kLineageKey] = lineage.SerializeAsString();
  entries = prepare_restored_catalog(entries, /*new_catalog_id=*/8, /*unix_ms=*/2);
  for (const std::uint64_t dataset_id : {1, 2, 3})
    EXPECT_EQ(entries.contains(make_catalog_key(kTombstonePrefix, dataset_id)), dataset_id != 3) << dataset_id;
  EXPECT_EQ(read_lineage_record(entries).predecessor_ids_size(), 2);
  EXPECT_EQ(read_lineage_record(entries).min_outdated_revision(), 0);
}

TEST_F(DatasetLifecycleTest, CatalogOfAnotherVersionIsRejected) {
  pb::CatalogHeader header = make_catalog_header(1);
  header.set_format_version(header.format_version() + 1);
  cluster_.store.entries[kCatalogHeaderKey] = header.SerializeAsString();
  cluster_.stop_leader(0);
  EXPECT_THROW(cluster_.step(), CorruptionError);
}

// Release 0.5.0 opens only format_version=1. It would revoke a token without removing it from the list.
TEST_F(DatasetLifecycleTest, UpgradedAndRestoredCatalogsHaveAFormatVersionThatRelease050Refuses) {
  cluster_.stop_leader(0);
  auto& entry = *cluster_.store.entries.find(kCatalogHeaderKey);
  auto header = parse_catalog_entry<pb::CatalogHeader>(entry);
  header.set_format_version(1);
  entry.second = header.SerializeAsString();
  const catalog::CatalogEntries restored =
      prepare_restored_catalog(cluster_.store.entries, /*new_catalog_id=*/8, /*unix_ms=*/2);
  cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
  for (const catalog::CatalogEntries& entries : {restored, cluster_.store.entries})
    EXPECT_GT(parse_catalog_entry<pb::CatalogHeader>(*entries.find(kCatalogHeaderKey)).format_version(), 1);
}

TEST_F(DatasetLifecycleTest, RiseOfTheRevisionOffsetOutdatesTheCatalogForGood) {
  cluster_.stop_leader(0);
  pb::LineageRecord lineage = read_lineage_record(cluster_.store.entries);
  // The simulated store has the offset 0.
  lineage.set_max_revision_offset(-1);
  cluster_.store.entries[kLineageKey] = lineage.SerializeAsString();
  for (int term_index = 0; term_index < 2; ++term_index) {
    cluster_.run_until("a leader is elected", [this] { return cluster_.has_leader(); });
    EXPECT_THROW(get_leader().get_lineage().require_current_catalog(), UnavailableError);
    cluster_.stop_leader(0);
  }
}

TEST_F(DatasetLifecycleTest, ReturningWorkerDeletesWhatWasRemovedMeanwhile) {
  cluster_.stop_worker(2);
  get_leader().remove_dataset("input");
  cluster_.stop_leader(0);
  cluster_.run_for(5);
  EXPECT_GT(count_files(), 0);
  cluster_.restart_worker(2);
  cluster_.run_for(2);
  EXPECT_EQ(count_files(), 0);
}

TEST_F(DatasetLifecycleTest, EmptyDiskIsNoticedAndRepairedAutomatically) {
  const std::size_t file_count = count_files();
  cluster_.get_worker(1).disks.assign(2, {});
  cluster_.restart_worker(1);
  cluster_.run_for(1);
  EXPECT_EQ(get_health(), pb::DatasetStatus::degraded);
  cluster_.run_until("the dataset is healthy", [&] { return get_health() == pb::DatasetStatus::healthy; });
  EXPECT_EQ(count_files(), file_count);
  EXPECT_EQ(cluster_.counters["repair_triggered"], 1);
}

TEST_F(DatasetLifecycleTest, FilesFollowTheirDiskToAnotherIndex) {
  start_sort_until(pb::RoundProgress::sample);
  for (const auto& worker : cluster_.world.workers) {
    std::ranges::reverse(worker->disks);
    cluster_.restart_worker(worker->index);
  }
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
  EXPECT_EQ(cluster_.counters["disks_renumbered"], kWorkerCount);
}

TEST_F(DatasetLifecycleTest, DatasetIsUnavailableWhileAllHoldersOfAFileAreDown) {
  for (const std::size_t index : {0, 1}) cluster_.stop_worker(index);
  cluster_.run_for(kFailureTimeoutSeconds + 1);
  EXPECT_EQ(get_health(), pb::DatasetStatus::unavailable);
  EXPECT_EQ(get_node_state(0), pb::NodeStatus::down);
  for (const std::size_t index : {0, 1}) cluster_.restart_worker(index);
  cluster_.run_for(1);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
}

TEST_F(DatasetLifecycleTest, WorkerThatMissesAFailoverIsLostOnlyAfterItsTimeout) {
  cluster_.set_control_partition(1, true);
  cluster_.stop_leader(0);
  cluster_.run_for(kFailureTimeoutSeconds / 2);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
  cluster_.run_for(kFailureTimeoutSeconds);
  EXPECT_EQ(get_health(), pb::DatasetStatus::degraded);
}

TEST_F(DatasetLifecycleTest, DrainedWorkerCanBeForgottenWithoutDegradingData) {
  get_leader().set_node_draining("w0", true);
  EXPECT_EQ(get_node_state(0), pb::NodeStatus::draining);
  cluster_.run_until("the worker is drained", [&] { return get_node_state(0) == pb::NodeStatus::drained; });
  EXPECT_THROW(get_leader().forget_node("w0"), RefusedError);
  cluster_.stop_worker(0);
  cluster_.run_for(kFailureTimeoutSeconds + 1);
  get_leader().forget_node("w0");
  cluster_.stop_leader(0);
  cluster_.run_for(1);
  EXPECT_EQ(get_leader().list_nodes().nodes_size(), kWorkerCount - 1);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
}

TEST_F(DatasetLifecycleTest, ReturningWorkerDeletesTheReplicasThatRepairHasReplaced) {
  const std::size_t file_count = count_files();
  cluster_.stop_worker(1);
  cluster_.run_until("the repair ends", [&] { return cluster_.counters["job_succeeded"] == 2; });
  cluster_.stop_leader(0);
  cluster_.run_for(5);
  EXPECT_GT(count_files(), file_count);
  cluster_.restart_worker(1);
  cluster_.run_for(2);
  EXPECT_EQ(count_files(), file_count);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
}

TEST_F(DatasetLifecycleTest, DrainedWorkerKeepsItsFilesUntilTheLastReaderEnds) {
  const std::size_t file_count = cluster_.get_worker(0).count_files();
  const pb::ReadLease lease = get_leader().acquire_lease("input");
  get_leader().set_node_draining("w0", true);
  cluster_.run_until("the repair ends", [&] {
    get_leader().renew_lease(lease.lease_id());
    return cluster_.counters["job_succeeded"] == 2;
  });
  cluster_.run_for(1);
  EXPECT_EQ(cluster_.get_worker(0).count_files(), file_count);
  get_leader().release_lease(lease.lease_id());
  cluster_.run_for(1);
  EXPECT_EQ(cluster_.get_worker(0).count_files(), 0);
}

TEST_F(DatasetLifecycleTest, DrainedWorkerDoesNotWaitForReadersAndJobsThatFollowTheMove) {
  const pb::ReadLease old_lease = get_leader().acquire_lease("input");
  get_leader().set_node_draining("w0", true);
  cluster_.run_until("the repair ends", [&] {
    get_leader().renew_lease(old_lease.lease_id());
    return cluster_.counters["job_succeeded"] == 2;
  });
  cluster_.get_worker(1).is_merge_slow = true;
  get_leader().submit_job(make_sort_request("sort", "input", "output"));
  get_leader().acquire_lease("input");
  get_leader().release_lease(old_lease.lease_id());
  cluster_.run_for(1);
  ASSERT_FALSE(get_leader().is_job_finished("sort"));
  EXPECT_EQ(cluster_.get_worker(0).count_files(), 0);
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
}

TEST_F(DatasetLifecycleTest, PreemptedSortDoesNotKeepTheReplicasThatARepairHasReplaced) {
  start_sort_until(pb::RoundProgress::exchange);
  get_leader().set_node_draining("w0", true);
  pb::JobRequest repair;
  repair.mutable_repair();
  repair.set_priority(1);
  repair.set_deadline_seconds(0.001);
  ASSERT_EQ(cluster_.run_job(repair).state(), pb::JobStatus::succeeded);
  cluster_.get_worker(1).is_merge_slow = true;
  cluster_.run_for(1);
  ASSERT_FALSE(get_leader().is_job_finished("sort"));
  EXPECT_GT(cluster_.counters["replicas_discarded"], 0);
  EXPECT_EQ(cluster_.wait_for_job("sort").state(), pb::JobStatus::succeeded);
}

TEST_F(DatasetLifecycleTest, SurplusFilesOfManyDatasetsAreConfirmedInBatches) {
  constexpr int kDatasetCount = 400;
  constexpr std::size_t kMaxTaskCount = 128;
  for (int index = 0; index < kDatasetCount; ++index)
    cluster_.run_job(make_generate_request(fmt::format("small-{}", index), /*record_count=*/4, /*replica_count=*/3));
  cluster_.stop_worker(0);
  cluster_.run_for(2 * kFailureTimeoutSeconds);
  pb::JobRequest repair;
  repair.mutable_repair();
  ASSERT_EQ(cluster_.run_job(repair).state(), pb::JobStatus::succeeded);
  cluster_.get_worker(1).is_hung = true;
  cluster_.restart_worker(0);
  cluster_.run_for(1);
  EXPECT_EQ(cluster_.get_worker(1).count_tasks(), kMaxTaskCount);
  cluster_.get_worker(1).is_hung = false;
  cluster_.run_until("the surplus files are deleted", [&] { return cluster_.get_worker(0).count_files() == 0; });
}

TEST_F(DatasetLifecycleTest, FailingConfirmationsDelayNoOtherDataset) {
  const auto generate_datasets = [&](const std::string& prefix, int dataset_count) {
    for (int index = 0; index < dataset_count; ++index)
      cluster_.run_job(make_generate_request(prefix + std::to_string(index), /*record_count=*/1, /*replica_count=*/2));
  };
  generate_datasets("blocked-", 300);
  for (auto& disk : cluster_.get_worker(1).disks) disk.available_bytes = 0;
  cluster_.run_for(kFailureTimeoutSeconds);
  generate_datasets("other-", 20);
  cluster_.stop_worker(0);
  cluster_.run_for(2 * kFailureTimeoutSeconds);
  pb::JobRequest repair;
  repair.mutable_repair();
  ASSERT_EQ(cluster_.run_job(repair).state(), pb::JobStatus::succeeded);
  const auto list_dataset_ids = [&](std::size_t worker_index) {
    std::set<std::uint64_t> dataset_ids;
    for (const auto& disk : cluster_.get_worker(worker_index).disks) {
      for (const auto& [dataset_id, directory] : disk.datasets) {
        if (!directory.file_ids.empty()) dataset_ids.insert(dataset_id);
      }
    }
    return dataset_ids;
  };
  const std::set<std::uint64_t> blocked_ids = list_dataset_ids(1);
  ASSERT_FALSE(std::ranges::includes(blocked_ids, list_dataset_ids(0)));
  cluster_.get_worker(1).are_dataset_tasks_failing = true;
  cluster_.restart_worker(0);
  cluster_.run_until("only the datasets of worker 1 have surplus files",
                     [&] { return std::ranges::includes(blocked_ids, list_dataset_ids(0)); });
  EXPECT_GT(list_dataset_ids(0).size(), 128);
}

TEST_F(DatasetLifecycleTest, HealthOfOlderLargeDatasetsIsUpdatedInTheBackground) {
  catalog::CatalogEntries entries = cluster_.store.entries;
  for (const std::int64_t night : {1, 2}) {
    pb::Manifest manifest;
    manifest.mutable_header()->set_name(fmt::format("a-{}", night));
    manifest.mutable_header()->set_dataset_id(night);
    manifest.mutable_header()->set_created_unix_ms(night);
    pb::Partition& partition = *manifest.add_partitions();
    while (partition.files_size() < 60'000) partition.add_files()->set_record_count(1);
    entries[make_catalog_key(kDatasetPrefix, night)] = manifest.SerializeAsString();
  }
  cluster_.stop_leader(0);
  cluster_.store.entries = entries;
  cluster_.run_until("a leader is elected", [&] { return cluster_.call_leader([](Coordinator&) {}); });
  const auto get_status = [&](int index) { return get_leader().list_datasets().datasets(index); };
  EXPECT_TRUE(get_status(0).is_checking());
  EXPECT_FALSE(get_status(1).is_checking());
  EXPECT_EQ(get_status(1).health(), pb::DatasetStatus::unavailable);
  cluster_.run_for(kFailureTimeoutSeconds);
  // The update runs in real time.
  for (const Stopwatch stopwatch; get_status(0).is_checking() && stopwatch.get_seconds() < 60;)
    get_leader().handle_tick();
  EXPECT_EQ(get_status(0).health(), pb::DatasetStatus::unavailable);
}

TEST_F(DatasetLifecycleTest, OldCatalogListsTheReplicasThatHaveReplacedItsOwn) {
  const catalog::CatalogEntries backup = cluster_.store.entries;
  const std::size_t file_count = count_files();
  for (const char* worker : {"w0", "w1"}) get_leader().set_node_draining(worker, true);
  cluster_.run_until("the drained workers are empty",
                     [&] { return cluster_.get_worker(0).count_files() + cluster_.get_worker(1).count_files() == 0; });
  cluster_.stop_leader(0);
  cluster_.store.entries = prepare_restored_catalog(backup, /*new_catalog_id=*/7, /*unix_ms=*/1);
  cluster_.run_for(kFailureTimeoutSeconds);
  EXPECT_EQ(get_health(), pb::DatasetStatus::healthy);
  EXPECT_EQ(count_files(), file_count);
}

TEST_F(DatasetLifecycleTest, ExpiryKeepsNewestAndYoungDatasets) {
  for (const char* name : {"day-1", "day-2", "day-3"}) {
    cluster_.run_job(make_generate_request(name, 4, 1));
    cluster_.run_for(10);
  }
  EXPECT_EQ(get_leader().expire_datasets("day-", 0, /*keep_count=*/1, /*dry_run=*/true).datasets_size(), 2);
  const pb::DatasetList expired = get_leader().expire_datasets("day-", /*min_age_seconds=*/28, 0, /*dry_run=*/false);
  ASSERT_EQ(expired.datasets_size(), 1);
  EXPECT_EQ(expired.datasets(0).name(), "day-1");
  EXPECT_EQ(get_leader().list_datasets().datasets_size(), 3);
}

TEST_F(DatasetLifecycleTest, TimeInWhichTheLeaderWasBlockedLosesNoWorker) {
  cluster_.world.seconds += 10 * kFailureTimeoutSeconds;
  get_leader().handle_tick();
  EXPECT_EQ(cluster_.counters["worker_lost"], 0);
}

TEST_F(DatasetLifecycleTest, OnlySilenceBeyondTheInputDelayLosesWorkers) {
  const auto tick_without_messages = [&](double delay_seconds) {
    for (int tick = 0; tick < 2 * kFailureTimeoutSeconds; ++tick) {
      cluster_.world.seconds += 1;
      get_leader().handle_input_delay(delay_seconds);
      get_leader().handle_tick();
    }
  };
  tick_without_messages(/*delay_seconds=*/0.75);
  EXPECT_EQ(cluster_.counters["worker_lost"], 0);
  tick_without_messages(/*delay_seconds=*/0);
  EXPECT_GT(cluster_.counters["worker_lost"], 0);
}

TEST_F(DatasetLifecycleTest, ProcessWithALiveNameNeedsAClosedConnectionAndTheAddressOrADisk) {
  ConnectionId connection = 1000;
  const auto register_process = [&](const std::string& address, std::uint64_t disk_id) {
    pb::WorkerMessage message = cluster_.get_worker(0).make_registration();
    pb::Registration& registration = *message.mutable_registration();
    registration.set_incarnation(++connection);
    registration.set_address(address);
    for (pb::DiskStatus& disk : *registration.mutable_disks()) disk.set_disk_id(disk_id);
    const auto rejection_count = cluster_.counters["connection_rejected"];
    get_leader().handle_worker_message(connection, message);
    return get_leader().list_nodes().nodes(0).address() == address &&
           cluster_.counters["connection_rejected"] == rejection_count;
  };
  const std::string first_address = cluster_.get_worker(0).make_registration().registration().address();
  EXPECT_FALSE(register_process(first_address, /*disk_id=*/1001));
  cluster_.break_connection(0, /*is_reset=*/true);
  EXPECT_TRUE(register_process(first_address, /*disk_id=*/1001));
  const ConnectionId live_connection = connection;
  EXPECT_FALSE(register_process("new-address", /*disk_id=*/1001));
  get_leader().handle_connection_closed(live_connection);
  EXPECT_TRUE(register_process("new-address", /*disk_id=*/1001));
  get_leader().handle_connection_closed(connection);
  EXPECT_FALSE(register_process("other-address", /*disk_id=*/1002));
  EXPECT_EQ(cluster_.counters["worker_restarted"], 2);
}

TEST_F(DatasetLifecycleTest, SupersededProcessCannotDisplaceItsSuccessor) {
  const pb::WorkerMessage stale_registration = cluster_.get_worker(0).make_registration();
  cluster_.restart_worker(0);
  cluster_.run_for(1);
  get_leader().handle_worker_message(/*connection=*/1000, stale_registration);
  EXPECT_EQ(cluster_.counters["connection_rejected"], 1);
  EXPECT_EQ(cluster_.counters["worker_restarted"], 1);
}

}  // namespace
}  // namespace pipesort::coordinator::simulation
