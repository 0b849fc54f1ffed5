#pragma once

#include <exception>
#include <functional>
#include <memory>

#include "proto/storage.pb.h"
#include "storage/files/storage_context.h"

namespace pipesort::storage {

// Writes one replica of a managed file. The file is created by the first write() or finish(). Thread-safe.
class ReplicaWriter {
 public:
  // Runs exactly once, on any thread or inside the call, with null on success. It must not block.
  using Callback = std::function<void(const std::exception_ptr& error)>;

  virtual ~ReplicaWriter() = default;

  // `offset` and the size of `bytes` are multiples of kIoAlignment. Ranges do not overlap, but a write may be repeated
  // with the same bytes.
  virtual void write(std::uint64_t offset, std::shared_ptr<const Buffer> bytes, Callback callback) = 0;

  // Truncates the file to the size in `checksums`, a serialized pb::ChecksumFile in a buffer that is padded with zeros,
  // and makes it complete. All writes must have succeeded.
  virtual void finish(std::shared_ptr<const Buffer> checksums, Callback callback) = 0;

  // Ends the pending operations early, and discards the file unless it is complete.
  virtual void cancel() = 0;

  // Returns the time until `size` more bytes would be on the disk.
  virtual double estimate_write_seconds(std::size_t size) const = 0;
};

// Throws InvalidInputError if the disk index is out of range.
std::shared_ptr<ReplicaWriter> create_local_writer(FileStore& store, const pb::ReplicaWrite& write);

std::shared_ptr<ReplicaWriter> create_remote_writer(const StorageContext& context, const std::string& address,
                                                    const pb::ReplicaWrite& write);

}  // namespace pipesort::storage
