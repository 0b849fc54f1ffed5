#include "worker/tasks/export_directory.h"

#include <gmock/gmock.h>

#include <deque>
#include <latch>
#include <thread>
#include <utility>

#include "io/small_file.h"
#include "record/sort_key.h"
#include "storage/files/export_file_name.h"
#include "temporary_directory.h"
#include "util/json.h"
#include "worker/tasks/export_identity.h"
#include "worker/tasks/export_search.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Key;
using testing::Pair;

class ExportDirectoryTest : public testing::Test {
 protected:
  using Step = std::function<void()>;

  ExportDirectory make_attempt(std::uint64_t attempt, const std::string& job_id = "job",
                               const std::string& base_job_id = "job") {
    pb::ExportTask& task = tasks_.emplace_back();
    task.set_base_job_id(base_job_id);
    task.mutable_marker()->set_requested_job_id(base_job_id);
    // The earlier attempts have been given up, so that this one needs no backup.
    for (std::uint64_t earlier = 1; earlier < attempt && job_id == "job"; ++earlier)
      task.add_unsuccessful_attempts(earlier);
    task.mutable_marker()->set_job_id(job_id);
    task.mutable_marker()->set_attempt(attempt);
    task.mutable_marker()->set_format_version(1);
    return {directory_, task, "worker"};
  }

  // Returns the steps of an export of one file.
  std::vector<Step> list_steps(const ExportDirectory& directory, const std::string& contents) const {
    return {[=] { directory.claim(); }, [=] { directory.remove_files(); },
            [=, this] { io::write_file_atomically(directory.get_staging_path() / file_name_, contents); },
            [=, this] { directory.publish_file(file_name_); }, [=] { directory.complete(); }};
  }

  static void run_steps(std::span<const Step> steps) {
    for (const Step& step : steps) step();
  }

  // Runs every step, also after one has failed.
  static void run_stale_steps(std::span<const Step> steps) {
    for (const Step& step : steps) {
      try {
        step();
      } catch (const std::runtime_error&) {
        continue;
      }
    }
  }

  // Returns the contents of each entry by name.
  std::map<std::string, std::string> read_directory() const {
    std::map<std::string, std::string> entries;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      entries[entry.path().filename()] = entry.is_directory() ? "" : io::read_small_file(entry.path());
    }
    return entries;
  }

  void expect_export(std::uint64_t attempt, const std::string& contents) const {
    const std::map<std::string, std::string> entries = read_directory();
    ASSERT_THAT(entries, ElementsAre(Key("_SUCCESS"), Pair(file_name_, contents)));
    const auto marker = parse_json<pb::ExportMarker>(entries.at("_SUCCESS"));
    EXPECT_EQ(marker.attempt(), attempt);
    EXPECT_THAT(marker.file_names(), ElementsAre(file_name_));
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path root_ = fs::canonical(temporary_directory_.get_path());
  const fs::path directory_ = root_ / "a/b";
  const std::string file_name_ = storage::make_export_file_name(1, 2);
  std::deque<pb::ExportTask> tasks_;
};

TEST_F(ExportDirectoryTest, FileNamesSortInRecordOrder) {
  EXPECT_LT(storage::make_export_file_name(2, 9), storage::make_export_file_name(2, 10));
  EXPECT_LT(storage::make_export_file_name(9, record::kMaxRecordCount), storage::make_export_file_name(10, 0));
}

TEST_F(ExportDirectoryTest, CompletedExportIsReplacedOnlyByARetry) {
  run_steps(list_steps(make_attempt(1, "job.2"), "old"));
  for (const char* base_job_id : {"", "jo", "job.", "other"}) {
    EXPECT_THROW(make_attempt(2, "other", base_job_id).claim(), RefusedError) << base_job_id;
  }
  expect_export(1, "old");
  const ExportDirectory retry = make_attempt(2, "job.3");
  retry.claim();
  EXPECT_EQ(read_directory().at(file_name_), "old");
  retry.retire();
  run_steps(list_steps(retry, "new"));
  retry.remove_backups();
  expect_export(2, "new");
}

