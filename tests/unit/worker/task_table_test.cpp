#include "worker/task_table.h"

#include <atomic>
#include <future>

#include "io/io_error.h"
#include "net/network_fixture.h"
#include "util/concurrency/wait.h"

namespace pipesort::worker {
namespace {

using Scope = TaskTable::ReportScope;
using Body = std::function<void(const WorkerContext&, const std::stop_token&)>;

class ScriptedTask final : public Task {
 public:
  ScriptedTask(WorkerContext context, Body body, std::atomic<int>& live_count)
      : context_(std::move(context)), body_(std::move(body)), live_count_(live_count) {
    ++live_count_;
  }
  ~ScriptedTask() override { --live_count_; }

  void run(const std::stop_token& stop) override { body_(context_, stop); }
  void update(const pb::TaskUpdate& /*update*/) override { throw InvalidInputError("unexpected update"); }
  void fill_report(pb::TaskReport& report, bool is_first_report) override {
    report.set_processed_bytes(is_first_report ? 1 : 2);
  }

 private:
  const WorkerContext context_;
  const Body body_;
  std::atomic<int>& live_count_;
};

class TaskTableTest : public testing::Test {
 protected:
  void start_task(std::uint64_t task_id, Body body) {
    next_body = std::move(body);
    pb::TaskSpec spec;
    spec.set_task_id(task_id);
    table.start_task(spec, WorkerContext());
  }

  TaskTable::Reports collect_reports(Scope scope) {
    TaskTable::Reports reports;
    table.collect_reports(scope, reports);
    return reports;
  }

  pb::TaskReport wait_for_state(pb::TaskReport::State state) {
    pb::TaskReport report;
    EXPECT_TRUE(net::poll_until([&] {
      for (const pb::TaskReport& changed : collect_reports(Scope::kChanged)) report = changed;
      return report.state() == state;
    }));
    return report;
  }

  static void run_until_stopped(const WorkerContext& /*context*/, const std::stop_token& stop) {
    sleep_for(std::chrono::hours(1), stop);
  }

