#include "storage/partition/framed_partition_reader.h"

#include <algorithm>
#include <utility>

#include "storage/compression_threads.h"
#include "util/copy_bytes.h"

namespace pipesort::storage {
namespace {

// The caller may hold one while the next is filled.
constexpr std::size_t kOutputBufferCount = 2;
constexpr std::size_t kMemoryBytesPerOutputByte = 8;
// One thread's records stay in its cache, whereas several threads have to be worth waking.
constexpr std::size_t kMaxOutputBytes = 512 * kKiB;
constexpr std::size_t kMaxParallelOutputBytes = 8 * kMiB;
constexpr std::size_t kMinParallelFrameCount = 8;

}  // namespace

FramedPartitionReader::FramedPartitionReader(const StorageContext& context, PartitionReader::Options options,
                                             const pb::Partition& partition, const std::vector<Extent>& extents,
                                             const WorkerAddresses& addresses, const std::stop_token& stop,
                                             std::uint64_t window_bytes)
    : window_record_count_(divide_rounding_up(window_bytes, options.record_size)),
      record_size_(options.record_size),
      cache_(options.frame_indexes),
      threads_(options.decoding_threads),
      unread_extents_(extents.begin(), extents.end()),
      decoder_(options.record_size) {
  ExtentReader::Plan plan;
  std::uint64_t record_bytes = 0;
  std::size_t max_frame_size = 0;
  for (const Extent& extent : extents) {
    const pb::DataFile& file = partition.files(static_cast<int>(extent.file_index));
    const record::FramedFileShape& shape = shapes_[extent.file_index] =
        make_file_info(options.dataset_id, file.id(), options.record_size, file).get_framed_shape();
    file_ids_[extent.file_index] = file.id();
    const std::size_t frame_size = shape.frame_record_count * shape.record_size;
    max_frame_size = std::max(max_frame_size, frame_size);
    record_bytes += extent.record_count * shape.record_size;
    plan.further_bytes += extent.record_count * shape.record_size + 2 * frame_size +
                          record::locate_index_slice(shape, extent.first_record, extent.record_count).size;
  }
  const std::size_t max_output_bytes = threads_ != nullptr ? kMaxParallelOutputBytes : kMaxOutputBytes;
  const std::size_t output_bytes =
      std::min(record_bytes,
               std::max(max_frame_size, std::min(options.memory_bytes / kMemoryBytesPerOutputByte, max_output_bytes)));
  output_pool_ = std::make_shared<BufferPool>(context.arena, output_bytes, kOutputBufferCount, stop);
  // Small pieces would cost each frame several requests.
  options.memory_bytes =
      std::max(options.memory_bytes / 2, subtract_saturating(options.memory_bytes, kOutputBufferCount * output_bytes));
  plan.extents = choose_window();
  if (plan.extents.empty()) plan.extents = start_window();
  reader_.emplace(context, options, partition, plan, addresses, stop);
}

std::vector<StoredExtent> FramedPartitionReader::choose_window() {
  window_.clear();
  // The extents of one file are consecutive in it.
  std::map<std::uint32_t, Extent> file_ranges;
  for (std::uint64_t remaining_count = window_record_count_; remaining_count > 0 && !unread_extents_.empty();) {
    Extent& extent = unread_extents_.front();
    const std::uint64_t count = std::min(extent.record_count, remaining_count);
    window_.push_back({extent.file_index, extent.first_record, count});
    file_ranges.try_emplace(extent.file_index, Extent{extent.file_index, extent.first_record})
        .first->second.record_count += count;
    remaining_count -= count;
    extent.first_record += count;
    extent.record_count -= count;
    if (extent.record_count == 0) unread_extents_.pop_front();
  }
  indexes_.clear();
  std::vector<StoredExtent> stored_extents;
  for (const auto& [file_index, range] : file_ranges) {
    const record::IndexSlice slice =
        record::locate_index_slice(shapes_.at(file_index), range.first_record, range.record_count);
    if (auto index = cache_ != nullptr ? cache_->find_index(file_ids_.at(file_index), slice) : nullptr) {
      indexes_[file_index] = std::move(index);
      continue;
    }
    index_slices_[file_index] = slice;
    stored_extents.push_back({file_index, slice.offset, slice.size});
  }
  return stored_extents;
}

void FramedPartitionReader::read_index_slices(const std::stop_token& stop) {
  for (const auto& [file_index, slice] : std::exchange(index_slices_, {})) {
    std::vector<std::byte> entries;
    while (entries.size() < slice.size) {
      fill_input(stop);
      entries.insert(entries.end(), input_.begin(), input_.end());
      input_ = {};
    }
    indexes_[file_index] =
        std::make_shared<record::FrameIndex>(shapes_.at(file_index), slice.first_frame_index, entries);
    if (cache_ != nullptr) cache_->add_index(file_ids_.at(file_index), slice, indexes_[file_index]);
  }
}

std::vector<StoredExtent> FramedPartitionReader::start_window() {
  const auto indexes = std::move(indexes_);
  // The reader gets the slices of the next window first, and so has its frames to request before these end.
  const std::vector<Extent> window = std::move(window_);
  std::vector<StoredExtent> stored_extents = choose_window();
  preceding_bytes_ = std::exchange(following_bytes_, 0);
  for (const Extent& extent : window) {
    const record::FrameRange range =
        indexes.at(extent.file_index)->locate_records(extent.first_record, extent.record_count);
    decoder_.add_frames(range.frames);
    stored_extents.push_back({extent.file_index, range.offset, range.size});
    following_bytes_ += range.size;
  }
  return stored_extents;
}

void FramedPartitionReader::fill_input(const std::stop_token& stop) {
  if (!input_.empty()) return;
  input_buffer_ = {};
  input_buffer_ = reader_->read_next(stop);
  input_ = input_buffer_.get_bytes();
}

std::size_t FramedPartitionReader::decode_input(MutableBytes output) {
  const std::vector<record::WholeFrame> frames = decoder_.take_whole_frames(input_, output);
  if (frames.empty()) return copy_bytes(decoder_.decode_next(input_), output.data()) - output.data();
  if (threads_ != nullptr && frames.size() >= kMinParallelFrameCount) {
    threads_->run_all(frames.size(), [&](std::size_t index) { frames[index].decode(record_size_); });
  } else {
    for (const record::WholeFrame& frame : frames) frame.decode(record_size_);
  }
  return frames.back().output.data() + frames.back().output.size() - output.data();
}

Buffer FramedPartitionReader::read_next(const std::stop_token& stop) {
  if (window_.empty() && decoder_.get_next_size() == 0) return {};
  Buffer output = output_pool_->acquire(stop);
  std::size_t size = 0;
  while (true) {
    if (!window_.empty() && preceding_bytes_ == 0) {
      read_index_slices(stop);
      reader_->add_extents(start_window());
      continue;
    }
    if (decoder_.get_next_size() == 0 || size + decoder_.get_next_size() > output.capacity()) break;
    fill_input(stop);
    const std::size_t input_size = input_.size();
    size += decode_input(output.get_bytes().subspan(size));
    preceding_bytes_ = subtract_saturating(preceding_bytes_, input_size - input_.size());
  }
  output.resize(size);
  return output;
}

}  // namespace pipesort::storage
