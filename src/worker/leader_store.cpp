#include "worker/leader_store.h"

#include <algorithm>

#include "io/paths.h"
#include "io/small_file.h"
#include "proto/storage.pb.h"
#include "util/clock.h"
#include "util/error.h"
#include "util/json.h"
#include "util/logging.h"

namespace pipesort::worker {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kLeaderFileVersion = 1;
constexpr const char* kFileName = "leader.json";
constexpr std::chrono::seconds kWriteTimeout{1};

void write_leader(const fs::path& path, const pb::StoredLeader& leader, std::future<void> previous_write) {
  if (previous_write.valid()) previous_write.get();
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
      std::int64_t& revision = revisions_[leader.catalog_id()];
      revision = std::max(revision, leader.leader_revision());
    } catch (const Error& error) {
      spdlog::warn("stored_leader_ignored path={} error={}", quote_log_value(path.string()),
                   quote_log_value(error.what()));
    }
  }
}

bool LeaderStore::accept_leader(std::uint64_t catalog_id, std::int64_t leader_revision) {
  std::int64_t& revision = revisions_[catalog_id];
  if (leader_revision <= revision) return leader_revision == revision;
  revision = leader_revision;
  pb::StoredLeader leader;
  leader.set_format_version(kLeaderFileVersion);
  leader.set_catalog_id(catalog_id);
  leader.set_leader_revision(leader_revision);
  const std::vector<fs::path> directories = list_directories_();
  for (const fs::path& directory : directories) {
    std::future<void>& write = writes_[directory];
    write = std::async(std::launch::async, write_leader, directory / kFileName, leader, std::move(write));
  }
  const Clock::time_point deadline = Clock::now() + kWriteTimeout;
  for (const fs::path& directory : directories) writes_.at(directory).wait_until(deadline);
  return true;
}

}  // namespace pipesort::worker
