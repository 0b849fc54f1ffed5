#include "client/client_config.h"

#include "util/config.h"
#include "util/error.h"

namespace pipesort {

ClientConfig load_client_config(const std::filesystem::path& path) {
  const ConfigTable table = ConfigTable::load(path);
  ClientConfig config;
  for (const std::string& address : table.get_strings("coordinators")) {
    try {
      config.coordinators.push_back(parse_address(address));
    } catch (const InvalidInputError& error) {
      table.reject_value("coordinators", error.what());
    }
  }
  if (config.coordinators.empty()) table.reject_value("coordinators", "expected at least one host:port");
  config.credentials_directory = table.get_path("credentials");
  config.tls = table.get_bool("tls", config.tls);
  config.connect_timeout = table.get_duration("connect_timeout", config.connect_timeout);
  config.retry_timeout = table.get_duration("retry_timeout", config.retry_timeout);
  table.reject_unknown_keys();
  return config;
}

}  // namespace pipesort
