#include "worker/tasks/export_identity.h"

#include <algorithm>
#include <set>
#include <utility>

#include "io/file.h"
#include "io/file_system.h"
#include "io/io_error.h"
#include "io/paths.h"
#include "storage/files/export_file_name.h"
#include "util/clock.h"
#include "util/fingerprint.h"
#include "worker/tasks/export_marker.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;
// link() sets the ctime of the file and the mtime of the directory, in an order that depends on the file system.
constexpr std::uint64_t kMaxLinkDurationNs = 100'000'000;

struct EntryIdentity {
  std::uint64_t fingerprint = 0;
  std::uint64_t birth_time_ns = 0;
  std::uint64_t mtime_ns = 0;
  std::uint64_t ctime_ns = 0;
};

std::uint64_t convert_to_nanoseconds(const statx_timestamp& time) {
  return static_cast<std::uint64_t>(time.tv_sec) * kNanosecondsPerSecond + time.tv_nsec;
}

// Returns nothing for a missing entry. A copy can reuse the inode number of a deleted original. The fingerprint has no
// mtime or ctime, because `touch`, a rename, a hard link and chown change those of an original.
std::optional<EntryIdentity> read_entry_identity(const fs::path& path) {
  struct statx status {};
  if (io::get_file_system().statx(path, STATX_BASIC_STATS | STATX_BTIME, status) != 0) {
    if (errno == ENOENT || errno == ESTALE) return std::nullopt;
    io::throw_errno("stat", path);
  }
  const std::uint64_t birth_time_ns =
      (status.stx_mask & STATX_BTIME) != 0 ? convert_to_nanoseconds(status.stx_btime) : 0;
  return EntryIdentity{compute_fingerprint(fmt::format("{} {}", status.stx_ino, birth_time_ns)), birth_time_ns,
                       convert_to_nanoseconds(status.stx_mtime), convert_to_nanoseconds(status.stx_ctime)};
}

// Returns whether the last change of `marker` was its link from the backup of an interrupted replacement. That link is
// the last entry of the backup, which may still be in its staging directory.
bool has_ctime_of_backup(const fs::path& directory, const EntryIdentity& marker) {
  return std::ranges::any_of(io::list_names(directory), [&](const std::string& name) {
    const std::optional<std::uint64_t> staging_attempt = parse_staging_name(name);
    if ((!staging_attempt && !parse_backup_name(name)) || io::get_entry_type(directory / name) != S_IFDIR) return false;
    const fs::path backup_path =
        staging_attempt ? directory / name / make_backup_name(*staging_attempt) : directory / name;
    const std::optional<EntryIdentity> link = read_entry_identity(backup_path / kCompleteMarkerName);
    const std::optional<EntryIdentity> backup = read_entry_identity(backup_path);
    return link && backup && link->fingerprint == marker.fingerprint &&
           marker.ctime_ns <= backup->mtime_ns + kMaxLinkDurationNs;
  });
}

}  // namespace

pb::ExportMarker::Identity read_export_identity(const fs::path& directory, const pb::ExportMarker& marker) {
  pb::ExportMarker::Identity identity;
  const std::optional<EntryIdentity> directory_identity = read_entry_identity(directory);
  if (!directory_identity) return identity;
  identity.set_birth_time_ns(directory_identity->birth_time_ns);
  identity.add_fingerprints(directory_identity->fingerprint);
  for (const std::string& name : marker.file_names()) {
    if (!storage::is_export_file_name(name)) continue;
    const std::optional<EntryIdentity> file_identity = read_entry_identity(directory / name);
    if (!file_identity) continue;
    identity.add_fingerprints(file_identity->fingerprint);
    const std::uint64_t mtime_ns = file_identity->mtime_ns;
    identity.set_mtime_fingerprint(
        compute_fingerprint(fmt::format("{} {}", name, mtime_ns), identity.mtime_fingerprint()));
    identity.set_truncated_mtime_fingerprint(
        compute_fingerprint(fmt::format("{} {}", name, mtime_ns - mtime_ns % kNanosecondsPerSecond),
                            identity.truncated_mtime_fingerprint()));
  }
  return identity;
}

std::optional<std::uint64_t> find_copy_id(const fs::path& directory, const pb::ExportMarker& marker) {
  const std::set<std::uint64_t> originals(marker.identity().fingerprints().begin(),
                                          marker.identity().fingerprints().end());
  const pb::ExportMarker::Identity identity = read_export_identity(directory, marker);
  const auto is_original = [&](std::uint64_t fingerprint) { return originals.contains(fingerprint); };
  if (std::ranges::all_of(identity.fingerprints(), is_original)) return std::nullopt;
  return identity.fingerprints(0);
}

bool has_original_mtimes(const fs::path& directory, const pb::ExportMarker& marker) {
  const pb::ExportMarker::Identity& original = marker.identity();
  if (original.mtime_fingerprint() == 0) return true;
  const std::uint64_t fingerprint = read_export_identity(directory, marker).mtime_fingerprint();
  return fingerprint == original.mtime_fingerprint() || fingerprint == original.truncated_mtime_fingerprint();
}

std::optional<std::int64_t> find_marker_ctime_ms(const fs::path& directory) {
  struct stat status {};
  if (io::get_file_system().stat(directory / kCompleteMarkerName, status) != 0) return std::nullopt;
  return io::convert_status(status).ctime_ns / 1'000'000;
}

bool may_be_restored_since(const fs::path& directory, std::int64_t unix_ms) {
  const std::optional<EntryIdentity> marker = read_entry_identity(directory / kCompleteMarkerName);
  if (!marker) return false;
  // After a backward step of the clock, a restore can get an earlier ctime than `unix_ms`.
  if (marker->ctime_ns < marker->birth_time_ns || get_unix_ms() < unix_ms) return true;
  return std::cmp_greater(marker->ctime_ns / 1'000'000, unix_ms) && !has_ctime_of_backup(directory, *marker);
}

bool is_proven_copy(const fs::path& directory, const pb::ExportMarker& marker) {
  const std::uint64_t original_ns = marker.identity().birth_time_ns();
  const std::uint64_t current_ns = read_entry_identity(directory).value_or(EntryIdentity()).birth_time_ns;
  return original_ns != 0 && current_ns != 0 && current_ns != original_ns;
}

}  // namespace pipesort::worker
