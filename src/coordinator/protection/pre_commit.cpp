#include "coordinator/protection/pre_commit.h"

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/protection/parity_tasks.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/protection/replica_tasks.h"
#include "coordinator/tasks/file_replicas.h"
#include "storage/files/stored_files.h"
#include "util/random_id.h"

namespace pipesort::coordinator {
namespace {

// A target that keeps restarting or cannot reach the holders must not fail a job whose files are all synced.
constexpr int kMaxPartitionedAttemptCount = 3;
// Full disks or broken links may prevent the second parity. A job fails only if they also prevent the first.
constexpr int kRequiredParityTolerance = 1;

constexpr int kMaxFailedRebuildCount = 3;
// One worker needs 100 s for the files of a disk of 60 GB, and a large cluster about a tenth of that.
constexpr double kMaxHomeRebuildSeconds = 3;
// Per holder. The remaining attempts of the RetryBudget are for the replacement of its replicas.
constexpr int kMaxFailedConfirmationCount = 3;
// Per target. It leaves attempts of the RetryBudget for a commit without that target.
constexpr int kMaxFailedCopyTaskCount = 4;

std::vector<std::uint64_t> list_files_without_replica(const pb::Manifest& manifest) {
  std::vector<std::uint64_t> file_ids;
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (file.replicas().empty()) file_ids.push_back(file.id());
    }
  }
  return file_ids;
}

pb::Manifest exclude_managed_replicas(pb::Manifest manifest,
                                      const std::function<bool(const pb::Replica&)>& is_excluded) {
  for (pb::DataFile* file : storage::list_stored_files(manifest)) {
    remove_replicas(*file, [&](const pb::Replica& replica) { return !replica.has_imported() && is_excluded(replica); });
  }
  return manifest;
}

std::vector<std::uint64_t> list_lost_files(const pb::Manifest& manifest, const WorkerMap& workers) {
  std::vector<std::uint64_t> file_ids = list_files_without_replica(manifest);
  if (file_ids.empty()) return {};
  const storage::ParityIndex index(borrow_manifest(manifest));
  const Protection protection(index, workers);
  std::erase_if(file_ids, std::bind_front(&Protection::can_rebuild, &protection));
  return file_ids;
}

int get_tolerance(ManifestPointer manifest, const WorkerMap& workers) {
  return Protection(storage::ParityIndex(std::move(manifest)), workers).get_dataset_tolerance();
}

bool has_file_in_one_rack(const pb::Manifest& manifest, const WorkerMap& workers) {
  ReplicationTarget target = get_replication_target(manifest.header(), workers);
  target.crosses_racks |= manifest.header().keeps_rack_protection();
  return target.crosses_racks && std::ranges::any_of(list_files(manifest), [&](const pb::DataFile* file) {
           return target.lacks_rack(get_replica_spread(*file, workers, DrainPolicy::kKeep));
         });
}

// Returns whether `manifest` does not survive the loss of a rack, but could once the workers that are down return.
bool lacks_rack_protection(const pb::Manifest& manifest, const WorkerMap& workers) {
  std::vector<const WorkerInfo*> staying_workers;
  for (const auto& [name, worker] : workers) {
    if (!worker.is_draining) staying_workers.push_back(&worker);
  }
  const bool is_possible = manifest.header().parity_count() > 0
                               ? manifest.header().keeps_rack_protection() || can_parity_survive_rack_loss(workers) ||
                                     plan::can_spread_over_racks(list_locations(staying_workers))
                               : has_file_in_one_rack(manifest, workers);
  return is_possible && !survives_rack_loss(borrow_manifest(manifest), workers);
}

}  // namespace

void PreCommit::enable_eviction(const std::set<std::string>& evicted_workers, std::set<std::string> isolated_workers) {
  encoding_.avoid_workers(evicted_workers);
  earlier_isolated_workers_ = std::move(isolated_workers);
}

void PreCommit::start(pb::Manifest manifest, Callback on_done) {
  result_ = {.manifest = std::move(manifest)};
  pb::DatasetHeader& header = *result_.manifest.mutable_header();
  header.set_dataset_id(context_.get_output_dataset_id());
  inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header);
  on_done_ = std::move(on_done);
  failed_rebuild_count_ = 0;
  failed_confirmation_counts_.clear();
  failed_copy_task_counts_.clear();
  has_repeated_encoding_ = false;
  remove_unusable_replicas();
  remove_unresponsive_replicas();
  start_attempt();
}

double PreCommit::get_progress() const {
  if (copy_byte_count_ == 0) return encoding_.get_progress();
  return coordinator::get_progress(is_copying_ ? tasks_.get_processed_bytes() : copy_byte_count_, copy_byte_count_);
}

