#include "worker/tasks/export_directory.h"

#include <gmock/gmock.h>

#include "record/sort_key.h"
#include "temporary_directory.h"
#include "util/error.h"
#include "util/json.h"
#include "util/small_file.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

class ExportDirectoryTest : public testing::Test {
 protected:
  void write_export(const std::string& job_id, bool is_complete) const {
    prepare_export_directory(directory_, job_id);
    write_file_atomically(directory_ / file_name_, "records");
    pb::ExportMarker marker;
    marker.set_job_id(job_id);
    if (is_complete) complete_export_directories({directory_}, marker, /*min_file_count=*/1);
  }

  std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  const TemporaryDirectory temporary_directory_;
  const fs::path root_ = fs::canonical(temporary_directory_.get_path());
  const fs::path directory_ = root_ / "a/b";
  const std::string file_name_ = make_export_file_name(1, 2);
};

TEST_F(ExportDirectoryTest, FileNamesSortInRecordOrder) {
  EXPECT_LT(make_export_file_name(2, 9), make_export_file_name(2, 10));
  EXPECT_LT(make_export_file_name(9, record::kMaxRecordCount), make_export_file_name(10, 0));
}

TEST_F(ExportDirectoryTest, CompletedExportListsItsFilesAndIsReplacedOnlyByItsOwnJob) {
  write_export("first", /*is_complete=*/true);
  EXPECT_THAT(list_names(), testing::UnorderedElementsAre("_SUCCESS", file_name_));
  EXPECT_THAT(parse_json<pb::ExportMarker>(read_small_file(directory_ / "_SUCCESS")).file_names(),
              testing::ElementsAre(file_name_));
  EXPECT_THROW(prepare_export_directory(directory_, "second"), RefusedError);
  prepare_export_directory(directory_, "first");
  EXPECT_THAT(list_names(), testing::ElementsAre("_INCOMPLETE"));
}

TEST_F(ExportDirectoryTest, LeftoversOfInterruptedExportAreRemoved) {
  write_export("first", /*is_complete=*/false);
  write_file_atomically(directory_ / make_temporary_file_name(file_name_), "records");
  prepare_export_directory(directory_, "second");
  EXPECT_THAT(list_names(), testing::ElementsAre("_INCOMPLETE"));
}

TEST_F(ExportDirectoryTest, NoMarkerIsWrittenIfAFileHasDisappeared) {
  write_export("first", /*is_complete=*/false);
  EXPECT_THROW(complete_export_directories({directory_}, {}, /*min_file_count=*/2), IoError);
  EXPECT_THAT(list_names(), testing::UnorderedElementsAre("_INCOMPLETE", file_name_));
}

TEST_F(ExportDirectoryTest, FilesWithoutMarkerAreNeverRemoved) {
  write_export("first", /*is_complete=*/true);
  fs::remove(directory_ / "_SUCCESS");
  EXPECT_THROW(prepare_export_directory(directory_, "first"), RefusedError);
  EXPECT_THAT(list_names(), testing::ElementsAre(file_name_));
}

TEST_F(ExportDirectoryTest, DirectoryIsResolvedOnlyBelowRoots) {
  const PathList roots = {root_ / "1", root_ / "2"};
  EXPECT_EQ(resolve_export_directories("x", roots), (PathList{root_ / "1/x", root_ / "2/x"}));
  EXPECT_EQ(resolve_export_directories(root_ / "2/x", roots), PathList{root_ / "2/x"});
  EXPECT_THROW(resolve_export_directories(root_ / "22", roots), InvalidInputError);
}

}  // namespace
}  // namespace pipesort::worker