TEST_F(ExportDirectoryTest, AttemptThatWasPausedAtAnyStepChangesNothingLater) {
  constexpr std::size_t kStepCount = 5;
  for (std::size_t old_count = 0; old_count <= kStepCount; ++old_count) {
    for (std::size_t new_count = 1; new_count <= kStepCount; ++new_count) {
      SCOPED_TRACE(fmt::format("old_count={} new_count={}", old_count, new_count));
      fs::remove_all(directory_);
      const std::vector<Step> old_steps = list_steps(make_attempt(1), "old");
      const std::vector<Step> new_steps = list_steps(make_attempt(2), "new");
      run_steps(std::span(old_steps).first(old_count));
      run_steps(std::span(new_steps).first(new_count));
      const std::map<std::string, std::string> expected_entries = read_directory();
      run_stale_steps(std::span(old_steps).subspan(old_count));
      EXPECT_EQ(read_directory(), expected_entries);
      run_steps(std::span(new_steps).subspan(new_count));
      expect_export(2, "new");
    }
  }
}

TEST_F(ExportDirectoryTest, LaterOfTwoConcurrentAttemptsWins) {
  for (std::uint64_t attempt = 1; attempt < 200; attempt += 2) {
    const std::vector<Step> old_steps = list_steps(make_attempt(attempt), "old");
    const std::vector<Step> new_steps = list_steps(make_attempt(attempt + 1), "new");
    std::latch start(2);
    std::jthread stale_task([&] {
      start.arrive_and_wait();
      run_stale_steps(old_steps);
    });
    start.arrive_and_wait();
    run_steps(new_steps);
    stale_task.join();
    expect_export(attempt + 1, "new");
  }
}

// Calls a function once, between the first failed open of a path and its return.
class OpenFailureHook : public io::FileSystem {
 public:
  OpenFailureHook(Path path, std::function<void()> on_failure)
      : path_(std::move(path)), on_failure_(std::move(on_failure)) {}

  FileDescriptor open(const Path& path, int flags, mode_t mode) override {
    FileDescriptor file = FileSystem::open(path, flags, mode);
    const int error_number = errno;
    if (!file && path == path_ && on_failure_) std::exchange(on_failure_, nullptr)();
    errno = error_number;
    return file;
  }

 private:
  const Path path_;
  std::function<void()> on_failure_;
};

TEST_F(ExportDirectoryTest, MarkerCreatedAfterAFailedOpenDoesNotFailTheLaterAttempt) {
  for (const char* marker_name : {"_INCOMPLETE", "_SUCCESS"}) {
    SCOPED_TRACE(marker_name);
    fs::remove_all(directory_);
    const std::vector<Step> old_steps = list_steps(make_attempt(1), "old");
    bool is_marker_created = false;
    OpenFailureHook file_system(directory_ / marker_name, [&] {
      for (auto step = old_steps.begin(); !fs::exists(directory_ / marker_name); ++step) (*step)();
      is_marker_created = true;
    });
    const io::ScopedFileSystem scope(file_system);
    run_steps(list_steps(make_attempt(2), "new"));
    EXPECT_TRUE(is_marker_created);
    expect_export(2, "new");
  }
}

// Calls a function once, before the rename with the given index.
class RenameHook : public io::FileSystem {
 public:
  RenameHook(std::size_t rename_index, std::function<void()> action)
      : remaining_count_(rename_index), action_(std::move(action)) {}

  int rename(const Path& old_path, const Path& new_path) override {
    if (action_ && remaining_count_-- == 0) std::exchange(action_, nullptr)();
    return FileSystem::rename(old_path, new_path);
  }

  bool has_run() const { return !action_; }

 private:
  std::size_t remaining_count_;
  std::function<void()> action_;
  const io::ScopedFileSystem scope_{*this};
};

// The directory starts with the export "old" of attempt 1.
class ExportReplacementTest : public ExportDirectoryTest {
 protected:
  ExportReplacementTest() { reset_directory(); }