void PreCommit::start_attempt() {
  remove_unusable_replicas();
  if (find_lost_files()) return finish();
  if (has_parity()) return rebuild_files();
  copy_failure_.clear();
  WorkerMap workers = context_.get_space_ledger().subtract_reservations(context_.get_job_id());
  // A holder that has also failed as the only target gets no further copies, like a worker that is down.
  for (const auto& [holder, count] : failed_confirmation_counts_) {
    if (count > kMaxFailedConfirmationCount && workers.contains(holder)) workers.at(holder).is_draining = true;
  }
  // The same holds for a target without files, which fails no confirmation.
  for (const auto& [target, count] : failed_copy_task_counts_) {
    if (count >= kMaxFailedCopyTaskCount && workers.contains(target)) workers.at(target).is_draining = true;
  }
  CopyPlan plan = plan_copies(result_.manifest, workers, DrainPolicy::kKeep, avoided_workers_, avoided_disks_);
  if (!plan.space_shortage.empty()) throw InsufficientSpaceError("{}", plan.space_shortage);
  if (plan.specs.empty()) return confirm_replicas();
  context_.reserve_space(plan.space);
  run_copies(std::move(plan), "replicate");
}

void PreCommit::rebuild_files() {
  const std::string failure = std::exchange(copy_failure_, {});
  if (list_files_without_replica(result_.manifest).empty()) return encode_parity();
  if (failed_rebuild_count_ == kMaxFailedRebuildCount) return give_up_rebuilding(failure);
  CopyPlan plan =
      plan_rebuilds(storage::ParityIndex(borrow_manifest(result_.manifest)),
                    context_.get_space_ledger().subtract_reservations(context_.get_job_id()), avoided_workers_,
                    DrainPolicy::kKeep, std::bind_front(&JobContext::generate_id, &context_), avoided_disks_,
                    /*excluded_file_ids=*/{}, may_scatter_partitions_ ? kMaxHomeRebuildSeconds : HUGE_VAL);
  if (!plan.space_shortage.empty()) return give_up_rebuilding(plan.space_shortage);
  if (plan.specs.empty()) return give_up_rebuilding("no worker accepts data");
  try {
    context_.reserve_space(plan.space);
  } catch (const InsufficientSpaceError& error) {
    return give_up_rebuilding(error.what());
  }
  run_copies(std::move(plan), "rebuild");
}

void PreCommit::run_copies(CopyPlan plan, const std::string& phase) {
  context_.set_phase(phase);
  copy_byte_count_ = plan.byte_count;
  is_copying_ = true;
  tasks_.run(std::move(plan.specs), [this](const TaskOutcomes& outcomes) { handle_copies(outcomes); });
}

void PreCommit::encode_parity() {
  const auto tolerance = static_cast<int>(result_.manifest.header().parity_count());
  encoding_.start(std::move(result_.manifest), tolerance, DrainPolicy::kKeep, [this](ParityEncodingResult result) {
    result_.manifest = std::move(result.manifest);
    encoding_failure_ = std::move(result.failure);
    is_encoding_out_of_space_ = result.is_out_of_space;
    // The confirmation finds unreadable files, and holders that were lost during the encoding.
    confirm_replicas();
  });
}

void PreCommit::handle_copies(const TaskOutcomes& outcomes) {
  is_copying_ = false;
  const CopyResult copies = apply_copies(result_.manifest, outcomes);
  avoided_workers_ = copies.failed_workers;
  avoided_disks_.insert(copies.failed_disks.begin(), copies.failed_disks.end());
  copy_failure_ = copies.failure;
  if (has_parity()) {
    context_.add_event("output_rebuilt", fmt::format("file_count={} from parity", copies.new_replicas.size()));
    if (copies.failure.empty()) return start_attempt();
    ++failed_rebuild_count_;
    return confirm_replicas();
  }
  for (auto& [holder, count] : failed_confirmation_counts_) {
    if (count >= kMaxFailedConfirmationCount && copies.failed_workers.contains(holder)) ++count;
  }
  for (const auto& [target, outcome] : outcomes) {
    if (!outcome.has_succeeded() && !outcome.report.failure().is_loss()) ++failed_copy_task_counts_[target];
  }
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
  for (pb::DataFile* file : storage::list_stored_files(result_.manifest)) files_by_id[file->id()] = file;
  for (const ReplicaFailure& replica : list_replica_failures(outcomes)) {
    remove_replica(*files_by_id.at(replica.file_id), replica.worker, replica.message);
    failure = replica.message;
  }
  if (remove_unusable_replicas() && failure.empty()) failure = "a holder was lost before the commit";
  // A holder that was down when the confirmation started has no entry.
  for (const pb::DataFile* file : storage::list_stored_files(result_.manifest)) {
    for (const pb::Replica& replica : file->replicas()) {
      const WorkerInfo& holder = context_.get_workers().at(replica.worker());
      if (incarnations_[holder.name] == holder.incarnation && holder.refused_incarnation == 0) continue;
      if (failure.empty()) failure = fmt::format("worker {} restarted before the commit", replica.worker());
    }
  }
  if (find_lost_files() || (failure.empty() && find_isolated_workers())) return finish();
  if (failure.empty()) failure = check_protection();
  if (failure.empty()) return finish();
  retries_.record_failure(failure);
  retry_without_failing_holders(outcomes);
}

