// The frames of a compressed file, its index, and the compressed pages of an exchange.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "fuzz_target.h"
#include "record/frames/frame_codec.h"
#include "record/frames/frame_decoder.h"
#include "record/frames/page_compression.h"
#include "storage/files/buffers.h"

namespace pipesort::fuzz {
namespace {

// Takes `bytes` for records, and then damages their frame, which random bytes would seldom resemble.
void test_frame(Bytes bytes, std::size_t record_size, record::FrameEncoding encoding, std::size_t damaged_offset,
                std::byte damage) {
  const std::size_t record_count = bytes.size() / record_size;
  if (record_count == 0) return;
  const Bytes records = bytes.first(record_count * record_size);
  record::FrameCodec& codec = record::FrameCodec::get_thread_instance();
  const Bytes encoded = codec.encode_frame(records, record_size, encoding);
  std::vector<std::byte> stored(encoded.begin(), encoded.end());
  check_property(std::ranges::equal(codec.decode_frame(stored, record_size, record_count), records),
                 "a frame decodes to its records");
  stored[damaged_offset % stored.size()] ^= damage;
  allow_refusal<CorruptionError>([&] {
    check_property(codec.decode_frame(stored, record_size, record_count).size() == records.size(),
                   "a frame has its stated size");
  });
}

// Reads the last frames, as a reader does that has the slice of the index for them.
void test_file(Bytes file, const record::FramedFileShape& shape) {
  shape.validate();
  if (shape.record_count == 0) return;
  const std::uint64_t record_count = std::min<std::uint64_t>(shape.record_count, shape.frame_record_count + 1);
  const std::uint64_t first_record = shape.record_count - record_count;
  const record::IndexSlice slice = record::locate_index_slice(shape, first_record, record_count);
  const record::FrameRange range =
      record::FrameIndex(shape, slice.first_frame_index, file.subspan(slice.offset, slice.size))
          .locate_records(first_record, record_count);
  check_property(range.offset + range.size <= shape.get_index_offset(), "frames lie before the index");
  std::vector<std::byte> records(record_count * shape.record_size);
  record::decode_frames(range, file.subspan(range.offset, range.size), shape.record_size, records);
  record::FrameIndex::parse_whole(shape, file.subspan(shape.get_index_offset()));
}

void test_page(Bytes bytes, const record::PageFormat& format) {
  Buffer page = storage::allocate_heap_buffer(4 * bytes.size() + 1);
  page.resize(bytes.size());
  std::ranges::copy(bytes, page.data());
  record::decompress_page(format, page);
  check_property(page.size() <= page.capacity() && (page.size() - format.trailer_size) % format.record_size == 0,
                 "a page decodes to whole records within its capacity");
}

}  // namespace

void test_input(std::string_view input) {
  FuzzedDataProvider provider(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  const auto record_size = provider.ConsumeIntegralInRange<std::size_t>(1, 200);
  const auto record_count = provider.ConsumeIntegral<std::uint16_t>();
  const auto frame_record_count = provider.ConsumeIntegral<std::uint32_t>();
  const auto encoding = provider.PickValueInArray(
      {record::FrameEncoding::kRows, record::FrameEncoding::kColumns, record::FrameEncoding::kPackedColumns});
  const auto damage = static_cast<std::byte>(provider.ConsumeIntegral<std::uint8_t>());
  const std::vector<std::byte> bytes = provider.ConsumeRemainingBytes<std::byte>();

  allow_refusal<CorruptionError>([&] { test_page(bytes, {record_size + 1, /*trailer_size=*/record_count % 64U}); });
  test_frame(bytes, record_size, encoding, /*damaged_offset=*/record_count, damage);
  allow_refusal<CorruptionError>(
      [&] { record::FrameCodec::get_thread_instance().decode_frame(bytes, record_size, 1 + record_count % 512); });
  allow_refusal<CorruptionError>([&] {
    test_file(bytes, {record_size, record_count, frame_record_count, bytes.size()});
  });
}

}  // namespace pipesort::fuzz
