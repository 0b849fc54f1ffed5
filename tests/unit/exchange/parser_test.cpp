// Seeded tests of the frame reader, the handshake and the exchange's header handling. tests/fuzz covers malformed
// input.
// --gtest_shuffle --gtest_repeat=N runs them with new seeds.
#include <sys/socket.h>

#include <cstring>

#include "exchange/exchange_receiver.h"
#include "net/network_fixture.h"
#include "net/transport/frame_reader.h"
#include "net/transport/handshake.h"
#include "util/file_descriptor.h"

namespace pipesort::exchange {
namespace {

constexpr net::FrameLimits kLimits{.max_header_size = 300, .max_payload_size = 200'000};

// A header and a payload.
using Frame = std::pair<std::string, std::string>;

class ParserTest : public net::NetworkTest {
 protected:
  std::string generate_bytes(std::size_t size) {
    std::string bytes(size, 0);
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }

  // Returns up to three buffers whose sizes add up to `size`.
  std::vector<Buffer> allocate_buffers(std::size_t size) {
    std::vector<Buffer> buffers;
    for (; size != 0; size -= buffers.back().size()) {
      buffers.push_back(arena->allocate(buffers.size() == 2 ? size : 1 + random() % size));
    }
    return buffers;
  }

  std::string serialize_frames(const std::vector<Frame>& frames) {
    std::string stream;
    for (const auto& [header, payload] : frames) {
      net::OutgoingFrame::Payload buffers;
      std::size_t offset = 0;
      for (Buffer& buffer : allocate_buffers(payload.size())) {
        offset += payload.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), offset);
        buffers.push_back(std::make_shared<const Buffer>(std::move(buffer)));
      }
      net::IoVector vector(SIZE_MAX);
      net::OutgoingFrame frame(header, buffers);
      frame.compute_checksums(net::PayloadCheck::kChecksum);
      frame.append_to(vector, 0);
      for (const iovec& piece : vector.get_pieces()) stream.append(static_cast<char*>(piece.iov_base), piece.iov_len);
    }
    return stream;
  }

  // Feeds `stream` in pieces of random sizes, and returns the complete frames before the first error.
  std::vector<Frame> parse_frames(std::string_view stream, bool should_discard_payloads = false) try {
    parsed_frames.clear();
    std::string header;
    for (net::FrameReader reader;;) {
      switch (reader.advance(kLimits)) {
        case net::FrameReader::Event::kNeedBytes:
          if (stream.empty()) return parsed_frames;
          feed_reader(reader, stream);
          break;
        case net::FrameReader::Event::kHeader:
          header = reader.take_header();
          if (reader.get_payload_size() == 0) parsed_frames.emplace_back(header, "");
          break;
        case net::FrameReader::Event::kNeedBuffers:
          reader.set_payload_buffers(allocate_buffers(should_discard_payloads ? 0 : reader.get_payload_size()));
          break;
        case net::FrameReader::Event::kPayload:
          parsed_frames.emplace_back(header, "");
          for (const Buffer& buffer : reader.take_payload())
            parsed_frames.back().second += net::convert_to_string(buffer);
      }
    }
  } catch (const CorruptionError&) {
    return parsed_frames;
  }

  void feed_reader(net::FrameReader& reader, std::string_view& stream) {
    net::IoVector vector(1 + random() % (1 << random() % 18));
    reader.prepare_read(vector);
    std::size_t size = 0;
    for (const iovec& piece : vector.get_pieces()) {
      size += stream.copy(static_cast<char*>(piece.iov_base), piece.iov_len, size);
    }
    reader.commit_read(size);
    stream.remove_prefix(size);
  }

  std::vector<Frame> generate_frames(std::size_t max_payload_size) {
    std::vector<Frame> frames(1 + random() % 6);
    for (Frame& frame : frames) {
      frame = {generate_bytes(random() % (kLimits.max_header_size + 1)),
               generate_bytes(random() % 2 * (random() % max_payload_size))};
    }
    return frames;
  }

