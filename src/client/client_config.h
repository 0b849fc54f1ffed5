#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "util/clock.h"

namespace pipesort {

// The contents of client.toml.
struct ClientConfig {
  // The API address of each coordinator, as host:port.
  std::vector<std::string> coordinators;
  std::filesystem::path credentials_directory;
  // Uses TLS on loopback too. Other addresses always use it.
  bool tls = false;
  // How long a request is retried while no leader answers.
  Seconds retry_timeout{30};
};

// Throws InvalidInputError.
ClientConfig load_client_config(const std::filesystem::path& path);

}  // namespace pipesort