bool PreCommit::remove_unusable_replicas() {
  bool has_removed = false;
  for (pb::DataFile* file : storage::list_stored_files(result_.manifest)) {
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
  if (file.replicas_size() == 1) loss_descriptions_[file.id()] = fmt::format("{}: {}", describe_file(file), reason);
  remove_replicas(file, [&](const pb::Replica& replica) { return replica.worker() == worker; });
}

// Such a disk is likely to fail after io_timeout. Its synced files stay only if there is no other way to get them.
void PreCommit::remove_unresponsive_replicas() {
  const WorkerMap& workers = context_.get_workers();
  const auto has_such_disk = [](const auto& entry) {
    return std::ranges::any_of(entry.second.disks, &pb::DiskStatus::is_unresponsive);
  };
  if (std::ranges::none_of(workers, has_such_disk)) return;
  pb::Manifest manifest = exclude_managed_replicas(result_.manifest, [&](const pb::Replica& replica) {
    return workers.at(replica.worker()).disks[replica.disk_index()].is_unresponsive();
  });
  if (list_lost_files(manifest, workers).empty()) result_.manifest = std::move(manifest);
}

// A live holder may have stored its files and still fail every task, as at a limit on its number of threads.
void PreCommit::retry_without_failing_holders(const TaskOutcomes& outcomes) {
  std::set<std::string> holders;
  for (const auto& [worker, outcome] : outcomes) {
    if (outcome.has_succeeded() || outcome.report.failure().is_loss()) continue;
    if (++failed_confirmation_counts_[worker] >= kMaxFailedConfirmationCount) holders.insert(worker);
  }
  if (holders.empty()) return start_attempt();
  avoided_workers_.insert(holders.begin(), holders.end());
  pb::Manifest manifest = exclude_managed_replicas(
      result_.manifest, [&](const pb::Replica& replica) { return holders.contains(replica.worker()); });
  if (list_lost_files(manifest, context_.get_workers()).empty()) {
    result_.manifest = std::move(manifest);
    return start_attempt();
  }
  if (!earlier_isolated_workers_ || std::ranges::includes(*earlier_isolated_workers_, holders)) return start_attempt();
  result_.lost_file_ids = list_files_without_replica(manifest);
  result_.loss_description =
      fmt::format("file_count={} of workers [{}] could not be confirmed: {}", result_.lost_file_ids.size(),
                  fmt::join(holders, ", "), describe_first_failure(outcomes));
  result_.isolated_workers = std::move(holders);
  finish();
}

bool PreCommit::find_lost_files() {
  result_.lost_file_ids = list_lost_files(result_.manifest, context_.get_workers());
  if (result_.lost_file_ids.empty()) return false;
  const std::uint64_t file_id = result_.lost_file_ids.front();
  result_.loss_description = loss_descriptions_.contains(file_id)
                                 ? loss_descriptions_.at(file_id)
                                 : fmt::format("file {}: its disk has failed or stalled", format_id(file_id));
  return true;
}

void PreCommit::give_up_rebuilding(const std::string& reason) {
  result_.lost_file_ids = list_files_without_replica(result_.manifest);
  result_.loss_description =
      fmt::format("file {}, which could not be rebuilt: {}", format_id(result_.lost_file_ids.front()), reason);
  finish();
}

// Each attempt has used other peers. If the files of only a few holders still lack protection, these are at fault.
bool PreCommit::find_isolated_workers() {
  const std::string& cause = has_parity() ? encoding_failure_ : copy_failure_;
  if (!earlier_isolated_workers_ || cause.empty() || is_encoding_out_of_space_) return false;
  const WorkerMap& workers = context_.get_workers();
  const storage::ParityIndex index(borrow_manifest(result_.manifest));
  const Protection protection(index, workers);
  const int tolerance = protection.get_dataset_tolerance();
  const auto domain_count = static_cast<int>(count_writable_failure_domains(workers));
  if (tolerance >= std::min(get_requested_tolerance(result_.manifest.header()), domain_count - 1)) return false;
  std::set<std::string> holders;
  std::set<std::string> domains;
  std::vector<std::uint64_t> file_ids;
  for (const pb::Partition& partition : result_.manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      if (protection.get_file_tolerance(file) > tolerance) continue;
      file_ids.push_back(file.id());
      for (const pb::Replica& replica : file.replicas()) {
        if (earlier_isolated_workers_->contains(replica.worker())) return false;
        holders.insert(replica.worker());
        domains.insert(workers.at(replica.worker()).failure_domain);
      }
    }
  }
  const auto other_domain_count = domain_count - std::ssize(domains);
  if (other_domain_count <= std::ssize(domains) || other_domain_count - 1 <= tolerance) return false;
  result_.loss_description = fmt::format("file_count={} of workers [{}] could not be protected: {}", file_ids.size(),
                                         fmt::join(holders, ", "), cause);
  result_.lost_file_ids = std::move(file_ids);
  result_.isolated_workers = std::move(holders);
  return true;
}

