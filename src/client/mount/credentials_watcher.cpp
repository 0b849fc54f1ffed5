#include "client/mount/credentials_watcher.h"

#include "util/logging.h"

namespace pipesort::client {

CredentialsWatcher::CredentialsWatcher(std::filesystem::path directory, ApiClient& api, net::Transport& transport)
    : directory_(std::move(directory)),
      api_(api),
      transport_(transport),
      version_(net::read_credentials_version(directory_)) {}

void CredentialsWatcher::reload_if_changed() {
  std::string version = net::read_credentials_version(directory_);
  if (version == version_) return;
  try {
    const net::Credentials credentials = net::load_client_credentials(directory_);
    api_.set_token(credentials.token);
    transport_.set_credentials(credentials);
    version_ = std::move(version);
  } catch (const Error& error) {
    if (std::exchange(last_error_, error.what()) == error.what()) return;
    spdlog::warn("credentials_not_reloaded error={}", quote_log_value(error.what()));
  }
}

}  // namespace pipesort::client
