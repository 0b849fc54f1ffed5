#include <algorithm>
#include <numeric>
#include <optional>
#include <unordered_set>

#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/put_commit.h"
#include "coordinator/jobs/second_replicas.h"
#include "coordinator/jobs/unwritten_space.h"
#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/protection/pre_commit.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/protection/replica_tasks.h"
#include "coordinator/tasks/needed_workers.h"
#include "coordinator/tasks/retry_budget.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "storage/copied_files.h"
#include "storage/files/manifest_layout.h"
#include "storage/input_selection.h"
#include "storage/write_streams.h"
#include "util/json.h"
#include "util/numeric.h"

namespace pipesort::coordinator {
namespace {

// In one request.
constexpr int kMaxAllocatedFileCount = 4096;
// Parity is encoded after the upload. Until then a second replica protects the files, if that leaves ample space for
// the parity.
constexpr std::uint32_t kParityUploadReplicaCount = 2;
constexpr std::uint64_t kFreeBytesPerDuplicatedByte = 6;
// A stream has no reservation, so it asks for the space of the second replicas before it needs that. Half of
// this is for both replicas of the files that no heartbeat has reported yet. For a put of a file, its reservation is
// that margin.
constexpr std::uint64_t kMinFreeBytesPerDuplicatedByte = 4;
// Short units and uneven groups take more parity than the estimate.
constexpr double kParitySpaceMargin = 1.5;

// The parity of a larger commit is planned only after the workers have confirmed its files.
constexpr std::uint64_t kMaxUnconfirmedBytes = 64 * kGiB;
// From this many failed attempts at that on, the files of the workers that fail use their second replicas.
constexpr int kMaxFailedSizeCheckCount = 3;

// Returns the size of the next file of a stream of unknown size, of which `allocated_bytes` have files already.
std::uint64_t choose_stream_file_bytes(std::uint64_t allocated_bytes, std::size_t disk_count) {
  // Files grow with the stream, so that a short one still reaches all disks, and the disks finish at the same time.
  constexpr std::uint64_t kFilesPerDisk = 8;
  constexpr std::uint64_t kMinFileBytes = 4 * kMiB;
  // The client writes to as many disks at once as its buffers hold files.
  constexpr std::uint64_t kClientBufferBytes = 384 * kMiB;
  constexpr std::uint64_t kMinEfficientFileBytes = 16 * kMiB;
  // A very long stream gets larger files than that, which limits the size of its manifest.
  constexpr std::uint64_t kLongStreamFileCount = 16'384;
  constexpr std::uint64_t kMaxFileBytes = 256 * kMiB;
  const std::uint64_t max_bytes =
      std::max({kClientBufferBytes / disk_count, kMinEfficientFileBytes, allocated_bytes / kLongStreamFileCount});
  return std::clamp(allocated_bytes / (kFilesPerDisk * disk_count), kMinFileBytes, std::min(max_bytes, kMaxFileBytes));
}

// Allocates files for a client that writes them to the workers, and commits the files that the client reports. Each
// file is one partition.
class PutJob final : public Job {
 public:
  PutJob(pb::PutRequest request, JobContext& context, bool is_resumed)
      : request_(std::move(request)), context_(context), is_resumed_(is_resumed) {
    if (request_.record_size() == 0) request_.set_record_size(record::kDefaultRecordSize);
    if (request_.has_schema()) record::validate_schema(request_.schema(), request_.record_size());
    record::validate_record_size(request_.record_size());
    validate_dataset_size(fmt::format("put with expected_bytes={}", request_.expected_bytes()),
                          request_.expected_bytes() / request_.record_size(), request_.record_size());
  }

