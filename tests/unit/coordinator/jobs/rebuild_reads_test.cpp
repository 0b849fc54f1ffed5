#include "coordinator/protection/rebuild_reads.h"

#include <numeric>

#include "coordinator/jobs/fake_job_context.h"
#include "coordinator/protection/parity_tasks.h"
#include "plan/parity_settings.h"
#include "plan/rebuild_load.h"
#include "storage/parity/topology.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kRebuildDiskCount = 4;
constexpr std::uint64_t kRebuiltRecordSize = 100;
constexpr std::uint64_t kRebuiltUnitRecordCount = 1000;
constexpr std::uint64_t kLargeWorkerRecordCount = 1'000'000'000;

// A dataset in the layouts that a large one gets, with one data file per worker, layout and disk. A file has one unit
// in the group of each of its holders. Only the rings of worker w0 are listed, and that worker is lost.
class LostWorkerDataset {
 public:
  LostWorkerDataset(std::uint32_t worker_count, std::uint32_t rack_size)
      : workers_(FakeJobContext(worker_count).workers) {
    plan_.set_record_size(kRebuiltRecordSize);
    plan_.set_unit_record_count(kRebuiltUnitRecordCount);
    for (std::uint32_t index = 0; index < worker_count; ++index) {
      pb::ParityMember& member = *plan_.add_members();
      member.set_domain_index(index / rack_size);
      member.add_disk_indexes(0);
      workers_.at(get_name(index)).failure_domain = std::to_string(member.domain_index());
    }
    plan::choose_parity_segments(worker_count * kLargeWorkerRecordCount, plan_);
    pb::DatasetHeader& header = *manifest_.mutable_header();
    header.set_record_size(kRebuiltRecordSize);
    header.set_replica_count(1);
    header.set_parity_count(2);
    header.set_parity_unit_record_count(kRebuiltUnitRecordCount);
    for (std::uint32_t index = 0; index < plan_.layout_count(); ++index) add_layout(index);
    lose_worker("w0");
  }

  void lose_worker(const std::string& name) { workers_.at(name).is_live = false; }

  CopyPlan plan_repair() const { return plan_rebuilds(make_index(), workers_, {}); }

  // Returns the units that each worker reads to rebuild the files of `plan`, divided by the units of those files.
  std::map<std::string, double> compute_rebuild_reads(const CopyPlan& plan) const {
    const storage::ParityIndex index = make_index();
    std::map<std::string, double> reads;
    for (const auto& [rebuilder, spec] : plan.specs) {
      for (const auto& [file_id, column_numbers] : spec.copy().skipped_columns()) {
        const double share = get_file_share() / static_cast<double>(column_numbers.size());
        for (std::size_t unit_index = 0; unit_index < column_numbers.size(); ++unit_index) {
          const pb::ParityGroup& group = *index.find_unit(file_id, unit_index).at(0).group;
          std::vector<std::string> workers;
          for (const pb::ParityColumn& column : group.columns())
            workers.push_back(get_worker(*index.find_file(column.file_ids(0))));
          for (const pb::DataFile& file : group.files()) workers.push_back(get_worker(file));
          for (const std::string& worker : workers) reads[worker] += share;
          const std::string& skipped_worker = workers.at(column_numbers[unit_index] - 1);
          EXPECT_NE(skipped_worker, "w0");
          reads[skipped_worker] -= share;
        }
      }
    }
    reads.erase("w0");
    return reads;
  }

  // Adds the writes of the rebuilt files, and the reads that encode the lost worker's parity again.
  std::vector<double> compute_repair_loads(const CopyPlan& plan) const {
    std::map<std::string, double> loads = compute_rebuild_reads(plan);
    for (const auto& [rebuilder, spec] : plan.specs) {
      for (const pb::CopyTask::File& copy : spec.copy().files()) {
        loads[copy.target_worker().empty() ? rebuilder : copy.target_worker()] += get_file_share();
      }
    }
    const storage::ParityIndex index = make_index();
    for (const pb::ParityGroup& group : manifest_.parity_groups()) {
      if (get_worker(group.files(0)) != "w0" && get_worker(group.files(1)) != "w0") continue;
      for (const pb::ParityColumn& column : group.columns()) {
        loads[get_worker(*index.find_file(column.file_ids(0)))] += 1.0 / plan_.layout_count() / group.columns_size();
      }
    }
    std::vector<double> values;
    values.reserve(loads.size());
    for (const auto& [worker, load] : loads) values.push_back(load);
    return values;
  }

 private:
  static std::string get_name(std::uint32_t index) { return fmt::format("w{}", index); }
  static const std::string& get_worker(const pb::DataFile& file) { return file.replicas(0).worker(); }
  double get_file_share() const { return 1.0 / plan_.layout_count() / kRebuildDiskCount; }
  storage::ParityIndex make_index() const { return storage::ParityIndex(std::make_shared<pb::Manifest>(manifest_)); }

  pb::DataFile make_file(std::uint32_t member_index, std::uint32_t disk_index, std::uint64_t unit_count) {
    pb::DataFile file;
    file.set_id(++last_file_id_);
    file.set_record_count(unit_count * kRebuiltUnitRecordCount);
    file.add_replicas()->set_worker(get_name(member_index));
    file.mutable_replicas(0)->set_disk_index(disk_index % kRebuildDiskCount);
    return file;
  }

