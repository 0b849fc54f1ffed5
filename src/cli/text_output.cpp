#include "cli/text_output.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>

#include "record/key_field.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

std::string format_measured_rate(double rate) { return rate > 0 ? format_rate(rate) : kAbsent; }

std::string format_key(const google::protobuf::RepeatedPtrField<pb::KeyField>& key) {
  std::vector<std::string> fields;
  for (const pb::KeyField& field : key) fields.push_back(record::format_key_field(record::convert_key_field(field)));
  return fields.empty() ? kAbsent : fmt::format("{}", fmt::join(fields, ","));
}

std::string format_prefixes(const google::protobuf::RepeatedPtrField<std::string>& prefixes) {
  return prefixes.empty() ? kAbsent : fmt::to_string(fmt::join(prefixes, " "));
}

std::string format_disk_usage(const pb::DiskStatus& disk) {
  if (!disk.failure().empty()) return "failed";
  if (!disk.write_failure().empty()) return "read-only";
  if (disk.total_bytes() == 0) return kAbsent;
  return format_percentage(1 - static_cast<double>(disk.available_bytes()) / static_cast<double>(disk.total_bytes()));
}

TableRow make_node_row(const pb::NodeStatus& node) {
  int usable_disk_count = 0;
  std::map<std::uint64_t, std::uint64_t> available_bytes_by_file_system;
  std::vector<std::string> disk_usages;
  for (const pb::DiskStatus& disk : node.disks()) {
    disk_usages.push_back(format_disk_usage(disk));
    if (!disk.failure().empty()) continue;
    ++usable_disk_count;
    std::uint64_t& bytes = available_bytes_by_file_system[disk.file_system_id()];
    bytes = std::max(bytes, disk.available_bytes());
  }
  std::uint64_t available_bytes = 0;
  for (const auto& [file_system_id, bytes] : available_bytes_by_file_system) available_bytes += bytes;
  return {node.name(),
          pb::NodeStatus::State_Name(node.state()),
          node.address(),
          node.failure_domain(),
          fmt::format("{}/{}", usable_disk_count, node.disks_size()),
          format_size(available_bytes),
          format_size(node.hardware().memory_bytes()),
          fmt::format("{}", fmt::join(disk_usages, ",")),
          node.version().empty() ? kAbsent : node.version(),
          node.rack().empty() ? kAbsent : node.rack()};
}

std::string format_exchange_options(const pb::Prediction& prediction) {
  if (prediction.exchange_options().empty()) return "";
  std::vector<TableRow> rows = {{"EXCHANGE", "TIME", "WITH A LOST MACHINE"}};
  for (const pb::ExchangeOption& option : prediction.exchange_options()) {
    rows.push_back({pb::ExchangeRoute_Name(option.exchange_route()), format_seconds(option.seconds()),
                    option.seconds_with_loss() > 0 ? format_seconds(option.seconds_with_loss()) : "-"});
  }
  return fmt::format("\n{}\nThe exchange is {}: {}.\n", format_table(rows),
                     pb::ExchangeRoute_Name(prediction.exchange_route()), prediction.exchange_reason());
}

}  // namespace

std::string format_percentage(double fraction) { return fmt::format("{:.0f}%", 100 * fraction); }

std::string format_seconds(double seconds) { return format_duration(Seconds(seconds)); }

std::string format_time(std::int64_t unix_ms) { return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_ms / 1000)); }

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (std::size_t index = 0; index < row.size(); ++index) {
      line += index + 1 < row.size() ? fmt::format("{:<{}}  ", row[index], widths[index]) : row[index];
    }
    std::ranges::replace_if(
        line, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
    text += line + "\n";
  }
  return text;
}

std::string format_dataset_list(const pb::DatasetList& list) {
  std::vector<TableRow> rows = {
      {"NAME", "HEALTH", "RECORDS", "SIZE", "KEY", "REPLICAS", "PARITY", "SURVIVES", "PARTITIONS", "CREATED"}};
  const bool has_racks = std::ranges::any_of(list.datasets(), &pb::DatasetStatus::has_survives_rack_loss);
  if (has_racks) rows.back().emplace_back("SURVIVES_RACK");
  for (const pb::DatasetStatus& dataset : list.datasets()) {
    rows.push_back({dataset.name(),
                    dataset.is_checking() ? "checking" : pb::DatasetStatus::Health_Name(dataset.health()),
                    std::to_string(dataset.record_count()), format_size(dataset.record_count() * dataset.record_size()),
                    format_key(dataset.key()), std::to_string(dataset.replica_count()),
                    std::to_string(dataset.parity_count()), std::to_string(dataset.tolerated_loss_count()),
                    std::to_string(dataset.partition_count()), format_time(dataset.created_unix_ms())});
    if (has_racks) rows.back().emplace_back(dataset.survives_rack_loss() ? "yes" : "no");
  }
  return format_table(rows);
}

