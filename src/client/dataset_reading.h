#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "proto/api.pb.h"
#include "record/tally.h"
#include "storage/storage_context.h"
#include "util/clock.h"

// What downloads and mounts share.
namespace pipesort::client {

class ApiClient;

// Three of the largest stripes for each of four disks, since stripes do not follow the disks in turn.
inline constexpr std::size_t kMaxReaderMemoryBytes = 384 * kMiB;

// Pins one generation of a dataset while it exists and is renewed. Thread-safe.
class Lease {
 public:
  Lease(ApiClient& api, const std::string& name, const std::stop_token& stop);
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  // A lease that cannot be released ends by its timeout. After a stop request, there is only one attempt.
  ~Lease();

  // Returns the addresses of the live workers, or nothing after a failure. That does not end the reading: if the files
  // are deleted as a result, the reads fail.
  std::optional<storage::WorkerAddresses> renew(const std::stop_token& stop) const;

  Seconds get_renewal_interval() const;
  const pb::ReadLease& get_message() const { return lease_; }

 private:
  ApiClient& api_;
  const std::stop_token stop_;
  const pb::ReadLease lease_;
};

// Throws CorruptionError, naming `subject`, if the count or the checksum differs from the manifest's.
void verify_checksum(const std::string& subject, const record::Tally& actual, const pb::Tally& expected_message);

// Compares the tally of a whole partition with the manifest's, if that has one. Throws like verify_checksum().
void verify_partition_checksum(const pb::Manifest& manifest, int partition_index, const record::Tally& actual);

}  // namespace pipesort::client