  void reset_directory() {
    fs::remove_all(directory_);
    run_steps(list_steps(make_attempt(1), "old"));
  }

  ExportDirectory make_replacement(std::uint64_t attempt, pb::ExportTask::Step step,
                                   const std::string& worker = "worker", const std::string& job_id = "replacement") {
    pb::ExportTask& task = tasks_.emplace_back();
    task.set_mode(pb::ExportTask::replace);
    task.set_step(step);
    std::set<std::uint64_t>& attempts = attempts_by_job_id_[job_id];
    attempts.insert(attempt);
    task.mutable_unsuccessful_attempts()->Assign(attempts.begin(), attempts.end());
    task.mutable_marker()->set_job_id(job_id);
    task.mutable_marker()->set_attempt(attempt);
    task.mutable_marker()->set_format_version(1);
    return {directory_, task, worker};
  }

  std::vector<Step> list_replacement_steps(std::uint64_t attempt, const std::string& contents = "new",
                                           const std::string& job_id = "replacement") {
    const ExportDirectory directory = make_replacement(attempt, pb::ExportTask::prepare, "worker", job_id);
    std::vector<Step> steps = list_steps(directory, contents);
    steps[1] = std::exchange(steps[2], [=] { directory.retire(); });
    return steps;
  }

  // Returns false if the ledger has to repeat the step.
  bool try_revoke(std::uint64_t attempt, const std::string& worker = "worker",
                  const std::string& job_id = "replacement") {
    try {
      make_replacement(attempt, pb::ExportTask::revoke, worker, job_id).revoke();
    } catch (const IoError&) {
      return false;
    }
    return true;
  }

  std::map<std::string, std::set<std::uint64_t>> attempts_by_job_id_;
};

TEST_F(ExportReplacementTest, RevocationRestoresTheOldExportAfterAnyStepOfTwoAttempts) {
  constexpr std::size_t kStepCount = 5;
  for (std::size_t first_count = 0; first_count <= kStepCount; ++first_count) {
    for (std::size_t second_count = 0; second_count <= kStepCount; ++second_count) {
      SCOPED_TRACE(fmt::format("first_count={} second_count={}", first_count, second_count));
      reset_directory();
      const std::vector<Step> first_steps = list_replacement_steps(2);
      const std::vector<Step> second_steps = list_replacement_steps(4);
      run_steps(std::span(first_steps).first(first_count));
      run_steps(std::span(second_steps).first(second_count));
      ASSERT_TRUE(try_revoke(5));
      if (second_count > 0) run_stale_steps(std::span(second_steps).subspan(second_count));
      expect_export(1, "old");
    }
  }
}

TEST_F(ExportReplacementTest, WorkersThatShareTheDirectoryRestoreItInAnyInterleaving) {
  for (std::size_t rename_index = 0;; ++rename_index) {
    SCOPED_TRACE(rename_index);
    reset_directory();
    run_steps(list_replacement_steps(2));
    const RenameHook hook(rename_index, [this] { EXPECT_TRUE(try_revoke(3, "other")); });
    ASSERT_TRUE(try_revoke(3) || try_revoke(3));
    expect_export(1, "old");
    if (!hook.has_run()) break;
  }
}

TEST_F(ExportReplacementTest, WorkersThatShareTheDirectoryRetireItInAnyInterleaving) {
  for (std::size_t rename_index = 0;; ++rename_index) {
    SCOPED_TRACE(rename_index);
    reset_directory();
    const ExportDirectory first = make_replacement(2, pb::ExportTask::prepare);
    const ExportDirectory second = make_replacement(2, pb::ExportTask::prepare, "other");
    first.claim();
    second.claim();
    const RenameHook hook(rename_index, [&] { second.retire(); });
    first.retire();
    if (!hook.has_run()) break;
    EXPECT_FALSE(fs::exists(directory_ / file_name_));
    ASSERT_TRUE(try_revoke(3));
    expect_export(1, "old");
  }
}

