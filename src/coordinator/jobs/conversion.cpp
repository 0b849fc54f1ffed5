#include "coordinator/jobs/conversion.h"

#include <algorithm>

#include "coordinator/health/racks.h"
#include "coordinator/jobs/ingest_layout.h"
#include "coordinator/jobs/mirror_comparison.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"
#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// Enough for the streams of a worker to end at about the same time.
constexpr std::uint64_t kBatchesPerDisk = 4;
// Each batch writes and syncs a file on each disk of its reader.
constexpr std::uint64_t kMinBatchBytes = 8 * kMiB;
// The multiples of the estimate for which space is reserved, in order of preference. Without room for either, the
// records are first counted.
constexpr double kPreferredMargin = 2;
constexpr double kMinMargin = 1.25;
// Parity rows need units of many workers at the same time, and a reader that sends its records has no link to spare.
constexpr double kMaxSpreadFractionWithParity = 0.2;

std::size_t count_placement_disks(const ReplicaPlacement& placement) {
  std::size_t count = 0;
  for (const PlacementNode& node : placement.get_nodes()) count += node.disk_indexes.size();
  return count;
}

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

// Segments have the same size.
std::uint64_t choose_batch_record_count(const pb::DatasetHeader& header, const ReplicaPlacement& placement) {
  return std::max(header.tally().record_count() / (kBatchesPerDisk * count_placement_disks(placement)),
                  kMinBatchBytes / header.record_size());
}

// Rethrows the failure of a batch, for tasks that have no second attempt.
void require_converted_batches(const TaskOutcomes& outcomes) {
  std::string failure = describe_first_failure(outcomes);
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::ConvertedBatch& batch : outcome.report.dataset_result().converted_batches()) {
      if (!batch.failure().empty()) failure = attribute_error(worker, batch.failure());
    }
  }
  if (!failure.empty()) throw Error(ErrorCode::kFailed, "import cannot compare all mirrors: {}", failure);
}

}  // namespace

void Conversion::start(pb::Manifest manifest, std::vector<ImportSource> sources, SourceValidator validate_sources) {
  source_files_.Swap(manifest.mutable_source_files());
  header_ = manifest.header();
  header_.set_dataset_id(context_.get_output_dataset_id());
  inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header_);
  sources_ = std::move(sources);
  validate_sources_ = std::move(validate_sources);
  // The job's memory budget follows from its size, so this guess must not be far too low.
  constexpr std::uint64_t kGuessedRatio = 4;
  std::uint64_t file_bytes = 0;
  for (const ImportSource& source : sources_) file_bytes += source.get_file_size();
  header_.mutable_tally()->set_record_count(kGuessedRatio * file_bytes / header_.record_size());
  context_.set_phase("sample");
  const std::size_t disk_count = count_placement_disks(make_nonempty_placement(context_.get_workers()));
  // A sample that has failed only makes the estimate worse.
  tasks_.run(plan_conversion_samples(create_tasks(), sources_, header_.record_size(), disk_count),
             [this](const TaskOutcomes& samples) {
               exclude_store_failures(samples);
               estimate_record_counts(samples, request_, sources_);
               if (request_.mode() != pb::ImportRequest::mirrored) return plan_batches();
               context_.set_phase("compare");
               tasks_.run(plan_converted_mirror_scans(create_tasks(), sources_), [this](const TaskOutcomes& scans) {
                 require_converted_batches(scans);
                 compare_mirrors(sources_, scans);
                 plan_batches();
               });
             });
}

double Conversion::get_progress() const {
  if (is_encoding_) return encoding_.get_progress();
  return coordinator::get_progress(tasks_.get_processed_bytes(),
                                   header_.tally().record_count() * header_.record_size());
}

void Conversion::plan_batches() {
  const WorkerMap& workers = context_.get_workers();
  Uint128 estimate = 0;
  for (const ImportSource& source : sources_) estimate += source.record_count;
  validate_dataset_size("the input", estimate, header_.record_size());
  header_.mutable_tally()->set_record_count(static_cast<std::uint64_t>(estimate));
  batches_ =
      cut_conversion_batches(sources_, request_, choose_batch_record_count(header_, make_nonempty_placement(workers)));
  update_record_count();
  for (const auto& [name, worker] : workers) {
    for (const pb::DiskStatus& disk : worker.disks) max_record_count_ += disk.available_bytes() / header_.record_size();
  }
  continue_batches();
}

