#include "coordinator/jobs/dataset_repair.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/jobs/key_index_tasks.h"
#include "coordinator/jobs/shared_readers.h"
#include "coordinator/protection/parity_tasks.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/retry_budget.h"

namespace pipesort::coordinator {
namespace {

bool lacks_rack_parity(const storage::ParityIndex& index, const WorkerMap& workers) {
  return can_parity_survive_rack_loss(workers, get_rack_policy(index.get_manifest().header())) &&
         get_staying_tolerance(index, workers, &WorkerInfo::rack) < 1;
}

// Returns whether parity on the workers that accept data would survive fewer losses than with the holders that
// drain or may return.
bool needs_original_domains(const pb::Manifest& manifest, const WorkerMap& workers) {
  std::set<std::string_view> staying_domains;
  for (const WorkerInfo* worker : list_writable_workers(workers)) staying_domains.insert(worker->failure_domain);
  const auto adds_domain = [&](const pb::Replica& replica) {
    return workers.contains(replica.worker()) &&
           (is_holder_draining(workers, replica) || !is_disk_reachable(workers, replica)) &&
           !staying_domains.contains(workers.at(replica.worker()).failure_domain);
  };
  return staying_domains.size() <= manifest.header().parity_count() &&
         std::ranges::any_of(list_files(manifest), [&](const pb::DataFile* file) {
           return std::ranges::any_of(file->replicas(), adds_domain);
         });
}

// A mount assigns a file with parity to its last copy. Moves a usable copy there, if the original is usable too and so
// stays the first usable replica. Returns whether the manifest has changed.
bool move_usable_copies_to_back(pb::Manifest& manifest, const WorkerMap& workers) {
  bool has_changed = false;
  for (pb::DataFile* file : list_files(manifest)) {
    auto& replicas = *file->mutable_replicas();
    const auto is_usable = [&](int index) { return is_replica_usable(workers, file->id(), replicas[index]); };
    const int last_index = replicas.size() - 1;
    for (int index = last_index - 1; index > 0 && is_usable(0) && !is_usable(last_index); --index) {
      if (!is_usable(index) || replicas[index].has_imported() || replicas[last_index].has_imported()) continue;
      replicas.SwapElements(index, last_index);
      has_changed = true;
    }
  }
  return has_changed;
}

}  // namespace

DatasetRepair::DatasetRepair(RepairJobContext& context, ManifestPointer manifest, bool should_scrub)
    : context_(context),
      manifest_(std::move(manifest)),
      should_scrub_(should_scrub),
      tasks_(context, TaskGroup::Release::kAtOnce, TaskGroup::PermanentFailure::kReport),
      encoding_(context),
      is_parity_scrub_due_(should_scrub) {}

bool DatasetRepair::start(std::function<void()> on_done) {
  finish_step([] {});
  on_done_ = std::move(on_done);
  return !is_finished_;
}

double DatasetRepair::get_progress() const {
  return coordinator::get_progress(tasks_.get_processed_bytes(), step_byte_count_);
}

void DatasetRepair::start_next_step() {
  raise_replica_count();
  if (start_confirmation() || start_scrub() || start_shared_readers() || start_rebuild_check() || start_copies() ||
      start_record_scrub(/*includes_unmarked=*/false) || start_encoding() || start_parity_scrub() ||
      start_record_scrub(should_scrub_))
    return;
  if (pb::Manifest manifest = *manifest_; remove_superseded_replicas(manifest, lacks_parity()) > 0)
    commit_manifest(std::move(manifest));
  if (pb::Manifest manifest = *manifest_; copy_count_ > 0 && update_home_workers(manifest, context_.get_workers()))
    commit_manifest(std::move(manifest));
  if (pb::Manifest manifest = *manifest_; has_parity() && move_usable_copies_to_back(manifest, context_.get_workers()))
    commit_manifest(std::move(manifest));
  if (start_key_indexes()) return;
  remove_draining_key_indexes();
  problem_ = describe_remaining_damage();
  finish();
}

void DatasetRepair::run_step(const std::string& phase, TaskSpecs specs, std::uint64_t byte_count,
                             TaskGroup::Callback apply_outcomes) {
  context_.set_phase(phase);
  step_byte_count_ = byte_count;
  tasks_.run(std::move(specs), [this, apply_outcomes = std::move(apply_outcomes)](const TaskOutcomes& outcomes) {
    finish_step([&] { apply_outcomes(outcomes); });
  });
}

void DatasetRepair::set_scrub_id(TaskSpecs& specs) const {
  for (auto& [worker, spec] : specs) spec.set_scrub_id(should_scrub_ ? context_.get_scrub_id() : 0);
}

void DatasetRepair::finish_step(const std::function<void()>& apply_result) {
  step_byte_count_ = 0;
  ManifestPointer current = context_.pin_only_dataset(manifest_->header());
  if (!current) return finish();
  manifest_ = std::move(current);
  apply_result();
  start_next_step();
}

void DatasetRepair::commit_manifest(pb::Manifest manifest, const std::vector<ReplicaId>& intact_replicas) {
  context_.update_placement(manifest, intact_replicas);
  manifest.mutable_header()->set_placement_version(manifest.header().placement_version() + 1);
  manifest_ = std::make_shared<const pb::Manifest>(std::move(manifest));
}

void DatasetRepair::finish() {
  is_finished_ = true;
  if (const std::function<void()> on_done = std::exchange(on_done_, {})) on_done();
}

bool DatasetRepair::start_confirmation() {
  if (!std::exchange(is_confirmation_due_, false)) return false;
  TaskSpecs specs = plan_confirmations(*manifest_, context_.get_workers(), /*scrub=*/false);
  if (specs.empty()) return false;
  const std::uint64_t version = manifest_->header().placement_version();
  run_step("check", std::move(specs), /*byte_count=*/0, [this, version](const TaskOutcomes& outcomes) {
    std::string failure = describe_first_failure(outcomes);
    if (manifest_->header().placement_version() > version) {
      failure = "its replicas have moved during the check";
    } else {
      for (const ReplicaFailure& replica : list_replica_failures(outcomes)) {
        context_.mark_replica_bad(replica.worker, replica.file_id);
        is_encoding_due_ = true;
      }
    }
    confirmation_count_ = failure.empty() ? 0 : confirmation_count_ + 1;
    is_confirmation_due_ = !failure.empty() && confirmation_count_ < kMaxAttemptCount;
    is_encoding_due_ |= !failure.empty();
    if (confirmation_count_ >= kMaxAttemptCount) check_failure_ = failure;
  });
  return true;
}

// Every repair reads the replicas that are marked as bad, because the fault behind a mark may have passed.
bool DatasetRepair::start_scrub() {
  const WorkerMap& workers = context_.get_workers();
  TaskSpecs specs =
      plan_confirmations(*manifest_, /*scrub=*/true, [&](std::uint64_t file_id, const pb::Replica& replica) {
        return can_scrub_replica(workers, file_id, replica) &&
               (should_scrub_ || !is_replica_usable(workers, file_id, replica)) &&
               !scrubbed_replicas_.contains({replica.worker(), file_id});
      });
  if (specs.empty()) return false;
  if (scrub_count_ == kMaxAttemptCount) {
    check_failure_ =
        fmt::format("worker {} has not read its replicas in attempt_count={}", specs.begin()->first, scrub_count_);
    return false;
  }
  ++scrub_count_;
  set_scrub_id(specs);
  run_step("check", std::move(specs), /*byte_count=*/0, std::bind_front(&DatasetRepair::apply_scrub, this));
  return true;
}

// A failure may be as old as the longest task, so it marks no replica. The confirmation that follows does.
void DatasetRepair::apply_scrub(const TaskOutcomes& outcomes) {
  const WorkerMap& workers = context_.get_workers();
  std::vector<ReplicaId> intact_replicas;
  for (const auto& [worker, outcome] : outcomes) {
    if (!outcome.has_succeeded() || !workers.contains(worker)) continue;
    std::map<std::uint64_t, const pb::FileResult*> failures;
    for (const pb::FileResult& result : outcome.report.dataset_result().files()) failures[result.file_id()] = &result;
    for (const pb::DataFile& file : outcome.spec.confirm().files()) {
      const bool is_marked = workers.at(worker).bad_file_ids.contains(file.id());
      const bool is_intact = !failures.contains(file.id());
      if (is_intact && is_marked) intact_replicas.emplace_back(worker, file.id());
      if (is_intact || is_marked || failures.at(file.id())->is_damaged()) scrubbed_replicas_.emplace(worker, file.id());
    }
  }
  is_confirmation_due_ = true;
  if (intact_replicas.empty()) return;
  commit_manifest(*manifest_, intact_replicas);
  context_.add_event("replicas_found_intact",
                     fmt::format("dataset {}: replica_count={}", manifest_->header().name(), intact_replicas.size()));
}

bool DatasetRepair::start_shared_readers() {
  if (shared_reader_count_ == kMaxAttemptCount) return false;
  TaskSpecs specs = plan_shared_readers(*manifest_, context_.get_workers(), shared_reader_count_);
  if (specs.empty()) return false;
  ++shared_reader_count_;
  run_step("check", std::move(specs), /*byte_count=*/0, [this](const TaskOutcomes& outcomes) {
    if (pb::Manifest manifest = *manifest_; apply_shared_readers(manifest, outcomes) > 0)
      commit_manifest(std::move(manifest));
  });
  return true;
}

bool DatasetRepair::start_rebuild_check() {
  TaskSpecs specs = rebuild_check_.plan_scan(manifest_, context_.get_workers());
  if (specs.empty()) return false;
  run_step("replicate", std::move(specs), /*byte_count=*/0, [this](const TaskOutcomes& outcomes) {
    if (!describe_first_failure(outcomes).empty()) is_confirmation_due_ = true;
    if (pb::Manifest manifest = *manifest_; rebuild_check_.apply_scan(manifest, outcomes))
      commit_manifest(std::move(manifest));
  });
  return true;
}

// A mirrored import has replica_count=1 by default, which would let a draining worker drop its copy.
void DatasetRepair::raise_replica_count() {
  if (manifest_->header().replica_count() >= kMirrorCount || !has_draining_mirror(*manifest_, context_.get_workers()))
    return;
  pb::Manifest manifest = *manifest_;
  manifest.mutable_header()->set_replica_count(kMirrorCount);
  commit_manifest(std::move(manifest));
}

bool DatasetRepair::start_copies() {
  if (copy_count_ == kMaxAttemptCount) return false;
  const WorkerMap& workers = context_.get_workers();
  const WorkerMap unreserved_workers = context_.get_space_ledger().subtract_reservations(context_.get_job_id());
  CopyPlan plan =
      has_parity()
          ? plan_rebuilds(storage::ParityIndex(manifest_), unreserved_workers, avoided_workers_, DrainPolicy::kVacate,
                          /*generate_write_id=*/{}, avoided_disks_,
                          rebuild_check_.list_unproven_files(*manifest_, workers))
          : plan_copies(*manifest_, unreserved_workers, DrainPolicy::kVacate, avoided_workers_, avoided_disks_);
  if (!plan.space_shortage.empty()) failure_ = plan.space_shortage;
  if (plan.specs.empty()) return false;
  try {
    context_.reserve_space(plan.space);
  } catch (const InsufficientSpaceError& error) {
    failure_ = error.what();
    return false;
  }
  // Where the groups of the rebuilt files are encoded again too, one encoding of all units fills the rows better.
  if (copy_count_++ == 0 && has_parity() && !plan.has_target_in_own_group) encode_during_copies(plan.space);
  context_.set_phase("replicate");
  step_byte_count_ = plan.byte_count;
  tasks_.run(std::move(plan.specs), [this](const TaskOutcomes& outcomes) {
    copy_outcomes_ = outcomes;
    finish_copies();
  });
  return true;
}

// Encodes the units that no rebuilt file would help, while the other disks wait for those of the target.
void DatasetRepair::encode_during_copies(const SpaceRequirement& copy_space) {
  is_encoding_ = true;
  const auto on_done = [this](const ParityEncodingResult& result) {
    new_groups_ = result.new_groups;
    is_encoding_ = false;
    finish_copies();
  };
  encoding_.start(remove_lost_columns(storage::ParityIndex(manifest_), context_.get_workers()),
                  static_cast<int>(manifest_->header().parity_count()), DrainPolicy::kKeep, on_done, copy_space);
}

void DatasetRepair::finish_copies() {
  if (is_encoding_ || !copy_outcomes_) return;
  finish_step([this, outcomes = std::exchange(copy_outcomes_, std::nullopt).value()] {
    pb::Manifest manifest = *manifest_;
    const CopyResult copies = apply_copies(manifest, outcomes);
    record_scrub_.mark_rebuilt_partitions(manifest, copies.new_replicas);
    manifest.mutable_parity_groups()->Add(new_groups_.begin(), new_groups_.end());
    if (!std::exchange(new_groups_, {}).empty() || !copies.new_replicas.empty()) {
      commit_manifest(std::move(manifest), copies.new_replicas);
    }
    if (!copies.new_replicas.empty()) {
      context_.add_event("replicas_restored", fmt::format("dataset {}: replica_count={}", manifest_->header().name(),
                                                          copies.new_replicas.size()));
    }
    scrubbed_replicas_.insert(copies.new_replicas.begin(), copies.new_replicas.end());
    avoided_workers_ = copies.failed_workers;
    avoided_disks_.insert(copies.failed_disks.begin(), copies.failed_disks.end());
    if (!copies.failure.empty()) failure_ = copies.failure;
    // The confirmation finds the bad sources behind failed copies, and targets whose disks have changed since.
    is_confirmation_due_ = is_encoding_due_ = true;
  });
}

bool DatasetRepair::start_encoding() {
  if (!std::exchange(is_encoding_due_, false) || !has_parity() || encoding_count_ == kMaxAttemptCount) return false;
  ++encoding_count_;
  // New groups are formed for the replicas that stay.
  pb::Manifest staying = *manifest_;
  const bool keeps_originals = needs_original_domains(staying, context_.get_workers());
  remove_superseded_replicas(staying, keeps_originals);
  const DrainPolicy policy = keeps_originals ? DrainPolicy::kKeep : DrainPolicy::kVacate;
  const auto parity_count = static_cast<int>(manifest_->header().parity_count());
  encoding_.start(std::move(staying), parity_count, policy, [this](ParityEncodingResult result) {
    finish_step([&] {
      if (!result.failure.empty()) failure_ = result.failure;
      if (!result.has_changed) return;
      const storage::ParityIndex index(manifest_);
      pb::Manifest manifest = *manifest_;
      manifest.mutable_header()->set_parity_unit_record_count(result.manifest.header().parity_unit_record_count());
      manifest.mutable_parity_groups()->Swap(result.manifest.mutable_parity_groups());
      for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
        for (pb::DataFile& file : *group.mutable_files()) {
          if (const pb::DataFile* current = index.find_file(file.id())) file = *current;
        }
      }
      commit_manifest(std::move(manifest));
      is_confirmation_due_ = true;
    });
  });
  return true;
}

