#include "catalog/etcd_catalog_store.h"

#include "catalog/catalog_format.h"
#include "catalog/etcd_processes.h"
#include "util/error.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::catalog {
namespace {

constexpr std::size_t kMaxKeysPerTransaction = EtcdClient::kMaxOperationCount / 2;
// etcd silently drops a write that was forwarded to a failed etcd leader, so the first attempt gives up early. The
// timeout then doubles, so that a slow etcd still gets to answer.
constexpr Seconds kFirstRequestTimeout{1};
constexpr Seconds kMaxRequestTimeout{8};
constexpr Seconds kRetryTimeout{60};
constexpr Seconds kRetryInterval{0.1};
constexpr std::int64_t kMinCompactedBytes = 2 << 20;
constexpr std::int64_t kDatabaseBytesPerUncompactedByte = 16;

EtcdOperation make_epoch_put() { return EtcdOperation::make_put(kCatalogEpochKey, format_id(generate_random_id())); }

}  // namespace

EtcdCatalogStore::EtcdCatalogStore(const CatalogOptions& options, const Leadership& leadership)
    : prefix_(options.prefix),
      may_compact_(options.may_compact),
      cipher_(options.etcd.credentials),
      leadership_(leadership),
      client_(options.etcd, kFirstRequestTimeout),
      guard_(leadership.get_leader_entry()) {}

CatalogSnapshot EtcdCatalogStore::read_snapshot() {
  CatalogSnapshot snapshot;
  retry_request([&] { snapshot = read_catalog_snapshot(client_, cipher_, prefix_); });
  std::vector<EtcdOperation> deletions;
  for (const std::string& key : snapshot.orphan_page_keys) deletions.push_back(EtcdOperation::make_delete(key));
  write_in_batches(std::move(deletions));
  return snapshot;
}

CatalogEntries EtcdCatalogStore::load() {
  CatalogSnapshot snapshot = read_snapshot();
  require_complete_catalog(snapshot.entries, prefix_);
  if (snapshot.entries.empty()) write_transaction({make_epoch_put()});
  if (const std::optional<CatalogChange> change = apply_pending_change(snapshot.entries)) {
    write_pending_change(change->puts, change->deletes);
  }
  if (const std::vector<std::string>& keys = snapshot.outdated_keys; !keys.empty()) {
    write_separately(snapshot.entries, {},
                     [&](const std::string& key) { return std::ranges::binary_search(keys, key); });
    spdlog::info("catalog_reencrypted entry_count={}", keys.size());
  }
  return std::move(snapshot.entries);
}

RevisionOffset EtcdCatalogStore::measure_revision_offset() {
  RevisionOffset offset;
  retry_request([&] { offset = client_.measure_revision_offset(guard_.key); });
  return offset;
}

void EtcdCatalogStore::restore(const CatalogEntries& entries) {
  CatalogEntries old_entries = read_snapshot().entries;
  if (old_entries.erase(kRestoreMarkerKey) == 0 && !old_entries.empty()) {
    throw RefusedError("catalog_prefix={} is not empty (entry_count={}): use a new etcd cluster or another prefix",
                       prefix_, old_entries.size());
  }
  std::vector<std::string> old_keys;
  for (const auto& entry : old_entries) old_keys.push_back(entry.first);
  write_transaction({make_epoch_put()});
  write_keys({{kRestoreMarkerKey, ""}}, {});
  write_separately(entries, old_keys);
  write_keys({}, {kRestoreMarkerKey});
}

void EtcdCatalogStore::commit(const CatalogEntries& puts, const std::vector<std::string>& deletes) {
  if (puts.size() + deletes.size() <= kMaxKeysPerTransaction) return write_keys(puts, deletes);
  write_keys({{kPendingChangeKey, serialize_change(puts, deletes)}}, {});
  write_pending_change(puts, deletes);
}

