#include "coordinator/sort/sort_admission.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/protection/output_protection.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/sort/avoided_workers.h"
#include "coordinator/sort/inherited_order.h"
#include "coordinator/sort/sort_filter.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/cost_model.h"
#include "plan/group_model.h"
#include "plan/node_model.h"
#include "plan/parity_settings.h"
#include "plan/space.h"
#include "storage/files/manifest_layout.h"
#include "storage/parity/codec.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxNamedWorkerCount = 8;
constexpr std::size_t kMaxNamedFileCount = 4;
// Limits the range of a member to this multiple of its reservation, which keeps the arithmetic in range.
constexpr double kMaxSpaceFactor = 1024;
// A disk with this multiple of the mean input, and at least this much, determines the time of the first pass.
constexpr double kUnevenInputFactor = 1.5;
constexpr double kMinUnevenInputBytes = 64 * kMiB;

// Returns the shape of the records that are left to write.
plan::SortShape get_unfinished_shape(const SortParameters& parameters, WorkerList candidates,
                                     std::optional<std::uint64_t> finished_record_count) {
  plan::SortShape shape = parameters.shape;
  shape.record_count = subtract_saturating(shape.record_count, finished_record_count.value_or(0));
  shape.has_prescribed_ranges = !parameters.partition_control.partitions.empty();
  if (!finished_record_count)
    shape.covered_loss_count = plan::count_survivable_losses(shape, list_locations(candidates));
  return shape;
}

// A survivor has more input and larger requests. Throws RefusedError if they do not fit in its memory, even without
// rereading, which the planner would then give up.
void check_recovery_memory(std::span<const pb::NodeHardware> nodes, const plan::SortShape& shape,
                           std::uint32_t loss_count, pb::ExchangeRoute route) {
  if (shape.record_count == 0 || !shape.has_protected_input() || route == pb::ExchangeRoute::grouped) return;
  if (route == pb::ExchangeRoute::deferred) route = pb::ExchangeRoute::direct;
  const std::size_t remaining_count = nodes.size() - std::min<std::size_t>(loss_count, nodes.size() - 1);
  const plan::RoundShape round = plan::make_round_shape(
      std::vector(remaining_count, std::ranges::min(nodes, {}, &pb::NodeHardware::memory_bytes)), shape, route);
  for (const pb::NodeHardware& node : nodes) plan::choose_pipeline_settings(node, round);
}

std::vector<const WorkerInfo*> list_receivers(WorkerList candidates, const DiskIdSet& full_disks) {
  std::vector<const WorkerInfo*> receivers(candidates.begin(), candidates.end());
  std::erase_if(receivers, [&](const WorkerInfo* worker) { return worker->list_writable_disks(full_disks).empty(); });
  return receivers;
}

// Full disks may cost receivers, but not protection.
DiskIdSet find_full_disks(const plan::SortShape& shape, WorkerList candidates, const SpaceLedger& ledger,
                          const std::string& job_id) {
  const std::size_t min_domain_count =
      std::clamp<std::size_t>(shape.has_output_parity ? storage::kMaxParityCount + 1 : shape.output_replica_count, 1,
                              count_failure_domains(candidates));
  return ledger.find_full_disks(job_id, [&](const DiskIdSet& full_disks) -> std::optional<SpaceRequirement> {
    const std::vector<const WorkerInfo*> receivers = list_receivers(candidates, full_disks);
    if (count_failure_domains(receivers) < min_domain_count) return std::nullopt;
    return spread_reservation(shape, receivers, full_disks);
  });
}

// Sets the largest columns and units among the inputs, and input_keeps_rack_protection.
void describe_input_parity(std::span<const SortInput> inputs, plan::SortShape& shape) {
  for (const SortInput& input : inputs) {
    shape.input_keeps_rack_protection |= input.manifest->header().keeps_rack_protection();
    for (const pb::ParityGroup& group : input.manifest->parity_groups()) {
      shape.input_column_count = std::max<std::uint32_t>(shape.input_column_count, group.columns_size());
      shape.input_unit_bytes = std::max(shape.input_unit_bytes, input.parity_index->get_unit_size());
    }
  }
}

