#include "cli/job_output.h"

#include <gmock/gmock.h>

namespace pipesort::cli {
namespace {

using testing::ElementsAre;

// Has the events 1 and `first_number` to `last_number`.
pb::JobStatus make_status_with_events(std::uint32_t first_number, std::uint32_t last_number) {
  pb::JobStatus status;
  status.set_job_id("night");
  const auto add_event = [&](std::uint32_t number) {
    pb::JobEvent& event = *status.add_events();
    event.set_kind("event");
    event.set_message(std::to_string(number));
  };
  add_event(1);
  for (std::uint32_t number = first_number; number <= last_number; ++number) add_event(number);
  status.mutable_events(1)->set_omitted_event_count(first_number - 2);
  return status;
}

TEST(JobOutputTest, FollowerPrintsEachEventOnceAfterTheListIsFull) {
  std::uint64_t seen_event_count = 0;
  EXPECT_THAT(format_new_events(make_status_with_events(2, 3), seen_event_count),
              ElementsAre("night event: 1", "night event: 2", "night event: 3"));
  EXPECT_THAT(format_new_events(make_status_with_events(3, 4), seen_event_count), ElementsAre("night event: 4"));
  EXPECT_THAT(format_new_events(make_status_with_events(3, 4), seen_event_count), ElementsAre());
  EXPECT_THAT(format_new_events(make_status_with_events(8, 9), seen_event_count),
              ElementsAre(testing::StartsWith("night events omitted: 3 "), "night event: 8", "night event: 9"));
}

TEST(JobOutputTest, StatusCountsTheOmittedEvents) {
  EXPECT_THAT(format_job_details(make_status_with_events(8, 9)),
              testing::ContainsRegex("event: 1\n.*events omitted: 6 .*event: 8\n.*event: 9\n"));
}

}  // namespace
}  // namespace pipesort::cli
