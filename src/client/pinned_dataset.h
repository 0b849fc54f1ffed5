#pragma once

#include <memory>
#include <stop_token>

#include "client/dataset_reading.h"
#include "storage/partition/partition_reader.h"
#include "util/concurrency/mutex.h"

namespace pipesort::client {

// The generation of a dataset that a directory or file stands for has been removed or replaced.
using StaleDatasetError = CodedError<ErrorCode::kNotFound, struct StaleDatasetErrorTag>;

// One generation of a dataset, readable for any length of time: it keeps a lease, and follows the changes of the
// workers and of the placement. Thread-safe.
class PinnedDataset {
 public:
  struct Sources {
    std::shared_ptr<const Lease> lease;
    std::shared_ptr<const pb::Manifest> manifest;
    storage::WorkerAddresses addresses;
    std::shared_ptr<storage::ParitySources> parity;
    Stopwatch age;

    std::shared_ptr<const Sources> copy_with_zero_age() const {
      return std::make_shared<const Sources>(Sources{lease, manifest, addresses, parity});
    }
  };

  // The referents of `api` and `context` must outlive the object. Throws StaleDatasetError unless `name` still has
  // `dataset_id`, and like ApiClient. Without `dataset_id`, it pins the current generation.
  PinnedDataset(ApiClient& api, storage::StorageContext context, std::string name,
                std::optional<std::uint64_t> dataset_id, const std::stop_token& stop);

  // The manifest of the first lease. Only its placement can be outdated.
  const pb::Manifest& get_manifest() const { return *manifest_; }
  // As of the latest renewal.
  std::shared_ptr<const Sources> get_sources() const;

  // Throws like the constructor of PartitionReader.
  std::unique_ptr<storage::PartitionReader> create_reader(int partition_index, std::uint64_t first_record,
                                                          std::uint64_t record_count, std::size_t memory_bytes,
                                                          const std::stop_token& stop) const;

  // As Lease::record_read().
  void record_read(const std::string& local_user, std::uint64_t byte_count) const;

  // Returns the placement that the leader has now. Throws like the constructor.
  std::shared_ptr<const pb::Manifest> fetch_manifest(const std::stop_token& stop);

  // Call this periodically.
  void renew_if_due(const std::stop_token& stop);
  // Fetches the workers' addresses, the placement, and permissions for the current token. Concurrent calls share a
  // request.
  void refresh(const std::stop_token& stop);

 private:
  std::shared_ptr<const Sources> acquire_sources(std::optional<std::uint64_t> dataset_id,
                                                 const std::stop_token& stop) const;
  std::shared_ptr<const Sources> make_sources(std::shared_ptr<const Lease> lease,
                                              std::shared_ptr<const pb::Manifest> manifest,
                                              const storage::WorkerAddresses& addresses) const;
  void set_sources(std::shared_ptr<const Sources> sources);
  // Returns null on a failure.
  std::shared_ptr<const Sources> try_renew(bool needs_manifest, const std::stop_token& stop);
  bool try_acquire(const std::stop_token& stop);

  ApiClient& api_;
  const storage::StorageContext context_;
  const std::string name_;
  Mutex refresh_mutex_;
  Clock::time_point refresh_start_time_ GUARDED_BY(refresh_mutex_);
  mutable Mutex mutex_;
  std::shared_ptr<const Sources> sources_ GUARDED_BY(mutex_);
  const std::shared_ptr<const pb::Manifest> manifest_;
};

}  // namespace pipesort::client
