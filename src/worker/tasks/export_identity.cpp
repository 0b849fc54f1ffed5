#include "worker/tasks/export_identity.h"

#include <algorithm>
#include <set>

#include "io/file_system.h"
#include "io/io_error.h"
#include "storage/files/export_file_name.h"
#include "util/fingerprint.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

struct EntryIdentity {
  std::uint64_t fingerprint = 0;
  std::uint64_t birth_time_ns = 0;
  std::uint64_t mtime_ns = 0;
};

std::uint64_t convert_to_nanoseconds(const statx_timestamp& time) {
  return static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
}

// Returns nothing for a missing entry. `cp -a` preserves the mtime, and can reuse the inode number of a deleted
// original. The ctime is left out, because a rename, a hard link and chown change it.
std::optional<EntryIdentity> read_entry_identity(const fs::path& path) {
  struct statx status {};
  if (io::get_file_system().statx(path, STATX_TYPE | STATX_INO | STATX_MTIME | STATX_BTIME, status) != 0) {
    if (errno == ENOENT || errno == ESTALE) return std::nullopt;
    io::throw_errno("stat", path);
  }
  const std::uint64_t birth_time_ns =
      (status.stx_mask & STATX_BTIME) != 0 ? convert_to_nanoseconds(status.stx_btime) : 0;
  const std::uint64_t mtime_ns = S_ISDIR(status.stx_mode) ? 0 : convert_to_nanoseconds(status.stx_mtime);
  return EntryIdentity{compute_fingerprint(fmt::format("{} {} {}", status.stx_ino, birth_time_ns, mtime_ns)),
                       birth_time_ns, mtime_ns};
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
    identity.set_mtime_fingerprint(
        compute_fingerprint(fmt::format("{} {}", name, file_identity->mtime_ns), identity.mtime_fingerprint()));
  }
  return identity;
}

std::optional<std::uint64_t> find_copy_id(const fs::path& directory, const pb::ExportMarker& marker) {
  if (!marker.has_identity()) return std::nullopt;
  const std::set<std::uint64_t> originals(marker.identity().fingerprints().begin(),
                                          marker.identity().fingerprints().end());
  const pb::ExportMarker::Identity identity = read_export_identity(directory, marker);
  const auto is_original = [&](std::uint64_t fingerprint) { return originals.contains(fingerprint); };
  if (std::ranges::all_of(identity.fingerprints(), is_original)) return std::nullopt;
  return identity.fingerprints(0);
}

bool is_proven_copy(const fs::path& directory, const pb::ExportMarker& marker) {
  const std::uint64_t original_ns = marker.identity().birth_time_ns();
  const std::uint64_t current_ns = read_entry_identity(directory).value_or(EntryIdentity()).birth_time_ns;
  return original_ns != 0 && current_ns != 0 && current_ns != original_ns;
}

}  // namespace pipesort::worker