  // Returns the error, or an empty string if the handshake waits for more input.
  std::string run_handshake(net::Role role, const std::string& input) {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    const FileDescriptor own_end(descriptors[0]), peer_end(descriptors[1]);
    EXPECT_EQ(write(peer_end.get(), input.data(), input.size()), input.size());
    net::ByteStream stream(own_end.get());
    try {
      EXPECT_FALSE(net::Handshake(stream, role, credentials, tls_context.get(), /*requires_tls=*/false, {}).advance());
      return "";
    } catch (const UnavailableError& error) {
      return error.what();
    }
  }

  static std::string serialize_greeting(const net::Greeting& greeting) {
    return {reinterpret_cast<const char*>(&greeting), sizeof(greeting)};
  }

  const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1;
  const testing::ScopedTrace seed_trace{__FILE__, __LINE__, "seed=" + std::to_string(seed)};
  std::mt19937_64 random{static_cast<std::uint64_t>(seed)};
  const net::TlsContext tls_context = net::create_tls_context(credentials);
  std::vector<Frame> parsed_frames;
};

TEST_F(ParserTest, FramesSurviveAnySegmentation) {
  for (int iteration = 0; iteration < 200; ++iteration) {
    std::vector<Frame> frames = generate_frames(iteration % 10 == 0 ? kLimits.max_payload_size : 500);
    const std::string stream = serialize_frames(frames);
    ASSERT_TRUE(parse_frames(stream) == frames);
    for (Frame& frame : frames) frame.second.clear();
    ASSERT_TRUE(parse_frames(stream, /*should_discard_payloads=*/true) == frames);
  }
}

TEST_F(ParserTest, FramesAboveTheLimitsAreRejected) {
  EXPECT_THAT(parse_frames(serialize_frames({{generate_bytes(kLimits.max_header_size + 1), ""}})), testing::IsEmpty());
  EXPECT_THAT(parse_frames(serialize_frames({{"", generate_bytes(kLimits.max_payload_size + 1)}})), testing::IsEmpty());
}

TEST_F(ParserTest, HandshakeNamesAnotherVersionOrProtocol) {
  EXPECT_EQ(run_handshake(net::Role::kClient, serialize_greeting({.protocol_version = 9})),
            "the peer has protocol_version=9, expected 6");
  EXPECT_EQ(run_handshake(net::Role::kServer, std::string(100, 'x')), "the peer is not a pipesort transport");
}

TEST_F(ParserTest, ArbitraryExchangeHeadersNeverOverdrawThePool) {
  const ExchangeOptions options{.members = {{}, {}, {}}, .page_size = 100, .receive_page_count = 6};
  for (int iteration = 0; iteration < 200; ++iteration) {
    ExchangeReceiver receiver(options,
                              std::make_shared<BufferPool>(arena, options.page_size, options.receive_page_count));
    std::vector<Buffer> held_pages;
    for (int step = 0; step < 200; ++step) {
      const std::uint32_t sender = random() % options.members.size();
      pb::ExchangeHeader header;
      header.set_announced_page_count(random() >> random() % 64);
      header.set_marker_number(random() % 3 * kAllSteps);
      header.set_marker_page_count(random() >> random() % 64);
      receiver.apply_header(sender, header);
      receiver.issue_grant();
      if (random() % 8 == 0) receiver.expire_grant(sender);
      if (random() % 8 == 0) held_pages.clear();
      try {
        const std::vector<std::uint32_t> page_sizes(1 + random() % 3, random() % 120);
        std::vector<Buffer> pages = receiver.try_start_frame(sender, page_sizes);
        if (!pages.empty()) receiver.finish_frame(sender, pages.size());
        for (Buffer& page : pages) {
          ASSERT_TRUE(page && page.size() <= options.page_size);
          held_pages.push_back(std::move(page));
        }
      } catch (const CorruptionError&) {
        receiver.forget_grant(sender);
      }
    }
  }
}

}  // namespace
}  // namespace pipesort::exchange
