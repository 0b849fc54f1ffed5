#include "client/upload_input.h"

#include <gmock/gmock.h>

#include <array>

#include "io/small_file.h"
#include "record/formats/input_reader.h"
#include "temporary_directory.h"
#include "util/error.h"

namespace pipesort::client {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class UploadInputTest : public testing::Test {
 protected:
  std::string create_file(const std::string& name, std::string_view contents) const {
    const std::filesystem::path path = directory.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    io::write_file_atomically(path, contents);
    return path;
  }

  // Returns the path of a pipe that holds `contents`.
  std::string create_stream(std::string_view contents) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    descriptors.emplace_back(ends[0]);
    descriptors.emplace_back(ends[1]);
    EXPECT_EQ(write(ends[1], contents.data(), contents.size()), std::ssize(contents));
    descriptors.pop_back();
    return fmt::format("/dev/fd/{}", ends[0]);
  }

  static std::string read_all(const std::vector<std::string>& paths, const record::InputLayout& layout,
                              std::uint64_t offset = 0) {
    const std::vector<record::InputSource> inputs = list_upload_inputs(paths, layout).inputs;
    record::InputReader reader(inputs, offset);
    std::string records;
    std::array<char, 4> block{};
    while (const std::size_t size = reader.read(std::as_writable_bytes(std::span(block)), {})) {
      records.append(block.data(), size);
    }
    return records;
  }

  const TemporaryDirectory directory;
  std::vector<FileDescriptor> descriptors;
};

TEST_F(UploadInputTest, ArgumentsKeepTheirOrderAndDirectoriesAreInNaturalOrder) {
  for (const char* name : {"d/part-10", "d/part-2", "d/part-3/x", "d/_SUCCESS", "d/.hidden/x"}) create_file(name, name);
  create_file("d/part-4", "");
  EXPECT_EQ(read_all({create_file("z", "z"), directory.get_path() / "d"}, {1}), "zd/part-2d/part-3/xd/part-10");
}

TEST_F(UploadInputTest, HeaderAndTrailerAreSkippedInEachFileAndStream) {
  const record::InputLayout layout{.record_size = 2, .header_bytes = 3, .trailer_bytes = 5};
  const std::vector<std::string> paths = {create_file("a", "HHHaabbccTTTTT"), create_stream("HHHddeeffgghhTTTTT"),
                                          create_stream("HHHTTTTT"), create_file("b", "HHHiiTTTTT")};
  EXPECT_EQ(read_all(paths, layout, /*offset=*/2), "bbccddeeffgghhii");
}

TEST_F(UploadInputTest, BadInputIsInvalid) {
  create_file("empty/_SUCCESS", "");
  for (const std::string& path :
       {create_file("partial", "abc"), create_stream("abc"), (directory.get_path() / "missing").string(),
        (directory.get_path() / "empty").string()}) {
    EXPECT_THAT([&] { read_all({path}, {2}); }, ThrowsMessage<InvalidInputError>(HasSubstr(path)));
  }
  EXPECT_THROW(read_all({create_stream("ab")}, {.record_size = 1, .trailer_bytes = 3}), InvalidInputError);
}

TEST_F(UploadInputTest, FileThatChangesItsSizeAfterListingFails) {
  const std::vector<record::InputSource> inputs = list_upload_inputs({create_file("a", "1234")}, {2}).inputs;
  create_file("a", "123456");
  std::array<std::byte, 4> block{};
  EXPECT_THROW(record::InputReader{inputs}.read(block, {}), IoError);
}

TEST_F(UploadInputTest, MissingLastTerminatorIsAddedAcrossBlocks) {
  const record::InputLayout layout{.record_size = 5, .trailer_bytes = 1, .format = pb::lines};
  const std::vector<std::string> paths = {create_file("a", "aaa\r\nbbbT"), create_stream("ccc\r\nddd\rT"),
                                          create_stream("eeee\nffffT"), create_file("b", "ggggT")};
  EXPECT_EQ(read_all(paths, layout), "aaa\r\nbbb\r\nccc\r\nddd\r\neeee\nffff\ngggg\n");
}

}  // namespace
}  // namespace pipesort::client
