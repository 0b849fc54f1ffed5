#include <algorithm>
#include <optional>
#include <utility>

#include "coordinator/health/protection.h"
#include "coordinator/health/racks.h"
#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/key_index_tasks.h"
#include "coordinator/protection/parity_encoding.h"
#include "coordinator/protection/parity_tasks.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/retry_budget.h"

namespace pipesort::coordinator {
namespace {

// Restores the replicas or the parity of one dataset after another, newest first, and moves replicas off draining
// workers. A replica leaves the manifest only when its file has enough others, so that a worker that returns can still
// contribute its copy.
class RepairJob final : public Job {
 public:
  RepairJob(const pb::RepairRequest& request, JobContext& context)
      : context_(context),
        should_scrub_(request.scrub()),
        names_(request.datasets().begin(), request.datasets().end()),
        tasks_(context),
        encoding_(context) {}

  void start() override {
    datasets_ = context_.pin_all_datasets();
    std::erase_if(datasets_, [this](const ManifestPointer& dataset) {
      return !names_.empty() && !names_.contains(dataset->header().name());
    });
    // The output of a sort that has lost a worker does not wait for its input.
    std::ranges::stable_sort(datasets_, std::greater(),
                             [](const ManifestPointer& dataset) { return dataset->header().created_unix_ms(); });
    continue_repair();
  }

  void fill_status(pb::JobStatus& status) const override {
    const double copy_progress = get_progress(tasks_.get_processed_bytes(), copy_byte_count_);
    status.set_progress(std::min(1.0, (static_cast<double>(dataset_index_) + copy_progress) /
                                          static_cast<double>(std::max<std::size_t>(datasets_.size(), 1))));
  }

 private:
  // Starts the next dataset that has a usable replica, or ends the job.
  void continue_repair() {
    for (; dataset_index_ < datasets_.size(); ++dataset_index_) {
      // Jobs that run meanwhile replace datasets, whose space a pin would keep.
      const ManifestPointer current = context_.pin_only_dataset(datasets_[dataset_index_]->header());
      if (!current) continue;
      manifest_ = *current;
      attempt_count_ = 0;
      is_parity_scrub_due_ = should_scrub_;
      avoided_workers_.clear();
      failure_ = "too few failure domains accept data";
      if (confirm_replicas(should_scrub_)) return;
      record_remaining_damage();
    }
    if (problems_.empty()) return context_.succeed();
    throw Error(ErrorCode::kFailed, "dataset_count={} datasets could not be repaired: {}", problems_.size(),
                problems_.front());
  }

  // Returns false if there is no replica to confirm.
  bool confirm_replicas(bool should_scrub) {
    TaskSpecs specs = plan_confirmations(manifest_, context_.get_workers(), should_scrub);
    if (specs.empty()) return false;
    context_.set_phase("check");
    copy_byte_count_ = 0;
    tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) {
      for (const ReplicaFailure& failure : list_replica_failures(outcomes)) {
        context_.mark_replica_bad(failure.worker, failure.file_id);
      }
      copy_replicas();
    });
    return true;
  }

  void copy_replicas() {
    const WorkerMap& workers = context_.get_workers();
    CopyPlan plan = has_parity() ? plan_rebuilds(make_index(), workers, avoided_workers_)
                                 : plan_copies(manifest_, workers, DrainPolicy::kVacate, avoided_workers_);
    if (!plan.space_shortage.empty()) failure_ = plan.space_shortage;
    if (plan.specs.empty()) return restore_parity();
    try {
      context_.reserve_space(plan.space);
    } catch (const InsufficientSpaceError& error) {
      failure_ = error.what();
      return restore_parity();
    }
    // Where the groups of the rebuilt files are encoded again too, one encoding of all units fills the rows better.
    if (has_parity() && attempt_count_ == 0 && !plan.has_target_in_own_group) encode_during_copies(plan.space);
    context_.set_phase("replicate");
    copy_byte_count_ = plan.byte_count;
    tasks_.run(std::move(plan.specs), [this](const TaskOutcomes& outcomes) {
      copy_outcomes_ = outcomes;
      handle_copies();
    });
  }

