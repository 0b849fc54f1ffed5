#include <unordered_map>

#include "coordinator/jobs/create_job.h"
#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/protection/pre_commit.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/needed_workers.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "record/generator.h"
#include "record/schema/schema.h"
#include "record/tally.h"
#include "storage/parity/codec.h"

namespace pipesort::coordinator {
namespace {

// Gives each node an equal share of the records as one partition. Every holder generates its own replica. A file that
// loses all its replicas is generated again on other nodes.
class GenerateJob final : public Job {
 public:
  GenerateJob(pb::GenerateRequest request, JobContext& context)
      : request_(std::move(request)), context_(context), tasks_(context), retries_(context), pre_commit_(context) {
    if (request_.distribution().empty()) request_.set_distribution(record::GeneratorOptions().distribution);
    if (request_.record_size() == 0) request_.set_record_size(record::kDefaultRecordSize);
    if (request_.has_schema()) record::validate_schema(request_.schema(), request_.record_size());
    // The constructor validates the options.
    const record::RecordGenerator generator({.distribution = request_.distribution(),
                                             .record_size = request_.record_size(),
                                             .record_count = request_.record_count(),
                                             .seed = request_.seed()});
    validate_dataset_size("generate", request_.record_count(), request_.record_size());
  }

  void start() override {
    pb::DatasetHeader& header = *manifest_.mutable_header();
    header.set_dataset_id(context_.get_output_dataset_id());
    header.set_record_size(request_.record_size());
    if (request_.has_schema()) *header.mutable_schema() = request_.schema();
    resolve_protection(request_.replica_count(), request_.parity(), context_.get_workers(), header);
    inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header);
    header.mutable_tally()->set_record_count(request_.record_count());
    encoding_pass_count_ = count_encoding_passes();
    generate_files([this](const ReplicaPlacement& placement) {
      manifest_.clear_partitions();
      Targets targets;
      const std::size_t node_count = placement.get_nodes().size();
      for (std::uint32_t node_index = 0; node_index < node_count; ++node_index) {
        add_partition(placement, node_index, get_share(request_.record_count(), node_count, node_index), targets);
      }
      return targets;
    });
  }

  pb::Prediction predict_time() const override {
    pb::DatasetHeader header;
    header.set_record_size(request_.record_size());
    header.mutable_tally()->set_record_count(request_.record_count());
    resolve_protection(request_.replica_count(), request_.parity(), context_.get_workers(), header);
    return predict_disk_passes(context_.get_workers(), header, header.replica_count() + count_encoding_passes());
  }

  void fill_status(pb::JobStatus& status) const override {
    // A dataset with parity has one replica.
    status.set_progress(
        (get_progress(tasks_.get_processed_bytes(), total_bytes_) + encoding_pass_count_ * pre_commit_.get_progress()) /
        (1 + encoding_pass_count_));
    fill_dataset_status(header_, status);
  }

 private:
  // The replicas to create, by file ID.
  using Targets = std::unordered_map<std::uint64_t, std::vector<pb::Replica>>;

  // The encoding reads the stored files, and writes the parity.
  double count_encoding_passes() const {
    if (!request_.parity()) return 0;
    return 1 + plan::estimate_parity_fraction(std::max<std::size_t>(
                   count_writable_failure_domains(context_.get_workers()), storage::kMaxParityCount + 1));
  }

  void add_partition(const ReplicaPlacement& placement, std::uint32_t node_index, std::uint64_t record_count,
                     Targets& targets) {
    if (record_count == 0) return;
    const std::uint32_t replica_count = manifest_.header().replica_count();
    const std::size_t file_count =
        std::min<std::uint64_t>(placement.choose_file_count(node_index, record_count * request_.record_size(),
                                                            replica_count, request_.parity()),
                                record_count);
    pb::Partition& partition = *manifest_.add_partitions();
    for (std::size_t file_index = 0; file_index < file_count; ++file_index) {
      pb::DataFile& file = *partition.add_files();
      file.set_id(context_.generate_id());
      file.set_record_count(get_share(record_count, file_count, file_index));
      targets[file.id()] = make_replicas(placement, placement.place_file(node_index, file_index, replica_count));
    }
  }

