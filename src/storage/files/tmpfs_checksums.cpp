#include "storage/files/tmpfs_checksums.h"

#include <linux/magic.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "record/content_hash.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "util/concurrency/wait.h"
#include "util/fingerprint.h"

namespace pipesort::storage {
namespace {

// Entries are searched linearly.
constexpr std::size_t kMaxEntryCount = 256;
// Their checksums take 8 MiB.
constexpr std::uint64_t kMaxTotalFileSize = 32 * kGiB;
// So little that the call that reads it stays far below io_timeout.
constexpr std::uint64_t kChunkSize = 4 * kMiB;

std::uint32_t hash_block(Bytes block) {
  // The processor overlaps the hashing of consecutive pieces.
  constexpr std::size_t kMaxPieceSize = 64;
  return record::compute_content_hash(block, std::gcd(block.size(), kMaxPieceSize), /*first_ordinal=*/0);
}

std::uint32_t get_zero_block_hash() {
  static const std::uint32_t kHash = hash_block(std::vector<std::byte>(kChecksumBlockSize));
  return kHash;
}

// Returns the offset of the first chunk from `start` on that is no hole, or else of the last chunk.
std::uint64_t skip_holes(const io::File& file, std::uint64_t start, std::uint64_t file_size) {
  const off_t offset = io::get_file_system().lseek(file.get_descriptor(), static_cast<off_t>(start), SEEK_DATA);
  if (offset < 0 && errno != ENXIO) io::throw_errno("seek in", file.get_path());
  return round_down(std::min(offset < 0 ? UINT64_MAX : static_cast<std::uint64_t>(offset), file_size - 1), kChunkSize);
}

std::vector<std::uint32_t> read_hashes(io::File& file, std::uint64_t start, std::uint64_t end) {
  alignas(kIoAlignment) std::array<std::byte, kChecksumBlockSize> block{};
  const std::array<MutableBytes, 1> spans = {block};
  std::vector<std::uint32_t> hashes;
  for (std::uint64_t offset = start; offset < end; offset += block.size()) {
    const std::size_t size = std::min<std::uint64_t>(block.size(), end - offset);
    if (file.transfer(io::IoDirection::kRead, offset, spans) != size) {
      throw ChangedFileError("imported file {} has changed its size while it was read", file.get_path().string());
    }
    hashes.push_back(hash_block(Bytes(block).first(size)));
  }
  return hashes;
}

void verify_block_hash(const pb::ImportedFile& file, const BlockHashes& hashes, std::uint64_t offset,
                       std::uint32_t hash) {
  const auto chunk = hashes.find(round_down(offset, kChunkSize));
  const std::size_t index = offset % kChunkSize / kChecksumBlockSize;
  if (hash == (chunk == hashes.end() ? get_zero_block_hash() : chunk->second.at(index))) return;
  throw ChangedFileError("imported file {} has changed in the block at offset={}, probably through a mapping",
                         file.path(), offset);
}

}  // namespace

void verify_block_hashes(const pb::ImportedFile& file, const BlockHashes& hashes, std::uint64_t offset, Bytes bytes) {
  for (std::size_t start = 0; start < bytes.size(); start += kChecksumBlockSize) {
    const Bytes block = bytes.subspan(start, std::min(kChecksumBlockSize, bytes.size() - start));
    verify_block_hash(file, hashes, offset + start, hash_block(block));
  }
}

// One pass over a file. The threads that need its result take turns, so that each can be cancelled.
class TmpfsChecksums::Scan {
 public:
  explicit Scan(pb::ImportedFile file) : file_(std::move(file)) {}

  const pb::ImportedFile& get_file() const { return file_; }
  // Requires an earlier read_remaining_blocks().
  const BlockHashes& get_hashes() const { return hashes_; }

  // Returns the fingerprint of all checksums.
  std::uint64_t read_remaining_blocks(const RootCalls& calls, const ProgressCallback& on_progress,
                                      const std::stop_token& stop) {
    for (;; throw_if_cancelled(stop)) {
      const MutexLock lock(mutex_);
      if (next_offset_ == file_.size()) return fingerprint_;
      const auto read_chunk = [file = file_, roots = calls.share_roots(), offset = next_offset_] {
        const auto opened = open_imported_file(file, *roots);
        const std::uint64_t start = skip_holes(*opened, offset, file.size());
        return std::pair(start, read_hashes(*opened, start, std::min(start + kChunkSize, file.size())));
      };
      const auto [start, part] = calls.run(file_.path(), read_chunk);
      next_offset_ = std::min(start + kChunkSize, file_.size());
      if (next_offset_ == file_.size() || std::ranges::count(part, get_zero_block_hash()) < std::ssize(part)) {
        fingerprint_ = compute_fingerprint(std::to_string(start), fingerprint_);
        fingerprint_ = compute_fingerprint(
            {reinterpret_cast<const char*>(part.data()), part.size() * sizeof(std::uint32_t)}, fingerprint_);
        hashes_.emplace(start, part);
      }
      if (on_progress) on_progress(next_offset_ - start);
    }
  }

