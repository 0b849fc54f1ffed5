#include "cli/local_cluster/cluster_settings.h"

#include <algorithm>
#include <limits>

#include "io/config_file.h"
#include "io/small_file.h"
#include "net/s3/s3_settings.h"
#include "util/error.h"

namespace pipesort::cli {
namespace {

constexpr int kFormatVersion = 1;

}  // namespace

ClusterSettings load_cluster_settings(const std::filesystem::path& path) {
  const ConfigTable table = io::load_config_file(path);
  table.get_integer("format_version", kFormatVersion, kFormatVersion);
  constexpr std::uint16_t kMaxUint16 = std::numeric_limits<std::uint16_t>::max();
  ClusterSettings settings;
  settings.host = table.get_string("host");
  settings.first_port = table.get_integer("first_port", 1, kMaxUint16);
  settings.node_count = table.get_integer("nodes", 1, kMaxLocalNodeCount);
  settings.coordinator_count = table.get_integer("coordinators", 1, kMaxLocalCoordinatorCount);
  settings.etcd_member_count = table.get_integer("etcd_members", 1, kMaxLocalEtcdMemberCount);
  settings.disk_count = table.get_integer("disks", 1, kMaxLocalDiskCount);
  settings.thread_count = table.get_integer("threads", 0, kMaxUint16);
  settings.memory_bytes = table.get_size("memory");
  settings.disk_bytes_per_second = table.get_rate("disk_bandwidth");
  settings.seek_time = table.get_duration("seek_time");
  settings.link_bytes_per_second = table.get_rate("link_bandwidth");
  settings.rack_count = table.get_integer("racks", 0, kMaxLocalNodeCount, 0);
  settings.uplink_bytes_per_second = table.get_rate("uplink_bandwidth", 0);
  settings.failure_timeout = table.get_duration("failure_timeout");
  settings.tls = table.get_bool("tls");
  if (const std::shared_ptr<const net::S3Settings> s3 = net::load_s3_settings(table)) {
    settings.s3_endpoint = table.get_string("s3_endpoint");
    settings.s3_region = table.get_string("s3_region", "");
    settings.s3_credentials_file = s3->credentials_file;
    settings.s3_ca_file = s3->ca_file;
    settings.s3_roots = table.get_strings("s3_import_roots");
  }
  table.reject_unknown_keys();
  return settings;
}

void save_cluster_settings(const std::filesystem::path& path, const ClusterSettings& settings) {
  constexpr const char* kTemplate = R"(# Written by 'pipesort cluster start'. Change it through that command's options.
format_version = {}
host = "{}"
first_port = {}
nodes = {}
coordinators = {}
etcd_members = {}
disks = {}
threads = {}
memory = {}
disk_bandwidth = "{}B/s"
seek_time = "{}s"
link_bandwidth = "{}B/s"
racks = {}
uplink_bandwidth = "{}B/s"
failure_timeout = "{}s"
tls = {}
)";
  io::write_file_atomically(
      path, fmt::format(kTemplate, kFormatVersion, settings.host, settings.first_port, settings.node_count,
                        settings.coordinator_count, settings.etcd_member_count, settings.disk_count,
                        settings.thread_count, settings.memory_bytes, settings.disk_bytes_per_second,
                        settings.seek_time.count(), settings.link_bytes_per_second, settings.rack_count,
                        settings.uplink_bytes_per_second, settings.failure_timeout.count(), settings.tls) +
                format_s3_settings(settings));
}

std::string format_s3_settings(const ClusterSettings& settings) {
  std::string text;
  for (const auto& [key, value] :
       {std::pair("s3_endpoint", settings.s3_endpoint), std::pair("s3_region", settings.s3_region),
        std::pair("s3_credentials_file", settings.s3_credentials_file), std::pair("s3_ca_file", settings.s3_ca_file)}) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, quote_toml(value));
  }
  if (settings.s3_roots.empty()) return text;
  std::vector<std::string> roots;
  std::ranges::transform(settings.s3_roots, std::back_inserter(roots), quote_toml);
  return text + fmt::format("s3_import_roots = [{0}]\ns3_export_roots = [{0}]\n", fmt::join(roots, ", "));
}

void validate_s3_settings(const ClusterSettings& settings) {
  const std::string text = format_s3_settings(settings);
  if (text.empty()) return;
  if (settings.s3_endpoint.empty() || settings.s3_credentials_file.empty() || settings.s3_roots.empty()) {
    throw InvalidInputError("an object store needs all of --s3-endpoint, --s3-credentials-file and --s3-root");
  }
  net::load_s3_credentials(net::load_s3_settings(ConfigTable::parse("cluster start", text))->credentials_file);
}

void validate_racks(const ClusterSettings& settings) {
  if (settings.rack_count > settings.node_count) {
    throw InvalidInputError("--racks={} exceeds --nodes={}", settings.rack_count, settings.node_count);
  }
  if (settings.uplink_bytes_per_second > 0 && settings.rack_count == 0) {
    throw InvalidInputError("--uplink-bandwidth needs --racks");
  }
}

void validate_settings_change(const ClusterSettings& stored, const ClusterSettings& requested, bool is_running) {
  validate_racks(requested);
  if (requested.node_count < stored.node_count) {
    throw InvalidInputError("--nodes={} is below the existing cluster's {}, whose data would become unreachable",
                            requested.node_count, stored.node_count);
  }
  if (requested.disk_count != stored.disk_count) {
    throw InvalidInputError("--disks={} differs from the existing cluster's {}", requested.disk_count,
                            stored.disk_count);
  }
  if (requested.etcd_member_count != stored.etcd_member_count) {
    throw InvalidInputError("--etcd-members={} differs from the existing cluster's {}", requested.etcd_member_count,
                            stored.etcd_member_count);
  }
  ClusterSettings grown = stored;
  grown.node_count = requested.node_count;
  if (is_running && requested != grown) {
    throw InvalidInputError("only --nodes can change while the cluster runs; run 'pipesort cluster stop' first");
  }
}

}  // namespace pipesort::cli
