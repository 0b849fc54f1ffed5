#pragma once

#include <filesystem>
#include <string>

#include "client/api_client.h"
#include "net/transport/transport.h"

namespace pipesort::client {

// Keeps a long-running client on the credentials that its directory holds, so that it outlasts a rotation. Not
// thread-safe.
class CredentialsWatcher {
 public:
  // `api` and `transport` must have just loaded `directory`, and must outlive the object.
  CredentialsWatcher(std::filesystem::path directory, ApiClient& api, net::Transport& transport);

  // Call it periodically. It keeps the earlier credentials while the directory is incomplete, as during a copy.
  void reload_if_changed();

 private:
  const std::filesystem::path directory_;
  ApiClient& api_;
  net::Transport& transport_;
  std::string version_;
  std::string last_error_;
};

}  // namespace pipesort::client
