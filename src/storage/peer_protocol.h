#pragma once

#include <cstdint>

#include "storage/replica_reader.h"

namespace pipesort::storage {

// RPC methods of PeerService. proto/storage.proto has their messages.
inline constexpr std::uint32_t kProbeMethodId = 1;
inline constexpr std::uint32_t kWriteFileMethodId = 2;
inline constexpr std::uint32_t kFinishFileMethodId = 3;
inline constexpr std::uint32_t kAbortFileMethodId = 4;
inline constexpr std::uint32_t kReadFileMethodId = 5;

// The memory that a PeerService always owns, so that it makes progress while a sort holds the rest of the arena.
inline constexpr std::size_t kPeerServiceReserveBytes = 4 * kMiB;

// The most file bytes in one request.
inline constexpr std::size_t kMaxTransferSize = kPeerServiceReserveBytes - kChecksumBlockSize;
// A client's read of at most this many bytes is a lookup. Lookups have their own work class and memory reserves.
inline constexpr std::size_t kMaxLookupSize = 224 * kKiB;
// Of each disk, so that the lookups of a hung disk cannot hold the memory that those of the other disks need.
inline constexpr std::size_t kLookupReserveBytes = get_read_capacity(kMaxLookupSize);
static_assert(get_read_capacity(kMaxTransferSize) <= kPeerServiceReserveBytes);

}  // namespace pipesort::storage
