#include "coordinator/core/replica_confirmation.h"

namespace pipesort::coordinator {
namespace {

// Bounds the size of a task and of its report.
constexpr int kMaxConfirmedFileCount = 1000;

}  // namespace

void add_confirmed_replica(pb::ConfirmTask& task, const pb::DataFile& file, const pb::Replica& replica) {
  pb::DataFile& entry = *task.add_files();
  entry.set_id(file.id());
  entry.set_record_count(file.record_count());
  if (file.has_frames()) *entry.mutable_frames() = file.frames();
  *entry.add_replicas() = replica;
}

ReplicaConfirmation::ReplicaConfirmation(TermState& term, Membership& membership, TaskDispatcher& tasks,
                                         const Dataset& dataset, const std::set<std::uint64_t>& file_ids)
    : term_(term),
      membership_(membership),
      tasks_(tasks),
      dataset_(dataset),
      manifest_(dataset.get_manifest()),
      membership_version_(membership.get_version()) {
  for (const std::uint64_t file_id : file_ids) {
    const pb::DataFile* file = dataset.find_file(file_id);
    for (const pb::Replica& replica : file->replicas()) {
      if (!is_replica_usable(membership.get_workers(), file_id, replica)) continue;
      unsent_replicas_[replica.worker()].emplace_back(file, &replica);
    }
  }
  for (const auto& entry : unsent_replicas_) start_next_task(entry.first);
}

ReplicaConfirmation::~ReplicaConfirmation() {
  for (const auto& [worker, task_id] : task_ids_) tasks_.release_task(task_id);
}

bool ReplicaConfirmation::has_failed() const {
  return has_failed_task_ || dataset_.get_manifest() != manifest_ || membership_.get_version() != membership_version_;
}

void ReplicaConfirmation::start_next_task(const std::string& worker) {
  auto& replicas = unsent_replicas_.at(worker);
  if (replicas.empty()) return;
  pb::TaskSpec spec;
  spec.mutable_budget()->set_pool(pb::MemoryBudget::none);
  spec.mutable_dataset()->set_dataset_id(dataset_.get_id());
  spec.mutable_dataset()->set_record_size(manifest_->header().record_size());
  pb::ConfirmTask& task = *spec.mutable_dataset()->mutable_confirm();
  task.set_probes_disks(true);
  for (; !replicas.empty() && task.files_size() < kMaxConfirmedFileCount; replicas.pop_back()) {
    add_confirmed_replica(task, *replicas.back().first, *replicas.back().second);
  }
  task_ids_[worker] = tasks_.start_task(term_.environment.generate_id(), worker, std::move(spec),
                                        std::bind_front(&ReplicaConfirmation::handle_report, this, worker));
}

void ReplicaConfirmation::handle_report(const std::string& worker, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  tasks_.release_task(task_ids_.extract(worker).mapped());
  has_failed_task_ |= report.state() != pb::TaskReport::succeeded || !report.dataset_result().files().empty();
  if (dataset_.get_manifest() != manifest_) return;
  for (const pb::FileResult& file : report.dataset_result().files()) {
    membership_.get_damage().set_replica_bad(worker, file.file_id(), true);
  }
  if (!has_failed()) start_next_task(worker);
}

}  // namespace pipesort::coordinator