  void add_layout(std::uint32_t layout_index) {
    const storage::ParityTopology topology(plan_, layout_index);
    const auto get_ring = [&](int index) { return plan_.members(index).ring_indexes(static_cast<int>(layout_index)); };
    std::map<std::uint32_t, pb::ParityGroup> groups;
    for (int member_index = 0; member_index < plan_.members_size(); ++member_index) {
      if (get_ring(member_index) != get_ring(0)) continue;
      const std::vector<std::uint32_t> holder_indexes = topology.list_accumulators(member_index);
      pb::Partition& partition = *manifest_.add_partitions();
      for (std::uint32_t disk_index = 0; disk_index < kRebuildDiskCount; ++disk_index) {
        *partition.add_files() = make_file(member_index, disk_index, holder_indexes.size());
      }
      for (std::uint32_t unit_index = 0; unit_index < holder_indexes.size(); ++unit_index) {
        pb::ParityColumn& column = *groups[holder_indexes[unit_index]].add_columns();
        for (const pb::DataFile& file : partition.files()) {
          column.add_file_ids(file.id());
          column.add_file_numbers(column.file_ids_size());
          column.add_unit_indexes(unit_index);
        }
      }
    }
    for (auto& [holder_index, group] : groups) {
      const storage::AccumulatorRole role = topology.get_role(holder_index).value_or(storage::AccumulatorRole());
      *group.add_files() = make_file(holder_index, layout_index, kRebuildDiskCount);
      *group.add_files() = make_file(role.partner_index.value_or(holder_index), layout_index + 2, kRebuildDiskCount);
      *manifest_.add_parity_groups() = std::move(group);
    }
  }

  WorkerMap workers_;
  pb::ParityPlan plan_;
  pb::Manifest manifest_;
  std::uint64_t last_file_id_ = 0;
};

TEST(RebuildReadsTest, BusiestWorkerOfARepairIsNearTheMean) {
  struct Case {
    std::uint32_t worker_count;
    std::uint32_t rack_size;
    double max_ratio;
  };
  // On 400 workers the rings of all layouts contain at most 240 of the other 399.
  const std::vector<Case> cases = {{17, 1, 1.15}, {24, 1, 1.15},  {32, 1, 1.15}, {40, 1, 1.15},
                                   {40, 8, 1.15}, {100, 1, 1.15}, {400, 1, 2.5}, {400, 20, 3}};
  for (const Case& entry : cases) {
    SCOPED_TRACE(fmt::format("worker_count={} rack_size={}", entry.worker_count, entry.rack_size));
    const LostWorkerDataset dataset(entry.worker_count, entry.rack_size);
    const CopyPlan plan = dataset.plan_repair();
    EXPECT_FALSE(plan.has_target_in_own_group);
    const std::vector<double> loads = dataset.compute_repair_loads(plan);
    const double mean_load = std::accumulate(loads.begin(), loads.end(), 0.0) / (entry.worker_count - 1);
    EXPECT_LT(std::ranges::max(loads), entry.max_ratio * mean_load);
  }
}

TEST(RebuildReadsTest, RepairGivesEachTargetAtMostOneSegment) {
  for (const std::uint32_t worker_count : {64, 100, 400}) {
    std::map<std::string, std::uint32_t> file_counts;
    for (const auto& [rebuilder, spec] : LostWorkerDataset(worker_count, 1).plan_repair().specs) {
      for (const pb::CopyTask::File& copy : spec.copy().files())
        ++file_counts[copy.target_worker().empty() ? rebuilder : copy.target_worker()];
    }
    ASSERT_FALSE(file_counts.empty());
    for (const auto& [worker, count] : file_counts) EXPECT_LE(count, kRebuildDiskCount) << worker_count;
  }
}

TEST(RebuildReadsTest, SecondLossLeavesNoColumnToSkip) {
  LostWorkerDataset dataset(16, 1);
  dataset.lose_worker("w1");
  const CopyPlan plan = dataset.plan_repair();
  EXPECT_TRUE(plan.has_target_in_own_group);
  EXPECT_EQ(plan.specs.size(), 2 * kRebuildDiskCount);
  for (const auto& [worker, spec] : plan.specs) EXPECT_TRUE(spec.copy().skipped_columns().empty());
}

TEST(RebuildReadsTest, CostModelPredictsTheBusiestSource) {
  for (const std::uint32_t worker_count : {32, 64, 128, 400, 992}) {
    const LostWorkerDataset dataset(worker_count, 1);
    double expected_reads = 0;
    for (const auto& [worker, reads] : dataset.compute_rebuild_reads(dataset.plan_repair())) {
      expected_reads = std::max(expected_reads, reads);
    }
    plan::SortShape shape;
    shape.record_count = worker_count * kLargeWorkerRecordCount;
    shape.record_size = kRebuiltRecordSize;
    shape.input_column_count = storage::kMaxRingDomainCount - 2;
    shape.input_unit_bytes = kRebuiltUnitRecordCount * kRebuiltRecordSize;
    EXPECT_NEAR(plan::estimate_rebuild_load(shape, 1.0 / worker_count, worker_count - 1).max_reads, expected_reads,
                0.05 * expected_reads)
        << worker_count;
  }
}

}  // namespace
}  // namespace pipesort::coordinator
