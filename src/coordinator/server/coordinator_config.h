#pragma once

#include <filesystem>

#include "catalog/leadership.h"
#include "coordinator/core/environment.h"

namespace pipesort {

// docs/configuration.md describes the keys.
struct CoordinatorConfig {
  std::string name;
  std::string log_level;
  Credentials credentials;
  // Where workers connect.
  Address listen_address;
  Address api_address;
  bool force_tls = false;
  CatalogOptions catalog;
  // Zero disables compaction.
  Seconds compaction_interval{};
  CoordinatorOptions options;
};

// Throws InvalidInputError.
CoordinatorConfig load_coordinator_config(const std::filesystem::path& path);

}  // namespace pipesort