  Body next_body;
  std::atomic<int> live_count = 0;
  std::atomic<std::uint64_t> sent_bytes = 1000;
  TaskTable table{[this](const WorkerContext& context, const pb::TaskSpec&) {
                    if (!next_body) throw RefusedError("no memory");
                    return std::make_unique<ScriptedTask>(context, next_body, live_count);
                  },
                  [this] {
                    pb::NodeUsage usage;
                    usage.set_link_bytes_sent(sent_bytes);
                    return usage;
                  },
                  [] {}};
};

TEST_F(TaskTableTest, FinishedTaskIsReportedOncePerConnectionAndLivesUntilReleased) {
  start_task(1, [&](const WorkerContext&, const std::stop_token&) { sent_bytes += 5; });
  start_task(1, run_until_stopped);
  EXPECT_EQ(wait_for_state(pb::TaskReport::succeeded).usage().link_bytes_sent(), 5);
  EXPECT_TRUE(net::poll_until([&] { return collect_reports(Scope::kRunning).empty(); }));
  EXPECT_EQ(collect_reports(Scope::kAll).at(0).processed_bytes(), 1);
  EXPECT_EQ(live_count, 1);
  table.release_task(1);
  EXPECT_TRUE(collect_reports(Scope::kAll).empty());
  EXPECT_TRUE(net::poll_until([&] { return live_count == 0; }));
}

TEST_F(TaskTableTest, ConcurrentTasksOfAJobCountEachByteOnce) {
  start_task(1, run_until_stopped);
  sent_bytes += 5;
  start_task(2, run_until_stopped);
  for (const std::uint64_t expected_bytes : {12, 19}) {
    sent_bytes += 7;
    const auto reports = collect_reports(Scope::kAll);
    EXPECT_EQ(reports.at(0).usage().link_bytes_sent() + reports.at(1).usage().link_bytes_sent(), expected_bytes);
  }
}

TEST_F(TaskTableTest, AnnouncedTaskAsksForItsSpecOnceItHasMemory) {
  WorkerContext context;
  context.hardware.set_memory_bytes(128 * kMiB);
  const auto arena = context.storage.arena = std::make_shared<MemoryArena>(100 * kMiB);
  Buffer earlier_task = arena->allocate(90 * kMiB);
  pb::TaskSpec spec;
  spec.set_heap_bytes(40 * kMiB);
  for (const std::uint64_t task_id : {2, 1}) {
    spec.set_task_id(task_id);
    table.start_task(spec, context);
  }
  table.release_task(2);
  ASSERT_TRUE(net::poll_until([&] { return arena->has_waiting_allocation(); }));
  EXPECT_FALSE(collect_reports(Scope::kAll).at(0).needs_spec());
  earlier_task = {};
  ASSERT_TRUE(net::poll_until([&] { return collect_reports(Scope::kAll).at(0).needs_spec(); }));

  spec.mutable_dataset();
  next_body = [](const WorkerContext& task_context, const std::stop_token&) {
    EXPECT_LT(task_context.hardware.memory_bytes(), 88 * kMiB);
  };
  table.start_task(spec, context);
  table.start_task(spec, context);
  EXPECT_FALSE(wait_for_state(pb::TaskReport::succeeded).needs_spec());
  EXPECT_EQ(live_count, 1);
  EXPECT_LE(arena->get_free_bytes(), 60 * kMiB);
  table.release_task(1);
  EXPECT_TRUE(
      net::poll_until([&] { return collect_reports(Scope::kAll).empty() && arena->get_free_bytes() == 100 * kMiB; }));
}

TEST_F(TaskTableTest, RunningTaskIsInEveryPeriodicReport) {
  start_task(1, run_until_stopped);
  EXPECT_EQ(collect_reports(Scope::kChanged).size(), 1);
  EXPECT_EQ(collect_reports(Scope::kChanged).size(), 0);
  EXPECT_EQ(collect_reports(Scope::kRunning).at(0).processed_bytes(), 2);
}

TEST_F(TaskTableTest, ReleaseDoesNotWaitForABlockedTask) {
  std::promise<void> unblock;
  start_task(1,
             [future = unblock.get_future().share()](const WorkerContext&, const std::stop_token&) { future.wait(); });
  table.release_task(1);
  EXPECT_TRUE(collect_reports(Scope::kAll).empty());
  EXPECT_EQ(live_count, 1);
  unblock.set_value();
}

TEST_F(TaskTableTest, TaskMayFailAfterReportingSuccess) {
  std::promise<void> fail;
  start_task(1, [future = fail.get_future().share()](const WorkerContext& context, const std::stop_token&) {
    context.report_success();
    future.wait();
    throw storage::BadReplicaError(42, "corrupt");
  });
  wait_for_state(pb::TaskReport::succeeded);
  fail.set_value();
  const pb::TaskFailure failure = wait_for_state(pb::TaskReport::failed).failure();
  EXPECT_EQ(failure.cause(), pb::TaskFailure::bad_replica);
  EXPECT_EQ(failure.file_id(), 42);
}

TEST_F(TaskTableTest, ExceptionsMapToCauses) {
  const std::vector<std::pair<std::exception_ptr, pb::TaskFailure::Cause>> cases = {
      {std::make_exception_ptr(io::NoSpaceError("x")), pb::TaskFailure::transient},
      {std::make_exception_ptr(CorruptionError("x")), pb::TaskFailure::transient},
      {std::make_exception_ptr(UnavailableError("x")), pb::TaskFailure::transient},
      {std::make_exception_ptr(InvalidInputError("x")), pb::TaskFailure::permanent},
      {std::make_exception_ptr(ProofError("x")), pb::TaskFailure::permanent},
      {std::make_exception_ptr(std::logic_error("x")), pb::TaskFailure::permanent},
      {std::make_exception_ptr(TaskError(pb::TaskFailure::range_overflow, "x")), pb::TaskFailure::range_overflow}};
  for (const auto& test_case : cases) {
    start_task(1, [&](const WorkerContext&, const std::stop_token&) { std::rethrow_exception(test_case.first); });
    const pb::TaskFailure failure = wait_for_state(pb::TaskReport::failed).failure();
    EXPECT_EQ(failure.cause(), test_case.second);
    EXPECT_EQ(failure.error().message(), "x");
    table.release_task(1);
  }
}

TEST_F(TaskTableTest, ReportStaysParsableIfAnErrorNamesAPathThatIsNotUtf8) {
  start_task(1, [](const WorkerContext&, const std::stop_token&) { throw IoError("{}", "caf\xe9"); });
  EXPECT_TRUE(pb::TaskReport().ParseFromString(wait_for_state(pb::TaskReport::failed).SerializeAsString()));
}

TEST_F(TaskTableTest, ExceptionFromTheConstructorFailsTheTask) {
  start_task(1, nullptr);
  EXPECT_EQ(wait_for_state(pb::TaskReport::failed).failure().error().code(), static_cast<int>(ErrorCode::kRefused));
}

TEST_F(TaskTableTest, ExceptionFromAnUpdateFailsAndStopsTheTask) {
  std::promise<void> stopped;
  start_task(1, [&](const WorkerContext&, const std::stop_token& stop) {
    sleep_unless_stopped(std::chrono::hours(1), stop);
    stopped.set_value();
  });
  pb::TaskUpdate update;
  update.set_task_id(1);
  table.update_task(update);
  stopped.get_future().wait();
  EXPECT_EQ(wait_for_state(pb::TaskReport::failed).failure().error().message(), "unexpected update");
  table.release_task(1);
  EXPECT_TRUE(net::poll_until([&] { return live_count == 0; }));
}

}  // namespace
}  // namespace pipesort::worker
