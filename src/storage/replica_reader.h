#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "storage/files/manifest_layout.h"
#include "storage/files/storage_context.h"
#include "storage/pending_read.h"

namespace pipesort::storage {

// Returns the buffer capacity that suffices for a read of `size` bytes of records at any offset.
constexpr std::size_t get_read_capacity(std::size_t size) {
  return round_up(size, kChecksumBlockSize) + kChecksumBlockSize;
}

// The same for ReadMode::kSample.
constexpr std::size_t get_sample_read_capacity(std::size_t size) { return round_up(size, kIoAlignment) + kIoAlignment; }

enum class ReadMode : std::uint8_t {
  // Queued in order. Extended to whole checksum blocks if the replica is managed or on a tmpfs.
  kVerified,
  // The same, but before the disk's other requests.
  kVerifiedUrgent,
  // The same, in place of a read of another disk. It fails if its own disk is stalled.
  kSubstitute,
  // Overtakes other requests, and is not checked against checksums.
  kSample,
};

class FramedReplica;

// Reads ranges of one replica on this worker. Construction does no I/O, and a descriptor is open only while
// reads are pending, so a task may hold a reader for each of thousands of files. Thread-safe.
class ReplicaReader {
 public:
  // Runs on any thread, or inside read(). It must not block: pass the read on, and call wait() there.
  using Callback = std::function<void(PendingRead)>;

  ReplicaReader(FileStore& store, const DataFileInfo& file, pb::Replica replica);

  // Does not block. Submits a read of records [first_record, first_record + record_count), which must not be empty.
  // `buffer` needs get_read_capacity() or get_sample_read_capacity(). All failures of the replica are reported by
  // PendingRead::wait().
  // The frames of a compressed file are always verified, and take heap memory if they do not fit in `buffer`.
  PendingRead read(std::uint64_t first_record, std::uint64_t record_count, Buffer buffer,
                   ReadMode mode = ReadMode::kVerified) const;

  // The same for stored bytes, which then take the place of the records. They need not be whole records, except in an
  // imported file of lines. `on_complete`, if set, receives a second handle to the read when the disk has finished it.
  PendingRead read_bytes(StoredRange range, Buffer buffer, ReadMode mode = ReadMode::kVerified,
                         Callback on_complete = {}) const;

  // Returns whether the managed file has been replaced or deleted since the construction. The reader may then have the
  // checksums of the earlier copy, and records no damage.
  bool is_outdated() const;

  // Call it in the handler of a CorruptionError that bytes of `range` have caused. Logs them as damaged, and throws
  // BadReplicaError.
  [[noreturn]] void rethrow_as_damage(StoredRange range) const;

  struct Source;

 private:
  // visit_records() of the result passes multiples of `element_size`.
  PendingRead start_read(StoredRange range, std::size_t element_size, Buffer buffer, ReadMode mode,
                         Callback on_complete) const;

  std::shared_ptr<Source> source_;
  // Null for a plain file.
  std::shared_ptr<FramedReplica> framed_;
};

}  // namespace pipesort::storage
