#include "util/logging.h"

#include <gtest/gtest.h>

#include "util/error.h"
#include "util/json.h"

namespace pipesort {
namespace {

TEST(LoggingTest, EventFieldsBecomeMembers) {
  EXPECT_EQ(format_log_members("worker_lost worker=w-1 reason=" + quote_log_value("a \"b\" c=\n") + " count=3"),
            R"("event":"worker_lost","worker":"w-1","reason":"a \"b\" c=\n","count":"3")");
}

TEST(LoggingTest, OtherTextBecomesMessageMember) {
  EXPECT_EQ(format_log_members("disk \"0\" failed"), R"("message":"disk \"0\" failed")");
}

TEST(LoggingTest, EachLineIsOneJsonObject) {
  configure_logging("worker-1");
  testing::internal::CaptureStderr();
  spdlog::warn("disk_failed path={}", quote_log_value("/a b"));
  const Json line = Json::parse(testing::internal::GetCapturedStderr());
  EXPECT_EQ(line["level"], "warning");
  EXPECT_EQ(line["process"], "worker-1");
  EXPECT_EQ(line["path"], "/a b");
}

TEST(LoggingTest, UnknownLevelIsRefused) { EXPECT_THROW(configure_logging("worker-1", "loud"), InvalidInputError); }

}  // namespace
}  // namespace pipesort