// Sets input_compression_ratio and compresses_output.
void describe_compression(const pb::SortRequest& request, std::span<const SortFile> files, plan::SortShape& shape) {
  const auto is_compressed = [](const SortFile& entry) { return entry.file->has_frames(); };
  shape.compresses_output =
      request.has_compress() ? request.compress() : !files.empty() && std::ranges::all_of(files, is_compressed);
  double stored_bytes = 0;
  for (const SortFile& entry : files)
    stored_bytes += static_cast<double>(storage::get_stored_size(*entry.file, shape.record_size));
  shape.input_compression_ratio =
      std::clamp(shape.get_bytes() / std::max(1.0, stored_bytes), 1.0, plan::kMaxCompressionRatio);
}

// Returns the part of the input that has parity, and no usable replica on any of `workers`.
double find_rebuilt_fraction(const SortParameters& parameters, WorkerList workers) {
  if (parameters.shape.input_column_count == 0) return 0;
  std::map<std::string_view, const WorkerInfo*> workers_by_name;
  for (const WorkerInfo* worker : workers) workers_by_name[worker->name] = worker;
  double record_count = 0;
  for (const SortFile& entry : parameters.files) {
    const auto is_usable = [&](const pb::Replica& replica) {
      const auto worker = workers_by_name.find(replica.worker());
      return worker != workers_by_name.end() && worker->second->is_disk_usable(replica.disk_index()) &&
             !worker->second->bad_file_ids.contains(entry.file->id());
    };
    if (std::ranges::none_of(entry.file->replicas(), is_usable) &&
        !parameters.inputs[entry.input_index].parity_index->get_group_indexes(entry.file->id()).empty()) {
      record_count += static_cast<double>(entry.file->record_count());
    }
  }
  return record_count / static_cast<double>(std::max<std::uint64_t>(1, parameters.shape.get_input_record_count()));
}

// Returns SortScenario::slow_sender_seconds.
double find_slow_sender_seconds(const SortParameters& parameters, const WorkerMap& workers) {
  double seconds = 0;
  for (const auto& [name, worker] : workers) {
    if (!worker.slowness || worker.slowness->part() != pb::Slowness::link) continue;
    double bytes = 0;
    for (const SortFile& entry : parameters.files) {
      if (entry.file->replicas_size() == 1 && entry.file->replicas(0).worker() == name &&
          parameters.inputs[entry.input_index].parity_index->get_group_indexes(entry.file->id()).empty()) {
        bytes +=
            static_cast<double>(entry.file->record_count() * (parameters.shape.record_size + record::kOrdinalSize));
      }
    }
    seconds = std::max(seconds, bytes / std::max(1.0, worker.slowness->bytes_per_second()));
  }
  return seconds;
}

using DiskInputBytes = std::map<std::pair<std::string_view, std::uint32_t>, double>;

// Counts each file on the disk of its first replica.
DiskInputBytes sum_input_by_disk(const SortParameters& parameters) {
  DiskInputBytes bytes_by_disk;
  for (const storage::FileOrdinals& entry : parameters.files) {
    if (entry.file->replicas().empty()) continue;
    const pb::Replica& replica = entry.file->replicas(0);
    bytes_by_disk[{replica.worker(), replica.disk_index()}] +=
        static_cast<double>(entry.file->record_count() * parameters.shape.get_input_record_size());
  }
  return bytes_by_disk;
}

std::string describe_worker_state(const WorkerMap& workers, const std::string& name) {
  const auto entry = workers.find(name);
  return entry != workers.end() && entry->second.is_live
             ? "has a failed disk, or a replica that is corrupt, missing or changed"
             : "is down";
}

