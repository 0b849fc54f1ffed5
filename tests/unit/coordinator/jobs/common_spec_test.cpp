#include "coordinator/core/common_spec.h"

#include <gtest/gtest.h>

#include "coordinator/jobs/fake_job_context.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {
namespace {

TEST(CommonSpecTest, EachWorkerGetsTheCommonFieldsOnceAndNoOutcomeStoresThem) {
  FakeJobContext context(/*worker_count=*/3);
  TaskSpecs specs;
  for (const auto& [name, worker] : context.workers) specs[name].mutable_send_parity()->add_files();
  pb::DatasetTaskSpec fields;
  fields.mutable_send_parity()->mutable_plan()->add_members();
  context.answer_task = [](const std::string& /*worker*/, const pb::DatasetTaskSpec& spec, pb::TaskReport& /*report*/) {
    EXPECT_EQ(spec.send_parity().files_size(), 1);
    EXPECT_EQ(spec.send_parity().plan().members_size(), 1);
  };
  TaskOutcomes outcomes;
  TaskGroup tasks(context);
  tasks.run(
      specs, [&](const TaskOutcomes& result) { outcomes = result; }, TaskGroup::OnLoss::kContinue,
      std::make_shared<CommonSpec>(fields));
  context.run_all_tasks();
  ASSERT_EQ(outcomes.size(), 3);
  for (const auto& [name, outcome] : outcomes) EXPECT_FALSE(outcome.spec.send_parity().has_plan());
}

}  // namespace
}  // namespace pipesort::coordinator
