#include "io/file_system.h"

#include <gmock/gmock.h>

#include "io/paths.h"
#include "io/small_file.h"
#include "temporary_directory.h"

namespace pipesort::io {
namespace {

namespace fs = std::filesystem;

class SymlinkRefusalTest : public testing::Test {
 protected:
  SymlinkRefusalTest() {
    fs::create_directories(target_ / "directory");
    fs::create_directory_symlink(target_, link_);
    write_file_atomically(target_ / "file", "contents");
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path root_ = fs::canonical(temporary_directory_.get_path());
  const fs::path target_ = root_ / "target";
  const fs::path link_ = root_ / "link";
  FileSystem& file_system_ = get_file_system();
};

TEST_F(SymlinkRefusalTest, NoCallFollowsALink) {
  const FileDescriptor file = file_system_.open(target_ / "file", O_RDONLY, 0);
  const auto get_errno = [](int result) { return result < 0 ? errno : 0; };
  const ScopedSymlinkRefusal refusal(/*is_enabled=*/true);
  EXPECT_EQ(get_errno(file_system_.open(link_ / "new", O_WRONLY | O_CREAT, kPrivateFileMode).get()), ELOOP);
  EXPECT_EQ(get_errno(file_system_.mkdir(link_ / "new", ACCESSPERMS)), ELOOP);
  EXPECT_EQ(get_errno(file_system_.rmdir(link_ / "directory/")), ELOOP);
  EXPECT_EQ(get_errno(file_system_.unlink(link_ / "file")), ELOOP);
  EXPECT_EQ(get_errno(file_system_.rename(link_ / "file", root_ / "new")), ELOOP);
  EXPECT_EQ(get_errno(file_system_.rename(target_ / "file", link_ / "new")), ELOOP);
  EXPECT_EQ(get_errno(file_system_.link(file.get(), link_ / "new")), ELOOP);
  EXPECT_EQ(get_errno(file_system_.chmod(link_, ACCESSPERMS)), ELOOP);
  EXPECT_THAT(list_names(target_), testing::UnorderedElementsAre("directory", "file"));
}

TEST_F(SymlinkRefusalTest, PathsWithoutLinksWorkAndTheRefusalEndsWithItsScope) {
  {
    const ScopedSymlinkRefusal refusal(/*is_enabled=*/true);
    make_directories_durably(target_ / "a/b/");
    write_file_atomically(target_ / "a/b/file", "new");
    EXPECT_EQ(file_system_.chmod(target_ / "a/b/file", kPublicFileMode), 0);
    EXPECT_EQ(read_small_file(target_ / "a/b/file"), "new");
    remove_tree(target_ / "a/");
  }
  remove_file(link_ / "file");
  EXPECT_THAT(list_names(target_), testing::ElementsAre("directory"));
}

}  // namespace
}  // namespace pipesort::io
