#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/file_compressor.h"
#include "storage/files/storage_context.h"
#include "util/crc32.h"

namespace pipesort::storage {

class ReplicaSet;

// Writes one managed file to several replicas, local or remote. A replica that fails is dropped. A writer that is
// destroyed before finish() leaves no complete file. Writing a file that a target already has replaces it atomically.
// append(), start_finish() and finish() belong to one thread at a time; the other methods are thread-safe.
class FileWriter {
 public:
  // Does not block. The stored size of `file` is the expected one, for preallocation, or 0 if unknown.
  // A `part` needs the exact size and remote targets, and finish() syncs the file only if its other parts have
  // arrived.
  FileWriter(const StorageContext& context, const DataFileInfo& file, const std::vector<ReplicaTarget>& targets,
             Redundancy redundancy = Redundancy::kNone, const pb::FilePart& part = {});
  ~FileWriter();

  // Checksums buffer.size() bytes and queues them for all replicas, without waiting: the caller's buffer pool bounds
  // the bytes in flight. Any size is allowed. Nothing is copied while all sizes so far are multiples of kIoAlignment.
  // `block_crcs` is as in extend_checksums(). Throws IoError once all replicas have failed.
  void append(Buffer buffer, KnownCrcs block_crcs = {});

  // Makes it a compressed file, before the first append(), which then takes whole records. `threads` may be null.
  void enable_compression(CompressionThreads* threads = nullptr);
  // Null without enable_compression().
  const FileCompressor* get_compressor() const { return compressor_.get(); }

  std::uint64_t get_size() const { return checksums_.size(); }
  // Returns the last appended bytes, which the next append() inserts at the start of its buffer.
  const std::vector<std::byte>& get_unqueued_bytes() const { return tail_; }

  // Starts to sync all replicas, without waiting. Optional; it lets several files sync in parallel.
  void start_finish();

  // Waits until every replica is synced or has failed, and returns the file with the synced ones, at least one.
  // Without enable_compression(), it is described as a plain file. Throws like append(), and CancelledError.
  pb::DataFile finish(const std::stop_token& stop);

  // Fails the replicas on `worker` that are not yet synced.
  void drop_worker(const std::string& worker);

  bool has_failed_replica() const;
  // Throws IoError if all replicas have failed. Under Redundancy::kParity no other method does that, and finish() may
  // return a file without replicas.
  void check_replicas() const;

  // Returns the time until `size` more bytes would be on the slowest replica's disk.
  double estimate_write_seconds(std::size_t size) const;

 private:
  void append_stored_bytes(Buffer buffer, KnownCrcs block_crcs);
  void write_aligned(Buffer buffer);

  const DataFileInfo file_;
  const std::shared_ptr<ReplicaSet> replicas_;
  std::unique_ptr<FileCompressor> compressor_;
  pb::ChecksumFile checksums_;
  std::uint64_t next_offset_ = 0;
  // The bytes after the last multiple of kIoAlignment, which have not been written yet.
  std::vector<std::byte> tail_;
  bool is_finishing_ = false;
};

}  // namespace pipesort::storage