  void start() override {
    header_.set_record_size(request_.record_size());
    if (request_.has_schema()) *header_.mutable_schema() = request_.schema();
    if (is_resumed_ && request_.replica_count() > 0 && !request_.parity()) {
      header_.set_replica_count(request_.replica_count());
    } else {
      resolve_protection(request_.replica_count(), request_.parity(), context_.get_workers(), header_);
    }
    // A resumed put has been admitted, and may have written its files.
    if (!is_resumed_) inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header_);
    if (request_.expected_bytes() > 0) {
      header_.set_dataset_id(context_.get_output_dataset_id());
      unneeded_workers_ = list_unneeded_workers(context_.get_workers(), header_, request_.expected_bytes());
    }
    if (request_.parity()) update_duplication(request_.expected_bytes());
    full_disks_ = find_full_disks(context_, get_upload_replica_count(),
                                  std::bind_front(&PutJob::plan_expected_space, this), unneeded_workers_);
    check_rack_protection(header_, context_.find_replaced_dataset(), context_.get_workers(), full_disks_);
    upload_space_ =
        plan_expected_space(make_nonempty_placement(context_.get_workers(), unneeded_workers_, full_disks_));
    context_.reserve_space(upload_space_);
    context_.set_phase("upload");
    last_request_seconds_ = context_.get_seconds();
  }

  void handle_tick() override {
    second_replicas_.handle_tick();
    if (second_replicas_.is_releasing() && std::exchange(is_duplicating_, false) && !is_committing_)
      halve_reservation();
    if (request_.parity() && has_space_contention()) last_contention_seconds_ = context_.get_seconds();
    if (space_deadline_seconds_) return start_encoding_if_ready();
    const double silent_seconds = context_.get_seconds() - last_request_seconds_;
    const double timeout_seconds = context_.get_options().lease_ttl_seconds;
    if (is_committing_ || silent_seconds <= timeout_seconds) return;
    throw Error(ErrorCode::kFailed, "the client of put has sent no request within timeout_seconds={}", timeout_seconds);
  }

  bool is_allocation_delayed() const override {
    return release_request_seconds_ &&
           usage_->should_wait_for_release(*release_request_seconds_, context_.get_seconds());
  }