std::string describe_missing_files(const WorkerMap& workers,
                                   const std::map<std::string, std::vector<std::string>>& files_by_worker) {
  std::string description;
  std::size_t worker_count = 0;
  for (const auto& [name, files] : files_by_worker) {
    if (++worker_count > kMaxNamedWorkerCount) {
      return fmt::format("{}; and {} more workers", description, files_by_worker.size() - kMaxNamedWorkerCount);
    }
    description +=
        fmt::format("; worker {} {}, and holds {} of them: {}{}", name, describe_worker_state(workers, name),
                    files.size(), fmt::join(std::span(files).first(std::min(files.size(), kMaxNamedFileCount)), ", "),
                    files.size() > kMaxNamedFileCount ? ", ..." : "");
  }
  return description;
}

bool may_replica_return(const WorkerMap& workers, std::uint64_t file_id, const pb::Replica& replica) {
  const auto entry = workers.find(replica.worker());
  if (entry == workers.end() || !entry->second.is_live || !entry->second.is_disk_usable(replica.disk_index()))
    return true;
  const ImportFailure* failure = entry->second.find_import_failure(file_id);
  return replica.has_imported() && (failure == nullptr || !failure->is_damaged);
}

// Returns, for each of `receivers`, the bytes of unreplicated input on each of its usable disks.
std::vector<std::vector<double>> list_disk_input_bytes(const SortParameters& parameters, WorkerList receivers) {
  const DiskInputBytes bytes_by_disk = sum_input_by_disk(parameters);
  std::vector<std::vector<double>> nodes;
  for (const WorkerInfo* worker : receivers) {
    std::vector<double>& disks = nodes.emplace_back();
    for (int index = 0; index < std::ssize(worker->disks); ++index) {
      const auto entry = bytes_by_disk.find({worker->name, index});
      if (worker->is_disk_usable(index)) disks.push_back(entry == bytes_by_disk.end() ? 0 : entry->second);
    }
  }
  return nodes;
}

}  // namespace

bool has_space_for_sort(const SortParameters& parameters, WorkerList candidates, const SpaceLedger& ledger,
                        const std::string& job_id, std::optional<std::uint64_t> finished_record_count) {
  plan::SortShape shape = get_unfinished_shape(parameters, candidates, finished_record_count);
  // This cancels the share of a lost range that every reservation includes.
  if (finished_record_count && candidates.size() > 1) shape.record_count -= shape.record_count / candidates.size();
  const SpaceRequirement requirement = spread_reservation(shape, candidates, {});
  return ledger.get_space_factor(job_id, requirement) >= 1 ||
         !find_full_disks(shape, candidates, ledger, job_id).empty();
}

pb::NodeHardware get_usable_hardware(const WorkerInfo& worker) {
  pb::NodeHardware hardware = worker.hardware;
  if (worker.slowness && worker.slowness->part() == pb::Slowness::link) {
    hardware.set_link_bytes_per_second(worker.slowness->bytes_per_second());
  }
  hardware.clear_disks();
  for (int index = 0; index < std::ssize(worker.disks); ++index) {
    if (!worker.is_disk_usable(index)) continue;
    *hardware.add_disks() = index < worker.hardware.disks_size() ? worker.hardware.disks(index) : pb::DiskRates();
  }
  return hardware;
}

std::string describe_uneven_input(const SortParameters& parameters, const WorkerMap& workers) {
  const DiskInputBytes bytes_by_disk = sum_input_by_disk(parameters);
  if (parameters.shape.input_replica_count > 1 || bytes_by_disk.empty()) return "";
  const auto& [disk, bytes] = *std::ranges::max_element(bytes_by_disk, {}, &DiskInputBytes::value_type::second);
  double disk_count = 0;
  for (const WorkerInfo* worker : list_writable_workers(workers))
    disk_count += static_cast<double>(worker->disks.size());
  const double fraction = bytes / parameters.shape.get_input_bytes();
  if (fraction * disk_count < kUnevenInputFactor || bytes < kMinUnevenInputBytes) return "";
  return fmt::format("{} disk {}: holds {:.0f}% of the input, {:.1f} x its share", disk.first, disk.second,
                     100 * fraction, fraction * disk_count);
}

