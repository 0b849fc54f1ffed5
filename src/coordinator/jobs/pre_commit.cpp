#include "coordinator/jobs/pre_commit.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "coordinator/core/protection.h"
#include "coordinator/jobs/file_replicas.h"
#include "coordinator/jobs/replica_tasks.h"

namespace pipesort::coordinator {
namespace {

// A target that keeps restarting or cannot reach the holders must not fail a job whose files are all synced.
constexpr int kMaxPartitionedAttemptCount = 3;
// A repair restores the rest directly after the commit, while the dataset is already readable.
constexpr int kRequiredParityTolerance = 1;

bool is_parity_file(const pb::Manifest& manifest, std::uint64_t file_id) {
  return std::ranges::any_of(manifest.parity_groups(), [&](const pb::ParityGroup& group) {
    return std::ranges::find(group.files(), file_id, &pb::DataFile::id) != group.files().end();
  });
}

}  // namespace

void PreCommit::start(pb::Manifest manifest, Callback on_done) {
  result_ = {.manifest = std::move(manifest)};
  result_.manifest.mutable_header()->set_dataset_id(context_.get_output_dataset_id());
  on_done_ = std::move(on_done);
  start_attempt();
}

double PreCommit::get_progress() const {
  if (copy_byte_count_ == 0) return encoding_.get_progress();
  return coordinator::get_progress(is_copying_ ? tasks_.get_processed_bytes() : copy_byte_count_, copy_byte_count_);
}

void PreCommit::start_attempt() {
  remove_unusable_replicas();
  if (!result_.lost_file_ids.empty()) return finish();
  if (result_.manifest.header().parity_count() > 0) return encode_parity();
  copy_failure_.clear();
  CopyPlan plan = plan_copies(result_.manifest, context_.get_workers(), DrainPolicy::kKeep, avoided_workers_);
  if (!plan.space_shortage.empty()) throw InsufficientSpaceError("{}", plan.space_shortage);
  if (plan.specs.empty()) return confirm_replicas();
  context_.reserve_space(plan.space);
  context_.set_phase("replicate");
  copy_byte_count_ = plan.byte_count;
  is_copying_ = true;
  tasks_.run(std::move(plan.specs), [this](const TaskOutcomes& outcomes) { handle_copies(outcomes); });
}

void PreCommit::encode_parity() {
  encoding_.start(std::move(result_.manifest), kRequiredParityTolerance, DrainPolicy::kKeep,
                  [this](ParityEncodingResult result) {
                    if (result.is_out_of_space) throw InsufficientSpaceError("{}", result.failure);
                    result_.manifest = std::move(result.manifest);
                    encoding_failure_ = std::move(result.failure);
                    // A holder may have been lost during the encoding. The confirmation finds unreadable files.
                    remove_unusable_replicas();
                    result_.lost_file_ids.empty() ? confirm_replicas() : finish();
                  });
}

void PreCommit::handle_copies(const TaskOutcomes& outcomes) {
  is_copying_ = false;
  const CopyResult copies = apply_copies(result_.manifest, outcomes);
  avoided_workers_ = copies.failed_workers;
  copy_failure_ = copies.failure;
  partitioned_attempt_count_ = copies.failure.empty() || copies.has_target_failed ? 0 : partitioned_attempt_count_ + 1;
  context_.add_event("replicas_copied", fmt::format("replica_count={}", copies.new_replicas.size()));
  // The confirmation also finds the bad sources behind failed copies.
  confirm_replicas();
}

void PreCommit::confirm_replicas() {
  context_.set_phase("commit");
  TaskSpecs specs = plan_confirmations(result_.manifest, context_.get_workers(), /*scrub=*/false);
  incarnations_.clear();
  for (const auto& [worker, spec] : specs) incarnations_[worker] = context_.get_workers().at(worker).incarnation;
  tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) { handle_confirmations(outcomes); });
}