void Conversion::continue_batches() {
  is_encoding_ = false;
  pending_batches_.clear();
  for (ConversionBatch& batch : batches_) {
    if (!batch.is_complete()) pending_batches_.push_back(&batch);
  }
  if (std::ranges::all_of(batches_, &ConversionBatch::is_counted)) validate_sources_(sources_);
  if (pending_batches_.empty()) return commit();
  if (!failure_.empty()) retries_.record_failure(std::exchange(failure_, {}));
  const bool can_encode = place_within_space();
  bool writes_all = true;
  for (ConversionBatch* batch : pending_batches_) {
    writes_all &= !batch->segments.empty();
    for (ConversionSegment& segment : batch->segments) {
      for (pb::DataFile& file : segment.files) file.set_id(context_.generate_id());
    }
  }
  context_.set_phase(writes_all ? "copy" : "count");
  if (!writes_all || std::exchange(has_written_, true) || !can_encode) {
    return tasks_.run(plan_tasks(nullptr), [this](const TaskOutcomes& outcomes) {
      record_results(outcomes);
      continue_batches();
    });
  }
  header_.set_parity_unit_record_count(
      choose_unit_record_count(header_.tally().record_count(), header_.record_size(), context_.get_workers()));
  encoding_.set_producer({.plan_tasks =
                              [this](const pb::ParityPlan& plan) {
                                context_.set_phase("copy");
                                return plan_tasks(&plan);
                              },
                          .on_outcomes = std::bind_front(&Conversion::record_results, this)});
  is_encoding_ = true;
  const auto on_done = [this](ParityEncodingResult result) {
    groups_.Swap(result.manifest.mutable_parity_groups());
    continue_batches();
  };
  encoding_.start(make_manifest(/*is_planned=*/true), static_cast<int>(header_.parity_count()), DrainPolicy::kKeep,
                  on_done, compute_space());
}

bool Conversion::place_within_space() {
  const WorkerMap& workers = context_.get_workers();
  if (make_placement(workers, {}, failed_disks_).get_nodes().empty()) failed_disks_.clear();
  // A stream writes to all disks of a segment in turn, so a slow one would set its pace.
  DiskIdSet avoided_disks = select_very_slow_disks(workers);
  avoided_disks.insert(failed_disks_.begin(), failed_disks_.end());
  const auto plan_space = [&](double margin, const ReplicaPlacement& placement) {
    const double spread_fraction = place_batches(margin, exclude_disks(placement, avoided_disks));
    return std::pair(add_rack_parity_space(header_, placement, workers, compute_space()), spread_fraction);
  };
  const SpaceRequirement fast_space = plan_space(kMinMargin, make_nonempty_placement(workers)).first;
  if (context_.get_space_ledger().get_space_factor(context_.get_job_id(), fast_space) < 1)
    avoided_disks = failed_disks_;
  DiskIdSet full_disks = find_full_disks(context_, header_.parity_count() + 1, [&](const ReplicaPlacement& placement) {
    return plan_space(kMinMargin, placement).first;
  });
  if (!has_written_) check_rack_protection(header_, context_.find_replaced_dataset(), workers, full_disks);
  const ReplicaPlacement placement = make_nonempty_placement(workers, {}, full_disks);
  for (const double margin : {kPreferredMargin, kMinMargin, 0.0}) {
    const auto [space, spread_fraction] = plan_space(margin, placement);
    const double factor = context_.get_space_ledger().get_space_factor(context_.get_job_id(), space);
    if (margin > 0 && factor < 1 + estimate_ingest_parity_fraction(workers)) continue;
    context_.reserve_space(space);
    // Streams drift apart, and a unit that finds no others for its row gets parity of its own.
    if (spread_fraction <= kMaxSpreadFractionWithParity && factor >= 1 + header_.parity_count()) return true;
    break;
  }
  return false;
}

double Conversion::place_batches(double margin, const ReplicaPlacement& placement) {
  // The order must not depend on an earlier call.
  std::ranges::sort(pending_batches_);
  const std::uint64_t segment_record_count = choose_batch_record_count(header_, placement);
  // A batch above twice any worker's share is spread, so each of its segments has many files, which should not be
  // small.
  std::size_t min_spread_factor = 2 * kSpreadFileCount;
  for (const PlacementNode& node : placement.get_nodes())
    min_spread_factor = std::max(min_spread_factor, 2 * kBatchesPerDisk * node.disk_indexes.size());
  for (ConversionBatch* batch : pending_batches_) {
    const bool is_spread = batch->record_count > min_spread_factor * segment_record_count;
    cut_conversion_segments(*batch, segment_record_count * (is_spread ? kSpreadFileCount : 1), margin);
  }
  return place_conversion_batches(pending_batches_, sources_, placement);
}

