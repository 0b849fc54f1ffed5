// The layout of the catalog in etcd. docs/catalog.md describes it.
#pragma once

#include "catalog/catalog_cipher.h"
#include "catalog/catalog_store.h"
#include "catalog/etcd_client.h"

namespace pipesort::catalog {

// Of stored values and of the parts of backups. The plain text format is only read.
inline constexpr std::uint32_t kPlainTextFormatVersion = 1;
inline constexpr std::uint32_t kEncryptedFormatVersion = 2;

// The entry that holds a pb::CatalogChange which is committed, but possibly not yet applied to the other entries.
inline const std::string kPendingChangeKey = "\x01pending";
// The entry that exists from the first write of a restore to its last.
inline const std::string kRestoreMarkerKey = "\x01restoring";

// Throws InvalidInputError if `entries` has kRestoreMarkerKey.
void require_complete_catalog(const CatalogEntries& entries, const std::string& prefix);

std::uint32_t compute_crc32(std::string_view bytes);

// The etcd operations of one commit.
struct EncodedCommit {
  // Invisible until `transaction` refers to them, so they may be written by any number of earlier transactions.
  std::vector<EtcdOperation> page_puts;
  // At most two operations for each key.
  std::vector<EtcdOperation> transaction;
};

// `generation` names the pages of this commit. It must be greater, as a string, than that of every earlier commit.
EncodedCommit encode_commit(const CatalogCipher& cipher, const std::string& prefix, const std::string& generation,
                            const CatalogEntries& puts, const std::vector<std::string>& deletes);

struct CatalogSnapshot {
  // Includes the entry kPendingChangeKey if it exists.
  CatalogEntries entries;
  // The pages that no entry refers to, which interrupted commits have left.
  std::vector<std::string> orphan_page_keys;
  // The entries that are not encrypted with the current key. Ascending.
  std::vector<std::string> outdated_keys;
};

// Reads the catalog at one revision. Throws CorruptionError, and the errors of CatalogCipher::decrypt() and
// EtcdGateway::post().
CatalogSnapshot read_catalog_snapshot(EtcdClient& client, const CatalogCipher& cipher, const std::string& prefix);

// Returns the committed value of one key, without reading the others. Throws as read_catalog_snapshot() does.
std::optional<std::string> read_catalog_entry(EtcdClient& client, const CatalogCipher& cipher,
                                              const std::string& prefix, const std::string& key);

struct CatalogChange {
  CatalogEntries puts;
  std::vector<std::string> deletes;
};

std::string serialize_change(const CatalogEntries& puts, const std::vector<std::string>& deletes);

// Throws CorruptionError.
CatalogChange parse_change(std::string_view bytes);

// Removes the entry kPendingChangeKey from `entries`, applies its change to them, and returns the change, if any.
std::optional<CatalogChange> apply_pending_change(CatalogEntries& entries);

}  // namespace pipesort::catalog