SortParameters resolve_sort_parameters(const pb::SortRequest& submitted, const ManifestLookup& get_manifest,
                                       const WorkerMap& workers, const pb::SortProgress& progress,
                                       const ManifestPointer& replaced) {
  const pb::SortRequest request = inherit_order(submitted, get_manifest);
  SortParameters parameters{
      .inputs = resolve_sort_inputs(request, get_manifest), .key = request.key(), .unique = request.unique()};
  parameters.schema = request.schema();
  const record::SortKeyFormat format(parameters.inputs.front().manifest->header().record_size(), parameters.key);
  parameters.files = list_sort_files(parameters.inputs);
  std::uint64_t record_count = 0;
  std::set<std::uint32_t> replica_counts;
  for (const SortInput& input : parameters.inputs) {
    record_count += input.manifest->header().tally().record_count();
    replica_counts.insert(std::max(1U, input.manifest->header().replica_count()));
  }
  ProtectionRequest protection_request{request.replica_count(), request.parity(), *replica_counts.rbegin()};
  if (progress.parity_unit_record_count() > 0 || progress.round_count() > 0)
    protection_request.started_with_parity = progress.parity_unit_record_count() > 0;
  const pb::DatasetHeader protection = choose_output_protection(protection_request, workers, replaced);
  parameters.shape = {.record_count = record_count,
                      .record_size = static_cast<std::uint32_t>(format.get_record_size()),
                      .input_replica_count = *replica_counts.begin(),
                      .output_replica_count = protection.replica_count(),
                      .has_output_parity = protection.parity_count() > 0,
                      .exchange_route = request.exchange_route()};
  if (!parameters.files.empty())
    parameters.shape.mean_input_file_bytes =
        parameters.shape.get_bytes() / static_cast<double>(parameters.files.size());
  parameters.shape.largest_range_factor = progress.largest_range_factor();
  parameters.shape.keeps_rack_protection = protection.keeps_rack_protection();
  describe_input_parity(parameters.inputs, parameters.shape);
  describe_compression(request, parameters.files, parameters.shape);
  mark_presorted_inputs(format.get_fields(), parameters.inputs, parameters.shape);
  apply_sort_filter(request, workers, parameters);
  update_sorted_record_count(progress, parameters);
  parameters.partition_control =
      resolve_partition_control(request, {parameters.shape.record_size, parameters.key}, get_manifest);
  return parameters;
}

pb::DatasetHeader describe_output_protection(const plan::SortShape& shape) {
  pb::DatasetHeader header;
  header.set_replica_count(shape.output_replica_count);
  header.set_parity_count(shape.has_output_parity ? storage::kMaxParityCount : 0);
  header.set_keeps_rack_protection(shape.keeps_rack_protection);
  return header;
}

