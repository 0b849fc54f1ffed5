#include "storage/partition/partition_reader.h"

#include <algorithm>

#include "storage/files/manifest_layout.h"
#include "storage/partition/extent_reader.h"
#include "storage/partition/framed_partition_reader.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

// Returns the part of the partition's extents that `options` selects.
std::vector<Extent> select_extents(const pb::Partition& partition, const PartitionReader::Options& options) {
  std::vector<Extent> extents;
  std::uint64_t skip_count = options.first_record;
  std::uint64_t remaining_count = options.record_count;
  for (const Extent& extent : list_extents(partition)) {
    const std::uint64_t skipped_count = std::min(skip_count, extent.record_count);
    const std::uint64_t count = std::min(extent.record_count - skipped_count, remaining_count);
    if (count > 0) extents.push_back({extent.file_index, extent.first_record + skipped_count, count});
    skip_count -= skipped_count;
    remaining_count -= count;
  }
  return extents;
}

}  // namespace

pb::Partition make_single_file_partition(const pb::DataFile& file) {
  pb::Partition partition;
  *partition.add_files() = file;
  return partition;
}

PartitionReader::PartitionReader(const StorageContext& context, const Options& options, const pb::Partition& partition,
                                 const WorkerAddresses& addresses, const std::stop_token& stop) {
  if (partition.is_corrupt()) {
    throw Error(ErrorCode::kFailed, "a scrub has found corrupt records in the partition with file_id={}",
                format_id(partition.files(0).id()));
  }
  const std::vector<Extent> extents = select_extents(partition, options);
  if (!extents.empty() && std::ranges::any_of(partition.files(), &pb::DataFile::has_frames)) {
    framed_reader_ = std::make_unique<FramedPartitionReader>(context, options, partition, extents, addresses, stop);
    return;
  }
  ExtentReader::Plan plan{.element_size = options.record_size};
  for (const Extent& extent : extents) {
    plan.extents.push_back(
        {extent.file_index, extent.first_record * options.record_size, extent.record_count * options.record_size});
  }
  plain_reader_ = std::make_unique<ExtentReader>(context, options, partition, plan, addresses, stop);
}

PartitionReader::~PartitionReader() = default;

void PartitionReader::load_frame_indexes(const std::stop_token& stop) {
  if (framed_reader_) framed_reader_->read_index_slices(stop);
}

Buffer PartitionReader::read_next(const std::stop_token& stop) {
  return framed_reader_ ? framed_reader_->read_next(stop) : plain_reader_->read_next(stop);
}

}  // namespace pipesort::storage
