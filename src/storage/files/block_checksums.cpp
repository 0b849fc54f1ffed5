#include "storage/files/block_checksums.h"

#include <algorithm>

#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

}  // namespace

pb::ChecksumFile create_checksums(std::uint64_t file_id) {
  pb::ChecksumFile checksums;
  checksums.set_format_version(kFormatVersion);
  checksums.set_file_id(file_id);
  return checksums;
}

void extend_checksums(pb::ChecksumFile& checksums, Bytes bytes, KnownCrcs block_crcs) {
  if (checksums.size() % kChecksumBlockSize != 0) block_crcs = {};
  for (std::size_t index = 0; !bytes.empty(); ++index) {
    const std::size_t block_offset = checksums.size() % kChecksumBlockSize;
    if (block_offset == 0) checksums.add_block_crcs(0);
    const std::size_t size = std::min(bytes.size(), kChecksumBlockSize - block_offset);
    const int last_index = checksums.block_crcs_size() - 1;
    const std::optional<std::uint32_t> known_crc = index < block_crcs.size() ? block_crcs[index] : std::nullopt;
    checksums.set_block_crcs(
        last_index, known_crc ? *known_crc : compute_crc32(bytes.first(size), checksums.block_crcs(last_index)));
    checksums.set_size(checksums.size() + size);
    bytes = bytes.subspan(size);
  }
}

Buffer serialize_checksums(const pb::ChecksumFile& checksums) {
  Buffer serialized = allocate_heap_buffer(checksums.ByteSizeLong());
  checksums.SerializeToArray(serialized.data(), static_cast<int>(serialized.size()));
  return serialized;
}

pb::ChecksumFile parse_checksums(Bytes serialized, std::uint64_t file_id) {
  pb::ChecksumFile checksums;
  if (!checksums.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()))) {
    throw CorruptionError("checksum file of size={} is malformed", serialized.size());
  }
  if (checksums.format_version() != kFormatVersion) {
    throw CorruptionError("checksum file has format_version={}, expected {}", checksums.format_version(),
                          kFormatVersion);
  }
  const std::uint64_t block_count = checksums.block_crcs_size();
  if (checksums.file_id() != file_id || block_count != divide_rounding_up(checksums.size(), kChecksumBlockSize)) {
    throw CorruptionError("checksum file has file_id={} size={} block_count={}, expected file_id={}",
                          format_id(checksums.file_id()), checksums.size(), block_count, format_id(file_id));
  }
  return checksums;
}

void verify_blocks(const pb::ChecksumFile& checksums, std::uint64_t offset, Bytes bytes) {
  for (std::size_t start = 0; start < bytes.size(); start += kChecksumBlockSize) {
    const Bytes block = bytes.subspan(start, std::min(kChecksumBlockSize, bytes.size() - start));
    if (compute_uncached_crc32(block) !=
        checksums.block_crcs(static_cast<int>((offset + start) / kChecksumBlockSize))) {
      throw CorruptionError("checksum mismatch in the block at offset={}", offset + start);
    }
  }
}

}  // namespace pipesort::storage