bool DatasetRepair::start_parity_scrub() {
  if (!std::exchange(is_parity_scrub_due_, false) || !has_parity()) return false;
  ScrubPlan plan = plan_parity_scrubs(storage::ParityIndex(manifest_), context_.get_workers());
  set_scrub_id(plan.specs);
  run_step("check", std::move(plan.specs), plan.byte_count, std::bind_front(&DatasetRepair::apply_parity_scrub, this));
  return true;
}

void DatasetRepair::apply_parity_scrub(const TaskOutcomes& outcomes) {
  is_confirmation_due_ = is_encoding_due_ = true;
  if (const std::string failure = describe_first_failure(outcomes); !failure.empty()) {
    is_parity_scrub_due_ = ++parity_scrub_count_ < kMaxAttemptCount;
    if (!is_parity_scrub_due_) check_failure_ = failure;
  }
  std::set<std::uint64_t> wrong_file_ids;
  for (const ReplicaFailure& failure : list_replica_failures(outcomes)) {
    context_.add_event("wrong_parity_found", failure.message);
    wrong_file_ids.insert(failure.file_id);
  }
  if (wrong_file_ids.empty()) return;
  // Such a file has valid checksums, so any check would clear a mark. Under a new ID it is an erasure for good.
  pb::Manifest manifest = *manifest_;
  for (pb::ParityGroup& group : *manifest.mutable_parity_groups()) {
    for (pb::DataFile& file : *group.mutable_files()) {
      if (!wrong_file_ids.contains(file.id())) continue;
      file.set_id(context_.generate_id());
      file.clear_replicas();
    }
  }
  commit_manifest(std::move(manifest));
}