  SpaceRequirement compute_space(const ReplicaPlacement& placement, const Targets& targets) const {
    SpaceRequirement space;
    for (const pb::DataFile* file : list_files(manifest_)) {
      if (!targets.contains(file->id())) continue;
      for (const pb::Replica& replica : targets.at(file->id())) {
        add_required_space(space, replica, file->record_count() * request_.record_size());
      }
    }
    return add_rack_parity_space(manifest_.header(), placement, context_.get_workers(), std::move(space));
  }

  // Calls `place_files` until its result fits, and generates the replicas of the last call.
  void generate_files(const std::function<Targets(const ReplicaPlacement&)>& place_files) {
    const auto plan_space = [&](const ReplicaPlacement& placement) {
      return compute_space(placement, place_files(placement));
    };
    const std::set<std::string> avoided_workers =
        failed_workers_.empty() ? list_unneeded_workers(context_.get_workers(), manifest_.header(),
                                                        request_.record_count() * request_.record_size())
                                : failed_workers_;
    DiskIdSet full_disks = find_full_disks(context_, manifest_.header().replica_count(), plan_space, avoided_workers);
    if (tallies_.empty())
      check_rack_protection(manifest_.header(), context_.find_replaced_dataset(), context_.get_workers(), full_disks);
    const ReplicaPlacement placement = make_nonempty_placement(context_.get_workers(), avoided_workers, full_disks);
    const Targets targets = place_files(placement);
    TaskSpecs specs;
    std::uint64_t ordinal = 0;
    total_bytes_ = 0;
    for (const pb::DataFile* file : list_files(manifest_)) {
      const std::uint64_t first_ordinal = std::exchange(ordinal, ordinal + file->record_count());
      if (!targets.contains(file->id())) continue;
      for (const pb::Replica& replica : targets.at(file->id())) {
        pb::GenerateTask& task = *get_or_add_spec(specs, replica.worker(), manifest_.header()).mutable_generate();
        task.set_distribution(request_.distribution());
        task.set_seed(request_.seed());
        task.set_compresses(request_.compress());
        task.set_dataset_record_count(request_.record_count());
        pb::GenerateTask::File& entry = *task.add_files();
        entry.set_file_id(file->id());
        entry.set_first_ordinal(first_ordinal);
        entry.set_record_count(file->record_count());
        entry.set_disk_index(replica.disk_index());
        total_bytes_ += file->record_count() * request_.record_size();
      }
    }
    context_.reserve_space(compute_space(placement, targets));
    context_.set_phase("generate");
    tasks_.run(std::move(specs), [this, targets](const TaskOutcomes& outcomes) {
      const std::string failure = record_results(outcomes, targets);
      continue_generation(failure);
    });
  }

  // Adds the created replicas to the manifest, in the order of `targets`. Returns an error message, if there is any.
  std::string record_results(const TaskOutcomes& outcomes, const Targets& targets) {
    std::string failure = describe_first_failure(outcomes);
    std::map<std::pair<std::string, std::uint64_t>, const pb::FileResult*> created_replicas;
    for (const auto& [worker, outcome] : outcomes) {
      if (!outcome.has_succeeded()) failed_workers_.insert(worker);
      for (const pb::FileResult& result : outcome.report.dataset_result().files()) {
        if (!result.failure().empty()) {
          failure = attribute_error(worker, result.failure());
          failed_workers_.insert(worker);
          continue;
        }
        created_replicas[{worker, result.file_id()}] = &result;
        const record::Tally tally = record::Tally::from_message(result.tally());
        if (tallies_.emplace(result.file_id(), tally).first->second != tally) {
          throw ProofError("worker {} generated other records for a file than another worker did", worker);
        }
      }
    }
    for (pb::DataFile* file : list_files(manifest_)) {
      if (!targets.contains(file->id())) continue;
      const pb::FileResult* first_result = nullptr;
      for (const pb::Replica& replica : targets.at(file->id())) {
        const auto created = created_replicas.find({replica.worker(), file->id()});
        if (created == created_replicas.end()) continue;
        if (first_result == nullptr) first_result = created->second;
        // Another version of zstd may give other bytes. The first replica is then copied before the commit.
        if (created->second->stored_crc() == first_result->stored_crc()) *file->add_replicas() = replica;
      }
      if (first_result != nullptr && first_result->has_frames()) *file->mutable_frames() = first_result->frames();
    }
    return failure;
  }

