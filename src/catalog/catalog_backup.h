#pragma once

#include <filesystem>

#include "catalog/catalog_cipher.h"
#include "catalog/catalog_store.h"
#include "catalog/leadership.h"

namespace pipesort::catalog {

// Returns the committed entries at one revision, without becoming leader.
// Throws the errors of read_catalog_snapshot().
CatalogEntries read_catalog(const CatalogOptions& options);

// Becomes leader and writes `entries`. A coordinator sees all of them or refuses the catalog. Throws RefusedError if
// the catalog has a leader, or entries other than those of an interrupted call, or if an etcd member has never
// started. Throws UnavailableError.
void fill_empty_catalog(const CatalogOptions& options, const CatalogEntries& entries);

// Replaces `path` atomically with an encrypted file of mode 0600. Throws IoError.
void write_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher, const CatalogEntries& entries);

// Throws InvalidInputError unless `path` is an intact backup of a supported version that `cipher` can decrypt, and
// IoError.
CatalogEntries read_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher);

}  // namespace pipesort::catalog
