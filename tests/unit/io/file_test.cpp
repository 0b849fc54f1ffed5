#include "io/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "io/disk/disk_marker.h"
#include "io/small_file.h"
#include "io_fixture.h"

namespace pipesort::io {
namespace {

using FileTest = IoTest;

std::size_t transfer_buffer(File& file, IoDirection direction, std::uint64_t offset, const Buffer& buffer) {
  return file.transfer(direction, offset, std::array{buffer.get_bytes()});
}

TEST_F(FileTest, TransfersMoreSpansThanOneSystemCallTakes) {
  constexpr std::size_t kSpanCount = 1500;
  const Buffer source = make_buffer(kSpanCount * kIoAlignment);
  std::vector<MutableBytes> reversed_spans;
  for (std::size_t index = kSpanCount; index-- > 0;) {
    reversed_spans.push_back(source.get_bytes().subspan(index * kIoAlignment, kIoAlignment));
    std::ranges::fill(reversed_spans.back(), static_cast<std::byte>(index));
  }
  const auto file = File::create(directory / "file");
  EXPECT_EQ(file->transfer(IoDirection::kWrite, 0, reversed_spans), source.size());
  const Buffer destination = make_buffer(source.size());
  EXPECT_EQ(transfer_buffer(*file, IoDirection::kRead, 0, destination), source.size());
  for (std::size_t index = 0; index < kSpanCount; ++index) {
    ASSERT_TRUE(
        std::ranges::equal(destination.get_bytes().subspan(index * kIoAlignment, kIoAlignment), reversed_spans[index]));
  }
}

TEST_F(FileTest, ReadIsShortAtTheEndOfAFileOver4GiB) {
  const auto file = File::create(directory / "file");
  const Buffer buffer = make_buffer(2 * kIoAlignment, std::byte{7});
  transfer_buffer(*file, IoDirection::kWrite, 5 * kGiB, buffer);
  file->truncate(5 * kGiB + 100);
  const auto reader = File::open_for_reading(directory / "file");
  EXPECT_EQ(reader->get_status().size, 5 * kGiB + 100);
  EXPECT_EQ(transfer_buffer(*reader, IoDirection::kRead, 5 * kGiB, buffer), 100);
  EXPECT_EQ(transfer_buffer(*reader, IoDirection::kRead, 6 * kGiB, buffer), 0);
  EXPECT_THROW(transfer_buffer(*reader, IoDirection::kWrite, 0, buffer), IoError);
}

TEST_F(FileTest, FallsBackToBufferedReadsWithoutDirectIo) {
  const Buffer buffer = make_buffer(kIoAlignment);
  const std::size_t size = transfer_buffer(*File::open_for_reading("/proc/self/comm"), IoDirection::kRead, 0, buffer);
  EXPECT_EQ(std::string_view(reinterpret_cast<const char*>(buffer.data()), size), read_small_file("/proc/self/comm"));
}

TEST_F(FileTest, RejectsMisalignedRequest) {
  EXPECT_THAT(
      [&] { transfer_buffer(*File::create(directory / "file"), IoDirection::kWrite, 512, make_buffer(kIoAlignment)); },
      testing::ThrowsMessage<IoError>(testing::HasSubstr("offset=512")));
}

TEST_F(FileTest, AnonymousFileHasNoNameUntilLinked) {
  const auto file = File::create_anonymous(directory);
  file->preallocate(0, kMiB);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  file->link(directory / "name");
  EXPECT_EQ(std::filesystem::file_size(directory / "name"), kMiB);
  EXPECT_THROW(File::create_anonymous(directory)->link(directory / "name"), IoError);
  EXPECT_THROW(File::create(directory / "name"), IoError);
}

TEST_F(FileTest, PunchedHoleReadsAsZerosAndKeepsTheSize) {
  const auto file = File::create_anonymous(directory);
  const Buffer buffer = make_buffer(2 * kIoAlignment, std::byte{7});
  transfer_buffer(*file, IoDirection::kWrite, 0, buffer);
  file->punch_hole(kIoAlignment, kIoAlignment);
  EXPECT_EQ(transfer_buffer(*file, IoDirection::kRead, 0, buffer), buffer.size());
  EXPECT_EQ(std::ranges::count(buffer.get_bytes(), std::byte{7}), kIoAlignment);
}

TEST_F(FileTest, FailedSyncIsNeverRetried) {
  // fsync fails on a descriptor opened with O_PATH, and succeeds once the number refers to an ordinary one.
  const int descriptor = ::open(directory.c_str(), O_PATH);
  File file(FileDescriptor{descriptor}, directory);
  EXPECT_THROW(file.sync(), IoError);
  ::dup2(FileDescriptor(::open(directory.c_str(), O_RDONLY)).get(), descriptor);
  ASSERT_EQ(::fsync(descriptor), 0);
  EXPECT_THROW(file.sync(), IoError);
}

TEST_F(FileTest, RejectsFifoWithoutBlocking) {
  ASSERT_EQ(::mkfifo((directory / "fifo").c_str(), 0600), 0);
  EXPECT_THROW(File::open_for_reading(directory / "fifo"), IoError);
}

TEST_F(FileTest, DiskMarkerDistinguishesMissingFromCorrupt) {
  EXPECT_EQ(read_disk_marker(directory), std::nullopt);
  const std::uint64_t disk_id = create_disk_marker(directory);
  EXPECT_EQ(read_disk_marker(directory), disk_id);
  write_file_atomically(directory / "pipesort-disk", "format_version=2\ndisk_id=0000000000000001\n");
  EXPECT_THROW(read_disk_marker(directory), CorruptionError);
}

}  // namespace
}  // namespace pipesort::io
