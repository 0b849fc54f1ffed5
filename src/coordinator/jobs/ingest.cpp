#include "coordinator/jobs/ingest.h"

#include <algorithm>
#include <numeric>

#include "coordinator/jobs/import_layout.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/file_replicas.h"
#include "coordinator/tasks/worker_selection.h"

namespace pipesort::coordinator {
namespace {

// Files on fallback targets have no reservation, so such a disk needs space for this multiple of its own files.
constexpr std::uint64_t kFallbackSpaceFactor = 2;

bool contains_disk(const ReplicaPlacement& placement, const pb::Replica& disk) {
  return std::ranges::any_of(placement.get_nodes(), [&](const PlacementNode& node) {
    return node.name == disk.worker() && std::ranges::count(node.disk_indexes, disk.disk_index()) > 0;
  });
}

}  // namespace

void Ingest::start(pb::Manifest manifest, std::vector<ImportSource> sources, bool compresses) {
  compresses_ = compresses;
  source_files_.Swap(manifest.mutable_source_files());
  const pb::DatasetHeader& header = manifest.header();
  header_ = header;
  header_.set_dataset_id(context_.get_output_dataset_id());
  inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header_);
  header_.set_parity_unit_record_count(
      choose_unit_record_count(header.tally().record_count(), header.record_size(), context_.get_workers()));
  sources_ = std::move(sources);
  SpaceRequirement required_space;
  place_within_space([&](const ReplicaPlacement& placement) {
    files_ = cut_ingest_files(sources_, header_, placement);
    copies_.resize(files_.size());
    std::vector<IngestFile*> files(files_.size());
    std::iota(files.begin(), files.end(), files_.data());
    place_ingest_files(files, placement, context_.get_workers());
    required_space = add_rack_parity_space(header_, placement, context_.get_workers(), compute_space());
  });
  if (files_.empty()) return commit();
  // The plan of the parity takes memory in proportion to the input's size, so it must follow this check.
  context_.reserve_space(required_space);
  for (std::size_t index = 0; index < files_.size(); ++index) assign_file_id(index);
  encoding_.set_producer({.plan_tasks =
                              [this](const pb::ParityPlan& plan) {
                                context_.set_phase("copy");
                                return plan_tasks(&plan);
                              },
                          .on_outcomes = std::bind_front(&Ingest::record_results, this)});
  const auto on_done = [this](ParityEncodingResult result) {
    if (result.is_out_of_space) throw InsufficientSpaceError("{}", result.failure);
    groups_.Swap(result.manifest.mutable_parity_groups());
    continue_copies();
  };
  encoding_.start(make_manifest(), static_cast<int>(header_.parity_count()), DrainPolicy::kKeep, on_done,
                  compute_space());
}

void Ingest::place_within_space(const std::function<void(const ReplicaPlacement&)>& place_files) {
  const auto plan_space = [&](const ReplicaPlacement& placement) {
    place_files(exclude_disks(placement, failed_disks_));
    return add_rack_parity_space(header_, placement, context_.get_workers(), compute_space());
  };
  DiskIdSet full_disks = find_full_disks(context_, header_.parity_count() + 1, plan_space);
  if (indexes_by_file_id_.empty())
    check_rack_protection(header_, context_.find_replaced_dataset(), context_.get_workers(), full_disks);
  place_files(exclude_disks(make_nonempty_placement(context_.get_workers(), {}, full_disks), failed_disks_));
  assign_fallback_targets(files_, header_.record_size(), context_.get_workers(), find_disks_without_spare_space());
}

DiskIdSet Ingest::find_disks_without_spare_space() const {
  const auto plan_space = [this](const DiskIdSet& full_disks) {
    SpaceRequirement space;
    for (const IngestFile& file : files_) {
      if (full_disks.contains({file.target.worker(), file.target.disk_index()})) continue;
      add_required_space(space, file.target, kFallbackSpaceFactor * file.record_count * header_.record_size());
    }
    return std::optional(space);
  };
  return context_.get_space_ledger().find_full_disks(context_.get_job_id(), plan_space);
}

void Ingest::assign_file_id(std::size_t index) {
  copies_[index].file_id = context_.generate_id();
  indexes_by_file_id_[copies_[index].file_id] = index;
}

SpaceRequirement Ingest::compute_space() const {
  SpaceRequirement space;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (copies_[index].tally) continue;
    add_required_space(space, files_[index].target, files_[index].record_count * header_.record_size());
  }
  return space;
}

pb::Manifest Ingest::make_manifest() const {
  pb::Manifest manifest;
  *manifest.mutable_header() = header_;
  manifest.mutable_header()->mutable_tally()->Clear();
  *manifest.mutable_parity_groups() = groups_;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    pb::DataFile file;
    file.set_id(copies_[index].file_id);
    file.set_record_count(files_[index].record_count);
    if (const auto& frames = copies_[index].frames) *file.mutable_frames() = *frames;
    *file.add_replicas() = files_[index].target;
    append_imported_file(manifest, std::move(file), copies_[index].tally.value_or(record::Tally()).checksum);
  }
  return manifest;
}

