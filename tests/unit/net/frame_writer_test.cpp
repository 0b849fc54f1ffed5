#include "net/transport/frame_writer.h"

#include <sys/socket.h>

#include "network_fixture.h"
#include "util/file_descriptor.h"

namespace pipesort::net {
namespace {

using FrameWriterTest = NetworkTest;

TEST_F(FrameWriterTest, UrgentFrameOvertakesOnlyPayloadsThatHaveNotStarted) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor input(descriptors[0]);
  const FileDescriptor output(descriptors[1]);
  ByteStream stream(output.get());
  FrameWriter writer;
  const auto write_bytes = [&](std::size_t max_size) {
    const std::size_t size = writer.write(stream, writer.start_write(max_size)).size;
    writer.finish_write();
    return size;
  };
  const auto payload = std::make_shared<const Buffer>(create_random_buffer(100, 1));
  writer.add(OutgoingFrame("started", {payload}));
  writer.add(OutgoingFrame("control"));
  writer.add(OutgoingFrame("queued", {payload}));

  std::size_t size = write_bytes(1);
  writer.add_urgent(OutgoingFrame("urgent"));
  size += write_bytes(kMiB);
  EXPECT_TRUE(writer.is_empty());
  EXPECT_EQ(payload.use_count(), 1);

  std::string bytes(size, '\0');
  ASSERT_EQ(recv(input.get(), bytes.data(), size, MSG_WAITALL), size);
  const std::array offsets = {bytes.find("started"), bytes.find("control"), bytes.find("urgent"), bytes.find("queued"),
                              size};
  EXPECT_TRUE(std::ranges::is_sorted(offsets)) << testing::PrintToString(offsets);
}

}  // namespace
}  // namespace pipesort::net
