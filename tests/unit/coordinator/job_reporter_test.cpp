#include "coordinator/leader/job_reporter.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

TEST(JobReporterTest, KeepsTheFirstAndTheLatestEventsAndCountsTheOthers) {
  pb::JobStatus status;
  for (int number = 1; number <= 130; ++number) append_job_event(status).set_message(std::to_string(number));
  ASSERT_EQ(status.events_size(), 100);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(status.events(index).message(), std::to_string(index < 50 ? index + 1 : index + 31));
    EXPECT_EQ(status.events(index).omitted_event_count(), index == 50 ? 30 : 0);
  }
}

}  // namespace
}  // namespace pipesort::coordinator