TEST_F(ExportReplacementTest, RevocationThatIsRepeatedWhileItRunsRestoresTheOldExport) {
  for (std::size_t rename_index = 0;; ++rename_index) {
    SCOPED_TRACE(rename_index);
    reset_directory();
    run_steps(list_replacement_steps(2));
    const RenameHook hook(rename_index, [&] { EXPECT_FALSE(try_revoke(3)); });
    EXPECT_TRUE(try_revoke(3));
    expect_export(1, "old");
    if (!hook.has_run()) break;
  }
}

TEST_F(ExportReplacementTest, ForeignFileDoesNotKeepTheMarkerOfAFailedJob) {
  fs::remove_all(directory_);
  run_steps(list_replacement_steps(2));
  io::write_file_atomically(directory_ / "notes.txt", "foreign");
  ASSERT_TRUE(try_revoke(3));
  EXPECT_THAT(read_directory(), ElementsAre(Key("_INCOMPLETE"), Pair("notes.txt", "foreign")));
}

TEST_F(ExportReplacementTest, LateRemovalOfABackupLeavesThatOfTheNextJob) {
  run_steps(list_replacement_steps(2));
  run_steps(list_replacement_steps(4, "newer", "next"));
  make_replacement(3, pb::ExportTask::discard).remove_backups();
  ASSERT_TRUE(try_revoke(5, "worker", "next"));
  expect_export(2, "new");
}

TEST_F(ExportReplacementTest, CleanupIsObsoleteOnlyAfterALaterJobHasSucceeded) {
  const ExportDirectory cleanup = make_replacement(3, pb::ExportTask::revoke, "worker", "earlier");
  for (const Step& step : list_replacement_steps(4)) {
    step();
    EXPECT_THROW(cleanup.revoke(), SupersededError);
    EXPECT_FALSE(cleanup.is_permanently_superseded());
  }
  ASSERT_TRUE(try_revoke(5));
  EXPECT_FALSE(cleanup.is_permanently_superseded());
  run_steps(list_replacement_steps(6));
  make_replacement(7, pb::ExportTask::discard).remove_backups();
  EXPECT_TRUE(cleanup.is_permanently_superseded());
}

TEST_F(ExportReplacementTest, BackupIsNeitherOverwrittenNorFoundAsAnExport) {
  const std::vector<Step> steps = list_replacement_steps(2);
  run_steps(std::span(steps).first(3));
  EXPECT_THROW(make_attempt(4, "other", "other").claim(), RefusedError);
  pb::ExportTask unexport;
  unexport.set_max_unix_ms(1);
  EXPECT_EQ(find_exports(root_, unexport).directories, PathList{});
  ASSERT_TRUE(try_revoke(3));
  EXPECT_EQ(find_exports(root_, unexport).directories, PathList{directory_});
}

TEST_F(ExportDirectoryTest, CancelledClaimLeavesNothing) {
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(make_attempt(1).claim(stop.get_token()), CancelledError);
  EXPECT_FALSE(fs::exists(directory_));
  run_steps(list_steps(make_attempt(2), "records"));
  EXPECT_THROW(make_attempt(3, "job.2").claim(stop.get_token()), CancelledError);
  expect_export(2, "records");
}

TEST_F(ExportReplacementTest, RemovalThatIsInterruptedAtAnyRenameLeavesUnlistedFiles) {
  const std::string foreign_name = storage::make_export_file_name(0, 0);
  for (std::size_t rename_index = 0;; ++rename_index) {
    SCOPED_TRACE(rename_index);
    reset_directory();
    io::write_file_atomically(directory_ / foreign_name, "foreign");
    const ExportDirectory removal = make_replacement(2, pb::ExportTask::remove);
    tasks_.back().add_inspected_export_ids(1);
    const RenameHook hook(rename_index, [] { throw IoError("interrupted"); });
    run_stale_steps(std::vector<Step>(2, [&] { removal.remove(); }));
    EXPECT_THAT(read_directory(), ElementsAre(Pair(foreign_name, "foreign")));
    if (!hook.has_run()) break;
  }
}

