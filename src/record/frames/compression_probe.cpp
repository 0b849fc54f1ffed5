#include "record/frames/compression_probe.h"

#include <algorithm>

#include "record/frames/frame_codec.h"
#include "util/numeric.h"

namespace pipesort::record {
namespace {

constexpr std::uint64_t kProbeCount = 32;
// A probe takes about as long as sorting 100 KB.
constexpr std::uint64_t kMinProbeIntervalBytes = 8 * kMiB;
// The codec needs several times as much heap, which a plain sort has not planned for.
constexpr std::size_t kMaxProbeBytes = 64 * kKiB;

}  // namespace

CompressionProbe::CompressionProbe(std::size_t record_size, std::uint64_t expected_bytes)
    : record_size_(record_size), interval_bytes_(std::max(kMinProbeIntervalBytes, expected_bytes / kProbeCount)) {}

void CompressionProbe::add_records(Bytes records) {
  stream_bytes_ += records.size();
  if (stream_bytes_ <= next_probe_offset_ || records.empty()) return;
  next_probe_offset_ = stream_bytes_ + interval_bytes_;
  const Bytes frame = records.last(std::min({records.size(), choose_frame_record_count(record_size_) * record_size_,
                                             record_size_ > kMaxProbeBytes ? kMaxProbeBytes : SIZE_MAX}));
  FrameCodec codec;
  plain_bytes_ += frame.size();
  stored_bytes_ += codec.encode_frame(frame, record_size_, codec.choose_encoding(frame, record_size_)).size();
}

double CompressionProbe::get_compressed_fraction() const {
  return plain_bytes_ == 0 ? 0 : static_cast<double>(stored_bytes_) / static_cast<double>(plain_bytes_);
}

}  // namespace pipesort::record
