#include "client/client_config.h"

#include "io/config_file.h"
#include "net/transport/address_config.h"

namespace pipesort::client {

ClientConfig load_client_config(const std::filesystem::path& path) {
  const ConfigTable table = io::load_config_file(path);
  ClientConfig config;
  config.coordinators = net::get_addresses(table, "coordinators");
  config.credentials_directory = table.get_path("credentials_directory");
  config.tls = table.get_bool("tls", config.tls);
  config.connect_timeout = table.get_duration("connect_timeout", config.connect_timeout);
  config.retry_timeout = table.get_duration("retry_timeout", config.retry_timeout);
  table.reject_unknown_keys();
  return config;
}

}  // namespace pipesort::client