TEST_F(ExportReplacementTest, RemovalLeavesAConfirmedExportThatItsJobHasNotInspected) {
  make_replacement(2, pb::ExportTask::remove).remove();
  expect_export(1, "old");
}

TEST_F(ExportReplacementTest, RemovalWithoutAnInspectionKeepsAConfirmedExportThatIsOlderThanItsJob) {
  for (const std::uint64_t attempt : {std::uint64_t{2}, std::uint64_t{INT64_MAX}}) {
    make_replacement(attempt, pb::ExportTask::remove).remove();
    expect_export(1, "old");
  }
}

// This is the repeated `unexport` that the upgrade from release 0.4.1 asks for.
TEST_F(ExportReplacementTest, RemovalTakesAnExportWithoutAnIdentityOnlyAfterAnInspectionOfItsDirectory) {
  auto marker = parse_json<pb::ExportMarker>(read_directory().at("_SUCCESS"));
  marker.clear_identity();
  io::write_file_atomically(directory_ / "_SUCCESS", format_json(marker));
  const ExportDirectory removal = make_replacement(2, pb::ExportTask::remove);
  const pb::DatasetTaskResult inspection = removal.inspect();
  *tasks_.back().mutable_inspected_export_ids() = inspection.export_ids();
  removal.remove();
  expect_export(1, "old");
  *tasks_.back().mutable_inspected_copy_ids() = inspection.export_copy_ids();
  removal.remove();
  EXPECT_TRUE(read_directory().empty());
}

TEST_F(ExportReplacementTest, CleanupKeepsAnExportWhoseMarkerHasChangedSinceItsJob) {
  const ExportDirectory removal = make_replacement(2, pb::ExportTask::remove);
  tasks_.back().add_inspected_export_ids(1);
  tasks_.back().set_max_marker_ctime_ms(0);
  removal.remove();
  expect_export(1, "old");
  tasks_.back().set_max_marker_ctime_ms(find_marker_ctime_ms(directory_).value_or(0));
  removal.remove();
  EXPECT_TRUE(read_directory().empty());
}

class DeferredRemovalTest : public ExportReplacementTest {
 protected:
  // Interrupts a replacement whose backup has a link to _SUCCESS, and returns the path of that backup.
  fs::path interrupt_replacement(bool is_backup_published) {
    const ExportDirectory replacement = make_replacement(2, pb::ExportTask::prepare);
    replacement.claim();
    const RenameHook hook(is_backup_published ? 1 : 0, [] { throw IoError("interrupted"); });
    EXPECT_THROW(replacement.retire(), IoError);
    EXPECT_EQ(fs::hard_link_count(directory_ / "_SUCCESS"), 2);
    return (is_backup_published ? directory_ : replacement.get_staging_path()) / ".replaced-0000000000000002";
  }

  void run_removal(std::int64_t max_marker_ctime_ms) {
    const ExportDirectory removal = make_replacement(4, pb::ExportTask::remove);
    tasks_.back().add_inspected_export_ids(1);
    tasks_.back().set_max_marker_ctime_ms(max_marker_ctime_ms);
    removal.remove();
  }
};

TEST_F(DeferredRemovalTest, LinkOfAnInterruptedBackupDoesNotCountAsARestore) {
  for (const bool is_backup_published : {false, true}) {
    reset_directory();
    interrupt_replacement(is_backup_published);
    run_removal(/*max_marker_ctime_ms=*/0);
    EXPECT_TRUE(read_directory().empty()) << is_backup_published;
  }
}

TEST_F(DeferredRemovalTest, ChangeOfTheMarkerAfterAnInterruptedBackupCountsAsARestore) {
  for (const bool is_backup_published : {false, true}) {
    reset_directory();
    const fs::path backup_path = interrupt_replacement(is_backup_published);
    fs::last_write_time(backup_path, fs::last_write_time(backup_path) - std::chrono::seconds(1));
    run_removal(/*max_marker_ctime_ms=*/0);
    EXPECT_THAT(read_directory(), testing::IsSupersetOf({Key(std::string("_SUCCESS")), Key(file_name_)}));
  }
}

