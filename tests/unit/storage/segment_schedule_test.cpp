#include "storage/parity/segment_schedule.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "storage/parity/row_window.h"

namespace pipesort::storage {
namespace {

constexpr std::size_t kColumnCount = 14;
constexpr std::size_t kOpenRowCount = 4;
constexpr std::uint32_t kLayoutCount = 16;
constexpr std::uint64_t kUnitsPerSegment = 14 * kColumnCount;
constexpr std::uint64_t kUnitCount = kLayoutCount * kUnitsPerSegment;

// Returns the rows that one accumulator writes, divided by the fewest possible. `get_progress` returns the units that a
// sender has produced at a time.
double measure_row_overhead(const std::function<double(double sender_index, double time)>& get_progress,
                            bool uses_window) {
  pb::ParityPlan plan;
  plan.set_unit_record_count(1);
  plan.set_segment_count(kLayoutCount);
  plan.set_layout_count(kLayoutCount);
  plan.set_segment_record_count(kUnitsPerSegment);
  struct Sender {
    SegmentSchedule schedule;
    pb::PositionWindow window;
    std::uint64_t unit_count = 0;
  };
  std::vector senders(kColumnCount, Sender{SegmentSchedule(plan, /*stripe_record_count=*/1)});
  RowWindow rows(std::vector(kLayoutCount, kColumnCount), kOpenRowCount, Seconds(0));
  SenderPositions positions(kOpenRowCount, kColumnCount);
  std::set<RowWindow::RowId> row_ids;
  for (std::uint64_t time = 0; time < 2 * kUnitCount; ++time) {
    for (std::size_t index = 0; index < kColumnCount; ++index) {
      Sender& sender = senders[index];
      const double progress = get_progress(static_cast<double>(index), static_cast<double>(time));
      while (static_cast<double>(sender.unit_count) < std::min<double>(kUnitCount, progress)) {
        sender.schedule.add_stripe(sender.window);
        // The other units go to other accumulators.
        if ((index + sender.unit_count++) % kColumnCount != 0) continue;
        row_ids.insert(rows.assign_unit(sender.schedule.get_layout_index(), index, /*can_open_row=*/true, {}).value());
        if (uses_window) sender.window = positions.add_position(sender.schedule.get_position());
      }
    }
  }
  for (const Sender& sender : senders) EXPECT_EQ(sender.schedule.get_layout_index(), kLayoutCount - 1);
  return static_cast<double>(row_ids.size() * kColumnCount) / kUnitCount;
}

TEST(SegmentScheduleTest, SendersInLockstepFillEveryRow) {
  EXPECT_EQ(measure_row_overhead([](double /*index*/, double time) { return time; }, /*uses_window=*/true), 1);
}

TEST(SegmentScheduleTest, ConstantLagCostsSpaceOnceInsteadOfInEveryLayout) {
  const auto get_progress = [](double index, double time) { return time - 10 * index; };
  EXPECT_GT(measure_row_overhead(get_progress, /*uses_window=*/false), 1.25);
  EXPECT_LT(measure_row_overhead(get_progress, /*uses_window=*/true), 1.08);
}

TEST(SegmentScheduleTest, UnequalRatesCostAboutTheirSpread) {
  const auto get_progress = [](double index, double time) { return time * (0.94 + 0.01 * index); };
  EXPECT_GT(measure_row_overhead(get_progress, /*uses_window=*/false), 1.5);
  EXPECT_LT(measure_row_overhead(get_progress, /*uses_window=*/true), 1.2);
}

TEST(SegmentScheduleTest, SenderWithoutAPositionFollowsTheLayoutOfTheOthers) {
  pb::ParityPlan plan;
  plan.set_unit_record_count(1);
  plan.set_segment_count(kLayoutCount);
  plan.set_layout_count(kLayoutCount);
  plan.set_segment_record_count(kUnitsPerSegment);
  const SegmentSchedule schedule(plan, /*stripe_record_count=*/1);
  SenderPositions positions(kOpenRowCount, kColumnCount);
  EXPECT_EQ(schedule.find_layout_index(positions.add_position(0)), 0);
  positions.add_position(5 * kUnitsPerSegment + kUnitsPerSegment / 2);
  for (std::size_t count = 0; count < 2 * kColumnCount; ++count)
    EXPECT_EQ(schedule.find_layout_index(positions.add_position(0)), 5);
}

}  // namespace
}  // namespace pipesort::storage
