#include "coordinator/jobs/batch_output.h"

#include <algorithm>
#include <cmath>

#include "coordinator/jobs/ingest_layout.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// What one stream produces at least, with the slowest format.
constexpr double kStreamBytesPerSecond = 200e6;
// Enough for the streams of a worker to end at about the same time.
constexpr std::uint64_t kBatchesPerDisk = 4;
// Each batch writes and syncs a file on each disk of its reader.
constexpr std::uint64_t kMinBatchBytes = 8 * kMiB;
// The multiples of the estimate for which space is reserved, in order of preference. If neither fits, the
// records are first counted.
constexpr double kPreferredMargin = 2;
constexpr double kMinMargin = 1.25;
// Parity rows need units of many workers at the same time, and a reader that sends its records has no link to spare.
constexpr double kMaxSpreadFractionWithParity = 0.2;

// The rates of disks that have been idle are inexact, and a disk without records would slow down each later sort.
DiskIdSet select_very_slow_disks(const WorkerMap& workers) {
  constexpr double kMinSlowdown = 3;
  std::vector<double> rates;
  for (const auto& [name, worker] : workers) {
    for (const pb::DiskStatus& disk : worker.disks) rates.push_back(disk.current_bytes_per_second());
  }
  const double max_rate = find_typical_rate(std::move(rates)) / kMinSlowdown;
  DiskIdSet disks = select_slow_disks(workers);
  std::erase_if(disks, [&](const DiskId& disk) {
    return workers.at(disk.first).disks[disk.second].current_bytes_per_second() > max_rate;
  });
  return disks;
}

}  // namespace

std::size_t count_placement_disks(const ReplicaPlacement& placement) {
  std::size_t count = 0;
  for (const PlacementNode& node : placement.get_nodes()) count += node.disk_indexes.size();
  return count;
}

std::uint64_t choose_batch_record_count(const pb::DatasetHeader& header, const ReplicaPlacement& placement) {
  return std::max(header.tally().record_count() / (kBatchesPerDisk * count_placement_disks(placement)),
                  kMinBatchBytes / header.record_size());
}

std::uint32_t count_saturating_streams(const pb::NodeHardware& hardware) {
  double bytes_per_second = 0;
  for (const pb::DiskRates& disk : hardware.disks()) bytes_per_second += disk.write_bytes_per_second();
  return static_cast<std::uint32_t>(
      std::min<double>(std::ceil(bytes_per_second / kStreamBytesPerSecond), hardware.thread_count()));
}

google::protobuf::RepeatedPtrField<pb::OutputSegment> describe_segments(const OutputBatch& batch,
                                                                        const WorkerMap& workers,
                                                                        pb::DatasetTaskSpec& spec) {
  google::protobuf::RepeatedPtrField<pb::OutputSegment> messages;
  for (const OutputSegment& segment : batch.segments) {
    pb::OutputSegment& message = *messages.Add();
    message.set_max_record_count(segment.max_record_count);
    message.set_max_stripe_record_count(segment.get_max_stripe_record_count());
    message.set_max_file_record_count(segment.get_max_file_record_count());
    for (const pb::DataFile& file : segment.files) add_holder_addresses(spec, workers, *message.add_files() = file);
  }
  return messages;
}

double BatchOutput::get_write_progress(std::uint64_t total_bytes) const {
  if (is_encoding_) return encoding_.get_progress();
  return coordinator::get_progress(tasks_.get_processed_bytes(), total_bytes);
}

void BatchOutput::write_batches() {
  for (const auto& [name, worker] : context_.get_workers()) {
    for (const pb::DiskStatus& disk : worker.disks) max_record_count_ += disk.available_bytes() / header_.record_size();
  }
  continue_batches();
}

void BatchOutput::continue_batches() {
  is_encoding_ = false;
  pending_batches_ = list_batches();
  std::uint64_t record_count = 0;
  for (const OutputBatch* batch : pending_batches_) record_count += batch->record_count;
  header_.mutable_tally()->set_record_count(record_count);
  if (std::ranges::all_of(pending_batches_, &OutputBatch::is_counted)) validate_counted_batches();
  std::erase_if(pending_batches_, std::mem_fn(&OutputBatch::is_complete));
  if (pending_batches_.empty()) return commit();
  if (try_wait_for_input()) return;
  if (!failure_.empty()) retries_.record_failure(std::exchange(failure_, {}));
  const bool can_encode = place_within_space();
  bool writes_all = true;
  for (OutputBatch* batch : pending_batches_) {
    writes_all &= !batch->segments.empty();
    for (OutputSegment& segment : batch->segments) {
      for (pb::DataFile& file : segment.files) file.set_id(context_.generate_id());
    }
  }
  context_.set_phase(writes_all ? options_.phase : "count");
  if (!writes_all || std::exchange(has_written_, true) || !can_encode) {
    return tasks_.run(plan_tasks(pending_batches_, nullptr), [this](const TaskOutcomes& outcomes) {
      record_results(outcomes);
      continue_batches();
    });
  }
  header_.set_parity_unit_record_count(
      choose_unit_record_count(header_.tally().record_count(), header_.record_size(), context_.get_workers()));
  encoding_.set_producer({.plan_tasks =
                              [this](const pb::ParityPlan& plan) {
                                context_.set_phase(options_.phase);
                                return plan_tasks(pending_batches_, &plan);
                              },
                          .on_outcomes = std::bind_front(&BatchOutput::record_results, this)});
  is_encoding_ = true;
  const auto on_done = [this](ParityEncodingResult result) {
    groups_.Swap(result.manifest.mutable_parity_groups());
    continue_batches();
  };
  encoding_.start(make_manifest(/*is_planned=*/true), static_cast<int>(header_.parity_count()), DrainPolicy::kKeep,
                  on_done, compute_space());
}

