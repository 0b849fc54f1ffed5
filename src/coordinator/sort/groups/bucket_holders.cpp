#include "coordinator/sort/groups/bucket_holders.h"

#include <algorithm>

#include "coordinator/sort/groups/bucket_plan.h"
#include "coordinator/sort/groups/merge_ranges.h"
#include "coordinator/sort/round_planner.h"
#include "coordinator/tasks/task_group.h"

namespace pipesort::coordinator {

void BucketHolders::resume() {
  for (const pb::Holder& holder : progress_.buckets().holders()) add_task(holder, nullptr);
}

// A task with updates is followed after its success too.
void BucketHolders::add_task(const pb::Holder& holder, std::function<pb::TaskSpec&()> build_spec) {
  context_.add_task({.task_id = holder.store_id(),
                     .worker = holder.worker(),
                     .incarnation = holder.incarnation(),
                     .build_spec = std::move(build_spec),
                     .build_update = [this]() -> pb::RoundUpdate& { return empty_update_; },
                     .callback = std::bind_front(&BucketHolders::handle_report, this, holder.worker())});
}

void BucketHolders::handle_report(const std::string& worker, const pb::TaskReport& report) {
  if (report.has_holder()) reports_[report.task_id()] = report.holder();
  if (report.state() != pb::TaskReport::failed) return;
  if (report.failure().cause() != pb::TaskFailure::transient) throw_task_failure(worker, report);
  const std::string description =
      fmt::format("worker {} has lost its buckets: {}", worker, report.failure().error().message());
  context_.add_event("buckets_lost", description);
  if (!report.failure().is_loss()) {
    progress_.set_last_fault(description);
    pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[worker];
    faults.set_failed_task_count(faults.failed_task_count() + 1);
  }
  remove_holders([&](const pb::Holder& holder) { return holder.store_id() == report.task_id(); });
}

void BucketHolders::remove_holders(const std::function<bool(const pb::Holder&)>& is_removed) {
  if (!progress_.has_buckets()) return;
  auto& holders = *progress_.mutable_buckets()->mutable_holders();
  const auto end = std::stable_partition(holders.pointer_begin(), holders.pointer_end(),
                                         [&](const pb::Holder* holder) { return !is_removed(*holder); });
  for (const auto kept_count = end - holders.pointer_begin(); holders.size() > kept_count; holders.RemoveLast()) {
    const std::uint64_t store_id = holders.rbegin()->store_id();
    context_.release_task(store_id);
    reports_.erase(store_id);
  }
}

void BucketHolders::discard() {
  remove_holders([](const pb::Holder& /*holder*/) { return true; });
  progress_.clear_buckets();
}

void BucketHolders::discard_if_space_is_short() {
  const int holder_count = progress_.buckets().holders_size();
  SpaceRequirement requirement;
  for (const pb::Holder& holder : progress_.buckets().holders()) {
    const auto worker = context_.get_workers().find(holder.worker());
    if (worker == context_.get_workers().end()) continue;
    const double partition_bytes = get_output_bytes_per_record(parameters_.shape, holder_count) *
                                   static_cast<double>(parameters_.shape.record_count) / holder_count;
    const std::vector<std::uint32_t> disk_indexes = worker->second.list_writable_disks({});
    std::vector<std::uint64_t>& disk_bytes = requirement[holder.worker()];
    disk_bytes.resize(worker->second.disks.size());
    for (const std::uint32_t index : disk_indexes)
      disk_bytes[index] = static_cast<std::uint64_t>(partition_bytes) / disk_indexes.size();
  }
  if (context_.get_space_ledger().get_space_factor(context_.get_job_id(), requirement) < 1) discard();
}

const pb::HeldPieces* BucketHolders::find_pieces(const pb::Holder& holder, std::uint64_t round_id) const {
  const auto report = reports_.find(holder.store_id());
  if (report == reports_.end()) return nullptr;
  const auto pieces = std::ranges::find(report->second.rounds(), round_id, &pb::HeldPieces::round_id);
  return pieces != report->second.rounds().end() ? &*pieces : nullptr;
}

bool BucketHolders::is_awaiting_reports() const {
  return std::ranges::any_of(progress_.buckets().holders(), [this](const pb::Holder& holder) {
    return std::ranges::any_of(holder.round_ids(),
                               [&](std::uint64_t round_id) { return find_pieces(holder, round_id) == nullptr; });
  });
}

PieceTable BucketHolders::list_pieces() const {
  const pb::BucketPlan& buckets = progress_.buckets();
  PieceTable pieces(buckets);
  for (const pb::Holder& holder : buckets.holders()) {
    for (const std::uint64_t round_id : holder.round_ids())
      pieces.add_pieces(holder.group_index(), *find_pieces(holder, round_id));
  }
  const std::vector<pb::KeyRange> ranges = list_group_ranges(buckets, find_unfinished_ranges(progress_).ranges);
  for (std::uint32_t index = 0; std::cmp_less(index, buckets.group_sizes_size()); ++index) {
    if (std::ranges::count(ranges, index, &pb::KeyRange::member_index) == 0) pieces.skip_group(index);
  }
  return pieces;
}

void BucketHolders::exclude_small_receivers(pb::RoundPlan& plan) {
  if (!has_buckets()) return;
  const pb::BucketPlan& buckets = progress_.buckets();
  const std::vector<const WorkerInfo*> receivers = list_receivers(plan, context_.get_workers());
  const std::vector<std::uint32_t> member_indexes = list_receiver_indexes(plan);
  std::optional<plan::GroupRoundShapes> shapes;
  // By member index.
  std::map<std::uint32_t, std::string> reasons;
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    const WorkerInfo& worker = *receivers[index];
    const pb::Holder* holder = find_holder(buckets, worker.name);
    if (holder != nullptr && holder->incarnation() == worker.incarnation) continue;
    if (!shapes) shapes = make_group_round_shapes(parameters_.shape, receivers, buckets);
    try {
      plan::choose_holder_settings(worker.hardware, *shapes, buckets.step_count());
    } catch (const RefusedError& error) {
      reasons[member_indexes[index]] = fmt::format("worker {} gets no buckets: {}", worker.name, error.what());
    }
  }
  if (reasons.size() == receivers.size()) {
    context_.add_event("buckets_discarded", reasons.begin()->second);
    return discard();
  }
  if (!reasons.empty()) context_.add_event("holder_skipped", reasons.begin()->second);
  for (const auto& [member_index, reason] : reasons) plan.add_scan_only_member_indexes(member_index);
  std::ranges::sort(*plan.mutable_scan_only_member_indexes());
}

