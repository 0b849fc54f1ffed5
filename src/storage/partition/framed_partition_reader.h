#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "record/frames/frame_decoder.h"
#include "storage/files/manifest_layout.h"
#include "storage/partition/extent_reader.h"
#include "storage/partition/frame_index_cache.h"
#include "util/concurrency/buffer_pool.h"

namespace pipesort::storage {

// The PartitionReader of compressed files. It divides the records into *windows*, and reads the slices of the frame
// indexes ahead of the frames, through the same ExtentReader. So neither its memory nor the time until the
// first record depends on the size of the files. Not thread-safe.
class FramedPartitionReader {
 public:
  // `extents` are the records to read, of which there is at least one. A window has about `window_bytes` of them.
  FramedPartitionReader(const StorageContext& context, PartitionReader::Options options, const pb::Partition& partition,
                        const std::vector<Extent>& extents, const WorkerAddresses& addresses,
                        const std::stop_token& stop, std::uint64_t window_bytes = 512 * kMiB);

  // It must not be called again after an exception.
  Buffer read_next(const std::stop_token& stop);
  // Takes the index slices of the next window from the reader, which must have no frames before them.
  void read_index_slices(const std::stop_token& stop);

 private:
  // Moves the first of unread_extents_ to window_, and returns where their index slices lie, unless cached.
  std::vector<StoredExtent> choose_window();
  // Passes the frames of window_ to the decoder, and returns what the reader has to deliver next.
  std::vector<StoredExtent> start_window();
  // Makes input_ nonempty.
  void fill_input(const std::stop_token& stop);
  // Consumes some of input_, and returns the size of the records that it has written to `output`, which may be zero.
  std::size_t decode_input(MutableBytes output);

  const std::uint64_t window_record_count_;
  const std::size_t record_size_;
  FrameIndexCache* const cache_;
  CompressionThreads* const threads_;
  // By file index, for the files that are read.
  std::map<std::uint32_t, std::uint64_t> file_ids_;
  std::map<std::uint32_t, record::FramedFileShape> shapes_;
  std::deque<Extent> unread_extents_;
  // The window whose frames have not been requested yet.
  std::vector<Extent> window_;
  // Each of its files is in one of these two.
  std::map<std::uint32_t, record::IndexSlice> index_slices_;
  std::map<std::uint32_t, std::shared_ptr<const record::FrameIndex>> indexes_;
  // The unread bytes of the frames before those slices in the reader, and after them.
  std::uint64_t preceding_bytes_ = 0;
  std::uint64_t following_bytes_ = 0;
  std::shared_ptr<BufferPool> output_pool_;
  std::optional<ExtentReader> reader_;
  Buffer input_buffer_;
  Bytes input_;
  record::FrameDecoder decoder_;
};

}  // namespace pipesort::storage
