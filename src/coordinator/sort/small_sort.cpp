#include "coordinator/sort/small_sort.h"

#include <algorithm>

#include "coordinator/tasks/needed_workers.h"
#include "plan/memory_reserve.h"
#include "plan/parity_settings.h"
#include "plan/pipeline_settings.h"

namespace pipesort::coordinator {
namespace {

std::set<std::string> list_input_holders(const SortParameters& parameters) {
  std::set<std::string> holders;
  for (const SortFile& entry : parameters.files) {
    for (const pb::Replica& replica : entry.file->replicas()) holders.insert(replica.worker());
  }
  return holders;
}

// Of the input or the output. It does not depend on what a filter keeps.
std::uint64_t get_larger_size(const plan::SortShape& shape) {
  return shape.get_input_record_count() * std::max(shape.record_size, shape.input_record_size);
}

plan::RoundShape make_largest_shape(const plan::SortShape& shape, std::span<const pb::NodeHardware> members) {
  const std::uint64_t unit_record_count =
      shape.has_output_parity ? plan::choose_parity_unit_record_count(members, shape.record_count, shape.record_size)
                              : 0;
  return {.record_size = shape.record_size,
          .input_record_size = shape.input_record_size,
          .filter_bytes = shape.filter_bytes,
          .member_count = members.size(),
          .bytes_per_member = get_larger_size(shape) / members.size(),
          .output_replica_count = shape.output_replica_count,
          .parity_unit_bytes = unit_record_count * shape.record_size,
          .input_unit_bytes = shape.input_unit_bytes,
          .has_rebuilt_input = shape.input_unit_bytes > 0,
          .has_input_replicas = shape.has_protected_input(),
          .may_reread = shape.exchange_route == pb::ExchangeRoute::deferred};
}

bool fits_in_budget(const pb::NodeHardware& hardware, const plan::RoundShape& shape) {
  try {
    const record::SortKeyFormat format(shape.record_size, {{.offset = 0, .length = 1}});
    return plan::estimate_retained_bytes(format, plan::choose_pipeline_settings(hardware, shape), shape) >=
           shape.bytes_per_member;
  } catch (const RefusedError&) {
    return false;
  }
}

}  // namespace

std::vector<const WorkerInfo*> list_needed_members(const SortParameters& parameters, const WorkerMap& workers,
                                                   std::vector<const WorkerInfo*> candidates) {
  if (!parameters.partition_control.partitions.empty()) return candidates;
  const plan::SortShape& shape = parameters.shape;
  const std::set<std::string> names =
      list_unneeded_workers(workers, candidates,
                            {.byte_count = get_larger_size(shape),
                             .replica_count = shape.output_replica_count,
                             .has_parity = shape.has_output_parity,
                             .preferred_workers = list_input_holders(parameters),
                             .seed = parameters.inputs.front().manifest->header().dataset_id()});
  std::erase_if(candidates, [&](const WorkerInfo* worker) { return names.contains(worker->name); });
  return candidates;
}

std::optional<std::size_t> choose_sort_budget(const SortParameters& parameters, const WorkerMap& workers,
                                              std::size_t reserve_bytes) {
  if (parameters.shape.exchange_route == pb::ExchangeRoute::grouped) return std::nullopt;
  std::vector<pb::NodeHardware> members;
  for (const WorkerInfo* worker : list_needed_members(parameters, workers, list_writable_workers(workers))) {
    members.push_back(get_usable_hardware(*worker));
  }
  if (members.empty()) return std::nullopt;
  plan::RoundShape shape = make_largest_shape(parameters.shape, members);
  shape.member_count = std::max(shape.member_count, list_input_holders(parameters).size());
  for (shape.reserve_bytes = plan::kMinBudgetBytes;;
       shape.reserve_bytes = std::min(2 * shape.reserve_bytes, reserve_bytes)) {
    shape.page_bytes = plan::choose_page_bytes(shape, /*min_memory_bytes=*/0);
    if (std::ranges::all_of(members, [&](const pb::NodeHardware& member) { return fits_in_budget(member, shape); })) {
      return shape.reserve_bytes;
    }
    if (shape.reserve_bytes >= reserve_bytes) return std::nullopt;
  }
}

}  // namespace pipesort::coordinator