std::string PreCommit::check_protection() {
  const WorkerMap& workers = context_.get_workers();
  const pb::DatasetHeader& header = result_.manifest.header();
  const ManifestPointer replaced = context_.find_replaced_dataset();
  lacks_rack_protection_ = lacks_rack_protection(result_.manifest, workers);
  if (!has_parity() && !replaced) return {};
  tolerance_ = get_tolerance(borrow_manifest(result_.manifest), workers);
  if (tolerance_ >= get_requested_tolerance(header) && !lacks_rack_protection_) return {};

  std::string failure;
  if (tolerance_ < std::min(kRequiredParityTolerance, get_reachable_tolerance(header, workers))) {
    failure = "some units have no parity";
  } else if (const int previous = replaced ? get_tolerance(replaced, workers) : 0;
             tolerance_ < std::min(previous, get_requested_tolerance(header))) {
    failure = fmt::format("the output has tolerated_loss_count={}, and would replace dataset {} with {}", tolerance_,
                          replaced->header().name(), previous);
  } else if (lacks_rack_protection_ && replaced && replaced->header().tally().record_count() > 0 &&
             survives_rack_loss(replaced, workers)) {
    failure = fmt::format("the output does not survive the loss of a rack, and would replace dataset {}, which does",
                          replaced->header().name());
    if (const std::string obstacle = describe_rack_obstacle(header, workers); !obstacle.empty()) {
      return fmt::format("{}: {}", failure, obstacle);
    }
  } else if (can_improve_parity() && !std::exchange(has_repeated_encoding_, true)) {
    // Workers may have returned since the encoding.
    failure = "the output has less parity than the live workers allow";
  } else if (!is_encoding_out_of_space_ || !requires_space_for_parity_ ||
             tolerance_ >= get_reachable_tolerance(header, workers)) {
    return {};
  }
  if (is_encoding_out_of_space_) throw InsufficientSpaceError("{}", encoding_failure_);
  const std::string& cause = has_parity() ? encoding_failure_ : copy_failure_;
  return fmt::format("{}: {}", failure, cause.empty() ? "too few failure domains accept data" : cause);
}

bool PreCommit::can_improve_parity() const {
  const WorkerMap& workers = context_.get_workers();
  return has_parity() && !is_encoding_out_of_space_ &&
         (tolerance_ < get_reachable_tolerance(result_.manifest.header(), workers) ||
          (lacks_rack_protection_ &&
           can_parity_survive_rack_loss(workers, get_rack_policy(result_.manifest.header()))));
}

void PreCommit::finish() {
  const std::uint32_t replica_count = result_.manifest.header().replica_count();
  const auto degraded_count = std::ranges::count_if(list_files(result_.manifest), [&](const pb::DataFile* file) {
    return list_holder_domains(*file, context_.get_workers(), DrainPolicy::kKeep).size() < replica_count;
  });
  if (result_.lost_file_ids.empty() && has_parity()) {
    const std::uint32_t parity_count = result_.manifest.header().parity_count();
    if (tolerance_ < kRequiredParityTolerance) {
      context_.add_event("dataset_degraded", "some units have no parity: " + encoding_failure_);
    } else if (std::cmp_less(tolerance_, parity_count)) {
      context_.add_event(
          "parity_reduced",
          fmt::format("the dataset has tolerated_loss_count={} instead of {} until repair", tolerance_, parity_count));
    }
  } else if (result_.lost_file_ids.empty() && degraded_count > 0) {
    context_.add_event(
        "dataset_degraded",
        fmt::format("file_count={} files have fewer than replica_count={} replicas: {}", degraded_count, replica_count,
                    copy_failure_.empty() ? "too few failure domains accept data" : copy_failure_));
  }
  if (result_.lost_file_ids.empty() && lacks_rack_protection_) {
    context_.add_event("rack_protection_missing", "the dataset does not survive the loss of a rack until repair");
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
