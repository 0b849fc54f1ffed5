#include "coordinator/leader/memory_demand.h"

#include <algorithm>

#include "coordinator/leader/job_descriptor.h"
#include "coordinator/sort/small_sort.h"
#include "plan/memory_reserve.h"
#include "storage/parity/accumulator.h"
#include "storage/replica_reader.h"

namespace pipesort::coordinator {
namespace {

// A job that moves more than this part of the reserve's size for each worker would keep small jobs waiting.
constexpr std::size_t kReserveBytesPerDataByte = 2;
// A task has up to two readers for each disk, each with three buffers of at least a record, in half of its budget.
constexpr std::size_t kRecordBuffersPerDisk = 12;
// A repair leaves this part of the reserve to small jobs, if it can.
constexpr std::size_t kReserveBytesPerUnrepairedByte = 8;

// What determines the buffers of a job's tasks.
struct JobSize {
  std::uint64_t byte_count = 0;
  std::size_t record_size = 0;
  std::size_t parity_unit_bytes = 0;

  void add_dataset(const pb::DatasetHeader& header) {
    byte_count += header.tally().record_count() * header.record_size();
    record_size = std::max<std::size_t>(record_size, header.record_size());
    parity_unit_bytes = std::max(parity_unit_bytes, header.parity_unit_record_count() * header.record_size());
  }
};

JobSize sum_input_sizes(const JobContext& context, const std::vector<std::string>& names) {
  JobSize size;
  for (const std::string& name : names) size.add_dataset(context.get_input(name)->header());
  return size;
}

std::size_t find_max_disk_count(const WorkerMap& workers) {
  std::size_t disk_count = 0;
  for (const auto& [name, worker] : workers) disk_count = std::max(disk_count, worker.disks.size());
  return disk_count;
}

std::size_t get_min_reader_bytes_per_disk(std::size_t record_size) {
  return kRecordBuffersPerDisk * round_up(record_size, storage::kChecksumBlockSize);
}

// The smallest parity accumulator, a unit that each disk sends, and the smallest readers.
std::size_t get_min_task_bytes(const JobSize& size, const WorkerMap& workers) {
  const std::size_t disk_count = find_max_disk_count(workers);
  const std::size_t disk_bytes =
      std::max(storage::get_read_capacity(size.parity_unit_bytes), get_min_reader_bytes_per_disk(size.record_size));
  return std::max(plan::kMinBudgetBytes,
                  storage::get_accumulator_memory_bytes(size.parity_unit_bytes, storage::kMinAccumulatorRowCount) +
                      disk_count * disk_bytes);
}

std::optional<std::size_t> choose_budget_by_size(const BudgetQuery& query, const JobSize& size) {
  const WorkerMap& workers = query.context.get_workers();
  const std::size_t min_bytes = get_min_task_bytes(size, workers);
  const bool is_small = size.byte_count <= workers.size() * (query.reserve_bytes / kReserveBytesPerDataByte);
  return is_small && min_bytes <= query.reserve_bytes ? std::optional(min_bytes) : std::nullopt;
}

}  // namespace

bool needs_budget(const pb::TaskSpec& spec) {
  const pb::DatasetTaskSpec& task = spec.dataset();
  if (task.has_confirm()) return task.confirm().scrub();
  if (task.has_export_()) return task.export_().step() == pb::ExportTask::write;
  return !task.has_list() && !task.has_discard();
}

std::optional<std::size_t> choose_budget_by_inputs(const BudgetQuery& query) {
  return choose_budget_by_size(query, sum_input_sizes(query.context, get_request_names(query.status.request()).inputs));
}

std::optional<std::size_t> choose_budget_by_status(const BudgetQuery& query) {
  const pb::JobStatus& status = query.status;
  return choose_budget_by_size(query, {status.record_count() * status.record_size(), status.record_size()});
}

std::optional<std::size_t> choose_budget_of_generate(const BudgetQuery& query) {
  const pb::GenerateRequest& request = query.status.request().generate();
  const std::size_t record_size = request.record_size() != 0 ? request.record_size() : record::kDefaultRecordSize;
  return choose_budget_by_size(query, {request.record_count() * record_size, record_size});
}

bool is_repairable_without_reserve(const pb::DatasetHeader& header, const WorkerMap& workers) {
  return header.parity_count() == 0 &&
         find_max_disk_count(workers) * get_min_reader_bytes_per_disk(header.record_size()) <=
             plan::kReplicaRepairBytes;
}

std::optional<std::size_t> choose_budget_of_repair(const BudgetQuery& query) {
  if (query.reserve_bytes == 0) {
    const auto& names = query.status.request().repair().datasets();
    const bool fits = std::ranges::all_of(query.datasets.list_named(), [&](const DatasetPin& dataset) {
      return std::ranges::count(names, dataset->get_header().name()) == 0 ||
             is_repairable_without_reserve(dataset->get_header(), query.context.get_workers());
    });
    return fits ? std::optional(plan::kReplicaRepairBytes) : std::nullopt;
  }
  JobSize size;
  for (const DatasetPin& dataset : query.datasets.list_named()) size.add_dataset(dataset->get_header());
  const std::size_t min_bytes = get_min_task_bytes(size, query.context.get_workers());
  if (min_bytes > query.reserve_bytes) return std::nullopt;
  const std::size_t bytes =
      query.reserve_bytes - std::max(plan::kMinBudgetBytes, query.reserve_bytes / kReserveBytesPerUnrepairedByte);
  return bytes >= min_bytes ? bytes : query.reserve_bytes;
}

std::optional<std::size_t> choose_budget_of_sort(const BudgetQuery& query) {
  const JobContext& context = query.context;
  const pb::JobRequest& request = query.status.request();
  const std::optional<std::size_t> min_bytes =
      choose_budget_by_size(query, sum_input_sizes(context, get_request_names(request).merged_inputs));
  if (!min_bytes) return std::nullopt;
  const WorkerMap& workers = context.get_workers();
  const std::optional<std::size_t> sort_bytes =
      choose_sort_budget(resolve_sort_parameters(request.sort(), std::bind_front(&JobContext::get_input, &context),
                                                 workers, {}, context.find_replaced_dataset()),
                         workers, query.reserve_bytes);
  return sort_bytes ? std::optional(std::max(*sort_bytes, *min_bytes)) : std::nullopt;
}

}  // namespace pipesort::coordinator
