#include "io/small_file.h"

#include <gtest/gtest.h>

#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::io {
namespace {

TEST(SmallFileTest, ReplacementHasTheNewContentsAndMode) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "file";
  const std::string contents(100'000, 'x');
  write_file_atomically(path, "old");
  write_file_atomically(path, contents, kPrivateFileMode);
  EXPECT_EQ(read_small_file(path), contents);
  EXPECT_EQ(std::filesystem::status(path).permissions(), static_cast<std::filesystem::perms>(kPrivateFileMode));
}

TEST(SmallFileTest, FailedWriteLeavesNoTemporaryFile) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "occupied");
  EXPECT_THROW(write_file_atomically(directory.get_path() / "occupied", "contents"), IoError);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

}  // namespace
}  // namespace pipesort::io