SpaceRequirement Conversion::compute_space() const {
  constexpr std::uint64_t kMaxStripeBytes = 32 * kMiB;
  SpaceRequirement space;
  for (const ConversionBatch* batch : pending_batches_) {
    for (const ConversionSegment& segment : batch->segments) {
      for (const pb::DataFile& file : segment.files) {
        // A file may get one stripe more than the others.
        const std::uint64_t excess_bytes =
            segment.files.size() == 1
                ? 0
                : std::min(segment.get_max_stripe_record_count() * header_.record_size(), kMaxStripeBytes);
        add_required_space(space, file.replicas(0),
                           segment.max_record_count * header_.record_size() / segment.files.size() + excess_bytes);
      }
    }
  }
  return space;
}

TaskSpecs Conversion::plan_tasks(const pb::ParityPlan* parity) {
  ConversionTasks tasks = create_tasks();
  for (const ConversionBatch* batch : pending_batches_) tasks.add_batch(batch - batches_.data(), *batch);
  pb::ConvertTask options;
  options.set_compresses(request_.compress());
  options.set_max_record_count(max_record_count_);
  if (parity != nullptr) *options.mutable_parity() = *parity;
  return tasks.take_specs(options);
}

void Conversion::record_results(const TaskOutcomes& outcomes) {
  failure_ = describe_first_failure(outcomes);
  exclude_store_failures(outcomes);
  std::set<std::size_t> joined_sources;
  for (const auto& [worker, outcome] : outcomes) {
    const pb::DatasetTaskResult& result = outcome.report.dataset_result();
    for (const pb::FileResult& file : result.files()) failure_ = attribute_error(worker, file.failure());
    for (const pb::ConvertedBatch& batch : result.converted_batches()) {
      if (batch.needs_whole_file()) {
        joined_sources.insert(batches_.at(batch.index()).pieces.front().source_index);
      } else if (!batch.failure().empty()) {
        failure_ = attribute_error(worker, batch.failure());
      } else {
        record_batch(batch);
      }
    }
  }
  const auto outgrown_count = std::ranges::count_if(pending_batches_, [](const ConversionBatch* batch) {
    return !batch->is_complete() && !batch->segments.empty() && batch->segments.back().written;
  });
  if (outgrown_count > 0 && failure_.empty()) {
    context_.add_event("estimate_exceeded", fmt::format("batch_count={} batches of files have more records than their "
                                                        "samples suggested, and are read again",
                                                        outgrown_count));
  }
  pending_batches_.clear();
  join_batches(joined_sources);
  update_record_count();
}

void Conversion::exclude_store_failures(const TaskOutcomes& outcomes) {
  store_failures_.record_outcomes(outcomes);
  for (const std::string& worker : store_failures_.get_workers()) {
    for (const std::uint32_t disk_index : context_.get_workers().at(worker).list_writable_disks({}))
      failed_disks_.insert({worker, disk_index});
  }
}

void Conversion::record_batch(const pb::ConvertedBatch& result) {
  ConversionBatch& batch = batches_.at(result.index());
  const std::string& path = sources_[batch.pieces.front().source_index].holders.front().imported().path();
  if (result.record_count() > max_record_count_) {
    throw InsufficientSpaceError(
        "the files from {} on have over record_count={} records, more than all disks have room for", path,
        max_record_count_);
  }
  bool has_changed = batch.is_counted && batch.record_count != result.record_count();
  for (int index = 0; index < result.segments_size(); ++index) {
    ConversionSegment& segment = batch.segments.at(index);
    const pb::Partition& partition = result.segments(index);
    if (segment.written) {
      const record::Tally earlier = record::Tally::from_message(segment.written->tally());
      has_changed |= earlier.checksum != record::Tally::from_message(partition.tally()).checksum;
      continue;
    }
    segment.written = partition;
    for (int file_index = 0; file_index < partition.files_size(); ++file_index) {
      if (!partition.files(file_index).replicas().empty()) continue;
      const pb::Replica& target = segment.files.at(file_index).replicas(0);
      failed_disks_.insert({target.worker(), target.disk_index()});
      segment.written.reset();
    }
  }
  if (has_changed)
    throw Error(ErrorCode::kFailed, "the files from {} on have given other records in a second read", path);
  batch.is_counted = true;
  batch.record_count = result.record_count();
  batch.piece_record_counts.assign(result.piece_record_counts().begin(), result.piece_record_counts().end());
}