bool BatchOutput::place_within_space() {
  const WorkerMap& workers = context_.get_workers();
  if (make_placement(workers, {}, failed_disks_).get_nodes().empty()) failed_disks_.clear();
  // A worker with a slow disk then gets less to write.
  DiskIdSet avoided_disks = options_.avoids_slow_disks ? select_very_slow_disks(workers) : DiskIdSet();
  avoided_disks.insert(failed_disks_.begin(), failed_disks_.end());
  const auto plan_space = [&](double margin, const ReplicaPlacement& placement) {
    const double spread_fraction = place_batches(margin, exclude_disks(placement, avoided_disks));
    return std::pair(add_rack_parity_space(header_, placement, workers, compute_space()), spread_fraction);
  };
  const SpaceRequirement fast_space = plan_space(kMinMargin, make_nonempty_placement(workers)).first;
  if (context_.get_space_ledger().get_space_factor(context_.get_job_id(), fast_space) < 1)
    avoided_disks = failed_disks_;
  const std::uint32_t min_domain_count = std::max(header_.parity_count() + 1, header_.replica_count());
  DiskIdSet full_disks = find_full_disks(context_, min_domain_count, [&](const ReplicaPlacement& placement) {
    return plan_space(kMinMargin, placement).first;
  });
  if (!has_written_) check_rack_protection(header_, context_.find_replaced_dataset(), workers, full_disks);
  const ReplicaPlacement placement = make_nonempty_placement(workers, {}, full_disks);
  const double parity_fraction = header_.parity_count() > 0 ? estimate_ingest_parity_fraction(workers) : 0;
  for (const double margin : {kPreferredMargin, kMinMargin, 1.0, 0.5, 0.1, 0.0}) {
    if (margin > 0 && margin < kMinMargin && !options_.may_overestimate) continue;
    const auto [space, spread_fraction] = plan_space(margin, placement);
    const double factor = context_.get_space_ledger().get_space_factor(context_.get_job_id(), space);
    if (margin > 0 && factor < 1 + parity_fraction) continue;
    context_.reserve_space(space);
    // Streams drift apart, and a unit that finds no others for its row gets parity of its own.
    // The margin of an even output covers that.
    const bool has_space = factor >= 1 + header_.parity_count() || (options_.is_even && margin >= kMinMargin);
    return header_.parity_count() > 0 && spread_fraction <= kMaxSpreadFractionWithParity && has_space;
  }
  return false;
}

double BatchOutput::place_batches(double margin, const ReplicaPlacement& placement) {
  // The order must not depend on an earlier call.
  std::ranges::sort(pending_batches_);
  const std::uint64_t segment_record_count = choose_batch_record_count(header_, placement);
  // A batch above twice any worker's share is spread, so each of its segments has many files, which should not be
  // small.
  std::size_t min_spread_factor = 2 * kSpreadFileCount;
  for (const PlacementNode& node : placement.get_nodes())
    min_spread_factor = std::max(min_spread_factor, 2 * kBatchesPerDisk * node.disk_indexes.size());
  for (OutputBatch* batch : pending_batches_) {
    const bool is_spread = batch->record_count > min_spread_factor * segment_record_count;
    cut_output_segments(*batch, segment_record_count * (is_spread ? kSpreadFileCount : 1), margin);
  }
  return place_output_batches(pending_batches_, placement, header_.replica_count());
}

SpaceRequirement BatchOutput::compute_space() const {
  constexpr std::uint64_t kMaxStripeBytes = 32 * kMiB;
  SpaceRequirement space;
  for (const OutputBatch* batch : pending_batches_) {
    for (const OutputSegment& segment : batch->segments) {
      for (const pb::DataFile& file : segment.files) {
        const std::uint64_t excess_bytes =
            segment.files.size() == 1
                ? 0
                : std::min(segment.get_max_stripe_record_count() * header_.record_size(), kMaxStripeBytes);
        for (const pb::Replica& replica : file.replicas())
          add_required_space(space, replica,
                             segment.get_max_file_record_count() * header_.record_size() + excess_bytes);
      }
    }
  }
  return space;
}

