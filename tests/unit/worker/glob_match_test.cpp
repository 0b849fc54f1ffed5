#include "worker/tasks/glob_match.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class MatchGlobTest : public testing::Test {
 protected:
  MatchGlobTest() {
    for (const char* name : {"root-1/a/part-10", "root-1/a/part-2", "root-1/a/_SUCCESS", "root-1/a/.hidden/part-1",
                             "root-1/b", "root-2/a/part-1", "root-20/a/part-1"}) {
      create_file(name);
    }
  }

  void create_file(const std::string& name) const {
    fs::create_directories((base_ / name).parent_path());
    std::ofstream(base_ / name) << "x";
  }

  // Returns paths relative to base_.
  std::vector<std::string> match(const std::string& pattern) const {
    std::vector<std::string> paths;
    pb::SkippedPaths skipped;
    io::DiskSet disks({{base_}});
    const storage::RootCalls calls(disks, roots_);
    for (const GlobMatch& entry : match_glob(pattern, calls, skipped, {})) {
      paths.push_back(std::filesystem::path(entry.path).lexically_relative(base_));
    }
    return paths;
  }

  void expect_rejected(const std::string& pattern, const std::string& text) const {
    EXPECT_THAT([&] { match(pattern); }, testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr(text)));
  }

  const TemporaryDirectory directory_;
  const fs::path base_ = fs::canonical(directory_.get_path());
  PathList roots_ = {base_ / "root-2", base_ / "root-1"};
};

TEST_F(MatchGlobTest, RelativePatternMatchesBelowEveryRootInNaturalOrder) {
  for (const char* pattern : {"a", "./a/", "a/*", "[a]/part-*", "*/*"}) {
    EXPECT_THAT(match(pattern), ElementsAre("root-1/a/part-2", "root-1/a/part-10", "root-2/a/part-1")) << pattern;
  }
  EXPECT_THAT(match("b/*"), IsEmpty());
}

TEST_F(MatchGlobTest, HiddenNamesMatchOnlyLiterally) {
  EXPECT_THAT(match("a/_*"), IsEmpty());
  EXPECT_THAT(match("a/.hidden"), ElementsAre("root-1/a/.hidden/part-1"));
}

TEST_F(MatchGlobTest, AbsolutePatternMatchesOnlyBelowRoots) {
  EXPECT_THAT(match(base_ / "root-*/a/part-1"), ElementsAre("root-2/a/part-1"));
  EXPECT_THAT(match(base_ / "root-20/a"), IsEmpty());
  fs::create_directory_symlink(base_ / "root-1", base_ / "alias");
  EXPECT_THAT(match(base_ / "alias/b*"), ElementsAre("root-1/b"));
}

TEST_F(MatchGlobTest, NestedRootsListEachPathOnce) {
  roots_.push_back(base_ / "root-2/a");
  EXPECT_THAT(match(base_ / "root-2/a/*"), ElementsAre("root-2/a/part-1"));
}

TEST_F(MatchGlobTest, SymbolicLinksMustStayBelowRoots) {
  fs::create_symlink(base_ / "root-2/a/part-1", base_ / "root-1/inside");
  fs::create_directory_symlink(base_ / "root-20", base_ / "root-1/outside");
  fs::create_symlink(base_ / "root-1/missing", base_ / "root-1/dangling");
  fs::create_directory_symlink(base_ / "root-2/a", base_ / "root-2/a/cycle");
  EXPECT_THAT(match("inside"), ElementsAre("root-1/inside"));
  expect_rejected("outside/a/*", "outside the import roots");
  expect_rejected("dangling", "missing");
  expect_rejected("a", "max_depth");
}

TEST_F(MatchGlobTest, RejectsSpecialFilesInvalidNamesAndMissingRoots) {
  ASSERT_EQ(::mkfifo((base_ / "root-1/fifo").c_str(), 0600), 0);
  expect_rejected("fifo", "not a regular file");
  create_file("root-1/latin-\xe9");
  expect_rejected("latin-*", "latin-\\xe9");
  fs::remove_all(base_ / "root-2");
  expect_rejected("b", "import root");
}

TEST_F(MatchGlobTest, WaitForMemoryDoesNotCountAgainstTheTimeoutOfTheRoot) {
  pb::SkippedPaths skipped;
  io::DiskSet disks({{base_}});
  const storage::RootCalls calls(disks, {base_ / "root-1"});
  int reservation_count = 0;
  const auto reserve_memory = [&](std::size_t) {
    ++reservation_count;
    for (int check_count = 0; check_count < 10'000; ++check_count)
      ASSERT_EQ(calls.get_queue(base_ / "root-1")->check_deadline(Seconds(60)), std::nullopt);
  };
  EXPECT_EQ(match_glob("a/part-*", calls, skipped, {}, reserve_memory).size(), 2);
  EXPECT_GT(reservation_count, 0);
}

}  // namespace
}  // namespace pipesort::worker
