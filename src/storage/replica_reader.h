#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "storage/files/manifest_layout.h"
#include "storage/files/storage_context.h"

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

// Records, and the buffer that they lie in. They need not start at the buffer's first byte.
struct RecordBlock {
  Buffer buffer;
  MutableBytes records;
};

// A read that was submitted to a disk. It may be destroyed at any time; the buffer is released when the disk is done.
class PendingRead {
 public:
  struct State;

  PendingRead() = default;
  explicit PendingRead(std::shared_ptr<State> state) : state_(std::move(state)) {}
  // Not a disk's read: wait_for_disk() calls `fill`, which writes the records to the bytes of `buffer`, or throws.
  // Without `fill` they are there already, and only visit_records() may be called.
  PendingRead(Buffer buffer, std::function<void(MutableBytes, const std::stop_token&)> fill);

  // Waits for the disk, then verifies checksums, or an imported file's identity and lines, on the calling thread. Call
  // it once. Throws BadReplicaError, InvalidRecordError and CancelledError.
  RecordBlock wait(const std::stop_token& stop);

  // Returns whether the disk has finished within `timeout`, or the read needs no disk. Throws CancelledError.
  bool wait_for(Seconds timeout, const std::stop_token& stop) const;

  // The first half of wait(): all but the verification of a managed file's checksums, and of lines.
  void wait_for_disk(const std::stop_token& stop) const;

  // The second half, for a caller that reads all records: passes them to `visit` in order, each piece directly after
  // its checksum has been verified, while it is in the CPU cache. Requires wait_for_disk(). Throws BadReplicaError and
  // InvalidRecordError.
  void visit_records(const std::function<void(Bytes records)>& visit) const;

 private:
  std::shared_ptr<State> state_;
};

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
  PendingRead read(std::uint64_t first_record, std::uint64_t record_count, Buffer buffer,
                   ReadMode mode = ReadMode::kVerified) const;

  // The same for stored bytes, which then take the place of the records. They need not be whole records, except in an
  // imported file of lines. `on_complete`, if set, receives a second handle to the read when the disk has finished it.
  PendingRead read_bytes(StoredRange range, Buffer buffer, ReadMode mode = ReadMode::kVerified,
                         Callback on_complete = {}) const;

  // Returns whether the managed file has been replaced or deleted since the construction. The reader may then have the
  // checksums of the earlier copy, and records no damage.
  bool is_outdated() const;

  struct Source;

 private:
  // visit_records() of the result passes multiples of `element_size`.
  PendingRead start_read(StoredRange range, std::size_t element_size, Buffer buffer, ReadMode mode,
                         Callback on_complete) const;

  std::shared_ptr<Source> source_;
};

}  // namespace pipesort::storage
