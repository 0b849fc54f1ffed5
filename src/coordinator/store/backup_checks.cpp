#include "coordinator/store/backup_checks.h"

#include <algorithm>

#include "catalog/catalog_backup.h"
#include "coordinator/store/lineage_record.h"
#include "io/paths.h"
#include "io/small_file.h"

namespace pipesort::coordinator {
namespace {

bool is_removal(const catalog::CatalogEntries::value_type& entry) {
  return entry.first.starts_with(kTombstonePrefix) &&
         parse_catalog_entry<pb::Tombstone>(entry).command().action() == pb::DatasetCommand::remove;
}

}  // namespace

bool has_dataset_history(const catalog::CatalogEntries& entries) {
  return std::ranges::any_of(
      entries, [](const auto& entry) { return entry.first.starts_with(kDatasetPrefix) || is_removal(entry); });
}

void check_backup_replacement(const std::filesystem::path& path, const catalog::CatalogCipher& cipher,
                              const catalog::CatalogEntries& entries) {
  if (!io::is_present(path)) return;
  if (io::get_file_type(path) != S_IFREG) throw RefusedError("{} exists, and is not a regular file", path.string());
  if (io::read_file_range(path, 0, 1).empty()) return;
  catalog::CatalogEntries old_entries;
  try {
    old_entries = catalog::read_backup_file(path, cipher);
  } catch (const Error& error) {
    throw RefusedError("{} exists, and is not replaced because it cannot be checked: {}", path.string(), error.what());
  }
  if (old_entries.empty()) return;
  const pb::CatalogHeader header = read_catalog_header(entries);
  const pb::CatalogHeader old_header = read_catalog_header(old_entries);
  // A later state of the same catalog may have dropped the tombstones.
  const bool is_outdated = read_lineage_record(entries).min_outdated_revision() != 0;
  if (header.catalog_id() == old_header.catalog_id() && header.version() > old_header.version() && !is_outdated) return;
  const auto unknown_count = std::ranges::count_if(old_entries, [&](const auto& entry) {
    if (!entry.first.starts_with(kDatasetPrefix) || entries.contains(entry.first)) return false;
    const auto tombstone = entries.find(make_catalog_key(kTombstonePrefix, entry.first.substr(kDatasetPrefix.size())));
    return tombstone == entries.end() || !is_removal(*tombstone);
  });
  if (unknown_count == 0) return;
  throw RefusedError(
      "backup {} has dataset_count={} datasets that this catalog neither has nor has removed, so it is not replaced; "
      "restore it if etcd has lost data, or else use another path",
      path.string(), unknown_count);
}

}  // namespace pipesort::coordinator