namespace {

// Like plan_admission(), with the space for buckets that parameters.shape has.
SortAdmission plan_shape_admission(const SortParameters& parameters, WorkerList candidates, const SpaceLedger& ledger,
                                   const std::string& job_id, std::optional<std::uint64_t> finished_record_count,
                                   const ManifestPointer& replaced) {
  const plan::SortShape unfinished_shape = get_unfinished_shape(parameters, candidates, finished_record_count);
  SortAdmission admission{.full_disks = find_full_disks(unfinished_shape, candidates, ledger, job_id)};
  if (!finished_record_count) {
    check_rack_protection(describe_output_protection(parameters.shape), replaced, ledger.get_workers(),
                          admission.full_disks);
  }
  const std::vector<const WorkerInfo*> receivers = list_receivers(candidates, admission.full_disks);
  plan::SortShape shape = fit_protection(parameters.shape, receivers);
  if (finished_record_count.value_or(0) > 0) {
    // A round without any unfinished record still has a range.
    shape.sorted_fraction = static_cast<double>(std::max<std::uint64_t>(1, unfinished_shape.record_count)) /
                            static_cast<double>(shape.record_count);
  }
  shape.rebuilt_fraction = find_rebuilt_fraction(parameters, candidates);

  std::vector<pb::NodeHardware> nodes;
  plan::SortScenario scenario{.compression_ratio = parameters.compression_ratio};
  scenario.slow_sender_seconds = find_slow_sender_seconds(parameters, ledger.get_workers());
  const std::map<std::string, double> uplink_rates = find_uplink_rates(receivers);
  for (const WorkerInfo* worker : receivers) {
    nodes.push_back(get_usable_hardware(*worker));
    scenario.uplinks.push_back({worker->rack, uplink_rates.at(worker->rack)});
  }
  const auto get_reserved_shape = [&](plan::SortShape candidate) {
    candidate.record_count = unfinished_shape.record_count;
    candidate.covered_loss_count = unfinished_shape.covered_loss_count;
    candidate.has_prescribed_ranges = unfinished_shape.has_prescribed_ranges;
    return candidate;
  };
  const auto get_requirement = [&](const plan::SortShape& candidate) {
    return spread_reservation(get_reserved_shape(candidate), receivers, admission.full_disks);
  };
  const std::vector<plan::NodeLocation> locations = list_locations(receivers);
  // The groups of small racks are narrow, and take more space.
  if (const auto local_shape = plan::choose_rack_local_parity(nodes, locations, shape, scenario);
      local_shape && ledger.get_space_factor(job_id, get_requirement(*local_shape)) >= 1) {
    shape = *local_shape;
  }
  const plan::SpaceReservation reservation = compute_reservation(get_reserved_shape(shape), receivers);
  const std::uint64_t reserved_bytes = std::ranges::min(list_reserved_bytes(get_reserved_shape(shape), receivers));
  admission.requirement = get_requirement(shape);
  const double factor = std::min(ledger.get_space_factor(job_id, admission.requirement), kMaxSpaceFactor);
  const auto usable_bytes = static_cast<std::uint64_t>(factor * static_cast<double>(reserved_bytes));
  admission.max_output_record_count =
      std::max(reservation.max_output_record_count, plan::get_max_output_record_count(shape, usable_bytes));
  scenario.disk_input_bytes = list_disk_input_bytes(parameters, receivers);
  double placed_bytes = 0;
  for (const std::vector<double>& disks : scenario.disk_input_bytes)
    placed_bytes += std::reduce(disks.begin(), disks.end());
  // The rest is rebuilt from parity, or scanned by members without a range.
  if (placed_bytes < shape.get_input_bytes()) scenario.disk_input_bytes.clear();
  admission.model = plan::plan_sort(nodes, shape, scenario);
  if (!finished_record_count)
    check_recovery_memory(nodes, shape, unfinished_shape.covered_loss_count,
                          admission.model.prediction.exchange_route());
  admission.model.prediction.set_is_rack_local(shape.is_protection_inside_racks);
  admission.model.prediction.set_reserved_bytes_per_node(reserved_bytes);
  return admission;
}

}  // namespace

