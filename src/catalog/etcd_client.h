#pragma once

#include <functional>
#include <optional>

#include "catalog/etcd_gateway.h"
#include "catalog/revision_offset.h"

namespace pipesort::catalog {

struct EtcdEntry {
  std::string key;
  std::string value;
  std::int64_t create_revision = 0;
  // The number of puts since the key was created.
  std::int64_t version = 0;
  std::int64_t lease_id = 0;
};

struct EtcdOperation {
  enum class Kind : std::uint8_t { kPut, kDeleteRange };

  static EtcdOperation make_put(std::string key, std::string value);
  static EtcdOperation make_delete(const std::string& key);
  // Deletes the keys in [key, range_end).
  static EtcdOperation make_delete_range(std::string key, std::string range_end);

  Kind kind;
  std::string key;
  // The value of a put, or the end of the deleted range.
  std::string argument;
};

// Returns the smallest key above all keys that start with `prefix`, whose last byte must be below 0xff.
std::string get_prefix_end(std::string prefix);

// The etcd requests that the catalog needs. All throw the errors of EtcdGateway::post(). Reads are linearizable.
// Not thread-safe.
class EtcdClient {
 public:
  // Limits for write_if_unchanged() that stay below etcd's defaults of 128 operations and 1.5 MiB.
  static constexpr std::size_t kMaxOperationCount = 126;
  static constexpr std::size_t kMaxTransactionSize = 1'200'000;

  EtcdClient(const EtcdOptions& options, Seconds timeout) : gateway_(options, timeout) {}

  void set_timeout(Seconds timeout) { gateway_.set_timeout(timeout); }

  std::optional<EtcdEntry> get(const std::string& key);

  // Calls `visit` for each key that starts with `prefix`, in ascending order and at one revision.
  void scan(const std::string& prefix, const std::function<void(EtcdEntry)>& visit);

  // Creates `key` unless it exists, and returns the entry that exists afterwards.
  EtcdEntry create(const std::string& key, const std::string& value, std::int64_t lease_id);

  // If guard.key still has the creation revision and version of `guard`, atomically increments that version and applies
  // `operations`. Returns the entry at guard.key afterwards. A repeated or delayed request therefore has no effect.
  std::optional<EtcdEntry> write_if_unchanged(const EtcdEntry& guard, const std::vector<EtcdOperation>& operations);

  // Returns the lease's ID.
  std::int64_t create_lease(std::chrono::seconds ttl);
  // Returns false if the lease has expired.
  bool renew_lease(std::int64_t lease_id);
  // Deletes the lease's keys. Ignores an unknown lease.
  void revoke_lease(std::int64_t lease_id);

  // Returns the bytes that count toward the quota of the member that answers.
  std::int64_t get_database_size();
  // Returns quota-backend-bytes of the member that answered last.
  std::int64_t get_quota();
  // Returns the ID of the member that answers, and the start time of its process.
  std::string get_process_identity();
  std::size_t get_member_count();
  std::int64_t get_revision();
  // `key` is any key, and need not exist. Throws UnavailableError if the member that answers lags behind the cluster.
  RevisionOffset measure_revision_offset(const std::string& key);
  // Returns the peer URLs of the members that have never started in this cluster.
  std::vector<std::string> list_unstarted_members();
  // Discards the history below `revision`, and returns when its space is free. Throws RefusedError if it has been
  // discarded already.
  void compact(std::int64_t revision);

 private:
  // Runs one transaction whose branches both end by reading `key`, and returns that entry.
  std::optional<EtcdEntry> run_transaction(const std::string& key, Json comparisons, Json operations);

  // Returns a metric without labels, of the member that answered last.
  double get_metric(const std::string& name);

  EtcdGateway gateway_;
};

}  // namespace pipesort::catalog
