#include "coordinator/jobs/ingest_layout.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// 400 workers in 10 racks, with four disks and 100 GB each on average.
class IngestLayoutTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kDiskCount = 1600;
  static constexpr std::uint64_t kMeanRecordCount = 250'000'000;

  // Checks that the files are the sources in order, and that each disk has an equal share and each rank once.
  void lay_out(const std::function<std::uint64_t(std::uint32_t disk_number)>& count_records) {
    pb::DatasetHeader header;
    header.set_record_size(100);
    header.set_parity_unit_record_count(331'776);
    for (std::uint32_t number = 0; number < kDiskCount; ++number) {
      WorkerInfo& worker = workers[fmt::format("w{:03}", number / 4)];
      worker.name = worker.failure_domain = fmt::format("w{:03}", number / 4);
      worker.rack = std::to_string(number / 4 % 10);
      worker.is_live = true;
      worker.disks.emplace_back().set_current_bytes_per_second(2e8);
      pb::DiskRates& rates = *worker.hardware.add_disks();
      rates.set_read_bytes_per_second(2e8);
      rates.set_write_bytes_per_second(2e8);
      sources.push_back({count_records(number), {pb::Replica()}});
      sources.back().holders[0].set_worker(worker.name);
      sources.back().holders[0].set_disk_index(number % 4);
      header.mutable_tally()->set_record_count(header.tally().record_count() + sources.back().record_count);
    }
    files = cut_ingest_files(sources, header, make_placement(workers));
    std::vector<IngestFile*> pointers(files.size());
    std::iota(pointers.begin(), pointers.end(), files.data());
    place_ingest_files(pointers, make_placement(workers), workers);

    std::map<DiskId, std::set<std::uint32_t>> ranks;
    std::map<DiskId, double> shares;
    std::vector<std::uint64_t> copied_counts(kDiskCount);
    const ImportSource* previous_source = sources.data();
    for (const IngestFile& file : files) {
      const DiskId disk(file.target.worker(), file.target.disk_index());
      ASSERT_TRUE(file.rank < 16 && ranks[disk].insert(file.rank).second);
      for (const SourceRange& range : file.ranges) {
        ASSERT_LE(std::exchange(previous_source, range.source), range.source);
        std::uint64_t& copied_count = copied_counts[range.source - sources.data()];
        ASSERT_EQ(std::exchange(copied_count, copied_count + range.record_count), range.first_record);
        const double share =
            static_cast<double>(range.record_count) / static_cast<double>(header.tally().record_count());
        shares[disk] += share;
        const pb::Replica& holder = range.source->holders[0];
        if (DiskId(holder.worker(), holder.disk_index()) != disk) moved_share += share;
        if (workers.at(holder.worker()).rack != workers.at(disk.first).rack) uplink_share += share;
      }
    }
    EXPECT_TRUE(std::ranges::equal(copied_counts, sources, {}, {}, &ImportSource::record_count));
    for (const auto& [disk, share] : shares) ASSERT_NEAR(share * kDiskCount, 1, 0.015);
  }

  WorkerMap workers;
  std::vector<ImportSource> sources;
  std::vector<IngestFile> files;
  double moved_share = 0;
  double uplink_share = 0;
};

TEST_F(IngestLayoutTest, EqualFilesStayOnTheirDisks) {
  lay_out([](std::uint32_t) { return kMeanRecordCount; });
  EXPECT_EQ(moved_share, 0);
}

TEST_F(IngestLayoutTest, UnequalFilesMoveOnlyTheirExcessAndMostlyWithinTheirRack) {
  std::mt19937_64 random(1);
  lay_out([&](std::uint32_t) { return random() % (2 * kMeanRecordCount); });
  EXPECT_NEAR(moved_share, 0.26, 0.02);
  EXPECT_LT(uplink_share, 0.04);
}