bool DatasetRepair::start_record_scrub(bool includes_unmarked) {
  TaskSpecs specs = record_scrub_.plan_scans(manifest_, context_.get_workers(), includes_unmarked);
  if (specs.empty()) return false;
  if (record_scrub_count_ == kMaxAttemptCount) {
    check_failure_ = fmt::format("worker {} has not read its partitions in attempt_count={}", specs.begin()->first,
                                 record_scrub_count_);
    return false;
  }
  ++record_scrub_count_;
  // A marked partition may have been rebuilt since its earlier scan.
  if (includes_unmarked) set_scrub_id(specs);
  const pb::DatasetHeader& header = manifest_->header();
  run_step("check", std::move(specs), header.tally().record_count() * header.record_size(),
           [this](const TaskOutcomes& outcomes) {
             if (!describe_first_failure(outcomes).empty()) is_confirmation_due_ = is_encoding_due_ = true;
             if (pb::Manifest manifest = *manifest_; record_scrub_.apply_scans(manifest, outcomes)) {
               commit_manifest(std::move(manifest));
               if (const std::string text = describe_corrupt_partitions(*manifest_); !text.empty())
                 context_.add_event("corruption_found", text);
             }
           });
  return true;
}

// A copy may share its failure domain with other columns of its group, so it replaces the original only once that group
// has been encoded again.
bool DatasetRepair::lacks_parity() const {
  if (!has_parity()) return false;
  if (needs_original_domains(*manifest_, context_.get_workers())) return true;
  const auto staying = std::make_shared<pb::Manifest>(*manifest_);
  if (remove_superseded_replicas(*staying) == 0) return false;
  const storage::ParityIndex index(staying);
  const WorkerMap& workers = context_.get_workers();
  return get_staying_tolerance(index, workers) < get_reachable_tolerance(staying->header(), workers) ||
         lacks_rack_parity(index, workers);
}

