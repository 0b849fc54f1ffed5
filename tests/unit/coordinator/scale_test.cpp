#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "coordinator/leader/coordinator.h"
#include "coordinator/simulation/world.h"
#include "sort/partition/holder_table.h"
#include "sort/partition/slice_map.h"
#include "storage/parity/topology.h"
#include "util/clock.h"

namespace pipesort::coordinator::simulation {
namespace {

constexpr std::uint32_t kWorkerCount = 1000;
constexpr int kScaleDiskCount = 4;

// The submission, the admission and the publication.
constexpr std::size_t kJobCommitCount = 3;
// The ranges and the end of the round.
constexpr std::size_t kRoundCommitCount = 2;

struct ScaleCase {
  std::uint64_t record_count;
  std::uint64_t stripe_record_count;
  std::uint64_t memory_bytes;
  pb::ExchangeRoute route = pb::ExchangeRoute::direct;
};

// Answers the coordinator for kWorkerCount workers with metadata only. Each record has the checksum 1, and keys are
// uniform, so that worker i gets about the i-th part of the key space.
class ScaleTest : public testing::TestWithParam<ScaleCase>,
                  public CoordinatorEnvironment,
                  public catalog::CatalogStore {
 protected:
  catalog::CatalogEntries load() override { return entries_; }
  void commit(const catalog::CatalogEntries& puts, const std::vector<std::string>& deletes) override {
    for (const std::string& key : deletes) entries_.erase(key);
    for (const auto& [key, value] : puts) entries_[key] = value;
    ++commit_count_;
  }

  double get_monotonic_seconds() override { return 0; }
  std::int64_t get_unix_ms() override { return 0; }
  std::uint64_t generate_id() override { return random_() | 1; }
  void close_connection(ConnectionId connection) override { ADD_FAILURE() << "closed connection " << connection; }
  void notify_job_changed(const std::string& /*job_id*/) override {}
  void log_event(const std::string& /*job_id*/, const std::string& /*kind*/, const std::string& /*message*/) override {}

  void send_message(ConnectionId connection, const pb::CoordinatorMessage& message) override {
    ++message_count_;
    max_message_bytes_ = std::max(max_message_bytes_, message.ByteSizeLong());
    for (const pb::TaskSpec& spec : message.start_tasks()) {
      if (spec.has_round()) {
        start_round(connection, spec.task_id(), spec.round());
      } else if (spec.has_dataset()) {
        run_dataset_task(connection, spec.task_id(), spec.dataset());
      }
    }
    for (const pb::TaskUpdate& update : message.update_tasks()) {
      if (members_.at(connection).spec.kind() == pb::distribution_round) {
        finish_distribution(connection, update);
      } else {
        finish_round(connection, update);
      }
    }
  }

  void register_workers() {
    for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
      pb::WorkerMessage message;
      pb::Registration& registration = *message.mutable_registration();
      registration.set_worker(get_name(index));
      registration.set_host(get_name(index));
      registration.set_failure_domain(get_name(index));
      registration.set_address("10.100.100.100:7001");
      registration.set_incarnation(generate_id());
      registration.mutable_hardware()->set_memory_bytes(GetParam().memory_bytes);
      registration.mutable_hardware()->set_thread_count(4);
      for (int disk_index = 0; disk_index < kScaleDiskCount; ++disk_index) {
        pb::DiskStatus& disk = *registration.add_disks();
        disk.set_available_bytes(GetParam().record_count);
        disk.set_file_system_id(disk_index);
        pb::DiskRates& rates = *registration.mutable_hardware()->add_disks();
        rates.set_read_bytes_per_second(2e8);
        rates.set_write_bytes_per_second(2e8);
      }
      coordinator_->handle_worker_message(index + 1, message);
    }
  }