PieceTable BucketHolders::prepare_round(WorkerList receivers) {
  std::map<std::string_view, std::uint64_t> incarnations;
  for (const WorkerInfo* worker : receivers) incarnations[worker->name] = worker->incarnation;
  remove_holders([&](const pb::Holder& holder) {
    const auto entry = incarnations.find(holder.worker());
    return entry == incarnations.end() || entry->second != holder.incarnation();
  });
  if (has_buckets()) {
    add_missing_holders(receivers, *progress_.mutable_buckets());
    const UnfinishedRanges unfinished = find_unfinished_ranges(progress_);
    std::string obstacle = find_obstacle(progress_.buckets(), unfinished, parameters_.partition_control.is_active());
    if (obstacle.empty() && progress_.finished_ranges().empty() &&
        is_regrouping_faster(progress_.buckets(), 1 - get_unscanned_fraction()))
      obstacle = "they have few records yet, and the groups no longer fit their ranges";
    if (obstacle.empty()) {
      start_new_holders(receivers);
      // The holders delete those rounds, whose reports a new leader therefore must not await.
      if (remove_incomplete_rounds(unfinished.ranges, *progress_.mutable_buckets()))
        context_.commit_progress(progress_);
      return list_pieces();
    }
    context_.add_event("buckets_discarded", obstacle);
  }
  discard();
  *progress_.mutable_buckets() = create_bucket_plan(parameters_.shape, receivers);
  start_new_holders(receivers);
  return PieceTable(progress_.buckets());
}

void BucketHolders::start_new_holders(WorkerList receivers) {
  pb::BucketPlan& buckets = *progress_.mutable_buckets();
  if (std::ranges::count(buckets.holders(), 0U, &pb::Holder::store_id) == 0) return;
  const plan::GroupRoundShapes shapes = make_group_round_shapes(parameters_.shape, receivers, buckets);
  for (pb::Holder& holder : *buckets.mutable_holders()) {
    if (holder.store_id() != 0) continue;
    pb::TaskSpec spec;
    spec.set_job_id(context_.get_job_id());
    const pb::NodeHardware& hardware = context_.get_workers().at(holder.worker()).hardware;
    *spec.mutable_holder() = plan::choose_holder_settings(hardware, shapes, buckets.step_count());
    split_read_fraction_ = plan::estimate_split_read_fraction(hardware, spec.holder());
    *spec.mutable_holder()->mutable_key() = parameters_.key;
    holder.set_store_id(context_.generate_id());
    add_task(holder, [spec = std::move(spec)]() mutable -> pb::TaskSpec& { return spec; });
  }
}

void BucketHolders::add_round_pieces(const RoundMembers& members) {
  std::map<std::string_view, pb::Holder*> holders;
  for (pb::Holder& holder : *progress_.mutable_buckets()->mutable_holders()) holders[holder.worker()] = &holder;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const auto entry = holders.find(members.get_name(index));
    if (members.get_result(index) && entry != holders.end()) entry->second->add_round_ids(progress_.round().round_id());
  }
}

bool BucketHolders::has_lost_holder(const RoundMembers& members) const {
  // A round starts with exactly its holders, and none is added during it.
  if (std::cmp_equal(progress_.buckets().holders_size(), members.get_count())) return false;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (members.is_active(index) && find_holder(progress_.buckets(), members.get_name(index)) == nullptr) return true;
  }
  return false;
}

}  // namespace pipesort::coordinator