std::size_t DatasetRepair::remove_superseded_replicas(pb::Manifest& manifest, bool keeps_originals) const {
  const WorkerMap& workers = context_.get_workers();
  const ReplicationTarget target = get_replication_target(manifest.header(), workers);
  std::size_t removed_count = 0;
  for (pb::DataFile* file : list_files(manifest)) {
    const ReplicaSpread spread = get_replica_spread(*file, workers, DrainPolicy::kVacate);
    if (!target.is_met(spread)) continue;
    // An unreachable copy of a usable original is no original itself. It would keep its partition on its worker.
    const bool is_first_usable =
        is_replica_usable(workers, file->id(), file->replicas(0)) && !is_holder_draining(workers, file->replicas(0));
    removed_count += remove_replicas(*file, [&](const pb::Replica& replica) {
      const auto worker = workers.find(replica.worker());
      if (worker == workers.end()) return true;
      const bool is_absent_original = !is_first_usable && !is_disk_reachable(workers, replica);
      if (keeps_originals && (worker->second.is_draining || is_absent_original)) return false;
      if (worker->second.is_draining) return true;
      // A mirror or a shared file takes no managed space, and is of use again when its worker or root returns.
      if (replica.has_imported() && (!worker->second.is_live || !spread.has_managed_replica)) return false;
      return !is_replica_usable(workers, file->id(), replica);
    });
    while (const std::optional<int> index = find_redundant_replica(*file, workers, target.domain_count)) {
      if (keeps_originals && is_holder_draining(workers, file->replicas(*index))) break;
      file->mutable_replicas()->DeleteSubrange(*index, 1);
      ++removed_count;
    }
  }
  return removed_count;
}