  pb::JobStatus run_job(const pb::JobRequest& request) {
    const Stopwatch stopwatch;
    message_count_ = max_message_bytes_ = commit_count_ = 0;
    const std::string job_id = coordinator_->submit_job(request).job_id();
    for (; !replies_.empty(); replies_.pop_front()) {
      pb::WorkerMessage message;
      *message.mutable_heartbeat()->add_tasks() = replies_.front().second();
      coordinator_->handle_worker_message(replies_.front().first, message);
    }
    fmt::print("job={} seconds={:.2f} message_count={} max_message_bytes={} commit_count={}\n", job_id,
               stopwatch.get_seconds(), message_count_, max_message_bytes_, commit_count_);
    return coordinator_->get_job_status(job_id);
  }

  static std::string get_name(std::uint32_t index) { return fmt::format("worker-{:04}", index); }

  catalog::CatalogEntries entries_;
  std::unique_ptr<Coordinator> coordinator_;
  std::size_t message_count_ = 0;
  std::size_t max_message_bytes_ = 0;
  std::size_t commit_count_ = 0;

 private:
  static constexpr std::uint64_t kQuantileCount = 2000;

  struct MemberState {
    pb::RoundSpec spec;
    std::uint64_t scan_coverage = 0;
  };

  static std::uint64_t get_records_per_worker() { return GetParam().record_count / kWorkerCount; }

  static pb::Tally make_tally(std::uint64_t record_count) {
    return record::Tally{.record_count = record_count, .checksum = record_count}.to_message();
  }

  static pb::TaskReport make_report(std::uint64_t task_id, pb::TaskReport::State state) {
    pb::TaskReport report;
    report.set_task_id(task_id);
    report.set_state(state);
    return report;
  }

  void run_dataset_task(ConnectionId connection, std::uint64_t task_id, const pb::DatasetTaskSpec& spec) {
    pb::TaskReport report = make_report(task_id, pb::TaskReport::succeeded);
    for (const pb::GenerateTask::File& file : spec.generate().files()) {
      pb::FileResult& result = *report.mutable_dataset_result()->add_files();
      result.set_file_id(file.file_id());
      *result.mutable_tally() = make_tally(file.record_count());
    }
    if (spec.has_finish_parity()) add_parity_groups(connection - 1, *report.mutable_dataset_result());
    replies_.emplace_back(connection, [report = std::move(report)] { return report; });
  }

  void send_parity_units(std::uint32_t member_index, const pb::Partition& partition) {
    for (int index = 0; index < partition.files_size(); ++index) {
      const pb::DataFile& file = partition.files(index);
      const std::uint32_t layout_index = index / kScaleDiskCount % parity_plan_.layout_count();
      const std::vector<std::uint32_t> holder_indexes = topologies_[layout_index].list_accumulators(member_index);
      for (std::uint32_t unit = 0; unit * parity_plan_.unit_record_count() < file.record_count(); ++unit) {
        const std::uint32_t holder_index = holder_indexes[(index + unit) % holder_indexes.size()];
        pb::ParityColumn& column = columns_[{holder_index, layout_index}][member_index];
        if (column.file_ids().empty() || *column.file_ids().rbegin() != file.id()) column.add_file_ids(file.id());
        column.add_file_numbers(column.file_ids_size());
        column.add_unit_indexes(unit);
      }
    }
  }

  void add_parity_groups(std::uint32_t holder_index, pb::DatasetTaskResult& result) {
    for (std::uint32_t layout_index = 0; layout_index < topologies_.size(); ++layout_index) {
      pb::ParityGroup& group = *result.add_parity_groups();
      for (auto& [member_index, column] : columns_[{holder_index, layout_index}])
        *group.add_columns() = std::move(column);
      const int row_count =
          std::ranges::max(group.columns(), {}, &pb::ParityColumn::file_numbers_size).file_numbers_size();
      for (pb::ParityColumn& column : *group.mutable_columns()) {
        column.mutable_file_numbers()->Resize(row_count, 0);
        column.mutable_unit_indexes()->Resize(row_count, 0);
      }
      const storage::AccumulatorRole role =
          topologies_[layout_index].get_role(holder_index).value_or(storage::AccumulatorRole());
      for (const std::uint32_t index : {holder_index, role.partner_index.value_or(holder_index)}) {
        pb::DataFile& file = *group.add_files();
        file.set_id(generate_id());
        file.set_record_count(row_count * parity_plan_.unit_record_count());
        file.add_replicas()->set_worker(get_name(index));
      }
    }
  }

