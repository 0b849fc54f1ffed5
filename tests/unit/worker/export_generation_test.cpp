#include "worker/tasks/export_generation.h"

#include <gmock/gmock.h>

#include <fstream>
#include <utility>

#include "io/paths.h"
#include "io/small_file.h"
#include "record/sort_key.h"
#include "storage/files/export_file_name.h"
#include "storage/files/export_generation_path.h"
#include "temporary_directory.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/export_listing.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// Runs an action before a chosen call that changes a directory, as if the calling task were paused there.
class InterleavingFileSystem : public io::FileSystem {
 public:
  void run_before_change(std::size_t change_index, std::function<void()> action) {
    remaining_change_count_ = change_index;
    action_ = std::move(action);
  }
  // Returns whether the action had not run.
  bool cancel_action() { return std::exchange(action_, nullptr) != nullptr; }

  int mkdir(const Path& path, mode_t mode) override { return count_change(), FileSystem::mkdir(path, mode); }
  int rmdir(const Path& path) override { return count_change(), FileSystem::rmdir(path); }
  int unlink(const Path& path) override { return count_change(), FileSystem::unlink(path); }
  int rename(const Path& old_path, const Path& new_path) override {
    return count_change(), FileSystem::rename(old_path, new_path);
  }
  int symlink(const Path& target, const Path& path) override {
    count_change();
    return symlink_errno != 0 ? (errno = symlink_errno, -1) : FileSystem::symlink(target, path);
  }
  ssize_t pwritev(int descriptor, std::span<const iovec> vectors, off_t offset) override {
    return is_sequential && offset != 0 ? (errno = ESPIPE, -1) : FileSystem::pwritev(descriptor, vectors, offset);
  }
  int fsync(int /*descriptor*/, io::SyncSite /*site*/) override { return 0; }

  int symlink_errno = 0;
  bool is_sequential = false;

 private:
  void count_change() {
    if (action_ && remaining_change_count_-- == 0) std::exchange(action_, nullptr)();
  }

  std::size_t remaining_change_count_ = 0;
  std::function<void()> action_;
  const io::ScopedFileSystem scope_{*this};
};

enum class Previous { kNone, kGeneration, kPlainExport };

// The export at `link_` has one file, which holds the ID of its generation.
class ExportGenerationTest : public testing::TestWithParam<Previous> {
 protected:
  static constexpr std::uint64_t kOldId = 1;

  GenerationDirectory get_generation(std::uint64_t id) const {
    return GenerationDirectory(storage::make_generation_path(link_, id));
  }

  static pb::ExportMarker make_marker(std::uint64_t id) {
    pb::ExportMarker marker;
    marker.set_format_version(1);
    marker.set_attempt(id);
    return marker;
  }

  void write_generation(std::uint64_t id) const {
    get_generation(id).create(/*stop=*/{});
    std::ofstream(storage::make_generation_path(link_, id) / make_staged_name(file_name_)) << id;
    get_generation(id).seal({file_name_});
  }

  void publish_generation(std::uint64_t id) const { get_generation(id).publish(make_marker(id), {kOldId}); }

  void reset_root(Previous previous) const {
    fs::remove_all(root_);
    fs::create_directory(root_);
    if (previous == Previous::kNone) return;
    write_generation(kOldId);
    publish_generation(kOldId);
    if (previous == Previous::kGeneration) return;
    const fs::path path = storage::make_generation_path(link_, kOldId);
    fs::remove(link_);
    fs::rename(path, link_);
    fs::remove(path.parent_path());
  }

  void commit_generation(std::uint64_t id) const {
    get_generation(kOldId).remove();
    get_generation(id).commit();
  }

  // The root must hold nothing else.
  void expect_export(std::uint64_t id) const {
    ASSERT_EQ(io::try_read_small_file(link_ / file_name_), std::to_string(id));
    EXPECT_EQ(find_current_marker(link_)->content.attempt(), id);
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(root_), {}), fs::is_symlink(link_) ? 5 : 3);
  }

  void expect_previous_state() const {
    if (GetParam() != Previous::kNone) return expect_export(kOldId);
    EXPECT_THAT(io::list_names(root_), IsEmpty());
  }

  // For each change of `task`: calls `prepare`, runs `other_tasks` before that change, and calls `check`. `task` may
  // fail.
  void interleave_tasks(const std::function<void()>& prepare, const std::function<void()>& task,
                        const std::function<void()>& other_tasks, const std::function<void()>& check) {
    for (std::size_t index = 0;; ++index) {
      SCOPED_TRACE(index);
      reset_root(GetParam());
      prepare();
      file_system_.run_before_change(index, other_tasks);
      try {
        task();
      } catch (const Error&) {
        ++error_count_;
      }
      if (file_system_.cancel_action()) {
        ASSERT_GT(index, 0);
        return;
      }
      check();
    }
  }

  InterleavingFileSystem file_system_;
  const TemporaryDirectory temporary_directory_;
  const fs::path root_ = fs::canonical(temporary_directory_.get_path()) / "root";
  const fs::path link_ = root_ / "night";
  const std::string file_name_ = storage::make_export_file_name(1, 2);
  std::size_t error_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Previous, ExportGenerationTest,
                         testing::Values(Previous::kNone, Previous::kGeneration, Previous::kPlainExport));

TEST(ExportFileNameTest, NamesSortInRecordOrder) {
  EXPECT_LT(storage::make_export_file_name(2, 9), storage::make_export_file_name(2, 10));
  EXPECT_LT(storage::make_export_file_name(9, record::kMaxRecordCount), storage::make_export_file_name(10, 0));
}