void PreCommit::handle_confirmations(const TaskOutcomes& outcomes) {
  std::string failure = describe_first_failure(outcomes);
  if (failure.empty() && partitioned_attempt_count_ < kMaxPartitionedAttemptCount) failure = copy_failure_;

  std::unordered_map<std::uint64_t, pb::DataFile*> files_by_id;
  for (pb::DataFile* file : list_files(result_.manifest)) files_by_id[file->id()] = file;
  for (const ReplicaFailure& replica : list_replica_failures(outcomes)) {
    remove_replica(*files_by_id.at(replica.file_id), replica.worker, replica.message);
    failure = replica.message;
  }
  if (remove_unusable_replicas() && failure.empty()) failure = "a holder was lost before the commit";
  // A holder that was down when the confirmation started has no entry.
  for (const pb::DataFile* file : list_files(result_.manifest)) {
    for (const pb::Replica& replica : file->replicas()) {
      if (incarnations_[replica.worker()] == context_.get_workers().at(replica.worker()).incarnation) continue;
      if (failure.empty()) failure = fmt::format("worker {} restarted before the commit", replica.worker());
    }
  }
  if (failure.empty() || !result_.lost_file_ids.empty()) return finish();
  retries_.record_failure(failure);
  start_attempt();
}

bool PreCommit::remove_unusable_replicas() {
  bool has_removed = false;
  for (pb::DataFile* file : list_files(result_.manifest)) {
    for (int index = file->replicas_size() - 1; index >= 0; --index) {
      if (is_replica_usable(context_.get_workers(), file->id(), file->replicas(index))) continue;
      const std::string worker = file->replicas(index).worker();
      remove_replica(*file, worker, fmt::format("worker {} is down, or the replica's disk has failed", worker));
      has_removed = true;
    }
  }
  return has_removed;
}

void PreCommit::remove_replica(pb::DataFile& file, const std::string& worker, const std::string& reason) {
  if (file.replicas_size() == 1 && !is_parity_file(result_.manifest, file.id())) {
    if (result_.lost_file_ids.empty()) result_.loss_description = fmt::format("{}: {}", describe_file(file), reason);
    result_.lost_file_ids.push_back(file.id());
  }
  remove_replicas(file, [&](const pb::Replica& replica) { return replica.worker() == worker; });
}

void PreCommit::report_reduced_parity() {
  const storage::ParityIndex index(std::make_shared<pb::Manifest>(result_.manifest));
  const int tolerance = Protection(index, context_.get_workers()).get_dataset_tolerance();
  const std::uint32_t parity_count = result_.manifest.header().parity_count();
  if (std::cmp_greater_equal(tolerance, parity_count)) return;
  context_.add_event("parity_reduced", fmt::format("the dataset has tolerated_loss_count={} instead of {} until repair",
                                                   tolerance, parity_count));
}

void PreCommit::finish() {
  const std::uint32_t replica_count = result_.manifest.header().replica_count();
  const auto degraded_count = std::ranges::count_if(list_files(result_.manifest), [&](const pb::DataFile* file) {
    return list_holder_domains(*file, context_.get_workers(), DrainPolicy::kKeep).size() < replica_count;
  });
  if (result_.lost_file_ids.empty() && !encoding_failure_.empty()) {
    context_.add_event("dataset_degraded", "some units have no parity: " + encoding_failure_);
  } else if (result_.lost_file_ids.empty() && result_.manifest.header().parity_count() > 0) {
    report_reduced_parity();
  } else if (result_.lost_file_ids.empty() && degraded_count > 0) {
    context_.add_event(
        "dataset_degraded",
        fmt::format("file_count={} files have fewer than replica_count={} replicas: {}", degraded_count, replica_count,
                    copy_failure_.empty() ? "too few failure domains accept data" : copy_failure_));
  }
  const Callback on_done = std::exchange(on_done_, {});
  on_done(std::exchange(result_, {}));
}

void publish_or_fail(JobContext& context, PreCommitResult result) {
  if (!result.lost_file_ids.empty()) {
    throw Error(ErrorCode::kFailed, "file_count={} files have no replica left, among them {}",
                result.lost_file_ids.size(), result.loss_description);
  }
  context.publish(std::move(result.manifest));
}

}  // namespace pipesort::coordinator