  void start_round(ConnectionId connection, std::uint64_t task_id, const pb::RoundSpec& spec) {
    MemberState& member = members_[connection] = {.spec = spec};
    if (topologies_.size() < spec.parity().layout_count()) parity_plan_ = spec.parity();
    while (topologies_.size() < parity_plan_.layout_count()) topologies_.emplace_back(parity_plan_, topologies_.size());
    std::uint64_t scanned_count = 0;
    for (const pb::InputFile& file : spec.input_files()) {
      scanned_count += file.record_count();
      for (const std::uint64_t ordinal : file.stripe_first_ordinals()) {
        member.scan_coverage += record::get_ordinal_coverage(ordinal, file.stripe_record_count());
      }
    }
    EXPECT_EQ(scanned_count, spec.kind() == pb::merge_round ? 0 : get_records_per_worker());
    replies_.emplace_back(connection, [task_id, connection] {
      pb::TaskReport report = make_report(task_id, pb::TaskReport::running);
      pb::SampleSummary& sample = *report.mutable_sample();
      sample.set_quantile_size(16);
      sample.set_quantile_weight(static_cast<double>(GetParam().record_count) / kWorkerCount / kQuantileCount);
      for (std::uint64_t index = 0; index < kQuantileCount; ++index) {
        sample.mutable_quantiles()->append(encode_sort_key(index * kWorkerCount + connection)).append(8, '\0');
      }
      return report;
    });
  }

  void add_file(const pb::OutputCandidate& candidate, pb::Partition& partition) {
    pb::DataFile& file = *partition.add_files();
    file.set_id(generate_id());
    for (const pb::OutputTarget& target : candidate.targets()) {
      pb::Replica& replica = *file.add_replicas();
      replica.set_worker(get_name(target.member_index()));
      replica.set_disk_index(target.disk_index());
    }
  }

  pb::Partition make_partition(const MemberState& member) {
    pb::Partition partition;
    *partition.mutable_tally() = make_tally(get_records_per_worker());
    partition.set_stripe_record_count(GetParam().stripe_record_count);
    const std::uint64_t stripe_count = get_records_per_worker() / GetParam().stripe_record_count;
    const std::uint64_t segment_count = std::max(1U, parity_plan_.segment_count());
    for (std::uint64_t index = 0; index < stripe_count; ++index) {
      const auto file_index =
          static_cast<int>(index * segment_count / stripe_count * kScaleDiskCount + index % kScaleDiskCount);
      while (partition.files_size() <= file_index)
        add_file(member.spec.output_candidates(partition.files_size() % kScaleDiskCount), partition);
      partition.add_stripe_file_indexes(file_index);
      pb::DataFile& file = *partition.mutable_files(file_index);
      file.set_record_count(file.record_count() + GetParam().stripe_record_count);
    }
    return partition;
  }

  void finish_distribution(ConnectionId connection, const pb::TaskUpdate& update) {
    const pb::RoundSpec& spec = members_.at(connection).spec;
    const sort::HolderTable holders(spec, update.round().holder_bytes());
    for (const std::uint32_t slice_index : spec.group().slice_indexes()) {
      for (const std::optional<std::uint32_t> index : holders.find_holders(slice_index))
        held_slices_[index.value()].push_back(slice_index);
    }
    pb::HeldPieces pieces;
    pieces.set_round_id(spec.round_id());
    const auto& ranges = update.round().bucket_ranges();
    for (const pb::BucketRange& range : ranges) {
      pieces.mutable_bucket_record_counts()->Resize(pieces.bucket_record_counts_size() + range.cuts_size() + 1,
                                                    get_records_per_worker() / (range.cuts_size() + 1) / ranges.size());
    }
    replies_.emplace_back(connection, std::bind_front(&ScaleTest::make_holder_report, this, spec, pieces));
    replies_.emplace_back(connection, [task_id = update.task_id()] {
      pb::TaskReport report = make_report(task_id, pb::TaskReport::succeeded);
      report.mutable_round_result();
      return report;
    });
  }

