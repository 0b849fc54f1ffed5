#pragma once

#include "catalog/catalog_cipher.h"
#include "catalog/catalog_format.h"
#include "catalog/catalog_store.h"
#include "catalog/leadership.h"

namespace pipesort::catalog {

// The catalog in etcd. Every transaction is conditional on the leader key's creation revision, which fences a deposed
// leader, and on its version, which each transaction increments, so that a retried or delayed one applies at most once.
// Requests are retried while the leadership is valid, for at most a minute. All values are encrypted. Not thread-safe.
class EtcdCatalogStore final : public CatalogStore {
 public:
  // `leadership` must outlive the store, and may have only one store.
  EtcdCatalogStore(const CatalogOptions& options, const Leadership& leadership);

  // Also finishes or cleans up the commit that an earlier leader was making, and encrypts all entries with the current
  // key. Throws CorruptionError, and InvalidInputError for other credentials or an unsupported etcd.
  CatalogEntries load() override;
  void commit(const CatalogEntries& puts, const std::vector<std::string>& deletes) override;

  // Throws LeadershipLost.
  RevisionOffset measure_revision_offset();

  // Writes `entries` once, in many transactions. If it is interrupted, load() refuses the catalog until it has been
  // repeated. Throws RefusedError if the catalog has any other entries, and LeadershipLost.
  void restore(const CatalogEntries& entries);

 private:
  // Deletes the orphan pages.
  CatalogSnapshot read_snapshot();
  // Writes the pages, and then switches all keys in one transaction. The number of keys is limited.
  void write_keys(const CatalogEntries& puts, const std::vector<std::string>& deletes);
  // Applies the change that the entry kPendingChangeKey holds, a few keys at a time, and deletes that entry.
  void write_pending_change(const CatalogEntries& puts, const std::vector<std::string>& deletes);
  // Deletes `deletes`, and writes the selected ones of `puts`, a few keys at a time and without atomicity.
  void write_separately(const CatalogEntries& puts, const std::vector<std::string>& deletes,
                        const std::function<bool(const std::string& key)>& is_selected = {});
  // etcd keeps overwritten values until a compaction. This bounds them by a fraction of the database, so that no series
  // of writes can fill etcd between two periodic compactions.
  void compact_if_due();
  // Uses as many transactions as etcd's limits require.
  void write_in_batches(std::vector<EtcdOperation> operations);
  void write_transaction(const std::vector<EtcdOperation>& operations);
  void retry_request(const std::function<void()>& request);

  const std::string prefix_;
  const bool may_compact_;
  const CatalogCipher cipher_;
  const Leadership& leadership_;
  EtcdClient client_;
  // The leader key after this store's latest transaction.
  EtcdEntry guard_;
  // Since this store's latest compaction.
  std::int64_t written_bytes_ = 0;
};

}  // namespace pipesort::catalog
