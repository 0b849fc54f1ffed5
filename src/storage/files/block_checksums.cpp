#include "storage/files/block_checksums.h"

#include <algorithm>

#include "storage/files/buffers.h"
#include "storage/files/manifest_layout.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::storage {
namespace {

constexpr std::uint32_t kFormatVersion = 2;
constexpr std::uint32_t kPlainCrcFormatVersion = 1;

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
    const std::uint32_t crc32c = block_offset == 0 ? 0 : checksums.last_block_crc32c();
    DualCrc crc{checksums.block_crcs(last_index) ^ crc32c, crc32c};
    if (known_crc && index < block_crcs.crc32c_values.size()) {
      crc = {*known_crc, block_crcs.crc32c_values[index]};
    } else {
      crc.add_bytes(bytes.first(size), known_crc);
    }
    checksums.set_block_crcs(last_index, crc.get_value());
    checksums.set_last_block_crc32c(crc.crc32c);
    checksums.set_size(checksums.size() + size);
    bytes = bytes.subspan(size);
  }
}

Buffer serialize_checksums(pb::ChecksumFile& checksums) {
  checksums.clear_last_block_crc32c();
  Buffer serialized = allocate_heap_buffer(checksums.ByteSizeLong());
  checksums.SerializeToArray(serialized.data(), static_cast<int>(serialized.size()));
  return serialized;
}

pb::ChecksumFile parse_checksums(Bytes serialized, std::uint64_t file_id) {
  pb::ChecksumFile checksums;
  if (!checksums.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()))) {
    throw CorruptionError("checksum file of size={} is malformed", serialized.size());
  }
  if (checksums.format_version() < kPlainCrcFormatVersion || checksums.format_version() > kFormatVersion) {
    throw CorruptionError("checksum file has format_version={}, expected 1 to {}", checksums.format_version(),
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
    std::uint32_t crc = compute_uncached_crc32(block);
    if (checksums.format_version() != kPlainCrcFormatVersion) crc = compute_dual_crc(block, crc);
    if (crc != checksums.block_crcs(static_cast<int>((offset + start) / kChecksumBlockSize))) {
      throw CorruptionError("checksum mismatch in the block at offset={}", offset + start);
    }
  }
}

}  // namespace pipesort::storage
