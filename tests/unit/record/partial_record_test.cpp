#include "record/partial_record.h"

#include <gmock/gmock.h>

namespace pipesort::record {
namespace {

using testing::HasSubstr;

std::string describe(const std::string& line, int line_count, const std::string& suffix = "") {
  std::string data;
  for (int index = 0; index < line_count; ++index) data += line;
  data += suffix;
  return describe_partial_record(data.size(), /*record_size=*/100, data, data);
}

TEST(DescribePartialRecordTest, NamesValuesAndLikelyCause) {
  const std::string record(100, '#');
  EXPECT_THAT(describe(record, 7, "\n"), HasSubstr("a partial record of 1 bytes follows 7 whole records"));
  EXPECT_THAT(describe(record, 7, "\n"), HasSubstr("trailing newline"));
  EXPECT_THAT(describe(record, 7, "\r\n"), HasSubstr("trailing CRLF"));
  EXPECT_THAT(describe(record, 7, " \n\n"), HasSubstr("blank lines"));
  EXPECT_THAT(describe(record + "\r\n", 7), HasSubstr("CRLF line ends; use --record-size 102"));
  EXPECT_THAT(describe(record + "\n", 7), HasSubstr(" LF line ends; use --record-size 101"));
  EXPECT_THAT(describe(record.substr(1) + "\n", 7, "###"), HasSubstr("truncated last line"));
  EXPECT_THAT(describe(std::string(128, '#'), 1009), HasSubstr("such as 128"));
}

TEST(DescribePartialRecordTest, NeverQuotesTheData) {
  EXPECT_THAT(describe("####\n", 21), testing::Not(HasSubstr("#")));
}

}  // namespace
}  // namespace pipesort::record
