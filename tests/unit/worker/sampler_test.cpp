#include "worker/round/sampler.h"

#include <gtest/gtest.h>

#include <future>

#include "storage/files/buffers.h"
#include "storage/storage_fixture.h"
#include "util/concurrency/thread_group.h"
#include "worker/round/chunk_loader.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kSampledRecordSize = 100;
constexpr std::uint64_t kSampledRecordCount = 200'000;
constexpr std::uint64_t kSampledFileId = 1;

pb::NodeHardware make_sampler_hardware(std::size_t memory_bytes, std::size_t disk_count) {
  pb::NodeHardware hardware;
  hardware.set_memory_bytes(memory_bytes);
  hardware.set_thread_count(1);
  for (std::size_t index = 0; index < disk_count; ++index) {
    pb::DiskRates& rates = *hardware.add_disks();
    rates.set_read_bytes_per_second(10e6);
    rates.set_write_bytes_per_second(10e6);
  }
  return hardware;
}

// The parameter is the number of early chunk buffers for which the arena has space.
class SamplerTest : public storage::StorageTest, public testing::WithParamInterface<std::size_t> {
 protected:
  // A single member, whose input has one copy on disk 0.
  pb::RoundSpec write_input(const storage::StorageNode& node) const {
    const pb::DataFile file = write_file(
        node, kSampledFileId, storage::make_records(kSampledRecordSize, kSampledRecordCount), {node.get_target(0)});
    pb::RoundSpec spec;
    spec.set_record_size(kSampledRecordSize);
    spec.add_key()->set_length(10);
    spec.set_page_bytes(64 * kKiB);
    // The number of early buffers grows with the size of the input.
    spec.set_input_record_count(1000 * kSampledRecordCount);
    spec.set_may_reread(true);
    spec.add_members();
    spec.add_unfinished_ranges();
    spec.add_inputs()->set_dataset_id(storage::kDatasetId);
    pb::InputFile& input = *spec.add_input_files();
    input.set_file_id(kSampledFileId);
    input.set_record_count(kSampledRecordCount);
    input.set_stripe_record_count(kSampledRecordCount);
    input.add_stripe_first_ordinals(0);
    *input.mutable_replica() = file.replicas(0);
    return spec;
  }
};

TEST_P(SamplerTest, ReportsASlowDiskAlthoughTheArenaLacksItsEarlyBuffers) {
  const auto node = start_node("member");
  std::promise<void> report;
  const std::future<void> is_reported = report.get_future();
  WorkerContext context;
  context.storage = node->context;
  context.disks = &node->disks;
  context.notify = [&] { report.set_value(); };
  context.hardware = make_sampler_hardware(64 * kMiB, storage::StorageNode::kDiskCount);
  Round round(context, write_input(*node));
  ASSERT_GT(round.settings.early_chunk_buffers_per_disk, GetParam());
  pb::DiskRates unreachable_rates;
  unreachable_rates.set_read_bytes_per_second(1e15);
  node->disks.get_disk(0).set_rates(unreachable_rates);

  ChunkLoader loader(round, {});
  Buffer previous_round_memory = node->arena->allocate(
      node->arena->get_free_bytes() - GetParam() * storage::get_read_capacity(round.settings.chunk_bytes));
  ThreadGroup threads;
  threads.spawn("load", std::bind_front(&ChunkLoader::run, &loader));
  const std::size_t buffer_count = round.settings.chunk_buffers_per_disk + GetParam();
  round.state.wait({}, [&](const RoundState& state) { return state.read_counts[0] == buffer_count; });
  previous_round_memory = {};
  threads.spawn("sample", [&](const std::stop_token& stop) { sample_until_ranges_arrive(round, stop); });

  EXPECT_EQ(is_reported.wait_for(std::chrono::seconds(60)), std::future_status::ready);
}

INSTANTIATE_TEST_SUITE_P(FreeBufferCounts, SamplerTest, testing::Values(0, 1));

// The early buffers are freed only after the ranges, so the sample must not wait for their memory.
TEST(SampleMemoryTest, EarlyBuffersLeaveRoomForTheKeysAndReadBuffersOfTheSample) {
  const pb::NodeHardware hardware = make_sampler_hardware(48 * kMiB, /*disk_count=*/1);
  plan::RoundShape shape{.record_size = 4096, .member_count = 40, .bytes_per_member = 10 * kGiB, .may_reread = true};
  shape.page_bytes = plan::choose_page_bytes(shape, hardware.memory_bytes());
  const plan::PipelineSettings settings = plan::choose_pipeline_settings(hardware, shape);
  const std::size_t early_bytes =
      settings.early_chunk_buffers_per_disk * storage::get_read_capacity(settings.chunk_bytes);
  const std::size_t output_bytes = settings.stripe_buffer_count * settings.stripe_buffer_bytes;
  EXPECT_GT(early_bytes, 0);
  EXPECT_LE(early_bytes + 2 * settings.get_sample_memory_bytes(), settings.run_memory_bytes + output_bytes);
}

}  // namespace
}  // namespace pipesort::worker
