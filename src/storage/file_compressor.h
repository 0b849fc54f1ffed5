#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "proto/dataset.pb.h"
#include "record/frames/frame_codec.h"
#include "storage/compression_threads.h"
#include "util/crc32.h"

namespace pipesort::storage {

// Turns the records of one file into its stored bytes, which depend only on the records and the version of zstd. It
// decodes each frame once, and checks that the returned bytes are the ones that it has decoded. Not thread-safe.
class FileCompressor {
 public:
  struct Options {
    std::size_t record_size = 0;
    // All results of compress() are multiples of it. The object keeps about as many bytes on the heap.
    std::size_t alignment = 1;
    // May be null. It must outlive the object.
    CompressionThreads* threads = nullptr;
  };

  explicit FileCompressor(const Options& options);

  // Replaces the whole records in `buffer` by the next stored bytes, which may be none. Its capacity must allow
  // rounding its size up to the alignment. `block_crcs`, unless empty, are those that the producer has computed for its
  // checksum blocks. Throws CorruptionError.
  Buffer compress(Buffer buffer, KnownCrcs block_crcs = {});

  // Returns the remaining bytes and the frame index, on the heap. Throws CorruptionError if bytes have changed in
  // memory.
  Buffer finish();

  // Of the checksum blocks of the latest result.
  KnownCrcs get_block_crcs() const { return block_crcs_; }

  // These require finish().
  pb::FrameLayout get_frame_layout() const;
  // Sets its record count and its frames.
  void describe_file(pb::DataFile& file) const;
  // Of all frames.
  std::uint32_t get_stored_crc() const { return stored_crc_; }

 private:
  struct EncodedFrame {
    std::size_t stored_size = 0;
    std::uint32_t stored_crc = 0;
    std::uint32_t records_crc = 0;
  };

  EncodedFrame encode_in_place(MutableBytes records, record::FrameEncoding encoding) const;
  // Replaces the records of frames, of which only the file's last may be short, by their stored bytes. Returns those.
  Bytes encode_frames(MutableBytes records);
  void encode_pending_records();

  const Options options_;
  const std::uint32_t frame_record_count_;
  record::FrameEncoding encoding_ = record::FrameEncoding::kRows;
  std::uint64_t record_count_ = 0;
  // Of each frame, and then the end of the last.
  std::vector<std::uint64_t> offsets_{0};
  std::uint64_t stored_size_ = 0;
  // Less than a frame.
  std::vector<std::byte> pending_records_;
  // Stored bytes that have not been returned. A deque takes only as much memory as they need now.
  std::deque<std::byte> tail_;
  std::vector<std::optional<std::uint32_t>> block_crcs_;
  // Of the records as they were produced and as they were decoded, and of the frames as they were decoded and returned.
  std::uint32_t produced_crc_ = 0;
  std::uint32_t decoded_crc_ = 0;
  std::uint32_t stored_crc_ = 0;
  std::uint32_t returned_crc_ = 0;
};

}  // namespace pipesort::storage
