#include <algorithm>
#include <cmath>
#include <optional>

#include "cli/argument_parsers.h"
#include "cli/commands/commands.h"
#include "cli/text_output.h"
#include "io/disk/disk_limits.h"
#include "plan/cost_model.h"
#include "plan/parity_settings.h"
#include "plan/profiles.h"
#include "plan/rack_layout.h"
#include "plan/space.h"
#include "record/sort_key.h"
#include "util/concurrency/wait.h"
#include "util/error.h"
#include "util/units.h"

namespace pipesort::cli {
namespace {

constexpr std::uint32_t kMaxPlannedNodeCount = 100'000;
constexpr std::chrono::milliseconds kMeasurementPollInterval{250};
constexpr double kMaxMeasurementWaitSeconds = 10;

struct PlanArguments {
  std::string input;
  std::optional<std::uint64_t> record_count;
  std::optional<std::uint64_t> input_bytes;
  plan::SortShape shape;
  std::optional<std::uint32_t> output_replica_count;
  bool has_input_parity = false;
  bool has_output_parity = false;
  bool is_compressed = false;
  plan::SortScenario scenario;
  std::optional<Seconds> deadline;
  std::optional<std::uint64_t> disk_capacity_bytes;
  // Each hardware option overrides the profile or, without one, the live cluster.
  const plan::Profile* profile = nullptr;
  std::optional<std::uint32_t> node_count;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint32_t> disk_count;
  std::optional<std::uint32_t> thread_count;
  std::optional<double> disk_bytes_per_second;
  std::optional<Seconds> seek_time;
  std::optional<double> link_bytes_per_second;
  std::optional<std::uint32_t> rack_count;
  std::optional<double> uplink_bytes_per_second;
};

std::vector<pb::NodeStatus> fetch_live_nodes(Context& context) {
  const Stopwatch stopwatch;
  pb::NodeList list = context.get_api().list_nodes();
  while (list.is_measuring_network() && stopwatch.get_seconds() < kMaxMeasurementWaitSeconds) {
    sleep_for(kMeasurementPollInterval, {});
    list = context.get_api().list_nodes();
  }
  std::vector<pb::NodeStatus> nodes;
  for (const pb::NodeStatus& node : list.nodes()) {
    if (node.state() == pb::NodeStatus::up) nodes.push_back(node);
  }
  if (nodes.empty()) throw UnavailableError("the cluster has no live worker");
  return nodes;
}

void override_hardware(const PlanArguments& arguments, pb::NodeHardware& node) {
  if (arguments.memory_bytes) node.set_memory_bytes(*arguments.memory_bytes);
  if (arguments.thread_count) node.set_thread_count(*arguments.thread_count);
  if (arguments.link_bytes_per_second) node.set_link_bytes_per_second(*arguments.link_bytes_per_second);
  if (arguments.uplink_bytes_per_second) node.set_uplink_bytes_per_second(*arguments.uplink_bytes_per_second);
  if (arguments.disk_count && node.disks_size() > 0) {
    const std::vector<pb::DiskRates> disks(*arguments.disk_count, node.disks(0));
    node.mutable_disks()->Assign(disks.begin(), disks.end());
  }
  for (pb::DiskRates& disk : *node.mutable_disks()) {
    if (arguments.seek_time) disk.set_seek_seconds(arguments.seek_time->count());
    if (!arguments.disk_bytes_per_second) continue;
    disk.set_read_bytes_per_second(*arguments.disk_bytes_per_second);
    disk.set_write_bytes_per_second(*arguments.disk_bytes_per_second);
  }
}

std::vector<pb::NodeStatus> select_nodes(Context& context, const PlanArguments& arguments) {
  const plan::Profile* profile = arguments.profile;
  if (profile != nullptr && !arguments.node_count) throw InvalidInputError("--profile needs --nodes");
  if (profile == nullptr && arguments.node_count && arguments.disk_bytes_per_second)
    profile = &plan::find_profile("ledger");
  std::vector<pb::NodeStatus> base = profile != nullptr ? std::vector<pb::NodeStatus>(1) : fetch_live_nodes(context);
  if (profile != nullptr) *base.front().mutable_hardware() = profile->to_hardware();
  std::vector<pb::NodeStatus> nodes;
  for (std::size_t index = 0; index < arguments.node_count.value_or(base.size()); ++index) {
    pb::NodeStatus& node = nodes.emplace_back(base[index % base.size()]);
    override_hardware(arguments, *node.mutable_hardware());
    if (arguments.node_count || arguments.rack_count) node.set_failure_domain(std::to_string(index));
    if (arguments.rack_count) node.set_rack(std::to_string(index % *arguments.rack_count));
    if (arguments.uplink_bytes_per_second && node.rack().empty()) {
      throw InvalidInputError("--uplink-bandwidth needs --racks, or a cluster whose workers have racks");
    }
  }
  return nodes;
}

void describe_dataset(Context& context, PlanArguments& arguments) {
  const pb::DatasetList list = context.get_api().list_datasets();
  const auto dataset = std::ranges::find(list.datasets(), arguments.input, &pb::DatasetStatus::name);
  if (dataset == list.datasets().end()) throw NotFoundError("dataset {} does not exist", arguments.input);
  arguments.record_count = dataset->record_count();
  arguments.shape.record_size = dataset->record_size();
  arguments.shape.input_replica_count = dataset->replica_count();
  arguments.has_input_parity = dataset->parity_count() > 0;
  if (!dataset->is_compressed() || dataset->stored_bytes() == 0) return;
  arguments.is_compressed = true;
  const double ratio = static_cast<double>(dataset->record_count() * dataset->record_size()) /
                       static_cast<double>(dataset->stored_bytes());
  arguments.scenario.compression_ratio = std::clamp(ratio, 1.0, plan::kMaxCompressionRatio);
}

std::uint64_t select_record_count(const PlanArguments& arguments) {
  if (arguments.record_count) return *arguments.record_count;
  if (arguments.input_bytes) return *arguments.input_bytes / arguments.shape.record_size;
  if (arguments.profile == nullptr)
    throw InvalidInputError("the input size is unknown; give INPUT, --records or --size");
  return arguments.profile->input_bytes_per_node * arguments.node_count.value_or(1) / arguments.shape.record_size;
}

// Each node counts as a failure domain.
void resolve_protection(const PlanArguments& arguments, std::size_t node_count, plan::SortShape& shape) {
  if (arguments.has_output_parity ||
      (!arguments.output_replica_count && plan::is_parity_default(shape.input_replica_count, node_count))) {
    plan::validate_parity_domain_count(node_count);
    shape.has_output_parity = true;
    shape.output_parity_fraction = plan::estimate_parity_fraction(node_count);
  } else {
    shape.output_replica_count = arguments.output_replica_count.value_or(
        plan::choose_default_replica_count(shape.input_replica_count, node_count));
  }
}

// As in the admission of a sort, merge groups need space for their buckets.
pb::Prediction predict_within_capacity(std::span<const pb::NodeHardware> nodes, plan::SortShape& shape,
                                       const PlanArguments& arguments) {
  pb::Prediction prediction = plan::predict_sort(nodes, shape, arguments.scenario);
  if (!arguments.disk_capacity_bytes) return prediction;
  const double input_factor =
      shape.input_replica_count + (arguments.has_input_parity ? plan::estimate_parity_fraction(nodes.size()) : 0);
  const double input_bytes =
      input_factor * shape.get_bytes() / shape.input_compression_ratio / static_cast<double>(nodes.size());
  const double spare_bytes =
      std::min(0x1p62, static_cast<double>(*arguments.disk_capacity_bytes) *
                           std::ranges::min_element(nodes, {}, &pb::NodeHardware::disks_size)->disks_size()) -
      input_bytes - static_cast<double>(prediction.reserved_bytes_per_node());
  if (spare_bytes < 0 && prediction.exchange_route() == pb::grouped && shape.exchange_route != pb::grouped) {
    shape.may_use_groups = false;
    pb::Prediction direct = predict_within_capacity(nodes, shape, arguments);
    direct.set_exchange_reason("the disks have no space for the buckets of merge groups");
    *direct.mutable_exchange_options() = prediction.exchange_options();
    return direct;
  }
  prediction.set_spare_bytes_per_node(std::llround(spare_bytes));
  return prediction;
}

void run_plan(Context& context, PlanArguments arguments) {
  if (!arguments.input.empty()) describe_dataset(context, arguments);
  plan::SortShape shape = arguments.shape;
  shape.record_count = select_record_count(arguments);
  shape.compresses_output = arguments.is_compressed;
  if (arguments.is_compressed) shape.input_compression_ratio = arguments.scenario.compression_ratio;
  shape.deadline_seconds = arguments.deadline.value_or(Seconds(0)).count();
  if (shape.record_count > record::kMaxRecordCount) {
    throw InvalidInputError("record_count={} exceeds the limit of {}", shape.record_count, record::kMaxRecordCount);
  }
  const std::vector<pb::NodeStatus> statuses = select_nodes(context, arguments);
  std::vector<pb::NodeHardware> nodes;
  std::vector<plan::NodeLocation> locations;
  for (const pb::NodeStatus& node : statuses) {
    nodes.push_back(node.hardware());
    locations.push_back({node.failure_domain(), node.rack()});
    arguments.scenario.uplinks.push_back({node.rack(), node.hardware().uplink_bytes_per_second()});
  }
  resolve_protection(arguments, nodes.size(), shape);
  if (arguments.has_input_parity) plan::assume_input_parity(nodes, shape);
  shape.covered_loss_count = plan::count_survivable_losses(shape, locations);
  shape = plan::choose_rack_local_parity(nodes, locations, shape, arguments.scenario).value_or(shape);
  pb::Prediction prediction = predict_within_capacity(nodes, shape, arguments);
  prediction.set_needed_core_count(plan::count_needed_cores(nodes, shape, arguments.scenario));
  prediction.set_is_rack_local(shape.is_protection_inside_racks);
  context.print_result(prediction, format_prediction(prediction));
}

void add_input_options(Command command, PlanArguments& arguments) {
  const Option input = command.add_string("INPUT", "", "Take the input's size from this dataset", arguments.input);
  const Option records =
      command.add_option("--records", "N", "Records in the input", arguments.record_count, parse_count).exclude(input);
  command.add_option("--size", "SIZE", "Bytes in the input (default: the profile's)", arguments.input_bytes, parse_size)
      .exclude(input)
      .exclude(records);
  command.add_option("--record-size", "SIZE", "Default: 100", arguments.shape.record_size, parse_record_size)
      .exclude(input);
  const Option input_replicas =
      command
          .add_option("--input-replicas", "R", "Default: 1", arguments.shape.input_replica_count, parse_replica_count)
          .exclude(input);
  command.add_flag("--input-parity", "The input has one copy and parity", arguments.has_input_parity)
      .exclude(input)
      .exclude(input_replicas);
  command.add_option("--presorted", "FRACTION", "The part of the input that is a sorted dataset (default: 0)",
                     arguments.shape.presorted_fraction, parse_real_number);
  const Option replicas = command.add_option("--replicas", "R", "Of the output (default: as for sort)",
                                             arguments.output_replica_count, parse_replica_count);
  command.add_flag("--parity", "The output has one copy and parity", arguments.has_output_parity).exclude(replicas);
  command.add_flag("--compress", "Input and output are stored compressed (default: if INPUT is)",
                   arguments.is_compressed);
  command.add_option("--deadline", "DURATION", "As for sort, where it affects the exchange", arguments.deadline,
                     parse_duration);
  command.add_option("--exchange", "ROUTE", "auto, direct, deferred or grouped (default: auto)",
                     arguments.shape.exchange_route, parse_exchange_route);
}

void add_hardware_options(Command command, PlanArguments& arguments) {
  command.add_option("--profile", "NAME", "Hardware in place of the live cluster's: " + list_profile_names(),
                     arguments.profile, [](const std::string& name) { return &plan::find_profile(name); });
  command.add_option("--nodes", "N", "With --disk-bandwidth it implies the hardware of --profile ledger",
                     arguments.node_count, make_range_parser(1, kMaxPlannedNodeCount));
  command.add_option("--memory", "SIZE", "Per node", arguments.memory_bytes, parse_size);
  command.add_option("--disks", "D", "Per node", arguments.disk_count, make_range_parser(1, io::kMaxDiskCount));
  command.add_option("--threads", "T", "Per node", arguments.thread_count, parse_thread_count);
  command.add_option("--disk-bandwidth", "RATE", "Per disk", arguments.disk_bytes_per_second, parse_rate);
  command.add_option("--disk-capacity", "SIZE", "Per disk, for the input and the sort", arguments.disk_capacity_bytes,
                     parse_size);
  command.add_option("--seek-time", "DURATION", "Per disk request", arguments.seek_time, parse_duration);
  command.add_option("--link-bandwidth", "RATE", "Per node", arguments.link_bytes_per_second, parse_rate);
  command.add_option("--racks", "R", "Divides the nodes evenly into racks", arguments.rack_count,
                     make_range_parser(1, kMaxPlannedNodeCount));
  command.add_option("--uplink-bandwidth", "RATE", "Per rack", arguments.uplink_bytes_per_second, parse_rate);
}

void add_scenario_options(Command command, plan::SortScenario& scenario) {
  command.add_option("--compression-ratio", "X", "Raw size over compressed size (default: 1)",
                     scenario.compression_ratio, parse_real_number);
  command.add_option("--slow-disk", "X", "One disk is X times slower", scenario.slow_disk_factor, parse_real_number);
  command.add_option("--oversubscription", "X", "The network core carries 1/X of the link rates",
                     scenario.network_oversubscription, parse_real_number);
  command.add_option("--lose-node-at", "FRACTION", "One node is lost at this point in [0, 1]; needs protected input",
                     scenario.node_loss_progress, parse_real_number);
  command.add_flag("--tls", "Traffic is encrypted", scenario.uses_tls);
}

}  // namespace

void add_plan_command(Context& context, Command root) {
  const Command command = context.add_client_command(
      root, "plan", "Predict a sort's time on the live cluster or on hypothetical hardware",
      {"plan input", "plan --profile ledger --nodes 400 --input-replicas 2 --replicas 1 --lose-node-at 0.5",
       "plan --size 400TB --nodes 1000 --memory 64GB --disks 4 --disk-bandwidth 200MB/s --link-bandwidth 10Gb/s"});
  const auto arguments = std::make_shared<PlanArguments>();
  add_input_options(command, *arguments);
  add_hardware_options(command, *arguments);
  add_scenario_options(command, arguments->scenario);
  command.set_action([&context, arguments] { run_plan(context, *arguments); });
}

}  // namespace pipesort::cli
