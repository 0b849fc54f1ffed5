#include "coordinator/jobs/second_replicas.h"

#include <utility>

namespace pipesort::coordinator {
namespace {

constexpr double kUploadListingIntervalSeconds = 1;

}  // namespace

void SecondReplicas::set_byte_count(std::uint64_t byte_count) {
  if (byte_count_ == 0) request_count_ = usage_->request_count;
  if (has_reservation_) usage_->reserved_byte_count = usage_->reserved_byte_count - byte_count_ + byte_count;
  usage_->byte_count = usage_->byte_count - std::exchange(byte_count_, byte_count) + byte_count;
}

void SecondReplicas::add_file(const pb::DataFile& file) {
  if (file.replicas_size() > 1) files_[file.id()] = file;
}

void SecondReplicas::handle_tick() {
  if (is_finished_) return;
  if (byte_count_ > 0 && request_count_ != usage_->request_count) {
    context_.add_event("second_replicas_released",
                       "their space is needed, so the put may fail if it loses a worker before its parity is encoded");
    set_byte_count(0);
    is_releasing_ = is_space_expected_ = true;
  }
  if (is_space_expected_) usage_->deletion_seconds = context_.get_seconds();
  if (is_releasing_ && !has_running_tasks_ && context_.get_seconds() >= next_listing_seconds_) run_tasks({});
}

pb::DiscardTask& SecondReplicas::get_task(TaskSpecs& specs, const std::string& worker) const {
  specs[worker].set_dataset_id(context_.get_output_dataset_id());
  return *specs[worker].mutable_discard();
}

void SecondReplicas::run_tasks(TaskSpecs specs) {
  for (const auto& [file_id, file] : files_) {
    for (const pb::Replica& replica : file.replicas()) {
      if (is_replica_usable(context_.get_workers(), file_id, replica)) get_task(specs, replica.worker());
    }
  }
  has_running_tasks_ = true;
  tasks_.run(std::move(specs), std::bind_front(&SecondReplicas::handle_listings, this));
}

void SecondReplicas::handle_listings(const TaskOutcomes& outcomes) {
  has_running_tasks_ = false;
  next_listing_seconds_ = context_.get_seconds() + kUploadListingIntervalSeconds;
  if (is_finished_) return;
  std::map<std::uint64_t, int> replica_counts;
  TaskSpecs specs;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::FileResult& result : outcome.report.dataset_result().files()) {
      if (!result.failure().empty()) files_.erase(result.file_id());
    }
  }
  for (const auto& [worker, outcome] : outcomes) {
    // The second replica may be the only one left.
    if (!context_.get_workers().at(worker).is_live) continue;
    for (const pb::FileResult& result : outcome.report.dataset_result().files()) {
      if (!files_.contains(result.file_id()) || ++replica_counts[result.file_id()] < 2) continue;
      if (checked_file_ids_.insert(result.file_id()).second) {
        get_task(specs, files_.at(result.file_id()).replicas(0).worker()).add_checked_file_ids(result.file_id());
        continue;
      }
      const pb::DataFile file = std::move(files_.extract(result.file_id()).mapped());
      kept_replicas_[file.id()] = file.replicas(0);
      get_task(specs, file.replicas(1).worker()).add_file_ids(file.id());
    }
  }
  is_space_expected_ = !specs.empty();
  if (is_space_expected_) run_tasks(std::move(specs));
}

void SecondReplicas::finish(pb::Manifest& manifest) {
  is_finished_ = true;
  for (pb::Partition& partition : *manifest.mutable_partitions()) {
    pb::DataFile& file = *partition.mutable_files(0);
    if (!kept_replicas_.contains(file.id())) continue;
    file.clear_replicas();
    *file.add_replicas() = kept_replicas_.at(file.id());
  }
}

}  // namespace pipesort::coordinator
