// Checksum files, and the layout of a partition in a manifest.
#include "fuzz_target.h"
#include "storage/files/block_checksums.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::fuzz {

void test_input(std::string_view input) {
  allow_refusal<CorruptionError>([&] {
    static const std::vector<std::byte> kBlock(storage::kChecksumBlockSize);
    const pb::ChecksumFile checksums = storage::parse_checksums(std::as_bytes(std::span(input)), /*file_id=*/0);
    if (checksums.size() == 0) return;
    const std::uint64_t offset = round_down(checksums.size() - 1, kBlock.size());
    storage::verify_blocks(checksums, offset, Bytes(kBlock).first(checksums.size() - offset));
  });

  pb::Partition partition;
  if (!partition.ParseFromArray(input.data(), static_cast<int>(input.size()))) return;
  allow_refusal<CorruptionError>([&] {
    std::vector<std::uint64_t> record_counts(partition.files_size());
    for (const storage::Extent& extent : storage::list_extents(partition)) {
      check_property(extent.first_record == record_counts.at(extent.file_index), "extents are consecutive");
      record_counts[extent.file_index] += extent.record_count;
    }
    check_property(std::ranges::equal(record_counts, partition.files(), {}, {}, &pb::DataFile::record_count),
                   "extents cover the files");
  });
}

}  // namespace pipesort::fuzz
