#include "coordinator/sort/control/sort_commit.h"

#include <algorithm>

#include "coordinator/sort/sort_progress.h"
#include "storage/parity/codec.h"
#include "storage/parity/misplaced_units.h"

namespace pipesort::coordinator {
namespace {

std::set<std::string> list_evicted_workers(const pb::SortProgress& progress, const WorkerMap& workers) {
  std::set<std::string> names;
  for (const auto& [name, faults] : progress.worker_faults()) {
    if (workers.contains(name) && workers.at(name).incarnation == faults.evicted_incarnation()) names.insert(name);
  }
  return names;
}

}  // namespace

void SortCommit::start() {
  pb::Manifest manifest =
      prove_output(parameters_, progress_.finished_ranges(), record::Tally::from_message(progress_.input_tally()));
  if (parameters_.shape.has_output_parity) {
    manifest.mutable_header()->set_parity_count(storage::kMaxParityCount);
    manifest.mutable_header()->set_parity_unit_record_count(progress_.parity_unit_record_count());
    *manifest.mutable_parity_groups() = progress_.parity_groups();
    // An earlier release may have run some of the rounds.
    if (was_resumed_) storage::mark_unverified_groups(manifest);
    auto& groups = *manifest.mutable_parity_groups();
    groups.erase(std::remove_if(groups.begin(), groups.end(), std::mem_fn(&pb::ParityGroup::is_unverified)),
                 groups.end());
  }
  pre_commit_ = std::make_unique<PreCommit>(context_);
  if (parameters_.shape.has_protected_input())
    pre_commit_->enable_eviction(list_evicted_workers(progress_, context_.get_workers()), isolated_workers_);
  if (!parameters_.partition_control.is_active()) pre_commit_->allow_scattered_partitions();
  pre_commit_->start(std::move(manifest), [this](PreCommitResult result) { handle_pre_commit(std::move(result)); });
}

// The output is complete, so its placement is not worth a wait for input, or the last rounds. A stalled disk of a
// live worker must not cost finished output either.
bool SortCommit::can_redo_scattered_partitions() const {
  const auto has_lost_worker = [this](const pb::FinishedRange& range) {
    const auto worker = context_.get_workers().find(range.worker());
    const auto faults = progress_.worker_faults().find(range.worker());
    return worker == context_.get_workers().end() || !worker->second.is_live ||
           (faults != progress_.worker_faults().end() && faults->second.lost_count() > 0);
  };
  return std::ranges::any_of(progress_.finished_ranges(), has_lost_worker) &&
         parameters_.partition_control.is_active() && !has_redone_scattered_partitions_ &&
         progress_.round_count() < context_.get_options().max_round_count / 2 &&
         !find_unmet_precondition(parameters_, context_.get_workers());
}

void SortCommit::handle_pre_commit(PreCommitResult result) {
  *progress_.mutable_parity_groups() = result.manifest.parity_groups();
  if (result.lost_file_ids.empty() && can_redo_scattered_partitions()) {
    result.lost_file_ids = list_scattered_files(result.manifest);
    result.loss_description = "their files were restored on several workers";
    has_redone_scattered_partitions_ = true;
  }
  if (result.lost_file_ids.empty()) {
    const std::size_t moved_count =
        parameters_.partition_control.is_active() ? count_displaced_partitions(progress_, result.manifest) : 0;
    if (moved_count > 0) {
      context_.add_event("partitions_moved",
                         fmt::format("partition_count={} have lost files on the worker that merged them, and lie "
                                     "partly or wholly on others",
                                     moved_count));
    }
    context_.publish(std::move(result.manifest));
    return;
  }
  isolated_workers_.insert(result.isolated_workers.begin(), result.isolated_workers.end());
  std::ranges::sort(result.lost_file_ids);
  const int lost_count = remove_finished_partitions(progress_, [&](const pb::FinishedRange& finished) {
    return std::ranges::any_of(finished.partition().files(), [&](const pb::DataFile& file) {
      return std::ranges::binary_search(result.lost_file_ids, file.id());
    });
  });
  for (const std::string& name : result.isolated_workers) {
    (*progress_.mutable_worker_faults())[name].set_evicted_incarnation(context_.get_workers().at(name).incarnation);
    context_.add_event("member_evicted", fmt::format("worker {} cannot send its output to other workers", name));
  }
  progress_.set_last_fault(result.loss_description);
  context_.add_event("finished_ranges_lost", fmt::format("range_count={}: {}", lost_count, result.loss_description));
  pre_commit_.reset();
  on_output_lost_();
}

}  // namespace pipesort::coordinator
