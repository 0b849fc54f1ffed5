#pragma once

#include <cstdint>

#include "proto/storage.pb.h"
#include "util/crc32.h"

namespace pipesort::storage {

// Returns the checksums of an empty file.
pb::ChecksumFile create_checksums(std::uint64_t file_id);

// Updates `checksums` for `bytes` appended to the file. `block_crcs` saves computing the CRC-32 of the blocks of
// `bytes`, which have kChecksumBlockSize, if the file has only whole blocks so far.
void extend_checksums(pb::ChecksumFile& checksums, Bytes bytes, KnownCrcs block_crcs = {});

// Returns a buffer that is padded with zeros. `checksums` must not be extended afterwards.
Buffer serialize_checksums(pb::ChecksumFile& checksums);

// Throws CorruptionError unless `serialized` is a checksum file of a known version for this file ID.
pb::ChecksumFile parse_checksums(Bytes serialized, std::uint64_t file_id);

// Throws CorruptionError unless `bytes`, which are whole blocks of the file starting at `offset`, match `checksums`.
void verify_blocks(const pb::ChecksumFile& checksums, std::uint64_t offset, Bytes bytes);

}  // namespace pipesort::storage