  // Generates the files without a usable replica again, or else commits.
  void continue_generation(const std::string& failure) {
    std::vector<pb::DataFile*> lost_files = list_files(manifest_);
    std::erase_if(lost_files, [&](const pb::DataFile* file) {
      return !list_usable_replicas(context_.get_workers(), *file).empty();
    });
    if (lost_files.empty()) return commit();
    retries_.record_failure(failure.empty() ? "a worker was lost after it had generated its files" : failure);

    generate_files([&](const ReplicaPlacement& placement) {
      const std::size_t node_count = placement.get_nodes().size();
      Targets targets;
      for (std::size_t index = 0; index < lost_files.size(); ++index) {
        lost_files[index]->clear_replicas();
        targets[lost_files[index]->id()] = make_replicas(
            placement,
            placement.place_file(index % node_count, index / node_count, manifest_.header().replica_count()));
      }
      return targets;
    });
  }

  void commit() {
    record::Tally dataset_tally;
    for (pb::Partition& partition : *manifest_.mutable_partitions()) {
      record::Tally partition_tally;
      for (const pb::DataFile& file : partition.files()) partition_tally += tallies_.at(file.id());
      *partition.mutable_tally() = partition_tally.to_message();
      dataset_tally += partition_tally;
    }
    *manifest_.mutable_header()->mutable_tally() = dataset_tally.to_message();
    manifest_.mutable_header()->set_has_checksum(true);
    header_ = manifest_.header();
    pre_commit_.require_space_for_parity();
    if (request_.parity()) pre_commit_.enable_eviction(isolated_workers_, isolated_workers_);
    pre_commit_.start(std::move(manifest_), [this](PreCommitResult result) {
      if (result.lost_file_ids.empty()) return context_.publish(std::move(result.manifest));
      manifest_ = std::move(result.manifest);
      manifest_.clear_parity_groups();
      isolated_workers_.merge(result.isolated_workers);
      failed_workers_.insert(isolated_workers_.begin(), isolated_workers_.end());
      const std::set<std::uint64_t> lost_file_ids(result.lost_file_ids.begin(), result.lost_file_ids.end());
      for (pb::DataFile* file : list_files(manifest_)) {
        if (lost_file_ids.contains(file->id())) file->clear_replicas();
      }
      continue_generation(result.loss_description);
    });
  }

  pb::GenerateRequest request_;
  JobContext& context_;
  TaskGroup tasks_;
  RetryBudget retries_;
  PreCommit pre_commit_;
  pb::Manifest manifest_;
  // Set once all files have been generated.
  pb::DatasetHeader header_;
  std::unordered_map<std::uint64_t, record::Tally> tallies_;
  // Workers on which a write or a task has failed. They get further files only if no other worker can.
  std::set<std::string> failed_workers_;
  // Holders that could not send their files to the accumulators.
  std::set<std::string> isolated_workers_;
  std::uint64_t total_bytes_ = 0;
  double encoding_pass_count_ = 0;
};

}  // namespace

std::unique_ptr<Job> create_generate_job(const pb::GenerateRequest& request, JobContext& context) {
  return std::make_unique<GenerateJob>(request, context);
}

}  // namespace pipesort::coordinator
