#pragma once

#include <filesystem>

#include "catalog/leadership.h"
#include "coordinator/store/environment.h"

namespace pipesort::coordinator {

// docs/configuration.md describes the keys.
struct CoordinatorConfig {
  std::string name;
  std::string log_level;
  net::Credentials credentials;
  // Where workers connect.
  net::Address listen_address;
  net::Address api_address;
  // Where standbys and browsers reach the API.
  net::Address advertised_api_address;
  bool force_tls = false;
  catalog::CatalogOptions catalog;
  // Zero disables compaction.
  Seconds compaction_interval{};
  CoordinatorOptions options;
};

// Throws InvalidInputError.
CoordinatorConfig load_coordinator_config(const std::filesystem::path& path);

}  // namespace pipesort::coordinator