void EtcdCatalogStore::write_keys(const CatalogEntries& puts, const std::vector<std::string>& deletes) {
  const std::string generation = fmt::format("{:016x}-{:016x}", guard_.create_revision, guard_.version);
  EncodedCommit encoded = encode_commit(cipher_, prefix_, generation, puts, deletes);
  write_in_batches(std::move(encoded.page_puts));
  write_transaction(encoded.transaction);
  for (const auto& entry : puts) written_bytes_ += std::ssize(entry.second);
  compact_if_due();
}

void EtcdCatalogStore::write_pending_change(const CatalogEntries& puts, const std::vector<std::string>& deletes) {
  write_separately(puts, deletes);
  write_keys({}, {kPendingChangeKey});
}

void EtcdCatalogStore::write_separately(const CatalogEntries& puts, const std::vector<std::string>& deletes,
                                        const std::function<bool(const std::string& key)>& is_selected) {
  CatalogChange batch;
  std::size_t batch_size = 0;
  const auto write_batch = [&](std::size_t min_key_count) {
    if (batch.puts.size() + batch.deletes.size() < min_key_count && batch_size < EtcdClient::kMaxTransactionSize)
      return;
    write_keys(batch.puts, batch.deletes);
    batch = {};
    batch_size = 0;
  };
  for (const std::string& key : deletes) {
    batch.deletes.push_back(key);
    write_batch(kMaxKeysPerTransaction);
  }
  for (const auto& entry : puts) {
    if (is_selected && !is_selected(entry.first)) continue;
    batch.puts.insert(entry);
    batch_size += entry.second.size();
    write_batch(kMaxKeysPerTransaction);
  }
  write_batch(/*min_key_count=*/1);
}

void EtcdCatalogStore::compact_if_due() {
  if (!may_compact_ || written_bytes_ < kMinCompactedBytes) return;
  try {
    if (written_bytes_ < client_.get_database_size() / kDatabaseBytesPerUncompactedByte) return;
    client_.compact(client_.get_revision());
    written_bytes_ = 0;
  } catch (const Error& error) {
    spdlog::warn("catalog_compaction_failed error={}", quote_log_value(error.what()));
  }
}

void EtcdCatalogStore::write_in_batches(std::vector<EtcdOperation> operations) {
  std::vector<EtcdOperation> batch;
  std::size_t batch_size = 0;
  for (EtcdOperation& operation : operations) {
    const std::size_t size = operation.key.size() + operation.argument.size();
    if (batch.size() == EtcdClient::kMaxOperationCount || batch_size + size > EtcdClient::kMaxTransactionSize) {
      write_transaction(std::exchange(batch, {}));
      batch_size = 0;
    }
    batch_size += size;
    batch.push_back(std::move(operation));
  }
  if (!batch.empty()) write_transaction(batch);
}

void EtcdCatalogStore::write_transaction(const std::vector<EtcdOperation>& operations) {
  std::optional<EtcdEntry> leader;
  retry_request([&] { leader = client_.write_if_unchanged(guard_, operations); });
  // Only this store changes the version, so the increment proves that this attempt or an earlier one was applied.
  if (!leader || leader->create_revision != guard_.create_revision || leader->version != guard_.version + 1) {
    throw LeadershipLost(fmt::format("the leader key no longer has create_revision={} and version={}",
                                     guard_.create_revision, guard_.version));
  }
  ++guard_.version;
}

void EtcdCatalogStore::retry_request(const std::function<void()>& request) {
  const Stopwatch stopwatch;
  for (Seconds timeout = kFirstRequestTimeout;; timeout = std::min(2 * timeout, kMaxRequestTimeout)) {
    try {
      client_.set_timeout(timeout);
      return request();
    } catch (const UnavailableError& error) {
      if (!leadership_.is_valid() || stopwatch.get_seconds() > kRetryTimeout.count())
        throw LeadershipLost(error.what());
      spdlog::warn("catalog_request_failed error={}", quote_log_value(error.what()));
    } catch (const RefusedError& error) {
      throw LeadershipLost(error.what());
    } catch (const NotFoundError& error) {
      throw LeadershipLost(error.what());
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace pipesort::catalog