std::string format_client_list(const pb::ClientList& list) {
  std::vector<TableRow> rows = {{"NAME", "ROLE", "STATE", "CREATED", "REVOKED", "READ", "WRITE", "MAX_PRIORITY"}};
  for (const pb::ClientStatus& client : list.clients()) {
    const bool is_used = !client.role().empty();
    rows.push_back({client.name(), is_used ? client.role() : kAbsent,
                    client.created_unix_ms() > client.revoked_unix_ms() ? "valid" : "revoked",
                    is_used ? format_time(client.created_unix_ms()) : kAbsent,
                    client.revoked_unix_ms() > 0 ? format_time(client.revoked_unix_ms()) : kAbsent,
                    format_prefixes(client.read_prefixes()), format_prefixes(client.write_prefixes()),
                    client.has_max_priority() ? std::to_string(client.max_priority()) : kAbsent});
  }
  return format_table(rows);
}

std::string format_node_list(const pb::NodeList& list) {
  std::vector<TableRow> rows = {
      {"NAME", "STATE", "ADDRESS", "DOMAIN", "DISKS", "AVAILABLE", "MEMORY", "USED", "VERSION", "RACK"}};
  std::vector<TableRow> failure_rows;
  for (const pb::NodeStatus& node : list.nodes()) {
    rows.push_back(make_node_row(node));
    if (!node.slowness().empty()) failure_rows.push_back({"slow worker:", node.name(), node.slowness()});
    for (const pb::DiskStatus& disk : node.disks()) {
      if (!disk.failure().empty()) {
        failure_rows.push_back({"failed disk:", node.name(), disk.directory(), disk.failure()});
      } else if (!disk.write_failure().empty()) {
        failure_rows.push_back({"read-only disk:", node.name(), disk.directory(), disk.write_failure()});
      } else if (disk.is_unresponsive()) {
        failure_rows.push_back({"hung disk:", node.name(), disk.directory(), "completes no request"});
      }
    }
  }
  return format_table(rows) + format_table(failure_rows);
}

std::string format_hardware_list(const pb::NodeList& list) {
  std::vector<TableRow> rows = {{"NAME", "MEMORY", "THREADS", "LINK", "DISK", "READ", "WRITE", "SEEK"}};
  std::map<std::string, double> uplink_rates;
  for (const pb::NodeStatus& node : list.nodes()) {
    const pb::NodeHardware& hardware = node.hardware();
    if (hardware.uplink_bytes_per_second() > 0 && node.state() != pb::NodeStatus::down)
      uplink_rates[node.rack()] = hardware.uplink_bytes_per_second();
    for (int index = 0; index < hardware.disks_size(); ++index) {
      const pb::DiskRates& disk = hardware.disks(index);
      rows.push_back({node.name(), format_size(hardware.memory_bytes()), std::to_string(hardware.thread_count()),
                      format_measured_rate(hardware.link_bytes_per_second()), std::to_string(index),
                      format_measured_rate(disk.read_bytes_per_second()),
                      format_measured_rate(disk.write_bytes_per_second()), format_seconds(disk.seek_seconds())});
    }
  }
  std::vector<TableRow> rack_rows = {{"RACK", "UPLINK"}};
  for (const auto& [rack, rate] : uplink_rates) rack_rows.push_back({rack, format_measured_rate(rate)});
  return format_table(rows) + (uplink_rates.empty() ? "" : "\n" + format_table(rack_rows));
}

std::string format_prediction(const pb::Prediction& prediction) {
  std::vector<TableRow> phase_rows = {{"PHASE", "TIME", "BOTTLENECK"}};
  for (const pb::PlanPhase& phase : prediction.phases()) {
    phase_rows.push_back({phase.name(), format_seconds(phase.seconds()), phase.bottleneck()});
  }
  phase_rows.push_back({"total", format_seconds(prediction.seconds()), prediction.bottleneck()});
  std::vector<TableRow> rows = {{"nodes", std::to_string(prediction.node_count())},
                                {"perfect two-pass sort", format_seconds(prediction.two_pass_seconds())},
                                {"exchange", pb::ExchangeRoute_Name(prediction.exchange_route())},
                                {"runs per node", std::to_string(prediction.runs_per_node())},
                                {"spilled per node", format_size(prediction.spilled_bytes_per_node())},
                                {"reserved per node", format_size(prediction.reserved_bytes_per_node())}};
  if (const std::int64_t bytes = prediction.spare_bytes_per_node(); prediction.has_spare_bytes_per_node()) {
    rows.push_back({bytes < 0 ? "missing per node" : "spare per node",
                    format_size(std::abs(bytes)) + (bytes < 0 ? ", so the sort would be refused" : "")});
  }
  if (prediction.has_needed_core_count())
    rows.push_back({"cores needed per node", std::to_string(prediction.needed_core_count())});
  return "Projected by the cost model:\n\n" + format_table(phase_rows) + "\n" + format_table(rows) +
         format_exchange_options(prediction) +
         (prediction.is_rack_local() ? "\nThe uplinks would delay the sort, so its parity stays inside the racks.\n"
                                     : "");
}

}  // namespace pipesort::cli
