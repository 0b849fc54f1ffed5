#pragma once

#include <filesystem>
#include <vector>

#include "net/transport/address.h"
#include "util/clock.h"

namespace pipesort::client {

// The contents of client.toml.
struct ClientConfig {
  // The API address of each coordinator.
  std::vector<net::Address> coordinators;
  std::filesystem::path credentials_directory;
  // Uses TLS on loopback too. Other addresses always use it.
  bool tls = false;
  // How long a request is retried until some coordinator, leader or standby, has answered this client.
  Seconds connect_timeout{5};
  // How long a request is retried after that, while there is no leader.
  Seconds retry_timeout{60};
};

// Throws InvalidInputError.
ClientConfig load_client_config(const std::filesystem::path& path);

}  // namespace pipesort::client
