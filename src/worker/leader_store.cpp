#include "worker/leader_store.h"

#include <algorithm>

#include "io/paths.h"
#include "io/small_file.h"
#include "util/clock.h"
#include "util/crc32.h"
#include "util/error.h"
#include "util/fingerprint.h"
#include "util/json.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kLeaderFileVersion = 1;
constexpr const char* kFileName = "leader.json";
constexpr std::chrono::seconds kWriteTimeout{1};

std::uint32_t compute_leader_crc32(pb::StoredLeader leader) {
  leader.clear_crc32();
  const std::string bytes = leader.SerializeAsString();
  return compute_crc32(std::as_bytes(std::span(bytes)));
}

void write_leader(const fs::path& path, const pb::StoredLeader& leader, std::future<void> previous_write) {
  // get() would rethrow an exception of the previous write in this one, and so in all later ones.
  if (previous_write.valid()) previous_write.wait();
  try {
    io::write_file_atomically(path, format_json(leader) + "\n");
  } catch (const IoError& error) {
    spdlog::warn("leader_not_stored error={}", quote_log_value(error.what()));
  }
}

}  // namespace

LeaderStore::LeaderStore(DirectoryLister list_directories, std::string_view cluster_token)
    : list_directories_(std::move(list_directories)),
      credentials_id_(compute_fingerprint(net::compute_hmac_sha256(cluster_token, "stored revocations"))) {
  for (const fs::path& directory : list_directories_()) {
    const fs::path path = directory / kFileName;
    if (!io::is_accessible(path)) continue;
    try {
      const auto leader = parse_json<pb::StoredLeader>(io::read_small_file(path));
      if (leader.format_version() != kLeaderFileVersion) {
        throw CorruptionError("format_version={}, expected {}", leader.format_version(), kLeaderFileVersion);
      }
      if (leader.has_crc32() && leader.crc32() != compute_leader_crc32(leader)) {
        throw CorruptionError("crc32={}, expected {}", leader.crc32(), compute_leader_crc32(leader));
      }
      // A disk that has been away may have an outdated list. The longer one omits fewer workers.
      if (leader.worker_names().names_size() > worker_names_.names_size()) worker_names_ = leader.worker_names();
      merge_stored_leader(leader);
      for (const pb::StoredRevocation& revocation : leader.revocations()) {
        if (leader.credentials_id() == credentials_id_)
          merge_revocation(revocation.name(), revocation.revoked_unix_ms());
      }
      for (const pb::StoredLeader& other : leader.other_leaders()) {
        merge_stored_leader(other);
        if (!other.successor_prefix().empty())
          leaders_.at(other.catalog_id()).set_successor_prefix(other.successor_prefix());
      }
    } catch (const Error& error) {
      spdlog::warn("stored_leader_ignored path={} error={}", quote_log_value(path.string()),
                   quote_log_value(error.what()));
    }
  }
}

void LeaderStore::merge_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version) {
  pb::StoredLeader& leader = leaders_[catalog_id];
  leader.set_catalog_id(catalog_id);
  leader.set_leader_revision(std::max(leader.leader_revision(), leader_revision));
  leader.set_catalog_version(std::max(leader.catalog_version(), catalog_version));
}

void LeaderStore::merge_stored_leader(const pb::StoredLeader& stored) {
  merge_leader(stored.catalog_id(), stored.leader_revision(), stored.catalog_version());
  if (stored.restored_unix_ms() != 0) leaders_.at(stored.catalog_id()).set_restored_unix_ms(stored.restored_unix_ms());
}

void LeaderStore::start_write(const fs::path& directory, std::uint64_t catalog_id) {
  pb::StoredLeader leader = leaders_.at(catalog_id);
  leader.set_format_version(kLeaderFileVersion);
  if (!worker_names_.names().empty()) *leader.mutable_worker_names() = worker_names_;
  for (const auto& [other_id, other] : leaders_) {
    if (other_id != catalog_id) *leader.add_other_leaders() = other;
  }
  if (!revocations_.empty()) leader.set_credentials_id(credentials_id_);
  for (const auto& [name, revoked_unix_ms] : revocations_) {
    pb::StoredRevocation& revocation = *leader.add_revocations();
    revocation.set_name(name);
    revocation.set_revoked_unix_ms(revoked_unix_ms);
  }
  leader.set_crc32(compute_leader_crc32(leader));
  std::future<void>& write = writes_[directory];
  write = std::async(std::launch::async, write_leader, directory / kFileName, std::move(leader), std::move(write));
}

void LeaderStore::set_worker_names(pb::WorkerNames names) {
  if (names.catalog_id() != worker_names_.catalog_id()) {
    // An empty catalog adopts no names, but a catalog that is restored after it must get them.
    const std::set<std::string> new_names(names.names().begin(), names.names().end());
    for (int index = 0; index < std::min(worker_names_.names_size(), worker_names_.membership_ids_size()); ++index) {
      if (new_names.contains(worker_names_.names(index))) continue;
      names.set_catalog_id(worker_names_.catalog_id());
      names.add_names(worker_names_.names(index));
      names.add_membership_ids(worker_names_.membership_ids(index));
    }
  }
  if (std::exchange(worker_names_, names).SerializeAsString() != names.SerializeAsString()) mark_directories_outdated();
}

void LeaderStore::mark_directories_outdated() {
  for (fs::path& directory : list_directories_()) outdated_directories_.insert(std::move(directory));
}

bool LeaderStore::merge_revocation(const std::string& name, std::int64_t revoked_unix_ms) {
  std::int64_t& known_unix_ms = revocations_[name];
  if (revoked_unix_ms <= known_unix_ms) return false;
  known_unix_ms = revoked_unix_ms;
  return true;
}

void LeaderStore::add_revocations(const pb::Revocations& revocations) {
  bool has_changed = false;
  for (const auto& [name, revoked_unix_ms] : revocations.revoked_unix_ms()) {
    // A catalog revokes all names only because it lacks the revocations of another.
    if (name != net::kAllClientNames) has_changed |= merge_revocation(name, revoked_unix_ms);
  }
  if (has_changed) mark_directories_outdated();
}

void LeaderStore::record_restore(std::uint64_t catalog_id, const std::string& catalog_prefix,
                                 std::int64_t restored_unix_ms) {
  if (leaders_.contains(catalog_id)) return;
  for (auto& [other_id, other] : leaders_) {
    if (other.restored_unix_ms() <= restored_unix_ms) other.set_successor_prefix(catalog_prefix);
  }
  leaders_[catalog_id].set_restored_unix_ms(restored_unix_ms);
}

bool LeaderStore::accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version) {
  const pb::StoredLeader& known = leaders_[catalog_id];
  if (leader_revision < known.leader_revision()) return false;
  const bool is_new_leader = leader_revision > known.leader_revision();
  std::vector<fs::path> directories;
  if (is_new_leader || catalog_version > known.catalog_version()) directories = list_directories_();
  merge_leader(catalog_id, leader_revision, catalog_version);
  outdated_directories_.insert(directories.begin(), directories.end());
  std::erase_if(outdated_directories_, [&](const fs::path& directory) {
    const std::future<void>& write = writes_[directory];
    if (!is_new_leader && write.valid() && write.wait_for(Seconds(0)) != std::future_status::ready) return false;
    start_write(directory, catalog_id);
    return true;
  });
  if (!is_new_leader) return true;
  const Clock::time_point deadline = Clock::now() + kWriteTimeout;
  for (const fs::path& directory : directories) writes_.at(directory).wait_until(deadline);
  return true;
}

}  // namespace pipesort::worker