// Lookups also work without an index, so one that cannot be written does not fail the job.
bool DatasetRepair::start_key_indexes() {
  TaskSpecs specs = plan_key_indexes(*manifest_, context_.get_workers());
  if (specs.empty() || key_index_count_ == kMaxAttemptCount) return false;
  ++key_index_count_;
  run_step("index", std::move(specs), /*byte_count=*/0, [this](const TaskOutcomes& outcomes) {
    pb::Manifest manifest = *manifest_;
    const std::vector<ReplicaId> replicas = apply_key_indexes(manifest, outcomes);
    // Only a lost task is worth reading the partitions again.
    if (describe_first_failure(outcomes).empty()) key_index_count_ = kMaxAttemptCount;
    if (replicas.empty()) return;
    commit_manifest(std::move(manifest), replicas);
    context_.add_event("key_indexes_restored",
                       fmt::format("dataset {}: index_count={}", manifest_->header().name(), replicas.size()));
    scrubbed_replicas_.insert(replicas.begin(), replicas.end());
    is_confirmation_due_ = true;
  });
  return true;
}

// An index holds keys, so one that could not be moved must not stay on a worker that is retired.
void DatasetRepair::remove_draining_key_indexes() {
  pb::Manifest manifest = *manifest_;
  std::size_t removed_count = 0;
  for (pb::Partition& partition : *manifest.mutable_partitions()) {
    for (pb::KeyIndex& index : *partition.mutable_key_indexes()) {
      removed_count += remove_replicas(*index.mutable_file(),
                                       std::bind_front(is_holder_draining, std::cref(context_.get_workers())));
    }
  }
  if (removed_count > 0) commit_manifest(std::move(manifest));
}

