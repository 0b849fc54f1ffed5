#include "coordinator/tasks/job_support.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "plan/node_model.h"
#include "record/tally.h"

namespace pipesort::coordinator {

void validate_dataset_size(std::string_view subject, Uint128 record_count, std::uint32_t record_size) {
  // 36 PB, which holds the most records at the default size.
  constexpr std::uint64_t kMaxDatasetBytes = std::uint64_t{1} << 55;
  if (record_count <= record::kMaxRecordCount && record_count * record_size <= kMaxDatasetBytes) return;
  throw InvalidInputError("{}: record_count={} of record_size={} exceeds max_record_count={} or max_bytes={}", subject,
                          record_count, record_size, record::kMaxRecordCount, kMaxDatasetBytes);
}

void validate_worker_path(std::string_view parameter, const std::string& path) {
  if (path.empty() || path.size() >= PATH_MAX || path.find('\0') != std::string::npos) {
    throw InvalidInputError("{} must have 1 to {} bytes and no NUL byte, but has size={}", parameter, PATH_MAX - 1,
                            path.size());
  }
  if (const std::size_t index = path.find("://"); index != std::string::npos && index < path.find('/')) {
    throw InvalidInputError("{}={} is a URL, expected a path below the workers' roots", parameter, path);
  }
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    if (component == "..") throw InvalidInputError("{}={} must not have a '..' component", parameter, path);
  }
}

double get_progress(std::uint64_t done_bytes, std::uint64_t total_bytes) {
  return total_bytes == 0 ? 0 : std::min(1.0, static_cast<double>(done_bytes) / static_cast<double>(total_bytes));
}

pb::Prediction predict_disk_passes(const WorkerMap& workers, const pb::DatasetHeader& header, double pass_count) {
  double rate = 0;
  for (const WorkerInfo* worker : list_writable_workers(workers)) {
    if (!worker->hardware.disks().empty()) rate += plan::get_nominal_rate(worker->hardware);
  }
  pb::Prediction prediction;
  if (rate == 0) return prediction;
  prediction.set_seconds(pass_count * static_cast<double>(header.tally().record_count()) * header.record_size() / rate);
  prediction.set_bottleneck("disk");
  return prediction;
}

void fill_dataset_status(const pb::DatasetHeader& header, pb::JobStatus& status) {
  status.set_record_size(header.record_size());
  status.set_record_count(header.tally().record_count());
  if (header.has_checksum()) status.set_checksum(record::Tally::from_message(header.tally()).format_checksum());
}

}  // namespace pipesort::coordinator
