#include "coordinator/server/run_coordinator.h"

#include <malloc.h>

#include "catalog/catalog_backup.h"
#include "catalog/database_size.h"
#include "catalog/isolation_query.h"
#include "coordinator/core/dataset_registry.h"
#include "coordinator/server/api_routes.h"
#include "coordinator/server/term_driver.h"
#include "coordinator/store/backup_checks.h"
#include "coordinator/store/catalog_restore.h"
#include "io/output_path.h"
#include "net/rpc/channel.h"
#include "util/concurrency/thread_group.h"
#include "util/concurrency/wait.h"
#include "util/descriptor_limit.h"
#include "util/logging.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr Seconds kCampaignInterval{0.2};
// Enough for all HTTP connections and a few hundred workers, each of which takes one.
constexpr std::uint64_t kMinDescriptorCount = 2 * kMaxHttpConnectionCount;

// No other live process has this identity, because this one has bound `api_address`. The last word is where
// standbys reach it.
std::string get_process_identity(const net::Address& api_address, const net::Address& advertised_address) {
  const std::string identity = fmt::format("{} {}", net::get_host_name(), net::format_address(api_address));
  return advertised_address == api_address ? identity : identity + " " + net::format_address(advertised_address);
}

// Returns nothing for a leader that serves no API, such as `catalog restore`.
std::optional<net::Address> find_api_address(const std::optional<std::string>& identity) {
  if (!identity || identity->find(':') == std::string::npos) return std::nullopt;
  return net::parse_address(identity->substr(identity->rfind(' ') + 1));
}

// Returns null if `stop` is requested first. Throws InvalidInputError if etcd is too old.
std::unique_ptr<catalog::Leadership> wait_for_leadership(catalog::LeaderElection& election, LeaderProxy& proxy,
                                                         const catalog::CatalogOptions& options,
                                                         net::Transport& transport, const std::stop_token& stop) {
  const std::unique_ptr<LeaderProxy, void (*)(LeaderProxy*)> stop_forwarding_on_exit(
      &proxy, [](LeaderProxy* stopped_proxy) { stopped_proxy->set_leader(std::nullopt); });
  catalog::IsolationQuery isolation_query(options);
  std::atomic<bool> has_worker_connected = false;
  // Destroying the channel closes it, and the worker tries the next coordinator.
  const net::ChannelListener listener(transport, [&](std::unique_ptr<net::Channel> /*channel*/) {
    has_worker_connected = true;
    return net::ChannelCallbacks();
  });
  std::string logged_error;
  while (!stop.stop_requested()) {
    try {
      if (std::unique_ptr<catalog::Leadership> leadership = election.try_campaign()) return leadership;
      proxy.set_leader(find_api_address(election.get_other_leader()));
      if (has_worker_connected.exchange(false)) isolation_query.answer_query();
      logged_error.clear();
    } catch (const InvalidInputError&) {
      throw;
    } catch (const Error& error) {
      if (std::exchange(logged_error, error.what()) != error.what()) {
        spdlog::warn("campaign_failed error={}", quote_log_value(error.what()));
      }
    }
    sleep_unless_stopped(kCampaignInterval, stop);
  }
  return nullptr;
}

}  // namespace

void run_coordinator(const std::filesystem::path& config_path, const std::stop_token& stop) {
  const CoordinatorConfig config = load_coordinator_config(config_path);
  // With an arena per thread, each HTTP thread would keep the memory of the largest response that it has built.
  ::mallopt(M_ARENA_MAX, kLoadThreadCount);
  configure_logging(config.name, config.log_level);
  raise_descriptor_limit(kMinDescriptorCount);
  net::Transport transport(
      {.credentials = config.credentials, .listen_address = config.listen_address, .force_tls = config.force_tls});
  LeaderState state;
  Metrics metrics;
  ResponseBudget response_budget;
  LeaderProxy proxy(config.credentials, config.force_tls);
  const catalog::CoordinatorRegistry registry(config.catalog, net::format_address(config.advertised_api_address));
  const HttpServer server(config.api_address, config.credentials, config.force_tls,
                          create_api_routes({state, metrics, proxy, registry, config.catalog, response_budget}));
  const net::Address api_address{config.api_address.host, server.get_port()};
  spdlog::info("coordinator_started listen_address={} api_address={}",
               net::format_address(transport.get_listen_address()), net::format_address(api_address));

  // On standbys too, since a full etcd may leave no leader.
  ThreadGroup threads(stop);
  threads.spawn("catalog-size", [&](const std::stop_token& thread_stop) {
    catalog::watch_database_size(config.catalog.etcd, std::bind_front(&Metrics::set_catalog_size, &metrics),
                                 thread_stop);
  });
  catalog::LeaderElection election(config.catalog, get_process_identity(api_address, config.advertised_api_address));
  while (!stop.stop_requested()) {
    try {
      if (const auto leadership = wait_for_leadership(election, proxy, config.catalog, transport, stop))
        run_leader_term(config, *leadership, transport, state, metrics, stop);
    } catch (const catalog::CertificateLoadError& error) {
      spdlog::warn("campaign_failed error={}", quote_log_value(error.what()));
    }
    // A standby gets the first attempt, in case the term ended for a reason that is local to this process.
    sleep_unless_stopped(2 * kCampaignInterval, stop);
  }
}

std::size_t back_up_catalog(const std::filesystem::path& config_path, const std::filesystem::path& backup_path) {
  const catalog::CatalogOptions catalog = load_coordinator_config(config_path).catalog;
  const catalog::CatalogEntries entries = catalog::read_catalog(catalog);
  if (!has_dataset_history(entries)) {
    throw RefusedError("catalog_prefix={} is empty, since it has never had a dataset: no backup was written",
                       catalog.prefix);
  }
  const catalog::CatalogCipher cipher(catalog.etcd.credentials);
  check_backup_replacement(backup_path, cipher, entries);
  catalog::write_backup_file(io::follow_links(backup_path), cipher, entries);
  return entries.size();
}

std::size_t restore_catalog(const std::filesystem::path& config_path, const std::filesystem::path& backup_path) {
  const catalog::CatalogOptions catalog = load_coordinator_config(config_path).catalog;
  const catalog::CatalogEntries entries =
      prepare_restored_catalog(catalog::read_backup_file(backup_path, catalog::CatalogCipher(catalog.etcd.credentials)),
                               generate_random_id(), get_unix_ms());
  catalog::fill_empty_catalog(catalog, entries);
  return entries.size();
}

}  // namespace pipesort::coordinator
