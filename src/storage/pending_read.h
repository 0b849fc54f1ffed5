#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "util/buffer.h"
#include "util/clock.h"

namespace pipesort::storage {

// Records, and the buffer that they lie in. They need not start at the buffer's first byte.
struct RecordBlock {
  Buffer buffer;
  MutableBytes records;
};

// A read that was submitted to a disk. It may be destroyed at any time; the buffer is released when the disk is done.
class PendingRead {
 public:
  using Visitor = std::function<void(Bytes records)>;

  // One kind of read. Its methods are those of PendingRead.
  class Operation {
   public:
    virtual ~Operation() = default;
    virtual bool wait_for(Seconds timeout, const std::stop_token& stop) = 0;
    virtual void wait_for_disk(const std::stop_token& stop) = 0;
    virtual void visit_records(const Visitor& visit) const = 0;
    virtual RecordBlock wait(const std::stop_token& stop) = 0;
  };

  PendingRead() = default;
  explicit PendingRead(std::shared_ptr<Operation> operation) : operation_(std::move(operation)) {}
  // Not a disk's read: wait_for_disk() calls `fill`, which writes the records to the bytes of `buffer`, or throws.
  // Without `fill` they are there already.
  PendingRead(Buffer buffer, std::function<void(MutableBytes, const std::stop_token&)> fill);

  // Waits for the disk, then verifies checksums, or an imported file's identity and lines, on the calling thread. Call
  // it once. Throws BadReplicaError, InvalidRecordError, CorruptionError for a malformed frame, and CancelledError.
  RecordBlock wait(const std::stop_token& stop) { return std::exchange(operation_, nullptr)->wait(stop); }

  // Returns whether the disk has finished within `timeout`, or the read needs no disk. Throws CancelledError.
  bool wait_for(Seconds timeout, const std::stop_token& stop) const { return operation_->wait_for(timeout, stop); }

  // The first half of wait(): all but the verification of a managed file's checksums, and of lines.
  void wait_for_disk(const std::stop_token& stop) const { operation_->wait_for_disk(stop); }

  // The second half, for a caller that reads all records: passes them to `visit` in order, each piece directly after
  // it has been verified or decoded, while it is in the CPU cache. Requires wait_for_disk(). Throws like wait().
  void visit_records(const Visitor& visit) const { operation_->visit_records(visit); }

 private:
  std::shared_ptr<Operation> operation_;
};

}  // namespace pipesort::storage
