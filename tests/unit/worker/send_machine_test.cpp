#include "worker/round/send_machine.h"

#include <gtest/gtest.h>

#include "worker/round/round_machine.h"

namespace pipesort::worker {
namespace {

constexpr std::uint64_t kFileId = 7;

// Member 0 of three, with one disk and one file.
pb::RoundSpec make_spec() {
  pb::RoundSpec spec;
  spec.set_record_size(100);
  spec.add_inputs();
  while (spec.members_size() < 3) spec.add_members();
  pb::InputFile& file = *spec.add_input_files();
  file.set_file_id(kFileId);
  file.set_record_count(1);
  file.set_stripe_record_count(1);
  file.add_stripe_first_ordinals(0);
  return spec;
}

TEST(SendMachineTest, WithholdingStartsAfterAShortProbeOfTheCompression) {
  constexpr std::uint64_t kChunkCount = 1000;
  pb::RoundSpec spec = make_spec();
  pb::InputFile& file = *spec.mutable_input_files(0);
  file.set_record_count(kChunkCount);
  file.set_stripe_record_count(kChunkCount);
  const InputLayout input(spec);
  SendMachine machine(input, /*disk_count=*/1, {.record_count = 1});
  pb::RoundUpdate update;
  update.add_ranges();
  pb::RereadPlan& plan = *update.mutable_reread();
  plan.set_step_count(40);
  plan.set_step_fraction(1.0 / 64);
  plan.set_retained_fraction(0.6);
  plan.set_is_forced(true);
  machine.set_ranges(update);
  std::uint64_t whole_read_count = 0;
  while (machine.take_read(0).cut_step == 0) ++whole_read_count;
  EXPECT_GE(whole_read_count, kChunkCount / 50);
  EXPECT_LE(whole_read_count, kChunkCount / 25);
}

TEST(SendMachineTest, SecondReadsWaitForTheMergeToFreeMemory) {
  pb::RoundSpec spec = make_spec();
  spec.clear_input_files();
  const InputLayout input(spec);
  SendMachine machine(input, /*disk_count=*/1, {.record_count = 1});
  pb::RoundUpdate update;
  update.add_ranges();
  update.mutable_reread()->set_step_count(4);
  machine.set_ranges(update);
  machine.set_schedule({});
  machine.take_marker();
  EXPECT_FALSE(machine.may_send({.step = 1}));

  machine.set_completed_step_count(1);
  for (const std::uint32_t step : {1, 2}) {
    EXPECT_TRUE(machine.may_send({.step = step}));
    machine.take_marker();
  }
  EXPECT_FALSE(machine.may_send({.step = 3}));
}

TEST(SendMachineTest, NoStepOpensAfterTheRoundIsTruncated) {
  for (const bool is_truncated : {false, true}) {
    pb::RoundSpec spec = make_spec();
    spec.clear_input_files();
    spec.set_may_reread(true);
    const InputLayout input(spec);
    RoundMachine machine(input, /*disk_count=*/1, {.record_count = 1});
    pb::RoundUpdate update;
    update.mutable_reread()->set_step_count(1);
    update.mutable_reread()->set_step_fraction(0.1);
    update.mutable_reread()->set_retained_fraction(0.5);
    for (int index = 0; index < spec.members_size(); ++index) {
      update.add_ranges()->set_member_index(index);
      update.mutable_reread()->add_ranges()->add_keys();
    }
    update.set_is_truncated(is_truncated);
    machine.apply_update(update);
    machine.get_sender().take_marker();
    machine.apply_exchange_status({.completed_step_count = 1});
    EXPECT_EQ(machine.get_sender().may_send({.step = 1}), !is_truncated);
  }
}

TEST(SendMachineTest, SharesDoNotOccupyADisk) {
  constexpr std::uint64_t kChunkCount = 8;
  pb::RoundSpec spec = make_spec();
  pb::InputFile& share = *spec.mutable_input_files(0);
  share.set_record_count(kChunkCount);
  share.set_stripe_record_count(kChunkCount);
  pb::InputFile& stored_file = *spec.add_input_files() = share;
  stored_file.set_file_id(kFileId + 1);
  stored_file.set_stripe_first_ordinals(0, kChunkCount);
  share.set_first_rebuilt_record(0);
  const InputLayout input(spec);
  ChunkQueue queue(input, /*disk_count=*/1, {.record_count = 1});
  for (std::uint64_t index = 0; index < kChunkCount; ++index) {
    EXPECT_FALSE(input.is_share(queue.take(0).chunk.file_index));
    ASSERT_NE(queue.peek_share(), nullptr);
    EXPECT_EQ(queue.count_share_records(), kChunkCount - index);
    queue.remove_share();
  }
}

}  // namespace
}  // namespace pipesort::worker