TEST_F(IngestLayoutTest, FilesThatChangeRacksAreSpreadOverTheRanks) {
  std::mt19937_64 random(1);
  lay_out([&](std::uint32_t) { return random() % (2 * kMeanRecordCount); });
  std::map<std::string, std::array<int, 16>> sent_counts;
  std::map<std::string, std::array<int, 16>> received_counts;
  for (const IngestFile& file : files) {
    const SourceRange range = std::ranges::max(file.ranges, {}, &SourceRange::record_count);
    const std::string& source_rack = workers.at(range.source->holders[0].worker()).rack;
    const std::string& target_rack = workers.at(file.target.worker()).rack;
    if (source_rack == target_rack) continue;
    ++sent_counts[source_rack].at(file.rank);
    ++received_counts[target_rack].at(file.rank);
  }
  ASSERT_FALSE(sent_counts.empty());
  for (const auto& counts_by_rack : {sent_counts, received_counts}) {
    for (const auto& [rack, counts] : counts_by_rack) {
      const double mean_count = std::reduce(counts.begin(), counts.end()) / 16.0;
      EXPECT_LE(std::ranges::max(counts), 1.4 * mean_count + 3) << "rack=" << rack;
    }
  }
}

TEST_F(IngestLayoutTest, PaceLeavesRoomOnTheUplinkForMovedFiles) {
  // Rack 0 sends 0.36 TB of its files, and 4 TB for the parity.
  lay_out([](std::uint32_t number) { return kMeanRecordCount * (number / 4 % 10 == 0 ? 109 : 99) / 100; });
  for (auto& [name, worker] : workers) worker.hardware.set_uplink_bytes_per_second(1e10);
  EXPECT_NEAR(estimate_bottleneck_seconds(files, /*record_size=*/100, workers), 436 / 0.9, 10);
}

TEST_F(IngestLayoutTest, UplinksSetNoPaceWithoutMovedFiles) {
  lay_out([](std::uint32_t) { return kMeanRecordCount; });
  for (auto& [name, worker] : workers) worker.hardware.set_uplink_bytes_per_second(1e10);
  EXPECT_EQ(estimate_bottleneck_seconds(files, /*record_size=*/100, workers), 0);
}

TEST_F(IngestLayoutTest, FallbackTargetsAreDistinctLightlyLoadedDisksOfTheRack) {
  lay_out([](std::uint32_t number) { return number % 4 == 3 ? 2 * kMeanRecordCount : kMeanRecordCount; });
  workers.at("w010").disks[0].set_current_bytes_per_second(2e7);
  workers.at("w020").slowness.emplace();
  assign_fallback_targets(files, /*record_size=*/100, workers, /*full_disks=*/{{"w030", 0}});
  std::map<DiskId, DiskIdSet> fallbacks;
  for (const IngestFile& file : files) {
    ASSERT_TRUE(file.fallback_target);
    const DiskId target(file.target.worker(), file.target.disk_index());
    const DiskId fallback(file.fallback_target->worker(), file.fallback_target->disk_index());
    ASSERT_TRUE(fallback != target && fallbacks[target].insert(fallback).second);
    ASSERT_EQ(workers.at(fallback.first).rack, workers.at(target.first).rack);
    ASSERT_NE(fallback.second, 3);
    ASSERT_TRUE(fallback != DiskId("w010", 0) && fallback.first != "w020" && fallback != DiskId("w030", 0));
  }
}

TEST_F(IngestLayoutTest, SlowDiskDoesNotSetThePace) {
  lay_out([](std::uint32_t) { return kMeanRecordCount; });
  workers.at("w010").hardware.mutable_disks(0)->set_write_bytes_per_second(2e7);
  EXPECT_GT(estimate_bottleneck_seconds(files, /*record_size=*/100, workers), 1000);
  workers.at("w010").disks[0].set_current_bytes_per_second(2e7);
  EXPECT_LT(estimate_bottleneck_seconds(files, /*record_size=*/100, workers), 300);
}

TEST_F(IngestLayoutTest, OneFileIsSpreadOverAllDisks) {
  lay_out([](std::uint32_t number) { return number == 7 ? kDiskCount * kMeanRecordCount : 0; });
}

}  // namespace
}  // namespace pipesort::coordinator