  // Encodes the units that no rebuilt file would help, while the other disks wait for those of the target.
  void encode_during_copies(const SpaceRequirement& copy_space) {
    is_encoding_ = true;
    const auto on_done = [this](const ParityEncodingResult& result) {
      new_groups_ = result.new_groups;
      is_encoding_ = false;
      handle_copies();
    };
    encoding_.start(remove_lost_columns(make_index(), context_.get_workers()),
                    static_cast<int>(manifest_.header().parity_count()), DrainPolicy::kKeep, on_done, copy_space);
  }

  void handle_copies() {
    if (is_encoding_ || !copy_outcomes_) return;
    const CopyResult copies = apply_copies(manifest_, std::exchange(copy_outcomes_, std::nullopt).value());
    manifest_.mutable_parity_groups()->Add(new_groups_.begin(), new_groups_.end());
    // This makes rewritten replicas usable, so it precedes the removal of the replicas that they supersede.
    if (!std::exchange(new_groups_, {}).empty() || !copies.new_replicas.empty()) {
      context_.update_placement(manifest_, copies.new_replicas);
    }
    if (!copies.new_replicas.empty()) {
      context_.add_event("replicas_restored", fmt::format("dataset {}: replica_count={}", manifest_.header().name(),
                                                          copies.new_replicas.size()));
    }
    avoided_workers_ = copies.failed_workers;
    if (!copies.failure.empty()) failure_ = copies.failure;
    // A second confirmation finds the bad sources behind failed copies.
    if (++attempt_count_ == kMaxAttemptCount || !confirm_replicas(/*should_scrub=*/false)) restore_parity();
  }

  bool has_parity() const { return manifest_.header().parity_count() > 0; }
  storage::ParityIndex make_index() const { return storage::ParityIndex(std::make_shared<pb::Manifest>(manifest_)); }

  // Counts no replica on a draining worker.
  void restore_parity() {
    if (!has_parity()) return finish_dataset();
    copy_byte_count_ = 0;
    // New groups are formed for the replicas that stay.
    pb::Manifest manifest = manifest_;
    remove_superseded_replicas(manifest);
    const auto parity_count = static_cast<int>(manifest_.header().parity_count());
    encoding_.start(std::move(manifest), parity_count, DrainPolicy::kVacate, [this](ParityEncodingResult result) {
      if (result.has_changed) {
        *manifest_.mutable_header() = result.manifest.header();
        manifest_.mutable_parity_groups()->Swap(result.manifest.mutable_parity_groups());
        context_.update_placement(manifest_);
      }
      if (!result.failure.empty()) failure_ = result.failure;
      std::exchange(is_parity_scrub_due_, false) ? scrub_parity() : finish_dataset();
    });
  }

  void scrub_parity() {
    ScrubPlan plan = plan_parity_scrubs(make_index(), context_.get_workers());
    context_.set_phase("check");
    copy_byte_count_ = plan.byte_count;
    tasks_.run(std::move(plan.specs), [this](const TaskOutcomes& outcomes) {
      const storage::ParityIndex index = make_index();
      for (const ReplicaFailure& failure : list_replica_failures(outcomes)) {
        context_.add_event("wrong_parity_found", failure.message);
        for (const pb::Replica& replica : index.find_file(failure.file_id)->replicas()) {
          context_.mark_replica_bad(replica.worker(), failure.file_id);
        }
      }
      if (const std::string failure = describe_first_failure(outcomes); !failure.empty()) {
        add_problem(
            fmt::format("the parity of dataset {} could not be checked: {}", manifest_.header().name(), failure));
      }
      restore_parity();
    });
  }