std::string DatasetRepair::describe_remaining_damage() const {
  if (std::string description = describe_corrupt_partitions(*manifest_); !description.empty()) return description;
  if (std::string description = describe_wrong_parity(*manifest_); !description.empty()) return description;
  const pb::DatasetHeader& header = manifest_->header();
  const storage::ParityIndex index(manifest_);
  const WorkerMap& workers = context_.get_workers();
  const Protection protection(index, workers);
  const ReplicationTarget target = get_replication_target(header, workers);
  std::size_t degraded_count = 0;
  bool lacks_rack = false;
  std::string cause = failure_;
  for (const pb::Partition& partition : manifest_->partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      const ReplicaSpread spread = get_replica_spread(file, workers, DrainPolicy::kVacate);
      degraded_count += spread.domains.size() < target.domain_count ? 1 : 0;
      lacks_rack |= target.lacks_rack(spread);
      if (protection.get_file_tolerance(file) < 0) cause = describe_file(file) + " has no usable replica";
    }
  }
  if (degraded_count > 0) {
    return fmt::format("dataset {} has file_count={} files with fewer than replica_count={} replicas: {}",
                       header.name(), degraded_count, header.replica_count(), cause);
  }
  if (has_parity() && std::cmp_less(get_staying_tolerance(index, workers), header.parity_count())) {
    return fmt::format("dataset {} has tolerated_loss_count={}, but parity_count={}: {}", header.name(),
                       get_staying_tolerance(index, workers), header.parity_count(), cause);
  }
  if (lacks_rack || (has_parity() && lacks_rack_parity(index, workers))) {
    return fmt::format("dataset {} does not survive the loss of a rack: {}", header.name(), cause);
  }
  return is_checked() ? "" : fmt::format("dataset {} could not be checked: {}", header.name(), check_failure_);
}

}  // namespace pipesort::coordinator
