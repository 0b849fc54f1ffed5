#include "storage/file_compressor.h"

#include <zlib.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "record/frames/frame_index.h"
#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/copy_bytes.h"
#include "util/error.h"

namespace pipesort::storage {
namespace {

std::uint32_t append_crc(std::uint32_t crc, std::uint32_t next_crc, std::size_t next_size) {
  return crc32_combine(crc, next_crc, static_cast<z_off_t>(next_size));
}

// Extends `crc` by the checksum blocks of `bytes`, and returns their CRCs. Computes those that `known_crcs` lacks.
std::vector<std::optional<std::uint32_t>> append_block_crcs(std::uint32_t& crc, Bytes bytes,
                                                            KnownCrcs known_crcs = {}) {
  std::vector<std::optional<std::uint32_t>> block_crcs;
  for (std::size_t index = 0; !bytes.empty(); ++index) {
    const Bytes block = bytes.first(std::min(bytes.size(), kChecksumBlockSize));
    const std::optional<std::uint32_t> known_crc = index < known_crcs.size() ? known_crcs[index] : std::nullopt;
    const std::uint32_t block_crc = known_crc ? *known_crc : compute_crc32(block);
    crc = append_crc(crc, block_crc, block.size());
    block_crcs.emplace_back(block_crc);
    bytes = bytes.subspan(block.size());
  }
  return block_crcs;
}

}  // namespace

FileCompressor::FileCompressor(const Options& options)
    : options_(options), frame_record_count_(record::choose_frame_record_count(options.record_size)) {}

Buffer FileCompressor::compress(Buffer buffer, KnownCrcs block_crcs) {
  const std::size_t frame_size = frame_record_count_ * options_.record_size;
  MutableBytes records = buffer.get_bytes();
  append_block_crcs(produced_crc_, records, block_crcs);
  record_count_ += records.size() / options_.record_size;
  if (!pending_records_.empty()) {
    const Bytes completion = records.first(std::min(records.size(), frame_size - pending_records_.size()));
    pending_records_.insert(pending_records_.end(), completion.begin(), completion.end());
    records = records.subspan(completion.size());
    if (pending_records_.size() == frame_size) encode_pending_records();
  }
  const Bytes remainder = records.last(records.size() % frame_size);
  pending_records_.insert(pending_records_.end(), remainder.begin(), remainder.end());
  const Bytes stored = encode_frames(records.first(records.size() - remainder.size()));

  // The result is the start of the tail and the new bytes, and their rest is the next tail.
  const std::size_t size = std::min(round_down(tail_.size() + stored.size(), options_.alignment),
                                    round_up(buffer.size(), options_.alignment));
  const std::size_t tail_size = std::min(size, tail_.size());
  const Bytes kept = stored.subspan(size - tail_size);

  tail_.insert(tail_.end(), kept.data(), kept.data() + kept.size());
  if (stored.data() != buffer.data() + tail_size)
    std::memmove(buffer.data() + tail_size, stored.data(), size - tail_size);
  const auto tail_end = tail_.begin() + static_cast<std::ptrdiff_t>(tail_size);
  std::copy(tail_.begin(), tail_end, buffer.data());
  tail_.erase(tail_.begin(), tail_end);
  buffer.resize(size);
  block_crcs_ = append_block_crcs(returned_crc_, buffer.get_bytes());
  return buffer;
}

Buffer FileCompressor::finish() {
  encode_pending_records();
  const std::vector<std::byte> index = record::serialize_frame_index(offsets_);
  stored_size_ = offsets_.back() + index.size();
  // The object may live on until all files of its producer are synced.
  std::vector<std::uint64_t>().swap(offsets_);
  Buffer buffer = allocate_heap_buffer(tail_.size() + index.size());
  std::ranges::copy(index, std::copy(tail_.begin(), tail_.end(), buffer.data()));
  tail_.clear();
  block_crcs_ = append_block_crcs(returned_crc_, buffer.get_bytes());
  if (decoded_crc_ != produced_crc_ || returned_crc_ != compute_crc32(index, stored_crc_)) {
    throw CorruptionError("a compressed file with record_count={} has changed in memory after its records were checked",
                          record_count_);
  }
  return buffer;
}

pb::FrameLayout FileCompressor::get_frame_layout() const {
  pb::FrameLayout layout;
  layout.set_frame_record_count(frame_record_count_);
  layout.set_stored_size(stored_size_);
  return layout;
}

void FileCompressor::describe_file(pb::DataFile& file) const {
  file.set_record_count(record_count_);
  *file.mutable_frames() = get_frame_layout();
}

void FileCompressor::encode_pending_records() {
  const Bytes stored = encode_frames(pending_records_);
  tail_.insert(tail_.end(), stored.begin(), stored.end());
  pending_records_.clear();
}

FileCompressor::EncodedFrame FileCompressor::encode_in_place(MutableBytes records,
                                                             record::FrameEncoding encoding) const {
  record::FrameCodec& codec = record::FrameCodec::get_thread_instance();
  const Bytes stored = codec.encode_frame(records, options_.record_size, encoding);
  const std::uint32_t stored_crc = compute_crc32(stored);
  if (stored.size() == records.size()) return {stored.size(), stored_crc, stored_crc};
  // A CRC alone would miss a permutation of records that end with their own.
  const Bytes decoded = codec.decode_frame(stored, options_.record_size, records.size() / options_.record_size);
  if (std::memcmp(decoded.data(), records.data(), records.size()) != 0) {
    throw CorruptionError("a frame of size={} does not decode to its records", records.size());
  }
  copy_bytes(stored, records.data());
  return {stored.size(), stored_crc, compute_crc32(decoded)};
}

Bytes FileCompressor::encode_frames(MutableBytes records) {
  const std::size_t frame_size = frame_record_count_ * options_.record_size;
  const auto get_frame = [&](std::size_t index) {
    return records.subspan(index * frame_size, std::min(frame_size, records.size() - index * frame_size));
  };
  const auto run_all = [&](std::size_t count, const std::function<void(std::size_t)>& function) {
    if (options_.threads != nullptr) return options_.threads->run_all(count, function);
    for (std::size_t index = 0; index < count; ++index) function(index);
  };
  std::vector<EncodedFrame> frames(divide_rounding_up(records.size(), frame_size));
  // The frames before this one continue with the current encoding.
  // A choice takes as long as 20 packed frames, during which the other threads have nothing to do.
  constexpr std::size_t kInterval = 4 * record::kFramesPerEncodingChoice;
  const std::size_t first_choice_index = round_up(offsets_.size() - 1, kInterval) - (offsets_.size() - 1);
  std::vector encodings(1 + divide_rounding_up(subtract_saturating(frames.size(), first_choice_index), kInterval),
                        encoding_);
  run_all(encodings.size() - 1, [&](std::size_t index) {
    encodings[index + 1] = record::FrameCodec::get_thread_instance().choose_encoding(
        get_frame(first_choice_index + index * kInterval), options_.record_size);
  });
  encoding_ = encodings.back();
  run_all(frames.size(), [&](std::size_t index) {
    frames[index] = encode_in_place(get_frame(index), encodings[(index + kInterval - first_choice_index) / kInterval]);
  });

  std::byte* const start = records.data();
  std::byte* end = start;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const EncodedFrame& frame = frames[index];
    const Bytes source = get_frame(index);
    if (end != source.data()) std::memmove(end, source.data(), frame.stored_size);
    end += frame.stored_size;
    offsets_.push_back(offsets_.back() + frame.stored_size);
    stored_crc_ = append_crc(stored_crc_, frame.stored_crc, frame.stored_size);
    decoded_crc_ = append_crc(decoded_crc_, frame.records_crc, source.size());
  }
  return {start, end};
}

}  // namespace pipesort::storage