  pb::TaskReport make_holder_report(const pb::RoundSpec& spec, pb::HeldPieces pieces) {
    const sort::SliceMap slices(spec.group().slices());
    std::uint64_t record_count = 0;
    std::vector<std::uint32_t> slice_indexes = std::move(held_slices_[spec.member_index()]);
    std::ranges::sort(slice_indexes);
    slice_indexes.erase(std::unique(slice_indexes.begin(), slice_indexes.end()), slice_indexes.end());
    for (const std::uint32_t slice_index : slice_indexes) {
      pieces.add_slice_indexes(slice_index);
      record_count += slices.count_records(slice_index);
    }
    (*pieces.mutable_input_scan_tallies())[0] = make_tally(record_count);
    // Only the sum over a group is checked.
    if (slice_indexes.at(0) == 0) pieces.set_scan_coverage(record::get_ordinal_coverage(0, GetParam().record_count));
    pb::TaskReport report = make_report(spec.group().store_id(), pb::TaskReport::running);
    *report.mutable_holder()->add_rounds() = std::move(pieces);
    return report;
  }

  void finish_round(ConnectionId connection, const pb::TaskUpdate& update) {
    const pb::KeyRange& range = update.round().ranges(static_cast<int>(connection - 1));
    EXPECT_EQ(range.member_index(), connection - 1);
    const std::string first_key = std::max(range.lower(), std::string(1, '\0'));
    replies_.emplace_back(connection, [this, connection, range, first_key, task_id = update.task_id()] {
      const MemberState& member = members_.at(connection);
      pb::TaskReport report = make_report(task_id, pb::TaskReport::succeeded);
      pb::RoundResult& result = *report.mutable_round_result();
      pb::FinishedRange& finished = *result.add_finished_ranges();
      *finished.mutable_range() = range;
      *finished.mutable_partition() = make_partition(member);
      if (!topologies_.empty()) send_parity_units(connection - 1, finished.partition());
      finished.set_first_sort_key(first_key);
      finished.set_last_sort_key(first_key);
      finished.mutable_partition()->mutable_first_key()->assign(first_key).resize(10);
      finished.mutable_partition()->set_last_key(finished.partition().first_key());
      if (member.spec.kind() == pb::merge_round) return report;
      *result.mutable_scan_tally() = make_tally(get_records_per_worker());
      (*result.mutable_input_scan_tallies())[0] = result.scan_tally();
      result.set_scan_coverage(member.scan_coverage);
      return report;
    });
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::map<ConnectionId, MemberState> members_;
  // By member index.
  std::map<std::uint32_t, std::vector<std::uint32_t>> held_slices_;
  pb::ParityPlan parity_plan_;
  std::vector<storage::ParityTopology> topologies_;
  // By holder index and layout index, and then by the sender's index.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::map<std::uint32_t, pb::ParityColumn>> columns_;
  std::deque<std::pair<ConnectionId, std::function<pb::TaskReport()>>> replies_;
};

TEST_P(ScaleTest, MessagesAreLinearAndReplicasEven) {
  coordinator_ = std::make_unique<Coordinator>(*this, *this, /*leader_revision=*/1);
  register_workers();
  pb::JobRequest request;
  request.mutable_generate()->set_name("input");
  request.mutable_generate()->set_record_count(GetParam().record_count);
  ASSERT_EQ(run_job(request).state(), pb::JobStatus::succeeded);

  request.mutable_sort()->set_input("input");
  request.mutable_sort()->set_output("output");
  request.mutable_sort()->set_replica_count(2);
  request.mutable_sort()->set_exchange_route(GetParam().route);
  const pb::JobStatus status = run_job(request);
  ASSERT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_EQ(status.record_count(), GetParam().record_count);
  EXPECT_EQ(status.nodes_size(), kWorkerCount);
  const std::size_t round_count = GetParam().route == pb::ExchangeRoute::grouped ? 2 : 1;
  EXPECT_LE(message_count_, 6 * round_count * kWorkerCount);
  EXPECT_LE(max_message_bytes_, 128 * round_count * kKiB);
  EXPECT_EQ(commit_count_, kJobCommitCount + round_count * kRoundCommitCount);
  for (const auto& [key, value] : entries_) {
    if (key.starts_with("dataset/")) fmt::print("manifest_bytes={}\n", value.size());
  }

  coordinator_.reset();
  coordinator_ = std::make_unique<Coordinator>(*this, *this, /*leader_revision=*/2);
  const pb::Manifest manifest = coordinator_->get_manifest("output");
  std::map<std::pair<std::string, std::uint32_t>, int> replica_counts;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      for (const pb::Replica& replica : file.replicas()) ++replica_counts[{replica.worker(), replica.disk_index()}];
    }
  }
  EXPECT_EQ(replica_counts.size(), kWorkerCount * kScaleDiskCount);
  for (const auto& [disk, replica_count] : replica_counts) ASSERT_EQ(replica_count, 2) << disk.first;
}

