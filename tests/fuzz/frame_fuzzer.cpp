// The transport's frames. The input is parsed as a stream, and also as a list of frames that are first given valid
// checksums, which mutation would not find.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>

#include "fuzz_target.h"
#include "net/transport/frame_reader.h"
#include "util/concurrency/memory_arena.h"
#include "util/numeric.h"

namespace pipesort::fuzz {
namespace {

constexpr net::FrameLimits kLimits{.max_header_size = 300, .max_payload_size = 3000};

// A header and a payload.
using Frame = std::pair<std::string, std::string>;

std::string serialize_frames(const std::vector<Frame>& frames) {
  std::string stream;
  for (const auto& [header, payload] : frames) {
    net::FramePrefix prefix{
        .header_size = static_cast<std::uint32_t>(header.size()),
        .payload_size = static_cast<std::uint32_t>(payload.size()),
        .payload_checksum = net::extend_checksum(net::kInitialChecksum, std::as_bytes(std::span(payload)))};
    prefix.inverted_header_size = ~prefix.header_size;
    prefix.header_checksum = net::compute_header_checksum(prefix, header);
    stream.append(reinterpret_cast<const char*>(&prefix), sizeof prefix).append(header).append(payload);
  }
  return stream;
}

std::vector<Buffer> allocate_buffers(std::size_t size, std::size_t max_buffer_size) {
  static const auto kArena = std::make_shared<MemoryArena>(16 * kMiB);
  std::vector<Buffer> buffers;
  for (; size != 0; size -= buffers.back().size()) buffers.push_back(kArena->allocate(std::min(size, max_buffer_size)));
  return buffers;
}

void feed_reader(net::FrameReader& reader, std::string_view& stream, std::size_t max_size) {
  net::IoVector vector(max_size);
  reader.prepare_read(vector);
  std::size_t size = 0;
  for (const iovec& piece : vector.get_pieces())
    size += stream.copy(static_cast<char*>(piece.iov_base), piece.iov_len, size);
  reader.commit_read(size);
  stream.remove_prefix(size);
}

// Returns the complete frames before the first error.
std::vector<Frame> parse_frames(std::string_view stream, std::size_t read_size, std::size_t buffer_size) {
  std::vector<Frame> frames;
  allow_refusal<CorruptionError>([&] {
    std::string header;
    for (net::FrameReader reader;;) {
      switch (reader.advance(kLimits)) {
        case net::FrameReader::Event::kNeedBytes:
          if (stream.empty()) return;
          feed_reader(reader, stream, read_size);
          break;
        case net::FrameReader::Event::kHeader:
          header = reader.take_header();
          if (reader.get_payload_size() == 0) frames.emplace_back(header, "");
          break;
        case net::FrameReader::Event::kNeedBuffers:
          reader.set_payload_buffers(allocate_buffers(reader.get_payload_size(), buffer_size));
          break;
        case net::FrameReader::Event::kPayload:
          frames.emplace_back(header, "");
          for (const Buffer& buffer : reader.take_payload()) {
            frames.back().second.append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
          }
      }
    }
  });
  return frames;
}

}  // namespace

void test_input(std::string_view input) {
  FuzzedDataProvider provider(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  const auto read_size = provider.ConsumeIntegralInRange<std::size_t>(1, 1000);
  const auto buffer_size = provider.ConsumeIntegralInRange<std::size_t>(10, 1000);
  const auto altered_offset = provider.ConsumeIntegral<std::uint16_t>();
  const auto flipped_bits = provider.ConsumeIntegralInRange<std::uint8_t>(1, UINT8_MAX);
  parse_frames(input, read_size, buffer_size);

  std::vector<Frame> frames;
  while (provider.remaining_bytes() > 0) {
    frames.push_back({provider.ConsumeRandomLengthString(kLimits.max_header_size),
                      provider.ConsumeRandomLengthString(kLimits.max_payload_size)});
  }
  if (frames.empty()) return;
  std::string stream = serialize_frames(frames);
  check_property(parse_frames(stream, read_size, buffer_size) == frames, "frames survive any segmentation");

  stream[altered_offset % stream.size()] ^= static_cast<char>(flipped_bits);
  const std::vector<Frame> parsed = parse_frames(stream, read_size, buffer_size);
  check_property(parsed.size() < frames.size() && std::equal(parsed.begin(), parsed.end(), frames.begin()),
                 "an altered stream yields only unaltered frames");
}

}  // namespace pipesort::fuzz
