#pragma once

#include <filesystem>

#include "catalog/catalog_cipher.h"
#include "catalog/catalog_store.h"

namespace pipesort::coordinator {

// Returns whether `entries` have a dataset, or show that one was removed. A leader that finds an empty etcd writes the
// header, the workers and jobs, so those say nothing.
bool has_dataset_history(const catalog::CatalogEntries& entries);

// Throws RefusedError if a backup of `entries` at `path` would overwrite a manifest that may still be needed, or a file
// that cannot be checked.
void check_backup_replacement(const std::filesystem::path& path, const catalog::CatalogCipher& cipher,
                              const catalog::CatalogEntries& entries);

}  // namespace pipesort::coordinator
