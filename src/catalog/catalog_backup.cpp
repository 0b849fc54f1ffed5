#include "catalog/catalog_backup.h"

#include "catalog/catalog_format.h"
#include "catalog/etcd_catalog_store.h"
#include "io/small_file.h"
#include "proto/catalog_store.pb.h"
#include "util/error.h"
#include "util/random_id.h"

namespace pipesort::catalog {
namespace {

constexpr std::string_view kBackupMagic = "pipesort catalog backup\n";
constexpr std::string_view kBackupLabel = "backup";

}  // namespace

CatalogEntries read_catalog(const CatalogOptions& options) {
  EtcdClient client(options.etcd, options.election_timeout);
  CatalogEntries entries =
      read_catalog_snapshot(client, CatalogCipher(options.etcd.credentials), options.prefix).entries;
  apply_pending_change(entries);
  return entries;
}

void fill_empty_catalog(const CatalogOptions& options, const CatalogEntries& entries) {
  const std::unique_ptr<Leadership> leadership =
      LeaderElection(options, "restore-" + format_id(generate_random_id())).try_campaign();
  if (!leadership) throw RefusedError("catalog_prefix={} has a leader: stop all coordinators first", options.prefix);
  try {
    EtcdCatalogStore store(options, *leadership);
    if (const std::size_t entry_count = store.load().size(); entry_count > 0) {
      throw RefusedError("catalog_prefix={} is not empty (entry_count={}): use a new etcd cluster or another prefix",
                         options.prefix, entry_count);
    }
    store.commit(entries, {});
  } catch (const LeadershipLost& error) {
    throw UnavailableError("catalog_prefix={}: {}", options.prefix, error.what());
  }
}

void write_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher, const CatalogEntries& entries) {
  pb::CatalogBackup backup;
  backup.set_format_version(kEncryptedFormatVersion);
  backup.set_content(cipher.encrypt(kBackupLabel, serialize_change(entries, {})));
  backup.set_crc32(compute_crc32(backup.content()));
  std::string bytes(kBackupMagic);
  backup.AppendToString(&bytes);
  io::write_file_atomically(path, bytes, io::kPrivateFileMode);
}

CatalogEntries read_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher) {
  const std::string bytes = io::read_small_file(path);
  if (!bytes.starts_with(kBackupMagic)) throw InvalidInputError("{} is not a catalog backup", path.string());
  pb::CatalogBackup backup;
  if (!backup.ParseFromString(bytes.substr(kBackupMagic.size())) || backup.content().empty() ||
      compute_crc32(backup.content()) != backup.crc32()) {
    throw InvalidInputError("backup {} with size={} is truncated or corrupt", path.string(), bytes.size());
  }
  if (backup.format_version() == kPlainTextFormatVersion) return parse_change(backup.content()).puts;
  if (backup.format_version() != kEncryptedFormatVersion) {
    throw InvalidInputError("backup {}: format_version={} is not the supported version {}", path.string(),
                            backup.format_version(), kEncryptedFormatVersion);
  }
  return parse_change(cipher.decrypt(kBackupLabel, backup.content()).bytes).puts;
}

}  // namespace pipesort::catalog
