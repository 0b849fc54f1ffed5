#include "net/transport/address_config.h"

#include "util/error.h"

namespace pipesort::net {
namespace {

Address parse_configured_address(const ConfigTable& table, std::string_view key, const std::string& text) {
  try {
    return parse_address(text);
  } catch (const InvalidInputError& error) {
    table.reject_value(key, error.what());
  }
}

}  // namespace

Address get_address(const ConfigTable& table, std::string_view key, const std::string& default_text) {
  return parse_configured_address(table, key, table.get_string(key, default_text));
}

std::vector<Address> get_addresses(const ConfigTable& table, std::string_view key) {
  std::vector<Address> addresses;
  for (const std::string& text : table.get_strings(key))
    addresses.push_back(parse_configured_address(table, key, text));
  if (addresses.empty()) table.reject_value(key, "expected at least one host:port");
  return addresses;
}

}  // namespace pipesort::net
