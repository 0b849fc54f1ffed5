#include "sort/file/file_sort.h"

#include <gmock/gmock.h>

#include <fstream>

#include "record/generator.h"
#include "sort/file/file_targets.h"
#include "sort/sort_test_support.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::sort {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

void write_file(const fs::path& path, const ByteVector& bytes) {
  std::ofstream(path).write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
}

ByteVector read_file(const fs::path& path) {
  ByteVector bytes(fs::file_size(path));
  std::ifstream(path).read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  return bytes;
}

class FileSortTest : public testing::Test {
 protected:
  std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(directory_.get_path())) names.push_back(entry.path().filename());
    return names;
  }

  const TemporaryDirectory directory_;
  const fs::path input_path_ = directory_.get_path() / "input";
  FileSortOptions options_{
      .input_paths = {input_path_}, .output_path = directory_.get_path() / "output", .memory_bytes = 26 * kMiB};
};

TEST_F(FileSortTest, MatchesStableSortAndReplacesTheOutput) {
  std::uint32_t run_count = 0;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Random random(seed);
    const record::SortKeyFormat format = draw_format(random, seed % 2 == 0 ? 200 : 9000);
    options_.record_size = format.get_record_size();
    options_.key = format.get_fields();
    options_.thread_count = 1 + seed % 4;
    const ByteVector records =
        draw_records(random, options_.record_size, seed * kMiB / (options_.record_size + 10), 20, 256);
    write_file(input_path_, records);
    FileSortProgress progress;
    options_.report_progress = [&](const FileSortProgress& report) { progress = report; };

    const FileSortResult result = sort_file(options_);
    ASSERT_TRUE(read_file(options_.output_path) == sort_stably(records, format)) << "seed=" << seed;
    EXPECT_EQ(progress.read_record_count, records.size() / options_.record_size);
    EXPECT_EQ(progress.written_record_count, result.tally.record_count);
    EXPECT_THAT(list_names(), UnorderedElementsAre("input", "output"));
    run_count += result.run_count;
  }
  EXPECT_GT(run_count, 0);
}

