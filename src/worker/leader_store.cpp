#include "worker/leader_store.h"

#include <algorithm>

#include "io/paths.h"
#include "io/small_file.h"
#include "util/clock.h"
#include "util/crc32.h"
#include "util/error.h"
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

LeaderStore::LeaderStore(DirectoryLister list_directories) : list_directories_(std::move(list_directories)) {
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
      merge_leader(leader.catalog_id(), leader.leader_revision(), leader.catalog_version());
      for (const pb::StoredLeader& other : leader.other_leaders()) former_catalog_ids_.insert(other.catalog_id());
    } catch (const Error& error) {
      spdlog::warn("stored_leader_ignored path={} error={}", quote_log_value(path.string()),
                   quote_log_value(error.what()));
    }
  }
  const auto is_former = [this](const auto& entry) { return former_catalog_ids_.contains(entry.first); };
  // Up to release 0.5.0, a worker could return to a catalog, so its disks can name each other's.
  if (!std::ranges::all_of(leaders_, is_former)) std::erase_if(leaders_, is_former);
}

void LeaderStore::merge_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version) {
  pb::StoredLeader& leader = leaders_[catalog_id];
  leader.set_catalog_id(catalog_id);
  leader.set_leader_revision(std::max(leader.leader_revision(), leader_revision));
  leader.set_catalog_version(std::max(leader.catalog_version(), catalog_version));
}

void LeaderStore::start_write(const fs::path& directory, std::uint64_t catalog_id) {
  pb::StoredLeader leader = leaders_.at(catalog_id);
  leader.set_format_version(kLeaderFileVersion);
  for (const std::uint64_t former_id : former_catalog_ids_) leader.add_other_leaders()->set_catalog_id(former_id);
  leader.set_crc32(compute_leader_crc32(leader));
  std::future<void>& write = writes_[directory];
  write = std::async(std::launch::async, write_leader, directory / kFileName, std::move(leader), std::move(write));
}

bool LeaderStore::accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision, std::uint64_t catalog_version) {
  const pb::StoredLeader& known = leaders_[catalog_id];
  if (leader_revision < known.leader_revision()) return false;
  const bool is_new_leader = leader_revision > known.leader_revision() || leaders_.size() > 1;
  if (is_new_leader) {
    for (const auto& entry : leaders_) former_catalog_ids_.insert(entry.first);
    former_catalog_ids_.erase(catalog_id);
    std::erase_if(leaders_, [&](const auto& entry) { return entry.first != catalog_id; });
  }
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
