#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/numeric.h"

namespace pipesort::cli {

inline constexpr std::uint32_t kMaxLocalNodeCount = 10'000;
inline constexpr std::uint32_t kMaxLocalCoordinatorCount = 9;
inline constexpr std::uint32_t kMaxLocalEtcdMemberCount = 7;
inline constexpr std::uint32_t kMaxLocalDiskCount = 64;

// What DIR/cluster.toml remembers of a one-machine cluster. A rate of zero means no throttle.
struct ClusterSettings {
  // The loopback address that only this cluster listens on. Its processes use consecutive ports from first_port.
  std::string host;
  std::uint16_t first_port = 0;
  std::uint32_t node_count = 0;
  std::uint32_t coordinator_count = 1;
  std::uint32_t etcd_member_count = 1;
  std::uint32_t disk_count = 4;
  // Zero divides the machine's CPUs among the workers.
  std::uint32_t thread_count = 0;
  std::uint64_t memory_bytes = 256 * kMiB;
  double disk_bytes_per_second = 0;
  Seconds seek_time{0};
  double link_bytes_per_second = 0;
  // Zero for a cluster without racks. Worker i is in rack i % rack_count.
  std::uint32_t rack_count = 0;
  double uplink_bytes_per_second = 0;
  Seconds failure_timeout{10};
  bool tls = false;
  // Empty without an object store. The paths are absolute.
  std::string s3_endpoint;
  std::string s3_region;
  std::string s3_credentials_file;
  std::string s3_ca_file;
  // For both imports and exports.
  std::vector<std::string> s3_roots;

  bool operator==(const ClusterSettings&) const = default;
};

// Throws InvalidInputError.
ClusterSettings load_cluster_settings(const std::filesystem::path& path);

void save_cluster_settings(const std::filesystem::path& path, const ClusterSettings& settings);

// Returns the s3_* lines of a worker's configuration.
std::string format_s3_settings(const ClusterSettings& settings);

// Throws InvalidInputError if a worker would refuse those lines.
void validate_s3_settings(const ClusterSettings& settings);

// Throws InvalidInputError if the racks do not suit the other settings.
void validate_racks(const ClusterSettings& settings);

// Throws InvalidInputError if reopening with `requested` would strand data, or would differ from running processes.
void validate_settings_change(const ClusterSettings& stored, const ClusterSettings& requested, bool is_running);

}  // namespace pipesort::cli