  pb::PutAllocation allocate_put_files(const pb::PutAllocationRequest& request) override {
    last_request_seconds_ = context_.get_seconds();
    context_.record_progress();
    validate_allocation(request);
    if (request_.expected_bytes() == 0 && !request.record_counts().empty()) {
      const auto& counts = request.record_counts();
      const std::uint64_t byte_count =
          std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}) * request_.record_size();
      if (is_duplicating_) update_duplication(allocated_bytes_ + byte_count);
      request_stream_space(byte_count);
      full_disks_ = find_full_disks(context_, get_upload_replica_count(), [&](const ReplicaPlacement& placement) {
        return plan_stream_space(placement, request);
      });
    }
    const ReplicaPlacement placement = make_nonempty_placement(context_.get_workers(), unneeded_workers_, full_disks_);
    pb::PutAllocation allocation;
    allocation.set_dataset_id(context_.get_output_dataset_id());
    for (const std::uint64_t record_count : request.record_counts()) {
      pb::DataFile& file = *allocation.add_files();
      file.set_id(context_.generate_id());
      file.set_record_count(record_count);
      for (const pb::Replica& replica : place_file(placement, file_count_++)) {
        *file.add_replicas() = replica;
        unwritten_space_.add_file(context_.get_workers(), {replica.worker(), replica.disk_index()},
                                  record_count * request_.record_size());
        (*allocation.mutable_worker_addresses())[replica.worker()] =
            context_.get_workers().at(replica.worker()).address;
      }
      second_replicas_.add_file(file);
      allocated_bytes_ += record_count * request_.record_size();
    }
    allocation.set_preferred_record_count(choose_record_count(placement));
    return allocation;
  }

  void commit_put(const pb::PutCommitRequest& request) override {
    if (is_committing_) return;
    validate_put_commit(request_, request);
    is_committing_ = true;
    storage::merge_skipped_paths(skipped_, request.skipped(), "");
    for (const pb::CopiedFile& file : request.copied_files()) {
      copied_files_.add_file(file.path(), /*worker=*/"", file.record_count());
    }
    *header_.mutable_tally() = request.tally();
    header_.set_has_checksum(true);
    *uploaded_.mutable_header() = header_;
    for (const pb::DataFile& file : request.files()) {
      if (file.record_count() == 0) continue;
      pb::Partition& partition = *uploaded_.add_partitions();
      *partition.add_files() = file;
      partition.mutable_tally()->set_record_count(file.record_count());
    }
    if (!request_.parity()) return start_pre_commit(std::move(uploaded_));
    release_upload_reservation();
  }

  void fill_status(pb::JobStatus& status) const override {
    status.set_progress(get_progress(allocated_bytes_, request_.expected_bytes()));
    fill_dataset_status(header_, status);
    *status.mutable_skipped() = skipped_;
  }

 private:
  std::uint32_t get_upload_replica_count() const {
    return is_duplicating_ ? kParityUploadReplicaCount : header_.replica_count();
  }

  bool has_space_contention() const {
    return usage_->byte_count > second_replicas_.get_byte_count() ||
           usage_->is_release_pending(context_.get_seconds()) ||
           context_.get_space_ledger().sum_other_reservations(context_.get_job_id()) > 0;
  }

  // Spreads `byte_count` evenly over the workers, and leaves out the disks that have no space for their share.
  SpaceRequirement plan_even_space(std::uint64_t byte_count) const {
    const auto plan_space = [byte_count](const ReplicaPlacement& placement) {
      SpaceRequirement space;
      const std::size_t node_count = placement.get_nodes().size();
      for (std::uint32_t node_index = 0; node_index < node_count; ++node_index) {
        const std::vector<std::uint32_t>& disk_indexes = placement.get_nodes()[node_index].disk_indexes;
        for (const std::uint32_t disk_index : disk_indexes) {
          add_required_space(space, make_replica(placement, {node_index, disk_index}),
                             byte_count / node_count / disk_indexes.size());
        }
      }
      return space;
    };
    const DiskIdSet full_disks = find_full_disks(context_, header_.parity_count() + 1, plan_space, unneeded_workers_);
    return plan_space(make_placement(context_.get_workers(), unneeded_workers_, full_disks));
  }

  bool has_space(std::uint64_t byte_count) const {
    return context_.get_space_ledger().get_space_factor(context_.get_job_id(), plan_even_space(byte_count)) >= 1;
  }

  // `byte_count` is the size of all files so far and of the next ones. All puts share one limit.
  void update_duplication(std::uint64_t byte_count) {
    const std::uint64_t total_bytes = usage_->byte_count - second_replicas_.get_byte_count() + byte_count;
    is_duplicating_ = has_space(total_bytes * kFreeBytesPerDuplicatedByte);
    if (is_duplicating_) second_replicas_.set_byte_count(byte_count);
  }

  // `byte_count` is the size of the next files.
  void request_stream_space(std::uint64_t byte_count) {
    // The deletions have raised the available bytes, so the written files would count as unwritten.
    if (release_request_seconds_ && !std::exchange(has_waited_for_release_, true)) unwritten_space_ = {};
    const std::uint64_t unreserved_bytes = usage_->byte_count - usage_->reserved_byte_count;
    if (usage_->byte_count == 0 || has_space(unwritten_space_.sum_bytes(context_.get_workers()) + byte_count +
                                             kMinFreeBytesPerDuplicatedByte * unreserved_bytes)) {
      return;
    }
    usage_->request_release(context_.get_seconds());
    // A put that is encoding keeps its replicas, so a stream waits only once.
    if (!release_request_seconds_) release_request_seconds_ = context_.get_seconds();
  }

  void halve_reservation() {
    for (auto& [worker, disk_bytes] : upload_space_) {
      for (std::uint64_t& bytes : disk_bytes) bytes /= kParityUploadReplicaCount;
    }
    context_.reserve_space(context_.get_space_ledger().limit_to_available_space(context_.get_job_id(), upload_space_));
  }

  // Other jobs release their reservations and second replicas when they end. The workers report that space later.
  bool should_wait_for_space() const {
    const double seconds = context_.get_seconds();
    const bool may_get_space = has_space_contention() ||
                               (last_contention_seconds_ &&
                                seconds < *last_contention_seconds_ + context_.get_options().failure_timeout_seconds);
    if (!may_get_space || seconds >= space_deadline_seconds_) return false;
    const double parity_fraction = plan::estimate_parity_fraction(std::max<std::size_t>(
        make_placement(context_.get_workers(), unneeded_workers_).get_domain_count(), header_.parity_count() + 1));
    const auto stored_bytes = static_cast<double>(storage::sum_stored_sizes(uploaded_));
    return !has_space(static_cast<std::uint64_t>(kParitySpaceMargin * parity_fraction * stored_bytes));
  }

  // The workers' available bytes must include the files first. The report of an empty task brings them.
  void release_upload_reservation() {
    TaskSpecs specs;
    for (const auto& [name, worker] : context_.get_workers()) {
      if (worker.is_live && upload_space_.contains(name)) get_or_add_spec(specs, name, header_).mutable_confirm();
    }
    confirmations_.run(std::move(specs), [this](const TaskOutcomes& /*outcomes*/) {
      context_.reserve_space({});
      space_deadline_seconds_ = context_.get_seconds() + context_.get_options().lease_ttl_seconds;
      start_encoding_if_ready();
    });
  }

  void start_encoding_if_ready() {
    context_.record_progress();
    if (should_wait_for_space()) return usage_->request_release(context_.get_seconds());
    space_deadline_seconds_.reset();
    second_replicas_.finish(uploaded_);
    start_encoding();
  }

  // Uses one replica of each file. The publication deletes the other.
  void start_encoding() {
    pb::Manifest manifest = uploaded_;
    for (pb::Partition& partition : *manifest.mutable_partitions()) {
      auto& replicas = *partition.mutable_files(0)->mutable_replicas();
      replicas.DeleteSubrange(1, replicas.size() - 1);
    }
    const bool is_large = storage::sum_stored_sizes(manifest) > kMaxUnconfirmedBytes;
    is_large ? confirm_file_sizes(std::move(manifest)) : start_pre_commit(std::move(manifest));
  }

  void demote_replicas(const std::set<std::string>& workers) {
    for (pb::Partition& partition : *uploaded_.mutable_partitions()) {
      auto& replicas = *partition.mutable_files(0)->mutable_replicas();
      if (workers.contains(replicas[0].worker())) replicas.SwapElements(0, replicas.size() - 1);
    }
  }

  // Returns false if one of the files has no other replica.
  bool drop_first_replicas(const std::vector<std::uint64_t>& lost_file_ids) {
    const std::unordered_set<std::uint64_t> file_ids(lost_file_ids.begin(), lost_file_ids.end());
    std::size_t dropped_count = 0;
    for (pb::Partition& partition : *uploaded_.mutable_partitions()) {
      pb::DataFile& file = *partition.mutable_files(0);
      if (!file_ids.contains(file.id()) || file.replicas_size() == 1) continue;
      file.mutable_replicas()->DeleteSubrange(0, 1);
      ++dropped_count;
    }
    return dropped_count == file_ids.size();
  }

  // The plan of the parity takes memory in proportion to the files' sizes, which only the client has reported.
  void confirm_file_sizes(pb::Manifest manifest) {
    manifest.mutable_header()->set_dataset_id(context_.get_output_dataset_id());
    confirmations_.run(
        plan_confirmations(manifest, context_.get_workers(), /*scrub=*/false),
        [this, manifest](const TaskOutcomes& outcomes) {
          if (const std::vector<ReplicaFailure> failures = list_replica_failures(outcomes); !failures.empty()) {
            std::vector<std::uint64_t> file_ids;
            std::ranges::transform(failures, std::back_inserter(file_ids), &ReplicaFailure::file_id);
            if (drop_first_replicas(file_ids)) return start_encoding();
            throw Error(ErrorCode::kFailed,
                        "put has committed file_count={} files that are missing or differ, among them on {}",
                        failures.size(), failures.front().message);
          }
          const std::string failure = describe_first_failure(outcomes);
          if (failure.empty()) return start_pre_commit(manifest);
          retries_.record_failure(failure);
          if (++failed_size_check_count_ < kMaxFailedSizeCheckCount) return confirm_file_sizes(manifest);
          std::set<std::string> failing_workers;
          for (const auto& [worker, outcome] : outcomes) {
            if (!outcome.has_succeeded()) failing_workers.insert(worker);
          }
          demote_replicas(failing_workers);
          start_encoding();
        });
  }

  void start_pre_commit(pb::Manifest manifest) {
    PreCommit& pre_commit = pre_commit_.emplace(context_);
    if (request_.parity()) pre_commit.enable_eviction(isolated_workers_, isolated_workers_);
    pre_commit.start(std::move(manifest), [this](PreCommitResult result) {
      if (!result.isolated_workers.empty()) {
        retries_.record_failure(result.loss_description);
        isolated_workers_.merge(result.isolated_workers);
        demote_replicas(isolated_workers_);
        return start_encoding();
      }
      if (request_.parity() && !result.lost_file_ids.empty() && drop_first_replicas(result.lost_file_ids)) {
        return start_encoding();
      }
      *result.manifest.mutable_copied_files() = copied_files_.get_files();
      publish_or_fail(context_, std::move(result));
    });
  }

  SpaceRequirement plan_expected_space(const ReplicaPlacement& placement) const {
    // A stream reserves nothing, so its commit need not wait for any worker's confirmation.
    if (is_duplicating_ && request_.expected_bytes() == 0) return {};
    SpaceRequirement upload_space;
    SpaceRequirement first_replica_space;
    const std::uint64_t file_bytes = choose_record_count(placement) * request_.record_size();
    for (std::uint64_t index = 0; index * file_bytes < request_.expected_bytes(); ++index) {
      const std::vector<pb::Replica> replicas = place_file(placement, index);
      add_required_space(first_replica_space, replicas.front(), file_bytes);
      for (const pb::Replica& replica : replicas) add_required_space(upload_space, replica, file_bytes);
    }
    // Each disk needs space for the upload, and for the published dataset, which has parity instead of second replicas.
    for (const auto& [worker, encoded_bytes] :
         add_rack_parity_space(header_, placement, context_.get_workers(), std::move(first_replica_space))) {
      std::vector<std::uint64_t>& disk_bytes = upload_space[worker];
      disk_bytes.resize(std::max(disk_bytes.size(), encoded_bytes.size()));
      for (std::size_t index = 0; index < encoded_bytes.size(); ++index)
        disk_bytes[index] = std::max(disk_bytes[index], encoded_bytes[index]);
    }
    return upload_space;
  }

  // A stream has no reservation, so each of its files needs space beside those that are still on their way.
  SpaceRequirement plan_stream_space(const ReplicaPlacement& placement, const pb::PutAllocationRequest& request) const {
    SpaceRequirement space;
    DiskIdSet disks;
    std::uint64_t file_index = file_count_;
    for (const std::uint64_t record_count : request.record_counts()) {
      for (const pb::Replica& replica : place_file(placement, file_index++)) {
        const bool is_first_file = disks.emplace(replica.worker(), replica.disk_index()).second;
        if (is_first_file)
          add_required_space(
              space, replica,
              unwritten_space_.get_bytes(context_.get_workers(), {replica.worker(), replica.disk_index()}));
        add_required_space(space, replica, record_count * request_.record_size());
      }
    }
    return space;
  }

  std::size_t count_node_streams(const PlacementNode& node) const {
    const pb::NodeHardware& hardware = context_.get_workers().at(node.name).hardware;
    std::size_t count = 0;
    for (const std::uint32_t disk_index : node.disk_indexes)
      count += storage::count_write_streams(hardware, disk_index, node.disk_indexes.size());
    return count;
  }

  std::uint64_t choose_record_count(const ReplicaPlacement& placement) const {
    const std::uint64_t node_count = placement.get_nodes().size();
    std::size_t disk_count = 0;
    for (const PlacementNode& node : placement.get_nodes()) disk_count += node.disk_indexes.size();
    std::uint64_t file_bytes = choose_stream_file_bytes(allocated_bytes_, disk_count);
    if (request_.expected_bytes() > 0) {
      const std::uint64_t node_bytes = divide_rounding_up(request_.expected_bytes(), node_count);
      const std::size_t file_count =
          placement.choose_file_count(0, node_bytes, header_.replica_count(), request_.parity());
      // A multiple keeps the balance among disks and peers.
      const std::size_t stream_count =
          std::min(count_node_streams(placement.get_nodes().front()), node_bytes / storage::kMinStreamFileBytes);
      file_bytes = divide_rounding_up(node_bytes, std::max(file_count, round_down(stream_count, file_count)));
    }
    return divide_rounding_up(file_bytes, request_.record_size());
  }

  // Consecutive files go to different nodes and disks, so that the client can write them in parallel. Nodes start at
  // different disks but in the same row of their placement, because only whole rows load all peers equally.
  std::vector<pb::Replica> place_file(const ReplicaPlacement& placement, std::uint64_t file_index) const {
    const std::size_t node_count = placement.get_nodes().size();
    const std::uint32_t node_index = file_index % node_count;
    const std::size_t disk_count = placement.get_nodes()[node_index].disk_indexes.size();
    const std::uint64_t rank = file_index / node_count;
    const std::uint64_t node_file_index = round_down(rank, disk_count) + (rank + node_index) % disk_count;
    return make_replicas(placement, placement.place_file(node_index, node_file_index, get_upload_replica_count()));
  }

  void validate_allocation(const pb::PutAllocationRequest& request) const {
    if (request.record_counts_size() > kMaxAllocatedFileCount) {
      throw InvalidInputError("record_counts has size={}, above max_size={}", request.record_counts_size(),
                              kMaxAllocatedFileCount);
    }
    // The commit request lists each file, each replica and the copied files.
    const std::uint64_t max_file_count =
        (kMaxJsonElementCount - storage::kMaxCopiedFileCount) /
        (1 + (request_.parity() ? kParityUploadReplicaCount : header_.replica_count()));
    if (file_count_ + request.record_counts_size() > max_file_count) {
      throw InvalidInputError("put exceeds max_file_count={}", max_file_count);
    }
    Uint128 record_count = allocated_bytes_ / request_.record_size();
    for (const std::uint64_t count : request.record_counts()) record_count += count;
    validate_dataset_size("put", record_count, request_.record_size());
  }

  pb::PutRequest request_;
  JobContext& context_;
  const bool is_resumed_;
  TaskGroup confirmations_{context_};
  RetryBudget retries_{context_};
  std::optional<PreCommit> pre_commit_;
  pb::DatasetHeader header_;
  std::set<std::string> unneeded_workers_;
  DiskIdSet full_disks_;
  UnwrittenSpace unwritten_space_;
  pb::SkippedPaths skipped_;
  storage::CopiedFileList copied_files_;
  // The committed files, with all of their replicas.
  pb::Manifest uploaded_;
  // Whether the next files of a put with parity get a second replica.
  bool is_duplicating_ = false;
  SecondReplicas second_replicas_{context_, /*has_reservation=*/request_.expected_bytes() > 0};
  const std::shared_ptr<SecondReplicaUsage> usage_ = context_.get_space_ledger().get_second_replica_usage();
  // When the stream first asked for the space of second replicas.
  std::optional<double> release_request_seconds_;
  bool has_waited_for_release_ = false;
  SpaceRequirement upload_space_;
  // Present while the encoding waits for space.
  std::optional<double> space_deadline_seconds_;
  // When another job last had a reservation or second replicas.
  std::optional<double> last_contention_seconds_;
  // Holders that could not send their files to the accumulators.
  std::set<std::string> isolated_workers_;
  int failed_size_check_count_ = 0;
  std::uint64_t file_count_ = 0;
  std::uint64_t allocated_bytes_ = 0;
  double last_request_seconds_ = 0;
  bool is_committing_ = false;
};

}  // namespace

std::unique_ptr<Job> create_put_job(const pb::PutRequest& request, JobContext& context, bool is_resumed) {
  return std::make_unique<PutJob>(request, context, is_resumed);
}

}  // namespace pipesort::coordinator
