#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/disk/disk.h"
#include "net/s3/s3_settings.h"
#include "net/transport/address.h"

namespace pipesort::worker {

// The contents of a worker's configuration file. docs/configuration.md describes the keys.
struct WorkerConfig {
  std::string name;
  std::string host_name;
  std::string failure_domain;
  // Empty if the configuration has none.
  std::string rack;
  net::Address listen_address;
  // Port 0 stands for the port that the listener was given.
  net::Address advertised_address;
  std::vector<std::string> coordinators;
  std::filesystem::path credentials_directory;
  bool force_tls = false;
  // All paths are absolute, with symbolic links resolved.
  std::vector<io::DiskOptions> disks;
  std::vector<std::filesystem::path> import_roots;
  std::vector<std::filesystem::path> export_roots;
  // Null without an object store.
  std::shared_ptr<const net::S3Settings> s3;
  std::uint64_t memory_bytes = 0;
  std::uint32_t thread_count = 0;
  // Zero unless the link is emulated.
  double link_bytes_per_second = 0;
  // Unless it is empty, the file that has the emulated link's current rate instead.
  std::filesystem::path link_file;
  // Unless it is empty, the file that has the rate of the rack's emulated uplink.
  std::filesystem::path uplink_file;
  std::string log_level;
};

// Returns config.memory_bytes without what the threads and lookup reserves of more than four disks take, and the
// client of an object store. The planner's allowance for the process covers neither.
std::uint64_t get_plannable_memory_bytes(const WorkerConfig& config);

// Throws InvalidInputError.
WorkerConfig load_worker_config(const std::filesystem::path& path);

}  // namespace pipesort::worker
