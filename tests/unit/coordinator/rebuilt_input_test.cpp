#include "coordinator/sort/rebuilt_input.h"

#include "coordinator/jobs/fake_job_context.h"

namespace pipesort::coordinator {
namespace {

// The records of one file have the same sources, whose paths to all racks should carry the same load.
TEST(RebuiltInputTest, EachLostFileIsRebuiltInAllRacks) {
  constexpr std::uint32_t kWorkerCount = 400;
  constexpr std::uint32_t kRackSize = 50;
  constexpr std::size_t kFileCount = 25;
  constexpr std::uint64_t kFileRecordCount = 640'000;
  WorkerMap workers = FakeJobContext(kWorkerCount).workers;
  pb::RoundPlan plan;
  for (std::uint32_t index = 0; index < kWorkerCount; ++index) {
    const std::string name = fmt::format("w{}", index);
    workers.at(name).rack = std::to_string(index / kRackSize);
    plan.add_members()->set_worker(name);
  }
  const auto manifest = std::make_shared<pb::Manifest>();
  manifest->mutable_header()->set_parity_unit_record_count(1000);
  pb::DataFile file;
  file.set_record_count(kFileRecordCount);
  SortParameters parameters{.inputs = {{.manifest = manifest}}};
  std::vector<pb::RebuiltShare> lost_files;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    parameters.files.push_back({{&file, kFileRecordCount, {index * kFileRecordCount}}});
    lost_files.push_back(make_whole_share(parameters, index));
  }

  assign_rebuilders(parameters, workers, lost_files, plan);

  std::vector<std::vector<std::uint64_t>> rack_record_counts(kFileCount,
                                                             std::vector<std::uint64_t>(kWorkerCount / kRackSize));
  for (const pb::RebuiltShare& share : plan.rebuilt_shares())
    rack_record_counts[share.file_index()][share.member_index() / kRackSize] += share.record_count();
  for (const std::vector<std::uint64_t>& counts : rack_record_counts)
    EXPECT_EQ(counts, std::vector<std::uint64_t>(counts.size(), kFileRecordCount / counts.size()));
}

}  // namespace
}  // namespace pipesort::coordinator