TEST_F(DeferredRemovalTest, BackupOfAnotherMarkerDoesNotHideARestore) {
  const fs::path backup_path = interrupt_replacement(/*is_backup_published=*/false);
  fs::rename(backup_path / "_SUCCESS", root_ / "link");
  fs::copy_file(root_ / "link", backup_path / "_SUCCESS");
  run_removal(/*max_marker_ctime_ms=*/0);
  expect_export(1, "old");
}

// Reports birth times in the year 2242, as if the clock had been set back since.
class FutureBirthFileSystem : public io::FileSystem {
 public:
  int statx(const Path& path, unsigned mask, struct statx& status) override {
    const int result = FileSystem::statx(path, mask, status);
    status.stx_mask |= STATX_BTIME;
    status.stx_btime.tv_sec = std::int64_t{1} << 33;
    return result;
  }
};

TEST_F(DeferredRemovalTest, CtimeBeforeTheBirthOfTheMarkerCountsAsARestore) {
  FutureBirthFileSystem file_system;
  const io::ScopedFileSystem scope(file_system);
  reset_directory();
  run_removal(find_marker_ctime_ms(directory_).value_or(0));
  expect_export(1, "old");
}

TEST_F(DeferredRemovalTest, LimitInTheFutureProvesNothing) {
  run_removal(/*max_marker_ctime_ms=*/INT64_MAX);
  expect_export(1, "old");
}

TEST_F(ExportReplacementTest, MarkerOfAnUnsuccessfulAttemptDoesNotCountAsARestore) {
  const auto make_creation = [this] {
    ExportDirectory directory = make_replacement(4, pb::ExportTask::inspect);
    tasks_.back().set_mode(pb::ExportTask::create);
    (*tasks_.back().mutable_removed_exports())[1] = 0;
    return directory;
  };
  EXPECT_THROW(make_creation().inspect(), RefusedError);
  run_steps(list_replacement_steps(2));
  EXPECT_THAT(make_creation().inspect().export_ids(), ElementsAre(1));
}

TEST_F(ExportDirectoryTest, CompletedAttemptCannotBeClaimedAgain) {
  run_steps(list_steps(make_attempt(1), "records"));
  EXPECT_THROW(make_attempt(1).claim(), SupersededError);
  expect_export(1, "records");
}

TEST_F(ExportDirectoryTest, FilesWithoutMarkerAreNeverRemoved) {
  run_steps(list_steps(make_attempt(1), "records"));
  fs::remove(directory_ / "_SUCCESS");
  EXPECT_THROW(make_attempt(2).claim(), RefusedError);
  EXPECT_THAT(read_directory(), ElementsAre(Pair(file_name_, "records")));
}

TEST_F(ExportDirectoryTest, OnlyUnmodifiedFilesUnderTheJobsMarkerCountAsCompleted) {
  run_steps(list_steps(make_attempt(1), "records"));
  EXPECT_EQ(make_attempt(0).list_completed_files().export_files_size(), 1);
  EXPECT_EQ(make_attempt(0, "job.2").list_completed_files().export_files_size(), 0);
  fs::last_write_time(directory_ / file_name_, fs::last_write_time(directory_ / "_SUCCESS") + std::chrono::seconds(1));
  EXPECT_EQ(make_attempt(0).list_completed_files().export_files_size(), 0);
}

TEST_F(ExportDirectoryTest, DirectoryIsResolvedOnlyBelowUsableRoots) {
  const PathList roots = {root_ / "1", root_ / "2"};
  EXPECT_EQ(resolve_export_directories("x", roots, roots), (PathList{root_ / "1/x", root_ / "2/x"}));
  EXPECT_EQ(resolve_export_directories(root_ / "2/x", roots, roots), PathList{root_ / "2/x"});
  EXPECT_EQ(resolve_export_directories(root_ / "2/x", roots, {roots[0]}), PathList{});
  EXPECT_THROW(resolve_export_directories(root_ / "22", roots, roots), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::worker
