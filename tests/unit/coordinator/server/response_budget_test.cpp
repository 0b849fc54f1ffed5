#include "coordinator/server/response_budget.h"

#include <gtest/gtest.h>

namespace pipesort::coordinator {
namespace {

HttpResponse build_small_response() { return {.body = "123456"}; }

TEST(ResponseBudgetTest, UnsentResponsesDelayFurtherOnes) {
  ResponseBudget budget(/*max_bytes=*/10, Seconds(0));
  const HttpResponse first = budget.build_response(build_small_response);
  {
    const HttpResponse second = budget.build_response(build_small_response);
    EXPECT_THROW(budget.build_response(build_small_response), UnavailableError);
  }
  EXPECT_EQ(budget.build_response(build_small_response).body, first.body);
}

TEST(ResponseBudgetTest, BuildersAreLimitedAndReleasedAfterAnError) {
  ResponseBudget budget(/*max_bytes=*/10, Seconds(0));
  std::size_t builder_count = 0;
  const std::function<HttpResponse()> build_nested_response = [&] {
    ++builder_count;
    return budget.build_response(build_nested_response);
  };
  EXPECT_THROW(budget.build_response(build_nested_response), UnavailableError);
  EXPECT_EQ(builder_count, ResponseBudget::kMaxBuilderCount);
  EXPECT_EQ(budget.build_response(build_small_response).body, "123456");
}

}  // namespace
}  // namespace pipesort::coordinator