TEST_F(FileSortTest, ReadsAgainInsteadOfSpilling) {
  options_.memory_bytes = 44 * kMiB;
  options_.thread_count = 2;
  const record::SortKeyFormat format(options_.record_size, options_.key);
  for (const char* distribution : {"uniform", "heavy-keys", "sorted"}) {
    SCOPED_TRACE(distribution);
    const ByteVector records = record::generate_records({distribution, 100, 350'000, 1});
    write_file(input_path_, records);
    const FileSortResult result = sort_file(options_);
    ASSERT_TRUE(read_file(options_.output_path) == sort_stably(records, format));
    // Spilling alone would write and read more than 40% of the input.
    EXPECT_GT(result.reread_bytes, 0);
    EXPECT_LT(result.reread_bytes + 2 * result.spilled_bytes, records.size() * 8 / 10);
  }
}

TEST_F(FileSortTest, FailsIfTheInputChangesBeforeItsSecondRead) {
  options_.memory_bytes = 44 * kMiB;
  write_file(input_path_, record::generate_records({.record_count = 350'000}));
  bool is_changed = false;
  options_.report_progress = [&](const FileSortProgress& progress) {
    if (progress.written_record_count == 0 || std::exchange(is_changed, true)) return;
    const ByteVector records = record::generate_records({.record_count = 350'000, .seed = 2});
    std::fstream(input_path_).write(reinterpret_cast<const char*>(records.data()), std::ssize(records));
  };
  EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<IoError>(HasSubstr("changed")));
  EXPECT_THAT(list_names(), UnorderedElementsAre("input"));
}

TEST_F(FileSortTest, InterruptKeepsTheOldOutputAndLeavesNothingElse) {
  write_file(input_path_, record::generate_records({.record_count = 100'000}));
  const ByteVector old_output = {std::byte{1}};
  write_file(options_.output_path, old_output);
  for (const auto counter : {&FileSortProgress::read_record_count, &FileSortProgress::written_record_count}) {
    std::stop_source stop;
    options_.report_progress = [&](const FileSortProgress& progress) {
      if (progress.*counter > 70'000) stop.request_stop();
    };
    EXPECT_THROW(sort_file(options_, stop.get_token()), CancelledError);
    EXPECT_THAT(list_names(), UnorderedElementsAre("input", "output"));
    EXPECT_EQ(read_file(options_.output_path), old_output);
  }
}

TEST_F(FileSortTest, FailsIfTheInputChanges) {
  write_file(input_path_, record::generate_records({.record_count = 20'000}));
  for (const std::uintmax_t new_size : {3'000'000, 1'000'000}) {
    options_.report_progress = [&](const FileSortProgress&) { fs::resize_file(input_path_, new_size); };
    EXPECT_THROW(sort_file(options_), IoError) << "new_size=" << new_size;
    EXPECT_THAT(list_names(), UnorderedElementsAre("input"));
  }
}

TEST_F(FileSortTest, FailsIfTheInputIsRewrittenWithItsModificationTimePreserved) {
  write_file(input_path_, record::generate_records({.record_count = 20'000}));
  const fs::file_time_type modification_time = fs::last_write_time(input_path_);
  options_.report_progress = [&](const FileSortProgress&) {
    // Timestamps may advance only once per timer tick.
    do {
      std::fstream(input_path_) << "rewritten";
    } while (fs::last_write_time(input_path_) == modification_time);
    fs::last_write_time(input_path_, modification_time);
  };
  EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<IoError>(HasSubstr("changed")));
}

TEST_F(FileSortTest, RunsDoNotCountTheSpaceOfTheOutput) {
  const io::DiskSet disks({{.directory = directory_.get_path()}, {.directory = directory_.get_path()}});
  const std::uint64_t available_bytes = disks.get_disk(0).get_available_bytes();
  validate_free_space(disks.get_disk(0), available_bytes / 4, disks, available_bytes / 4);
  EXPECT_THAT([&] { validate_free_space(disks.get_disk(0), available_bytes / 4 * 3, disks, available_bytes / 4 * 3); },
              ThrowsMessage<RefusedError>(HasSubstr("for runs")));
}

TEST_F(FileSortTest, RefusesToOverwriteItsInputUnderAnyName) {
  write_file(input_path_, record::generate_records({.record_count = 10}));
  fs::create_symlink(input_path_, directory_.get_path() / "symlink");
  fs::create_hard_link(input_path_, directory_.get_path() / "hard-link");
  for (const char* name : {"input", "./input", "symlink", "hard-link"}) {
    options_.output_path = directory_.get_path() / name;
    EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<InvalidInputError>(HasSubstr("is the input")));
  }
}

TEST_F(FileSortTest, RejectsBadInput) {
  EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<InvalidInputError>(HasSubstr("cannot read input")));
  write_file(input_path_, ByteVector(101));
  EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<InvalidInputError>(HasSubstr("file_size=101")));
  options_.temp_directories = {directory_.get_path() / "missing"};
  EXPECT_THAT([&] { sort_file(options_); }, ThrowsMessage<InvalidInputError>(HasSubstr("temp directory")));
  EXPECT_THAT(list_names(), UnorderedElementsAre("input"));
}

TEST_F(FileSortTest, RefusalNamesAMemoryLimitThatSuffices) {
  options_.memory_bytes = kMiB;
  for (const std::size_t record_size :
       {std::size_t{1}, std::size_t{100}, std::size_t{65'536}, record::kMaxRecordSize}) {
    FileSortOptions options = options_;
    options.record_size = record_size;
    options.key = {{.offset = 0, .length = 1}};
    write_file(input_path_, ByteVector(record_size));
    try {
      sort_file(options);
      FAIL() << "record_size=" << record_size;
    } catch (const RefusedError& error) {
      const std::string message = error.what();
      options.memory_bytes = std::stoull(message.substr(message.find("at least ") + 9));
    }
    EXPECT_EQ(sort_file(options).tally.record_count, 1);
  }
}

}  // namespace
}  // namespace pipesort::sort
