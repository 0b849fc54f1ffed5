#include "catalog/catalog_backup.h"

#include <charconv>

#include "catalog/catalog_format.h"
#include "catalog/etcd_catalog_store.h"
#include "io/small_file.h"
#include "proto/catalog_store.pb.h"
#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/numeric.h"
#include "util/random_id.h"

namespace pipesort::catalog {
namespace {

constexpr std::string_view kBackupMagic = "pipesort catalog backup 3\n";
// Releases before 0.4.0 wrote one part, without its size.
constexpr std::string_view kSinglePartMagic = "pipesort catalog backup\n";
constexpr std::string_view kSinglePartLabel = "backup";
// A Protocol Buffers message cannot exceed 2 GiB.
constexpr std::size_t kPartSize = 16 * kMiB;
constexpr int kMaxSnapshotAttemptCount = 5;

std::string format_part_header(std::size_t size, bool is_last) {
  return fmt::format("{}{}\n", size, is_last ? " last" : "");
}

// The label ties a part to its predecessor, and marks the last one, so parts cannot be left out or exchanged.
std::string make_part_label(const pb::CatalogBackup& previous, bool is_last) {
  return fmt::format("backup {:08x}{}", previous.crc32(), is_last ? " last" : "");
}

CatalogEntries decode_part(const std::filesystem::path& path, const CatalogCipher& cipher, std::string_view label,
                           std::string_view bytes, pb::CatalogBackup& part) {
  if (!part.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) || part.content().empty() ||
      compute_crc32(part.content()) != part.crc32()) {
    throw InvalidInputError("backup {} is truncated or corrupt", path.string());
  }
  if (part.format_version() == kPlainTextFormatVersion) return parse_change(part.content()).puts;
  if (part.format_version() != kEncryptedFormatVersion) {
    throw InvalidInputError("backup {}: format_version={} is not the supported version {}", path.string(),
                            part.format_version(), kEncryptedFormatVersion);
  }
  return parse_change(cipher.decrypt(label, part.content()).bytes).puts;
}

// An empty etcd cluster has the IDs of the previous one unless its initial-cluster-token differs, so a member that has
// not started in it could join with the previous catalog, and win an election.
void require_started_members(const CatalogOptions& options) {
  constexpr Seconds kStartTimeout{10};
  constexpr Seconds kPollInterval{0.2};
  EtcdClient etcd(options.etcd, options.election_timeout);
  for (const Stopwatch stopwatch;; sleep_for(kPollInterval, {})) {
    const std::vector<std::string> peer_urls = etcd.list_unstarted_members();
    if (peer_urls.empty()) return;
    if (stopwatch.get_seconds() < kStartTimeout.count()) continue;
    throw RefusedError(
        "the etcd member with peer_url={} has never started in this cluster, and could bring back an old catalog: "
        "start "
        "it with an empty data directory, or remove it with `etcdctl member remove`",
        peer_urls.front());
  }
}

}  // namespace

CatalogEntries read_catalog(const CatalogOptions& options) {
  EtcdClient client(options.etcd, options.election_timeout);
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      CatalogEntries entries =
          read_catalog_snapshot(client, CatalogCipher(options.etcd.credentials), options.prefix).entries;
      require_complete_catalog(entries, options.prefix);
      apply_pending_change(entries);
      return entries;
    } catch (const RefusedError&) {
      // The leader has compacted the revision of the scan.
      if (attempt_count == kMaxSnapshotAttemptCount) throw;
    }
  }
}

void fill_empty_catalog(const CatalogOptions& options, const CatalogEntries& entries) {
  constexpr Seconds kCampaignInterval{0.2};
  const std::string identity_prefix = "restore-";
  LeaderElection election(options, identity_prefix + format_id(generate_random_id()));
  std::unique_ptr<Leadership> leadership = election.try_campaign();
  // The lease of a restore that was killed has to expire first.
  const Clock::time_point deadline = Clock::now() + 2 * options.election_timeout;
  while (!leadership && election.get_other_leader().value_or("").starts_with(identity_prefix) &&
         Clock::now() < deadline) {
    sleep_for(kCampaignInterval, {});
    leadership = election.try_campaign();
  }
  if (!leadership) throw RefusedError("catalog_prefix={} has a leader: stop all coordinators first", options.prefix);
  require_started_members(options);
  try {
    EtcdCatalogStore(options, *leadership).restore(entries);
  } catch (const LeadershipLost& error) {
    throw UnavailableError("catalog_prefix={}: {}", options.prefix, error.what());
  }
}

void write_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher, const CatalogEntries& entries) {
  std::string bytes(kBackupMagic);
  pb::CatalogBackup part;
  part.set_format_version(kEncryptedFormatVersion);
  auto entry = entries.begin();
  do {
    CatalogEntries part_entries;
    for (std::size_t size = 0; size < kPartSize && entry != entries.end(); ++entry) {
      size += part_entries.insert(*entry).first->second.size();
    }
    const bool is_last = entry == entries.end();
    part.set_content(cipher.encrypt(make_part_label(part, is_last), serialize_change(part_entries, {})));
    part.set_crc32(compute_crc32(part.content()));
    bytes += format_part_header(part.ByteSizeLong(), is_last);
    part.AppendToString(&bytes);
  } while (entry != entries.end());
  io::write_file_atomically(path, bytes, io::kPrivateFileMode);
}

CatalogEntries read_backup_file(const std::filesystem::path& path, const CatalogCipher& cipher) {
  const std::string content = io::read_small_file(path);
  std::string_view bytes = content;
  pb::CatalogBackup part;
  if (bytes.starts_with(kSinglePartMagic)) {
    return decode_part(path, cipher, kSinglePartLabel, bytes.substr(kSinglePartMagic.size()), part);
  }
  if (!bytes.starts_with(kBackupMagic)) throw InvalidInputError("{} is not a catalog backup", path.string());
  bytes.remove_prefix(kBackupMagic.size());
  CatalogEntries entries;
  do {
    std::size_t size = 0;
    std::from_chars(bytes.begin(), bytes.end(), size);
    const std::size_t header_size = bytes.find('\n') + 1;
    const bool is_last = size == bytes.size() - header_size;
    if (size > bytes.size() - header_size || !bytes.starts_with(format_part_header(size, is_last))) {
      throw InvalidInputError("backup {} with size={} is truncated or corrupt", path.string(), content.size());
    }
    entries.merge(decode_part(path, cipher, make_part_label(part, is_last), bytes.substr(header_size, size), part));
    bytes.remove_prefix(header_size + size);
  } while (!bytes.empty());
  return entries;
}

}  // namespace pipesort::catalog