TEST_P(ExportGenerationTest, RollbackRestoresThePreviousStateAfterACrashAtAnyChange) {
  const auto crash = [] { throw CancelledError("the process has crashed"); };
  const auto replace_and_roll_back = [&] {
    write_generation(2);
    publish_generation(2);
    get_generation(2).roll_back();
  };
  interleave_tasks([] {}, replace_and_roll_back, crash,
                   [&] {
                     get_generation(2).roll_back();
                     expect_previous_state();
                   });
}

TEST_P(ExportGenerationTest, StaleTaskChangesNoLaterExport) {
  const auto export_again = [&] {
    get_generation(2).roll_back();
    write_generation(3);
    publish_generation(3);
    commit_generation(3);
  };
  const auto publish = [&] { publish_generation(2); };
  interleave_tasks([&] { write_generation(2); }, publish, export_again, [&] { expect_export(3); });
  const auto write_and_publish = [&] {
    write_generation(2);
    publish();
  };
  interleave_tasks(
      write_and_publish, [&] { get_generation(2).roll_back(); }, export_again, [&] { expect_export(3); });
}

TEST_P(ExportGenerationTest, StaleRemovalChangesNoLaterExport) {
  const auto export_generation = [&](std::uint64_t id) {
    get_generation(2).remove();
    write_generation(id);
    publish_generation(id);
    commit_generation(id);
  };
  interleave_tasks([&] { export_generation(2); }, [&] { get_generation(2).remove(); }, [&] { export_generation(3); },
                   [&] { expect_export(3); });
}

TEST_P(ExportGenerationTest, WorkersThatShareTheRootPublishInAnyInterleaving) {
  const auto create = [&] { get_generation(2).create(/*stop=*/{}); };
  interleave_tasks([] {}, create, create, [] {});
  const auto publish = [&] { publish_generation(2); };
  interleave_tasks([&] { write_generation(2); }, publish, publish,
                   [&] {
                     commit_generation(2);
                     expect_export(2);
                   });
  EXPECT_EQ(error_count_, 0);
}

TEST_P(ExportGenerationTest, WorkersThatShareTheRootRollBackInAnyInterleaving) {
  const auto write_and_publish = [&] {
    write_generation(2);
    publish_generation(2);
  };
  const auto roll_back = [&] { get_generation(2).roll_back(); };
  interleave_tasks(write_and_publish, roll_back, roll_back, [&] { expect_previous_state(); });
}

TEST_P(ExportGenerationTest, RollbackUndoesAPublicationThatOverlapsIt) {
  const auto publish = [&] {
    try {
      publish_generation(2);
    } catch (const IoError&) {
      // The rollback has fenced it.
    }
  };
  const auto roll_back = [&] { get_generation(2).roll_back(); };
  interleave_tasks([&] { write_generation(2); }, roll_back, publish,
                   [&] {
                     // The garbage collector repeats a cleanup that has failed.
                     if (std::exchange(error_count_, 0) > 0) roll_back();
                     expect_previous_state();
                   });
}

TEST_P(ExportGenerationTest, InterruptedRemovalKeepsTheFilesThatTheMarkerDoesNotList) {
  const std::string foreign_name = storage::make_export_file_name(9, 0);
  const auto export_with_foreign_file = [&] {
    write_generation(2);
    publish_generation(2);
    commit_generation(2);
    std::ofstream(link_ / foreign_name) << "foreign";
  };
  const auto remove = [&] { get_generation(2).remove(); };
  interleave_tasks(
      export_with_foreign_file, remove, [] { throw CancelledError("the process has crashed"); },
      [&] {
        remove();
        EXPECT_THAT(io::list_names(root_), ElementsAre("night"));
        EXPECT_THAT(list_export_entries(link_).foreign_names, ElementsAre(foreign_name));
        EXPECT_FALSE(fs::exists(link_ / file_name_));
      });
}

TEST_P(ExportGenerationTest, CancelledCreationLeavesNothing) {
  reset_root(GetParam());
  std::stop_source source;
  source.request_stop();
  EXPECT_THROW(get_generation(2).create(source.get_token()), CancelledError);
  expect_previous_state();
}

TEST_P(ExportGenerationTest, FileSystemThatCannotTakeAnExportIsRefusedWithTheCause) {
  reset_root(GetParam());
  const auto create = [&] { get_generation(2).create(/*stop=*/{}); };
  file_system_.symlink_errno = EPERM;
  EXPECT_THAT(create, ThrowsMessage<RefusedError>(HasSubstr("symbolic links: Operation not permitted")));
  file_system_.symlink_errno = ENOSPC;
  EXPECT_THROW(create(), io::NoSpaceError);
  file_system_.is_sequential = true;
  EXPECT_THAT(create, ThrowsMessage<RefusedError>(HasSubstr("out-of-order writes: Illegal seek")));
  get_generation(2).roll_back();
  expect_previous_state();
}

TEST_F(ExportGenerationTest, PlainExportThatTheJobHasNotFoundIsNotReplaced) {
  reset_root(Previous::kPlainExport);
  write_generation(2);
  EXPECT_THROW(get_generation(2).publish(make_marker(2), /*plain_export_ids=*/{}), RefusedError);
  get_generation(2).roll_back();
  expect_export(kOldId);
}

TEST_F(ExportGenerationTest, PathIsResolvedUpToTheLinkOfAnExport) {
  reset_root(Previous::kGeneration);
  fs::create_symlink("night/", root_ / "latest");
  fs::create_symlink(".", root_ / "here");
  fs::create_symlink("cycle", root_ / "cycle");
  for (const char* path : {"night", "night/", "./night/.", "latest", "here/latest/"})
    EXPECT_EQ(resolve_export_path(root_ / path), link_) << path;
  EXPECT_EQ(resolve_export_path(root_ / "here/a/b"), root_ / "a/b");
  EXPECT_THROW(resolve_export_path(root_ / "cycle"), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::worker