TaskSpecs Ingest::plan_tasks(const pb::ParityPlan* parity) const {
  const WorkerMap& workers = context_.get_workers();
  std::vector<std::size_t> indexes(files_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [this](std::size_t index) { return copies_[index].tally.has_value(); });
  std::ranges::stable_sort(indexes, {}, [this](std::size_t index) { return files_[index].rank; });
  const std::uint32_t rank_count = files_[indexes.back()].rank + 1;
  const std::uint32_t layout_count = parity != nullptr ? std::min(parity->layout_count(), rank_count) : 1;
  TaskSpecs specs;
  for (const std::size_t index : indexes) {
    const IngestFile& file = files_[index];
    pb::DatasetTaskSpec& spec = get_or_add_spec(specs, file.target.worker(), header_);
    spec.mutable_ingest()->set_compresses(compresses_);
    pb::IngestTask::File& entry = *spec.mutable_ingest()->add_files();
    entry.set_file_id(copies_[index].file_id);
    entry.set_disk_index(file.target.disk_index());
    entry.set_layout_index(file.rank * layout_count / rank_count);
    if (file.fallback_target &&
        !failed_disks_.contains({file.fallback_target->worker(), file.fallback_target->disk_index()})) {
      const std::string& worker = (*entry.mutable_fallback_target() = *file.fallback_target).worker();
      (*spec.mutable_worker_addresses())[worker] = workers.at(worker).address;
    }
    for (const SourceRange& range : file.ranges) {
      pb::DataFile& source = *entry.mutable_source()->add_files() =
          describe_source_range(range, file.target.worker(), header_.record_size(), workers);
      source.set_id(context_.generate_id());
      add_holder_addresses(spec, workers, source);
    }
  }
  if (parity == nullptr) return specs;
  const double seconds = estimate_bottleneck_seconds(files_, header_.record_size(), workers);
  for (auto& [worker, spec] : specs) {
    *spec.mutable_ingest()->mutable_parity() = *parity;
    spec.mutable_ingest()->set_pace_seconds(seconds);
  }
  return specs;
}

void Ingest::record_results(const TaskOutcomes& outcomes) {
  if (std::string failure = describe_first_failure(outcomes); !failure.empty()) failure_ = std::move(failure);
  std::map<DiskId, int> redirected_counts;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::FileResult& result : outcome.report.dataset_result().files()) {
      if (result.failure().empty()) {
        const std::size_t index = indexes_by_file_id_.at(result.file_id());
        copies_[index].tally = record::Tally::from_message(result.tally());
        if (result.has_frames()) copies_[index].frames = result.frames();
        if (!result.has_fallback_target()) continue;
        ++redirected_counts[{worker, files_[index].target.disk_index()}];
        files_[index].target = result.fallback_target();
        continue;
      }
      failure_ = attribute_error(worker, result.failure());
      if (result.is_source_unavailable()) continue;
      failed_disks_.insert({worker, files_[indexes_by_file_id_.at(result.file_id())].target.disk_index()});
    }
  }
  for (const auto& [disk, file_count] : redirected_counts) {
    context_.add_event("output_offloaded",
                       fmt::format("worker {} disk {} is slow, so other disks store file_count={} of its files",
                                   disk.first, disk.second, file_count));
  }
}

void Ingest::continue_copies() {
  const WorkerMap& workers = context_.get_workers();
  std::vector<IngestFile*> moving_files;
  std::vector<IngestFile*> staying_files;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    const pb::Replica& target = files_[index].target;
    Copy& copy = copies_[index];
    const bool is_usable = is_replica_usable(workers, copy.file_id, target);
    if (!is_usable) copy.tally.reset();
    if (copy.tally) continue;
    // Another version of zstd may give other bytes than the parity of the first attempt has.
    if (compresses_) assign_file_id(index);
    (is_usable && !failed_disks_.contains({target.worker(), target.disk_index()}) ? staying_files : moving_files)
        .push_back(&files_[index]);
  }
  if (std::ranges::all_of(copies_, [](const Copy& copy) { return copy.tally.has_value(); })) return commit();
  retries_.record_failure(failure_);
  if (make_placement(workers, {}, failed_disks_).get_nodes().empty()) failed_disks_.clear();
  place_within_space([&](const ReplicaPlacement& placement) {
    // A disk may have filled up although no write to it has failed.
    std::erase_if(staying_files, [&](IngestFile* file) {
      if (contains_disk(placement, file->target)) return false;
      moving_files.push_back(file);
      return true;
    });
    place_ingest_files(moving_files, placement, workers);
  });
  context_.reserve_space(compute_space());
  context_.set_phase("copy");
  tasks_.run(plan_tasks(nullptr), [this](const TaskOutcomes& outcomes) {
    record_results(outcomes);
    continue_copies();
  });
}

void Ingest::commit() {
  header_.set_has_checksum(true);
  pb::Manifest manifest = make_manifest();
  header_ = manifest.header();
  if (std::ranges::all_of(sources_, [](const ImportSource& source) { return source.holders.size() > 1; })) {
    pre_commit_.enable_eviction(isolated_workers_, isolated_workers_);
  }
  pre_commit_.require_space_for_parity();
  pre_commit_.start(std::move(manifest), [this](PreCommitResult result) {
    if (result.lost_file_ids.empty()) {
      result.manifest.mutable_source_files()->Swap(&source_files_);
      *result.manifest.mutable_copied_files() = list_copied_files(sources_).get_files();
      return context_.publish(std::move(result.manifest));
    }
    for (const std::uint64_t file_id : result.lost_file_ids) copies_[indexes_by_file_id_.at(file_id)].tally.reset();
    for (const std::string& worker : result.isolated_workers) {
      isolated_workers_.insert(worker);
      for (const std::uint32_t disk_index : context_.get_workers().at(worker).list_writable_disks({})) {
        failed_disks_.insert({worker, disk_index});
      }
    }
    failure_ = result.loss_description;
    continue_copies();
  });
}

}  // namespace pipesort::coordinator
