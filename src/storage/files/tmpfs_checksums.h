#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <utility>

#include "proto/dataset.pb.h"
#include "storage/files/root_calls.h"
#include "util/concurrency/mutex.h"

namespace pipesort::storage {

// A hash of each kChecksumBlockSize bytes of a file, in chunks by their offset. A chunk of zeros is left out unless it
// is the last, so that holes cost nothing. A CRC-32 would be the same for all records that end with their own.
using BlockHashes = std::map<std::uint64_t, std::vector<std::uint32_t>>;

// Throws ChangedFileError unless `bytes`, which are whole blocks of `file` starting at `offset`, match `hashes`.
void verify_block_hashes(const pb::ImportedFile& file, const BlockHashes& hashes, std::uint64_t offset, Bytes bytes);

// The block checksums of imported files on a tmpfs, where a write through a mapping changes no timestamp. A manifest
// has only their fingerprint, so the file is read again if they are not in this cache. Thread-safe.
class TmpfsChecksums {
 public:
  using ProgressCallback = std::function<void(std::size_t byte_count)>;

  // `calls` must outlive the object.
  explicit TmpfsChecksums(const RootCalls& calls) : calls_(calls) {}

  // Reads `file`, and returns its content_fingerprint. Returns nothing if it is not on a tmpfs. Throws IoError and
  // CancelledError.
  std::optional<std::uint64_t> compute_content_fingerprint(const pb::ImportedFile& file,
                                                           const ProgressCallback& on_progress,
                                                           const std::stop_token& stop);

  // Returns the checksums that `file` had at its import, which requires a content_fingerprint. Throws IoError, also if
  // it has to read the file and finds it changed, and CancelledError.
  std::shared_ptr<const BlockHashes> load_checksums(const pb::ImportedFile& file, const std::stop_token& stop);

  // Records that a read of the whole blocks [start, end) of `file` has thrown ChangedFileError.
  void record_change(const pb::ImportedFile& file, std::uint64_t start, std::uint64_t end);
  // Reads the blocks of the latest record_change() for `file`, if any. Throws ChangedFileError while they differ from
  // the import, and otherwise as load_checksums().
  void confirm_content(const pb::ImportedFile& file, const std::stop_token& stop);

 private:
  class Scan;
  // The path and the content_fingerprint.
  using FileKey = std::pair<std::string, std::uint64_t>;
  using ByteRange = std::pair<std::uint64_t, std::uint64_t>;
  struct Entry {
    std::uint64_t fingerprint = 0;
    std::shared_ptr<Scan> scan;
  };

  std::shared_ptr<Scan> find_or_add_scan(const pb::ImportedFile& file);
  void add_entry(Entry entry) REQUIRES(mutex_);

  const RootCalls& calls_;
  Mutex mutex_;
  // Most recently used first.
  std::list<Entry> entries_ GUARDED_BY(mutex_);
  std::map<FileKey, ByteRange> changed_ranges_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::storage
