#include "coordinator/server/coordinator_config.h"

#include <fmt/format.h>

#include "io/config_file.h"
#include "net/transport/address_config.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMaxDurationSeconds = 30 * 24 * 3600;

double get_seconds(const ConfigTable& table, std::string_view key, double minimum, double default_value) {
  const double seconds = table.get_duration(key, Seconds(default_value)).count();
  if (seconds < minimum || seconds > kMaxDurationSeconds) {
    table.reject_value(key, fmt::format("must be between {}s and 30d", minimum));
  }
  return seconds;
}

catalog::CatalogOptions read_catalog_options(const ConfigTable& table, const net::Credentials& credentials) {
  catalog::CatalogOptions catalog{
      .etcd = {.endpoints = net::get_addresses(table, "etcd_endpoints"), .credentials = credentials}};
  catalog.prefix = table.get_string("catalog_prefix", catalog.prefix);
  if (!catalog.prefix.ends_with('/')) table.reject_value("catalog_prefix", "must end with a slash");
  catalog.election_timeout = std::chrono::ceil<std::chrono::seconds>(
      Seconds(get_seconds(table, "election_timeout", 2, Seconds(catalog.election_timeout).count())));
  return catalog;
}

net::Address read_advertised_api_address(const ConfigTable& table, net::Address default_address) {
  if (net::is_wildcard_host(default_address.host)) default_address.host = net::get_host_name();
  net::Address address = net::get_address(table, "advertised_api_address", net::format_address(default_address));
  if (net::is_wildcard_host(address.host)) table.reject_value("advertised_api_address", "must not be a wildcard");
  return address;
}

CoordinatorOptions read_coordinator_options(const ConfigTable& table) {
  CoordinatorOptions options{.measures_network = true};
  const auto read_seconds = [&](std::string_view key, double minimum, double& value) {
    value = get_seconds(table, key, minimum, value);
  };
  read_seconds("failure_timeout", 1, options.failure_timeout_seconds);
  read_seconds("input_wait_timeout", 0, options.input_wait_seconds);
  read_seconds("no_progress_timeout", 1, options.no_progress_timeout_seconds);
  read_seconds("repair_delay", 0, options.repair_delay_seconds);
  read_seconds("read_lease_ttl", 1, options.lease_ttl_seconds);
  options.max_round_count = table.get_integer("max_round_count", 1, 1000, options.max_round_count);
  options.max_finished_job_count =
      table.get_integer("max_finished_job_count", 1, 1'000'000, options.max_finished_job_count);
  return options;
}

}  // namespace

CoordinatorConfig load_coordinator_config(const std::filesystem::path& path) {
  const ConfigTable table = io::load_config_file(path);
  CoordinatorConfig config;
  config.credentials = net::load_credentials(table.get_path("credentials_directory"));
  config.listen_address = net::get_address(table, "listen_address", "127.0.0.1:7400");
  config.api_address = net::get_address(table, "api_address", "127.0.0.1:7401");
  config.advertised_api_address = read_advertised_api_address(table, config.api_address);
  config.force_tls = table.get_bool("tls", false);
  config.name = table.get_string("name", "coordinator");
  config.log_level = table.get_string("log_level", "info");
  config.catalog = read_catalog_options(table, config.credentials);
  config.compaction_interval = Seconds(get_seconds(table, "compaction_interval", 0, 300));
  config.catalog.may_compact = config.compaction_interval.count() > 0;
  config.options = read_coordinator_options(table);
  config.options.catalog_prefix = config.catalog.prefix;
  table.reject_unknown_keys();
  return config;
}

}  // namespace pipesort::coordinator
