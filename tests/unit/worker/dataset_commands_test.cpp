#include "worker/dataset_commands.h"

#include <atomic>
#include <semaphore>

#include "storage/storage_fixture.h"

namespace pipesort::worker {
namespace {

class DatasetCommandsTest : public storage::StorageTest {
 protected:
  static constexpr std::uint64_t kRecordCount = 10;

  DatasetCommandsTest() {
    for (const std::uint64_t file_id : {1, 2}) write_local_file(file_id);
  }

  void write_local_file(std::uint64_t file_id) const {
    write_file(*node, file_id, storage::make_records(100, kRecordCount), {node->get_target(0)});
  }

  void confirm_file(std::uint64_t file_id) const {
    node->store.confirm_replica({storage::kDatasetId, file_id, 100, kRecordCount}, pb::Replica(), {});
  }

  // Disk 0 applies the command only after finish_discard().
  void submit_blocked_discard(std::uint64_t file_id) {
    commands.post_to_disk(0, [this](const std::stop_token&) { released.acquire(); });
    commands.submit_command(storage::make_command(pb::DatasetCommand::discard, {file_id}));
  }

  void finish_discard() {
    released.release();
    settled.acquire();
  }

  // Waits until the disks from `first_index` on have run everything that was posted to them.
  void wait_for_disks(std::size_t first_index) {
    for (std::size_t index = first_index; index < node->disks.get_disk_count(); ++index) {
      commands.post_to_disk(index, [this](const std::stop_token&) { settled.release(); });
      settled.acquire();
    }
  }

  const std::unique_ptr<storage::StorageNode> node = start_node("worker");
  std::counting_semaphore<> released{0};
  std::counting_semaphore<> settled{0};
  std::atomic<int> inventory_request_count = 0;
  DatasetCommands commands{node->store, *node->service, [this](std::uint64_t /*dataset_id*/) { settled.release(); },
                           [this] { ++inventory_request_count; }};
};

TEST_F(DatasetCommandsTest, FileThatAwaitsItsDiscardIsListedButNotConfirmed) {
  submit_blocked_discard(1);
  EXPECT_THROW(confirm_file(1), storage::BadReplicaError);
  EXPECT_NO_THROW(confirm_file(2));
  EXPECT_THAT(node->list_file_ids(), testing::ElementsAre(1, 2));
  finish_discard();
  EXPECT_THAT(node->list_file_ids(), testing::ElementsAre(2));
}

TEST_F(DatasetCommandsTest, FileThatIsWrittenAgainBeforeItsDiscardIsConfirmed) {
  submit_blocked_discard(1);
  EXPECT_NO_THROW(write_local_file(1));
  EXPECT_NO_THROW(confirm_file(1));
  finish_discard();
  EXPECT_NO_THROW(confirm_file(1));
}

TEST_F(DatasetCommandsTest, FileWhoseDiscardHasFailedIsPresentAgain) {
  submit_blocked_discard(1);
  node->disks.get_disk(0).mark_failed("injected failure");
  finish_discard();
  EXPECT_TRUE(node->store.get_directory(0).contains_file(storage::kDatasetId, 1));
}

TEST_F(DatasetCommandsTest, InventoryIsRepeatedOnlyForAnUnreportedCommandOfAnotherCatalog) {
  for (const auto& [catalog_id, is_applied_first, expected_count] :
       {std::tuple(0, false, 0), std::tuple(1, true, 0), std::tuple(2, false, 2)}) {
    submit_blocked_discard(1);
    wait_for_disks(1);
    if (is_applied_first) finish_discard();
    commands.begin_registration();
    commands.set_catalog_id(catalog_id);
    if (!is_applied_first) finish_discard();
    wait_for_disks(0);
    EXPECT_EQ(inventory_request_count, expected_count) << "catalog_id=" << catalog_id;
  }
}

TEST_F(DatasetCommandsTest, InventoryOmitsOnlyThePendingDiscardOfAnotherCatalog) {
  submit_blocked_discard(1);
  for (const std::uint64_t catalog_id : {0, 1}) {
    commands.set_catalog_id(catalog_id);
    pb::Registration inventory;
    for (pb::StoredDataset& dataset : node->store.list_datasets()) *inventory.add_datasets() = std::move(dataset);
    commands.omit_pending_deletions(inventory);
    EXPECT_EQ(std::ranges::count(inventory.datasets(0).file_ids(), 1), catalog_id == 0 ? 1 : 0);
  }
  finish_discard();
}

}  // namespace
}  // namespace pipesort::worker
