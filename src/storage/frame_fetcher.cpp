#include "storage/frame_fetcher.h"

#include "record/frames/frame_decoder.h"
#include "storage/files/buffers.h"

namespace pipesort::storage {

void FrameFetcher::fetch_records(const DataFileInfo& file, std::uint64_t first_record, MutableBytes records,
                                 const FetchBytes& fetch_bytes) {
  const auto fetch_range = [&](std::uint64_t offset, std::size_t size) {
    auto bytes = std::make_shared<const Buffer>(allocate_heap_buffer(size));
    fetch_bytes(offset, bytes);
    return bytes;
  };
  MutexLock lock(mutex_);
  std::shared_ptr<const record::FrameIndex> index = indexes_[file.file_id];
  lock.unlock();
  if (!index) {
    const record::FramedFileShape shape = file.get_framed_shape();
    index = std::make_shared<record::FrameIndex>(record::FrameIndex::parse_whole(
        shape, fetch_range(shape.get_index_offset(), shape.get_index_size())->get_bytes()));
    lock.lock();
    indexes_[file.file_id] = index;
    lock.unlock();
  }
  const record::FrameRange range = index->locate_records(first_record, records.size() / file.record_size);
  record::decode_frames(range, fetch_range(range.offset, range.size)->get_bytes(), file.record_size, records);
}

}  // namespace pipesort::storage