using ParityScaleTest = ScaleTest;

TEST_P(ParityScaleTest, ParityAddsOneTaskPerWorkerAndABoundedManifest) {
  coordinator_ = std::make_unique<Coordinator>(*this, *this, /*leader_revision=*/1);
  register_workers();
  pb::JobRequest request;
  request.mutable_generate()->set_name("input");
  request.mutable_generate()->set_record_count(GetParam().record_count);
  request.mutable_generate()->set_replica_count(1);
  ASSERT_EQ(run_job(request).state(), pb::JobStatus::succeeded);

  request.mutable_sort()->set_input("input");
  request.mutable_sort()->set_output("output");
  const pb::JobStatus status = run_job(request);
  ASSERT_EQ(status.state(), pb::JobStatus::succeeded) << status.error().message();
  EXPECT_FALSE(status.counters().contains("parity_encoded"));
  EXPECT_LE(message_count_, 8 * kWorkerCount);
  EXPECT_LE(max_message_bytes_, 128 * kKiB);
  EXPECT_EQ(commit_count_, kJobCommitCount + kRoundCommitCount);
  EXPECT_EQ(coordinator_->list_datasets().datasets(1).tolerated_loss_count(), 2);
  const pb::Manifest manifest = coordinator_->get_manifest("output");
  fmt::print("manifest_bytes={} unit_record_count={}\n", manifest.ByteSizeLong(),
             manifest.header().parity_unit_record_count());
  EXPECT_LE(manifest.ByteSizeLong(), 16 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(ThousandWorkers, ParityScaleTest,
                         testing::Values(ScaleCase{20'000'000'000, 10'000, 256 * kMiB}));

// 2 TB on small nodes with stripes of 1 MB, and 400 TB on large nodes with stripes of 62.5 MB.
INSTANTIATE_TEST_SUITE_P(ThousandWorkers, ScaleTest,
                         testing::Values(ScaleCase{20'000'000'000, 10'000, 256 * kMiB},
                                         ScaleCase{4'000'000'000'000, 625'000, 64 * kGiB},
                                         ScaleCase{4'000'000'000'000, 625'000, 64 * kGiB, pb::ExchangeRoute::grouped}));

}  // namespace
}  // namespace pipesort::coordinator::simulation
