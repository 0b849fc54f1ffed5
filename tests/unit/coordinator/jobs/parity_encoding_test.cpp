#include "coordinator/protection/parity_encoding.h"

#include <future>
#include <map>

#include "coordinator/health/protection.h"
#include "coordinator/jobs/fake_job_context.h"
#include "storage/parity/codec.h"
#include "storage/parity/service.h"
#include "storage/parity/sources.h"
#include "storage/storage_fixture.h"
#include "worker/tasks/dataset_task.h"

namespace pipesort::coordinator {
namespace {

// The fewest workers with two rings, of 8 and 9, and the fewest units with two layouts.
constexpr std::size_t kEncodingWorkerCount = 17;
constexpr std::size_t kMaxRingSize = 9;
constexpr std::uint64_t kEncodedUnitsPerFile = 256;
constexpr std::uint64_t kEncodedUnitRecordCount = 4;
constexpr std::size_t kEncodedRecordSize = 100;

// Runs the real encoding tasks, one after another. The windows of the holders cover all rows, so no sender waits.
class ParityEncodingTest : public storage::StorageTest {
 protected:
  struct Worker {
    std::unique_ptr<storage::StorageNode> node;
    std::unique_ptr<storage::ParityService> service;
  };

  struct HolderTask {
    std::promise<void> opened;
    std::unique_ptr<worker::Task> task;
    std::jthread thread;
  };

  void SetUp() override {
    pb::DatasetHeader& header = *manifest_.mutable_header();
    header.set_dataset_id(storage::kDatasetId);
    header.set_record_size(kEncodedRecordSize);
    header.set_replica_count(1);
    header.set_parity_count(storage::kMaxParityCount);
    header.set_parity_unit_record_count(kEncodedUnitRecordCount);
    std::uint64_t file_id = 0;
    for (auto& [name, info] : context_.workers) {
      Worker& worker = workers_[name] = {start_node(name)};
      worker.service = std::make_unique<storage::ParityService>(worker.node->transport);
      info.address = addresses.at(name);
      info.disks.resize(storage::StorageNode::kDiskCount);
      pb::Partition& partition = *manifest_.add_partitions();
      for (std::uint32_t disk_index = 0; disk_index < info.disks.size(); ++disk_index) {
        ++file_id;
        *partition.add_files() =
            write_file(*worker.node, file_id, make_content(file_id), {worker.node->get_target(disk_index)});
      }
    }
    context_.answer_task = std::bind_front(&ParityEncodingTest::run_task, this);
  }

  static std::string make_content(std::uint64_t file_id) {
    return storage::make_records(kEncodedRecordSize, kEncodedUnitsPerFile * kEncodedUnitRecordCount, /*seed=*/file_id);
  }

  void run_task(const std::string& name, const pb::DatasetTaskSpec& spec, pb::TaskReport& report) {
    Worker& worker = workers_.at(name);
    worker::WorkerContext context{.name = name,
                                  .storage = worker.node->context,
                                  .disks = &worker.node->disks,
                                  .parity_service = worker.service.get()};
    if (spec.has_open_parity()) {
      layout_count_ = spec.open_parity().plan().layout_count();
      holders_.erase(name);
      HolderTask& holder = holders_[name];
      context.report_success = [&holder] { holder.opened.set_value(); };
      holder.task = worker::create_dataset_task(context, spec);
      holder.thread = std::jthread([&holder](const std::stop_token& stop) { holder.task->run(stop); });
      holder.opened.get_future().wait();
      return;
    }
    if (spec.has_send_parity() && restarting_workers_.erase(name) > 0) {
      report.set_state(pb::TaskReport::failed);
      report.mutable_failure()->set_cause(pb::TaskFailure::transient);
      report.mutable_failure()->set_is_loss(true);
      return;
    }
    const std::unique_ptr<worker::Task> task = worker::create_dataset_task(context, spec);
    task->run({});
    task->fill_report(report, /*is_first_report=*/true);
  }

  void encode_dataset() {
    ParityEncoding encoding(context_);
    encoding.start(manifest_, storage::kMaxParityCount, DrainPolicy::kKeep, [this](ParityEncodingResult result) {
      EXPECT_EQ(result.failure, "");
      manifest_ = std::move(result.manifest);
    });
    context_.run_all_tasks();
  }

  // Returns the workers with a file in a group of `file_id`, that file's own included.
  static std::set<std::string> list_peers(const storage::ParityIndex& index, std::uint64_t file_id) {
    const pb::Manifest sources = index.extract_sources(std::array{file_id});
    std::set<std::string> names;
    for (const pb::DataFile* file : storage::list_files(sources)) names.insert(file->replicas(0).worker());
    return names;
  }

  std::string rebuild_file(const pb::DataFile& file, const std::string& second_lost_worker) {
    addresses.erase(file.replicas(0).worker());
    addresses.erase(second_lost_worker);
    const storage::StorageNode& reader = *workers_.at(addresses.begin()->first).node;
    return read_partition(reader, storage::make_single_file_partition(file),
                          {.record_size = kEncodedRecordSize,
                           .parity = storage::create_parity_sources(reader.context, manifest_, addresses)});
  }

  FakeJobContext context_{kEncodingWorkerCount};
  std::map<std::string, Worker> workers_;
  std::map<std::string, HolderTask> holders_;
  pb::Manifest manifest_;
  std::uint32_t layout_count_ = 0;
  // The next task of each that would send units is lost instead.
  std::set<std::string> restarting_workers_;
};

TEST_F(ParityEncodingTest, StoredFilesAreSpreadOverTheRingsOfAllLayouts) {
  encode_dataset();
  EXPECT_EQ(layout_count_, 2);
  EXPECT_EQ(context_.event_counts["parity_encoded"], 1);
  const storage::ParityIndex index(std::make_shared<pb::Manifest>(manifest_));
  EXPECT_EQ(Protection(index, context_.workers).get_dataset_tolerance(), 2);
  for (const pb::Partition& partition : manifest_.partitions()) {
    for (const pb::DataFile& file : partition.files()) EXPECT_GT(list_peers(index, file.id()).size(), kMaxRingSize);
  }

  // Timing decides which holder gets a unit, but not how often it is encoded.
  std::uint64_t unit_count = 0;
  for (const pb::ParityGroup& group : manifest_.parity_groups()) {
    for (const pb::ParityColumn& column : group.columns()) {
      unit_count += column.file_numbers_size() - std::ranges::count(column.file_numbers(), 0U);
    }
  }
  EXPECT_EQ(unit_count, kEncodingWorkerCount * storage::StorageNode::kDiskCount * kEncodedUnitsPerFile);

  const pb::DataFile& file = manifest_.partitions(0).files(0);
  EXPECT_EQ(rebuild_file(file, *list_peers(index, file.id()).rbegin()), make_content(file.id()));
}

TEST_F(ParityEncodingTest, EachLostSenderEndsTheAttemptWithoutUsingItUp) {
  restarting_workers_ = {"w10", "w12", "w14", "w16", "w3", "w5"};
  encode_dataset();
  EXPECT_EQ(context_.event_counts["parity_encoded"], 7);
  // No sender repeats its units.
  EXPECT_EQ(context_.executed_task_counts[pb::DatasetTaskSpec::kSendParity], kEncodingWorkerCount + 6);
  const storage::ParityIndex index(std::make_shared<pb::Manifest>(manifest_));
  EXPECT_EQ(Protection(index, context_.workers).get_dataset_tolerance(), 2);
}

}  // namespace
}  // namespace pipesort::coordinator
