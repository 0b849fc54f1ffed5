#pragma once

#include <vector>

#include "net/transport/address.h"
#include "util/config.h"

// Addresses in configuration files. Errors are reported as by ConfigTable.
namespace pipesort::net {

Address get_address(const ConfigTable& table, std::string_view key, const std::string& default_text);

// Requires at least one address.
std::vector<Address> get_addresses(const ConfigTable& table, std::string_view key);

}  // namespace pipesort::net