SortAdmission plan_admission(const SortParameters& parameters, WorkerList candidates, const SpaceLedger& ledger,
                             const std::string& job_id, std::optional<std::uint64_t> finished_record_count,
                             const ManifestPointer& replaced, double missing_piece_fraction) {
  const auto plan_with = [&](double piece_fraction, bool may_use_groups) {
    SortParameters changed = parameters;
    std::vector<pb::NodeHardware> nodes;
    for (const WorkerInfo* worker : candidates) nodes.push_back(worker->hardware);
    changed.shape.bucket_fraction =
        piece_fraction > 0 ? piece_fraction * plan::estimate_spilled_fraction(nodes, parameters.shape) : 0;
    changed.shape.may_use_groups = may_use_groups;
    return plan_shape_admission(changed, candidates, ledger, job_id, finished_record_count, replaced);
  };
  const plan::SortShape& shape = parameters.shape;
  if (shape.exchange_route == pb::ExchangeRoute::grouped && shape.may_use_groups)
    return plan_with(missing_piece_fraction, true);
  SortAdmission admission =
      plan_shape_admission(parameters, candidates, ledger, job_id, finished_record_count, replaced);
  if (admission.model.prediction.exchange_route() != pb::ExchangeRoute::grouped) return admission;
  SortAdmission grouped = plan_with(missing_piece_fraction, true);
  if (grouped.full_disks == admission.full_disks && ledger.get_space_factor(job_id, grouped.requirement) >= 1)
    return grouped;
  SortAdmission direct = plan_with(0, false);
  direct.model.prediction.set_exchange_reason("the disks have no space for the buckets of merge groups");
  *direct.model.prediction.mutable_exchange_options() = admission.model.prediction.exchange_options();
  return direct;
}

pb::Prediction check_and_predict_sort(const SortParameters& parameters, const ManifestPointer& replaced,
                                      const WorkerMap& workers, const SpaceLedger& ledger) {
  if (const std::optional<UnmetPrecondition> precondition = find_unmet_precondition(parameters, workers)) {
    throw Error(ErrorCode::kFailed, "{}", precondition->description);
  }
  const SortAdmission admission = plan_admission(parameters, list_sort_candidates(parameters, workers, ledger, ""),
                                                 ledger, "", std::nullopt, replaced);
  ledger.check_space("", admission.requirement);
  pb::Prediction prediction = admission.model.prediction;
  if (std::string cause = describe_uneven_input(parameters, workers); !cause.empty())
    prediction.set_bottleneck(std::move(cause));
  return prediction;
}

std::optional<UnmetPrecondition> find_unmet_precondition(const SortParameters& parameters, const WorkerMap& workers) {
  const std::vector<Protection> protections =
      list_protections(parameters.inputs, workers, std::bind_front(is_replica_usable, std::cref(workers)));
  std::set<std::string_view> dataset_names;
  UnmetPrecondition precondition;
  std::size_t missing_count = 0;
  std::string import_failure;
  std::map<std::string, std::vector<std::string>> files_by_worker;
  for (const SortFile& entry : parameters.files) {
    const pb::DataFile& file = *entry.file;
    const auto is_usable = [&](const pb::Replica& replica) { return is_replica_usable(workers, file.id(), replica); };
    if (std::ranges::any_of(file.replicas(), is_usable) || protections[entry.input_index].can_rebuild(file.id()))
      continue;
    const SortInput& input = parameters.inputs[entry.input_index];
    dataset_names.insert(input.manifest->header().name());
    ++missing_count;
    // Parity may suffice again when the holder of another column returns, and a repair combines damaged replicas.
    precondition.is_transient &= !input.parity_index->get_group_indexes(file.id()).empty() ||
                                 protections[entry.input_index].get_file_tolerance(file) >= 0 ||
                                 std::ranges::any_of(file.replicas(), [&](const pb::Replica& replica) {
                                   return may_replica_return(workers, file.id(), replica);
                                 });
    if (import_failure.empty()) import_failure = describe_import_failure(workers, file);
    for (const pb::Replica& replica : file.replicas()) {
      files_by_worker[replica.worker()].push_back(replica.has_imported() ? replica.imported().path()
                                                                         : format_id(file.id()) + ".dat");
    }
  }
  if (missing_count > 0) {
    precondition.description =
        fmt::format("{} files of dataset {} have no usable replica{}", missing_count, fmt::join(dataset_names, ", "),
                    describe_missing_files(workers, files_by_worker) + import_failure);
    return precondition;
  }
  if (count_writable_failure_domains(workers) > 0) return std::nullopt;
  return UnmetPrecondition{.description = "every worker is down, draining or without a usable disk"};
}

}  // namespace pipesort::coordinator
