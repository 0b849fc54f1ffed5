#include "coordinator/sort/control/tail_detector.h"

#include <gmock/gmock.h>

namespace pipesort::coordinator {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kTypicalRate = 1000;

class TailDetectorTest : public testing::Test {
 protected:
  // The member needs `own_seconds` more at `pace` times the typical rate.
  void add_member(double pace, double own_seconds, double takeover_seconds, bool is_takeover_shared = false) {
    members_.push_back({.member_index = static_cast<std::uint32_t>(members_.size()),
                        .remaining_record_count = own_seconds * pace * kTypicalRate,
                        .takeover_seconds = takeover_seconds,
                        .is_takeover_shared = is_takeover_shared});
    paces_.push_back(pace);
  }

  // Returns the first result within `duration_seconds`.
  std::vector<std::uint32_t> run_ticks(double duration_seconds) {
    constexpr double kTickSeconds = 0.5;
    for (const double end_seconds = seconds_ + duration_seconds; seconds_ < end_seconds; seconds_ += kTickSeconds) {
      if (auto indexes = detector_.find_late_members(members_, kTypicalRate, seconds_); !indexes.empty())
        return indexes;
      for (TailMember& member : members_) {
        const double record_count =
            std::min(member.remaining_record_count, kTickSeconds * paces_[member.member_index] * kTypicalRate);
        member.done_record_count += record_count;
        member.remaining_record_count -= record_count;
      }
    }
    return {};
  }

  TailDetector detector_{/*change_seconds=*/6};
  std::vector<TailMember> members_;
  std::vector<double> paces_;
  double seconds_ = 0;
};

TEST_F(TailDetectorTest, OnlyTheMembersThatWouldEndLateAreRelieved) {
  add_member(/*pace=*/1, /*own_seconds=*/8, /*takeover_seconds=*/5);
  add_member(/*pace=*/0.5, /*own_seconds=*/140, /*takeover_seconds=*/5);
  EXPECT_THAT(run_ticks(3), IsEmpty());
  EXPECT_THAT(run_ticks(1), ElementsAre(1));
}

TEST_F(TailDetectorTest, ShortTailIsAwaited) {
  add_member(/*pace=*/1, /*own_seconds=*/15, /*takeover_seconds=*/1);
  EXPECT_THAT(run_ticks(15), IsEmpty());
}

TEST_F(TailDetectorTest, MemberThatTheOthersCannotOvertakeGoesOn) {
  add_member(/*pace=*/1, /*own_seconds=*/100, /*takeover_seconds=*/200);
  add_member(/*pace=*/0.5, /*own_seconds=*/100, /*takeover_seconds=*/1);
  EXPECT_THAT(run_ticks(100), IsEmpty());
}

TEST_F(TailDetectorTest, SharedTakeoversAddUp) {
  for (int count = 0; count < 3; ++count)
    add_member(/*pace=*/1, /*own_seconds=*/100, /*takeover_seconds=*/40, /*is_takeover_shared=*/true);
  EXPECT_THAT(run_ticks(10), IsEmpty());
}

TEST_F(TailDetectorTest, OnlyTheLatestOfManySendersAreRelieved) {
  for (const double own_seconds : {60, 300, 90, 400, 100, 200, 250})
    add_member(/*pace=*/1, own_seconds, /*takeover_seconds=*/5, /*is_takeover_shared=*/true);
  EXPECT_THAT(run_ticks(4), ElementsAre(3, 1, 6, 5));
}

TEST_F(TailDetectorTest, MoreLateSendersThanParityReplacesAreAwaited) {
  for (std::size_t count = 0; count <= kMaxSharedTakeoverCount; ++count)
    add_member(/*pace=*/1, /*own_seconds=*/100, /*takeover_seconds=*/1, /*is_takeover_shared=*/true);
  EXPECT_THAT(run_ticks(50), IsEmpty());
}

TEST_F(TailDetectorTest, StoppedMemberWithLittleLeftIsAwaitedForAsLongAsAnotherRoundCosts) {
  add_member(/*pace=*/1, /*own_seconds=*/1, /*takeover_seconds=*/1);
  paces_[0] = 0;
  EXPECT_THAT(run_ticks(12), IsEmpty());
  EXPECT_THAT(run_ticks(2), ElementsAre(0));
}

}  // namespace
}  // namespace pipesort::coordinator
