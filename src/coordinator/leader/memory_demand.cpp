#include "coordinator/leader/memory_demand.h"

#include <algorithm>

#include "coordinator/core/names.h"
#include "coordinator/sort/small_sort.h"
#include "plan/memory_reserve.h"
#include "storage/parity/accumulator.h"
#include "storage/replica_reader.h"
#include "util/request_lists.h"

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

JobSize get_job_size(const JobContext& context, const pb::JobStatus& status, const DatasetRegistry& datasets) {
  const pb::JobRequest& request = status.request();
  if (request.has_put() || request.has_import())
    return {status.record_count() * status.record_size(), status.record_size()};
  JobSize size;
  if (request.has_generate()) {
    const std::size_t requested_size = request.generate().record_size();
    size.record_size = requested_size != 0 ? requested_size : record::kDefaultRecordSize;
    size.byte_count = request.generate().record_count() * size.record_size;
  } else if (request.has_repair()) {
    for (const DatasetPin& dataset : datasets.list_named()) size.add_dataset(dataset->get_header());
  }
  for (const std::string& name : request.has_sort() ? list_inputs(request.sort()) : get_request_names(request).inputs) {
    size.add_dataset(context.get_input(name)->header());
  }
  return size;
}

// The smallest parity accumulator, a unit that each disk sends, and the smallest readers.
std::size_t get_min_task_bytes(const JobSize& size, const WorkerMap& workers) {
  std::size_t disk_count = 0;
  for (const auto& [name, worker] : workers) disk_count = std::max(disk_count, worker.disks.size());
  const std::size_t disk_bytes =
      std::max(storage::get_read_capacity(size.parity_unit_bytes),
               kRecordBuffersPerDisk * round_up(size.record_size, storage::kChecksumBlockSize));
  return std::max(plan::kMinBudgetBytes,
                  storage::get_accumulator_memory_bytes(size.parity_unit_bytes, storage::kMinAccumulatorRowCount) +
                      disk_count * disk_bytes);
}

}  // namespace

bool starts_without_budget(const pb::JobRequest& request) {
  return request.has_put() || request.has_import() || request.has_unexport();
}

bool needs_budget(const pb::TaskSpec& spec) {
  const pb::DatasetTaskSpec& task = spec.dataset();
  if (task.has_confirm()) return task.confirm().scrub();
  if (task.has_export_()) return task.export_().step() == pb::ExportTask::write;
  return !task.has_list() && !task.has_discard();
}

std::optional<std::size_t> choose_reserve_budget(const JobContext& context, const pb::JobStatus& status,
                                                 const DatasetRegistry& datasets, std::size_t reserve_bytes) {
  const pb::JobRequest& request = status.request();
  if (reserve_bytes == 0 || request.has_calibrate()) return std::nullopt;
  const WorkerMap& workers = context.get_workers();
  const JobSize size = get_job_size(context, status, datasets);
  const std::size_t min_bytes = get_min_task_bytes(size, workers);
  if (min_bytes > reserve_bytes) return std::nullopt;
  if (request.has_repair()) {
    const std::size_t bytes =
        reserve_bytes - std::max(plan::kMinBudgetBytes, reserve_bytes / kReserveBytesPerUnrepairedByte);
    return bytes >= min_bytes ? bytes : reserve_bytes;
  }
  if (size.byte_count > workers.size() * (reserve_bytes / kReserveBytesPerDataByte)) return std::nullopt;
  if (!request.has_sort()) return min_bytes;
  const std::optional<std::size_t> sort_bytes =
      choose_sort_budget(resolve_sort_parameters(request.sort(), std::bind_front(&JobContext::get_input, &context),
                                                 workers, {}, context.find_replaced_dataset()),
                         workers, reserve_bytes);
  return sort_bytes ? std::optional(std::max(*sort_bytes, min_bytes)) : std::nullopt;
}

}  // namespace pipesort::coordinator
