#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "proto/access.pb.h"
#include "proto/api.pb.h"
#include "record/tally.h"
#include "storage/compression_threads.h"
#include "storage/files/storage_context.h"
#include "util/clock.h"
#include "util/concurrency/mutex.h"

// What downloads and mounts share.
namespace pipesort::client {

class ApiClient;

// Three of the largest stripes for each of four disks, since stripes do not follow the disks in turn.
inline constexpr std::size_t kMaxReaderMemoryBytes = 384 * kMiB;

// Returns the threads that help all readers of the process to decode compressed files.
storage::CompressionThreads& get_decoding_threads();

// Pins one generation of a dataset while it exists and is renewed. Thread-safe.
class Lease {
 public:
  Lease(ApiClient& api, const std::string& name, const std::stop_token& stop);
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  // A lease that cannot be released ends by its timeout. After a stop request, there is only one attempt.
  ~Lease();

  // Returns the leader's answer, or nothing after a failure. That does not end the reading: once the lease has expired,
  // the workers may refuse the reads.
  std::optional<pb::ReadLease> renew(const std::stop_token& stop, pb::LeaseUpdate update = {}) const;
  // Does what the destructor would do, once.
  void release() const;
  // Throws RefusedError if the leader has refused the token in a renewal or the release.
  void throw_if_refused() const;

  // Adds to the totals that the next renewal or the release reports to the audit log. `local_user` may be empty.
  void record_read(const std::string& local_user, std::uint64_t byte_count) const;
  // Returns whether a user has begun to read since the last attempt at a renewal.
  bool has_new_user() const;

  Seconds get_renewal_interval() const;
  const pb::ReadLease& get_message() const { return *lease_; }
  // The result does not keep the lease.
  std::shared_ptr<const pb::Manifest> share_manifest() const { return {lease_, &lease_->manifest()}; }

 private:
  struct UserReads {
    std::uint64_t byte_count = 0;
    std::optional<std::uint64_t> reported_byte_count;
  };

  pb::LeaseUpdate add_unreported_reads(pb::LeaseUpdate update) const;
  void record_refusal(const Error& error) const;

  ApiClient& api_;
  const std::stop_token stop_;
  const std::shared_ptr<const pb::ReadLease> lease_;
  mutable std::atomic<bool> is_released_ = false;
  mutable Mutex mutex_;
  mutable std::string refusal_ GUARDED_BY(mutex_);
  mutable std::map<std::string, UserReads> reads_by_user_ GUARDED_BY(mutex_);
  mutable bool has_new_user_ GUARDED_BY(mutex_) = false;
};

// Throws CorruptionError, naming `subject`, if the count or the checksum differs from the manifest's.
void verify_checksum(const std::string& subject, const record::Tally& actual, const pb::Tally& expected_message);

// Compares the tally of a whole partition with the manifest's, if that has one. Throws like verify_checksum().
void verify_partition_checksum(const pb::Manifest& manifest, int partition_index, const record::Tally& actual);

}  // namespace pipesort::client
