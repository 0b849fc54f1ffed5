#pragma once

#include <string>

#include "coordinator/core/job.h"
#include "record/sort_key.h"
#include "util/numeric.h"

// The limits on the requests of dataset jobs, and the fields of their status.
namespace pipesort::coordinator {

// Bounds the size of a manifest, and the coordinator's memory.
inline constexpr std::size_t kMaxDatasetFileCount = 2'000'000;

// Throws InvalidInputError, naming `subject`, if the dataset would have too many records or bytes. Within these limits,
// sums of its sizes over all replicas cannot overflow.
void validate_dataset_size(std::string_view subject, Uint128 record_count, std::uint32_t record_size);

// Returns the size of part `index` when `total` is divided into `count` parts that differ by at most 1.
constexpr std::uint64_t get_share(std::uint64_t total, std::uint64_t count, std::uint64_t index) {
  return total / count + (index < total % count ? 1 : 0);
}

// Throws InvalidInputError, naming `parameter`, if `path` is empty, too long, or has a NUL byte or a ".." component.
void validate_worker_path(std::string_view parameter, const std::string& path);

// Returns done_bytes / total_bytes, at most 1, or 0 if total_bytes is 0.
double get_progress(std::uint64_t done_bytes, std::uint64_t total_bytes);

// Returns the time in which the disks of all workers that accept data read or write the records of `header`,
// `pass_count` times.
pb::Prediction predict_disk_passes(const WorkerMap& workers, const pb::DatasetHeader& header, double pass_count);

// Sets record_count, record_size and, if the header has one, checksum.
void fill_dataset_status(const pb::DatasetHeader& header, pb::JobStatus& status);

}  // namespace pipesort::coordinator