 private:
  const pb::ImportedFile file_;
  Mutex mutex_;
  // Guarded by mutex_ until it is complete, and then constant.
  BlockHashes hashes_;
  std::uint64_t next_offset_ GUARDED_BY(mutex_) = 0;
  std::uint64_t fingerprint_ GUARDED_BY(mutex_) = 0;
};

std::optional<std::uint64_t> TmpfsChecksums::compute_content_fingerprint(const pb::ImportedFile& file,
                                                                         const ProgressCallback& on_progress,
                                                                         const std::stop_token& stop) {
  const bool needs_fingerprint = calls_.run(file.path(), [file] {
    struct statfs status {};
    if (io::get_file_system().statfs(file.path(), status) != 0) io::throw_errno("find the file system of", file.path());
    return status.f_type == TMPFS_MAGIC;
  });
  if (!needs_fingerprint) return std::nullopt;
  const auto scan = std::make_shared<Scan>(file);
  const std::uint64_t fingerprint = scan->read_remaining_blocks(calls_, on_progress, stop);
  const MutexLock lock(mutex_);
  add_entry({fingerprint, scan});
  return fingerprint;
}

std::shared_ptr<const BlockHashes> TmpfsChecksums::load_checksums(const pb::ImportedFile& file,
                                                                  const std::stop_token& stop) {
  const std::shared_ptr<Scan> scan = find_or_add_scan(file);
  const std::uint64_t fingerprint = scan->read_remaining_blocks(calls_, /*on_progress=*/nullptr, stop);
  if (fingerprint == file.content_fingerprint()) return {scan, &scan->get_hashes()};
  const MutexLock lock(mutex_);
  entries_.remove_if([&](const Entry& entry) { return entry.scan == scan; });
  throw ChangedFileError(
      "imported file {} has changed, probably through a mapping: content_fingerprint={:016x}, but at the import "
      "content_fingerprint={:016x}",
      file.path(), fingerprint, file.content_fingerprint());
}

void TmpfsChecksums::record_change(const pb::ImportedFile& file, std::uint64_t start, std::uint64_t end) {
  const MutexLock lock(mutex_);
  changed_ranges_[{file.path(), file.content_fingerprint()}] = {start, end};
}

void TmpfsChecksums::confirm_content(const pb::ImportedFile& file, const std::stop_token& stop) {
  const FileKey key(file.path(), file.content_fingerprint());
  MutexLock lock(mutex_);
  if (!changed_ranges_.contains(key)) return;
  const ByteRange range = changed_ranges_.at(key);
  run_unlocked(lock, [&] {
    const std::shared_ptr<const BlockHashes> expected = load_checksums(file, stop);
    const std::vector<std::uint32_t> hashes = calls_.run(file.path(), [file, roots = calls_.share_roots(), range] {
      return read_hashes(*open_imported_file(file, *roots), range.first, range.second);
    });
    for (std::size_t index = 0; index < hashes.size(); ++index)
      verify_block_hash(file, *expected, range.first + index * kChecksumBlockSize, hashes[index]);
  });
  const auto entry = changed_ranges_.find(key);
  if (entry != changed_ranges_.end() && entry->second == range) changed_ranges_.erase(entry);
}

std::shared_ptr<TmpfsChecksums::Scan> TmpfsChecksums::find_or_add_scan(const pb::ImportedFile& file) {
  const MutexLock lock(mutex_);
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    const pb::ImportedFile& scanned = candidate.scan->get_file();
    return candidate.fingerprint == file.content_fingerprint() && scanned.path() == file.path() &&
           scanned.size() == file.size() && scanned.ctime_ns() == file.ctime_ns();
  });
  if (entry == entries_.end()) {
    add_entry({file.content_fingerprint(), std::make_shared<Scan>(file)});
  } else {
    entries_.splice(entries_.begin(), entries_, entry);
  }
  return entries_.front().scan;
}

void TmpfsChecksums::add_entry(Entry entry) {
  std::size_t entry_count = 1;
  std::uint64_t total_file_size = 0;
  entries_.remove_if([&](const Entry& older) {
    total_file_size += older.scan->get_file().size();
    // Evicting the checksums that a reader holds would free no memory.
    return ++entry_count > kMaxEntryCount || (total_file_size > kMaxTotalFileSize && older.scan.use_count() == 1);
  });
  entries_.push_front(std::move(entry));
}

}  // namespace pipesort::storage