void Conversion::join_batches(const std::set<std::size_t>& source_indexes) {
  for (const std::size_t index : source_indexes) {
    context_.add_event("file_read_again",
                       fmt::format("{} is read as a whole, because a part of it is invalid by itself",
                                   sources_[index].holders.front().imported().path()));
  }
  std::vector<ConversionBatch> batches;
  for (ConversionBatch& batch : batches_) {
    const ConversionPiece piece = batch.pieces.front();
    if (!source_indexes.contains(piece.source_index)) {
      batches.push_back(std::move(batch));
      continue;
    }
    if (piece.begin == 0) batches.emplace_back().pieces = {piece};
    batches.back().pieces.front().end = piece.end;
    batches.back().record_count += batch.record_count;
  }
  batches_ = std::move(batches);
}

void Conversion::update_record_count() {
  std::uint64_t record_count = 0;
  for (const ConversionBatch& batch : batches_) record_count += batch.record_count;
  header_.mutable_tally()->set_record_count(record_count);
  if (!std::ranges::all_of(batches_, &ConversionBatch::is_counted)) return;
  for (ImportSource& source : sources_) source.record_count = 0;
  for (const ConversionBatch& batch : batches_) {
    for (std::size_t index = 0; index < batch.pieces.size(); ++index)
      sources_[batch.pieces[index].source_index].record_count += batch.piece_record_counts.at(index);
  }
}

pb::Manifest Conversion::make_manifest(bool is_planned) const {
  pb::Manifest manifest;
  *manifest.mutable_header() = header_;
  *manifest.mutable_parity_groups() = groups_;
  record::Tally tally;
  for (const ConversionBatch& batch : batches_) {
    for (const ConversionSegment& segment : batch.segments) {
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

void Conversion::commit() {
  header_.set_has_checksum(true);
  pb::Manifest manifest = make_manifest(/*is_planned=*/false);
  if (manifest.header().tally().record_count() != header_.tally().record_count()) {
    throw ProofError("the segments have record_count={}, but the files {}", manifest.header().tally().record_count(),
                     header_.tally().record_count());
  }
  header_ = manifest.header();
  // Any worker can write a segment again, so one that cannot protect its files is left out.
  if (std::ranges::all_of(sources_, [](const ImportSource& source) {
        return source.holders.size() > 1 || source.holders.front().imported().has_etag();
      }))
    pre_commit_.enable_eviction(isolated_workers_, isolated_workers_);
  pre_commit_.start(std::move(manifest), [this](PreCommitResult result) {
    if (result.lost_file_ids.empty()) {
      result.manifest.mutable_source_files()->Swap(&source_files_);
      *result.manifest.mutable_copied_files() = list_copied_files(sources_).get_files();
      return context_.publish(std::move(result.manifest));
    }
    const std::set<std::uint64_t> lost_ids(result.lost_file_ids.begin(), result.lost_file_ids.end());
    const auto is_lost = [&](const pb::DataFile& file) { return lost_ids.contains(file.id()); };
    // The commit may have rebuilt files, under new IDs, and added parity for them.
    groups_.Swap(result.manifest.mutable_parity_groups());
    header_.set_parity_unit_record_count(result.manifest.header().parity_unit_record_count());
    int index = 0;
    for (ConversionBatch& batch : batches_) {
      for (ConversionSegment& segment : batch.segments) {
        if (!segment.written) continue;
        segment.written = result.manifest.partitions(index++);
        if (std::ranges::any_of(segment.written->files(), is_lost)) segment.written.reset();
      }
    }
    isolated_workers_.insert(result.isolated_workers.begin(), result.isolated_workers.end());
    for (const std::string& worker : result.isolated_workers) {
      for (const std::uint32_t disk_index : context_.get_workers().at(worker).list_writable_disks({}))
        failed_disks_.insert({worker, disk_index});
    }
    failure_ = result.loss_description;
    continue_batches();
  });
}

}  // namespace pipesort::coordinator