  // Removes the unusable and draining replicas of the files that have enough others, and returns their number.
  std::size_t remove_superseded_replicas(pb::Manifest& manifest) const {
    const WorkerMap& workers = context_.get_workers();
    std::size_t removed_count = 0;
    for (pb::DataFile* file : list_files(manifest)) {
      if (is_degraded(*file)) continue;
      removed_count += remove_replicas(*file, [&](const pb::Replica& replica) {
        const auto worker = workers.find(replica.worker());
        if (worker == workers.end() || worker->second.is_draining) return true;
        // A mirror or a shared file takes no managed space, and is of use again when its worker returns.
        if (replica.has_imported() && !worker->second.is_live) return false;
        return !is_replica_usable(workers, file->id(), replica);
      });
    }
    return removed_count;
  }

  bool is_degraded(const pb::DataFile& file) const {
    return list_holder_domains(file, context_.get_workers(), DrainPolicy::kVacate).size() <
           manifest_.header().replica_count();
  }

  void finish_dataset() {
    if (remove_superseded_replicas(manifest_) > 0) context_.update_placement(manifest_);
    record_remaining_damage();
    copy_byte_count_ = 0;
    restore_key_indexes();
  }

  // Lookups also work without an index, so one that cannot be written does not fail the job.
  void restore_key_indexes() {
    TaskSpecs specs = plan_key_indexes(manifest_, context_.get_workers());
    if (!specs.empty()) context_.set_phase("index");
    tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) {
      if (const auto replicas = apply_key_indexes(manifest_, outcomes); !replicas.empty()) {
        context_.update_placement(manifest_, replicas);
        context_.add_event("key_indexes_restored",
                           fmt::format("dataset {}: index_count={}", manifest_.header().name(), replicas.size()));
      }
      ++dataset_index_;
      continue_repair();
    });
  }

  void record_remaining_damage() {
    const pb::DatasetHeader& header = manifest_.header();
    const storage::ParityIndex index = make_index();
    const WorkerMap& workers = context_.get_workers();
    const Protection protection(index, workers);
    std::size_t degraded_count = 0;
    std::string cause = failure_;
    for (const pb::Partition& partition : manifest_.partitions()) {
      for (const pb::DataFile& file : partition.files()) {
        degraded_count += is_degraded(file) ? 1 : 0;
        if (protection.get_file_tolerance(file) < 0) cause = describe_file(file) + " has no usable replica";
      }
    }
    if (degraded_count > 0) {
      add_problem(fmt::format("dataset {} has file_count={} files with fewer than replica_count={} replicas: {}",
                              header.name(), degraded_count, header.replica_count(), cause));
    } else if (has_parity() && std::cmp_less(get_staying_tolerance(index, workers), header.parity_count())) {
      add_problem(fmt::format("dataset {} has tolerated_loss_count={}, but parity_count={}: {}", header.name(),
                              get_staying_tolerance(index, workers), header.parity_count(), cause));
    } else if (has_parity() && can_parity_survive_rack_loss(workers) &&
               get_staying_tolerance(index, workers, &WorkerInfo::rack) < 1) {
      add_problem(fmt::format("dataset {} does not survive the loss of a rack: {}", header.name(), cause));
    }
  }

  void add_problem(std::string description) {
    context_.add_event("repair_incomplete", description);
    problems_.push_back(std::move(description));
  }

  JobContext& context_;
  const bool should_scrub_;
  const std::set<std::string> names_;
  TaskGroup tasks_;
  ParityEncoding encoding_;
  std::vector<ManifestPointer> datasets_;
  std::vector<std::string> problems_;

  // State of the current dataset.
  std::size_t dataset_index_ = 0;
  pb::Manifest manifest_;
  int attempt_count_ = 0;
  bool is_parity_scrub_due_ = false;
  std::set<std::string> avoided_workers_;
  // The reason to report if replicas remain missing.
  std::string failure_;
  std::uint64_t copy_byte_count_ = 0;
  // The copies and the encoding beside them are committed together, once both have ended.
  std::optional<TaskOutcomes> copy_outcomes_;
  bool is_encoding_ = false;
  std::vector<pb::ParityGroup> new_groups_;
};

}  // namespace

std::unique_ptr<Job> create_repair_job(const pb::RepairRequest& request, JobContext& context) {
  return std::make_unique<RepairJob>(request, context);
}

}  // namespace pipesort::coordinator