void BatchOutput::record_results(const TaskOutcomes& outcomes) {
  pending_batches_.clear();
  failure_ = describe_first_failure(outcomes);
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::FileResult& file : outcome.report.dataset_result().files())
      failure_ = attribute_error(worker, file.failure());
  }
  record_outcomes(outcomes);
  const auto outgrown_count = std::ranges::count_if(list_batches(), [](const OutputBatch* batch) {
    return !batch->is_complete() && !batch->segments.empty() && batch->segments.back().written;
  });
  if (outgrown_count == 0 || !failure_.empty()) return;
  context_.add_event(
      "estimate_exceeded",
      fmt::format("batch_count={} batches have more records than their samples suggested, and are read again",
                  outgrown_count));
}

void BatchOutput::exclude_worker(const std::string& worker) {
  for (const std::uint32_t disk_index : context_.get_workers().at(worker).list_writable_disks({}))
    failed_disks_.insert({worker, disk_index});
}

bool BatchOutput::record_result(const std::string& worker, const pb::BatchResult& result, const std::string& subject,
                                OutputBatch& batch) {
  if (!result.failure().empty()) {
    failure_ = attribute_error(worker, result.failure());
    return false;
  }
  if (result.record_count() > max_record_count_) {
    throw InsufficientSpaceError("{} have over record_count={} records, more than fit on all disks", subject,
                                 max_record_count_);
  }
  bool has_changed = batch.is_counted && batch.record_count != result.record_count();
  for (int index = 0; index < result.segments_size(); ++index) {
    OutputSegment& segment = batch.segments.at(index);
    const pb::Partition& partition = result.segments(index);
    if (segment.written) {
      const record::Tally earlier = record::Tally::from_message(segment.written->tally());
      has_changed |= earlier.checksum != record::Tally::from_message(partition.tally()).checksum;
      continue;
    }
    segment.written = partition;
    for (const pb::DataFile& file : segment.files) {
      const auto written = std::ranges::find(partition.files(), file.id(), &pb::DataFile::id);
      if (written == partition.files().end() || !written->replicas().empty()) continue;
      const pb::Replica& target = file.replicas(0);
      failed_disks_.insert({target.worker(), target.disk_index()});
      segment.written.reset();
    }
  }
  if (has_changed) throw Error(ErrorCode::kFailed, "{} have given other records in a second read", subject);
  batch.is_counted = true;
  batch.record_count = result.record_count();
  return true;
}

pb::Manifest BatchOutput::make_manifest(bool is_planned) {
  pb::Manifest manifest;
  *manifest.mutable_header() = header_;
  *manifest.mutable_parity_groups() = groups_;
  record::Tally tally;
  for (const OutputBatch* batch : list_batches()) {
    for (const OutputSegment& segment : batch->segments) {
      if (segment.written)
        tally += record::Tally::from_message((*manifest.add_partitions() = *segment.written).tally());
      if (!is_planned || segment.written) continue;
      pb::Partition& partition = *manifest.add_partitions();
      for (const pb::DataFile& file : segment.files)
        (*partition.add_files() = file)
            .set_record_count(divide_rounding_up(segment.max_record_count, segment.files.size()));
    }
  }
  *manifest.mutable_header()->mutable_tally() = tally.to_message();
  return manifest;
}

void BatchOutput::commit() {
  header_.set_has_checksum(true);
  pb::Manifest manifest = make_manifest(/*is_planned=*/false);
  if (manifest.header().tally().record_count() != header_.tally().record_count()) {
    throw ProofError("the segments have record_count={}, but the batches {}", manifest.header().tally().record_count(),
                     header_.tally().record_count());
  }
  header_ = manifest.header();
  // Any worker can write a segment again, so one that cannot protect its files is left out.
  if (can_any_worker_write()) pre_commit_.enable_eviction(isolated_workers_, isolated_workers_);
  pre_commit_.require_space_for_parity();
  pre_commit_.start(std::move(manifest), [this](PreCommitResult result) {
    if (result.lost_file_ids.empty()) {
      complete_manifest(result.manifest);
      return context_.publish(std::move(result.manifest));
    }
    const std::set<std::uint64_t> lost_ids(result.lost_file_ids.begin(), result.lost_file_ids.end());
    const auto is_lost = [&](const pb::DataFile& file) { return lost_ids.contains(file.id()); };
    // The commit may have rebuilt files, under new IDs, and added parity for them.
    groups_.Swap(result.manifest.mutable_parity_groups());
    header_.set_parity_unit_record_count(result.manifest.header().parity_unit_record_count());
    int index = 0;
    for (OutputBatch* batch : list_batches()) {
      for (OutputSegment& segment : batch->segments) {
        if (!segment.written) continue;
        segment.written = result.manifest.partitions(index++);
        if (std::ranges::any_of(segment.written->files(), is_lost)) segment.written.reset();
      }
    }
    isolated_workers_.insert(result.isolated_workers.begin(), result.isolated_workers.end());
    for (const std::string& worker : result.isolated_workers) exclude_worker(worker);
    failure_ = result.loss_description;
    continue_batches();
  });
}

}  // namespace pipesort::coordinator
