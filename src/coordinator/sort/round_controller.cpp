#include "coordinator/sort/round_controller.h"

#include <algorithm>
#include <utility>

#include "coordinator/jobs/task_group.h"
#include "coordinator/sort/round_spec.h"
#include "plan/relay_load.h"
#include "plan/reread_plan.h"
#include "plan/splitters.h"

namespace pipesort::coordinator {
namespace {

// The part of the failure timeout for which reports of broken links are collected before an eviction, so that one
// isolated member is evicted rather than each peer that happens to report it first.
constexpr double kEvictionDelayFraction = 0.2;

}  // namespace

RoundController::RoundController(ResumableJobContext& context, const SortParameters& parameters,
                                 pb::SortProgress& progress, std::function<void()> on_change)
    : context_(context),
      parameters_(parameters),
      progress_(progress),
      plan_(*progress.mutable_round()),
      on_change_(std::move(on_change)),
      members_(parameters, context.get_workers(), plan_) {}

void RoundController::start(std::vector<pb::KeyRange> unfinished_ranges, const SortAdmission& admission) {
  plan_.set_round_id(context_.generate_id());
  unfinished_ranges_ = std::move(unfinished_ranges);
  spec_.set_job_id(context_.get_job_id());
  pb::RoundSpec& spec = *spec_.mutable_round() = make_round_spec(context_, parameters_, progress_, admission);
  spec.mutable_unfinished_ranges()->Add(unfinished_ranges_.begin(), unfinished_ranges_.end());
  if (const auto& group_indexes = spec.relay_group_indexes(); !group_indexes.empty()) {
    context_.add_event("two_hop_exchange", fmt::format("member_count={} exchange records through group_count={}",
                                                       group_indexes.size(), std::ranges::max(group_indexes) + 1));
  }
  outputs_ = RoundOutputs(plan_, context_.get_workers(), parameters_.shape);
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    add_task(index, [this, index]() -> pb::TaskSpec& { return build_spec(index); });
  }
}

void RoundController::resume() {
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (members_.is_active(index)) add_task(index, nullptr);
  }
}

TaskId RoundController::get_task_id(std::uint32_t index) const { return mix_bits(plan_.round_id() + index); }

void RoundController::add_task(std::uint32_t index, std::function<pb::TaskSpec&()> build_spec) {
  context_.add_task({.task_id = get_task_id(index),
                     .worker = members_.get_name(index),
                     .incarnation = plan_.members(static_cast<int>(index)).incarnation(),
                     .build_spec = std::move(build_spec),
                     .build_update = [this, index]() -> pb::RoundUpdate& { return build_update(index); },
                     .callback =
                         [this, index, on_change = on_change_](const pb::TaskReport& report) {
                           handle_report(index, report);
                           on_change();
                         }});
}

std::vector<TaskId> RoundController::list_task_ids() const {
  std::vector<TaskId> task_ids(members_.get_count());
  for (std::uint32_t index = 0; index < task_ids.size(); ++index) task_ids[index] = get_task_id(index);
  return task_ids;
}

pb::TaskSpec& RoundController::build_spec(std::uint32_t index) {
  pb::RoundSpec& spec = *spec_.mutable_round();
  spec.set_member_index(index);
  spec.clear_input_files();
  for (const int file_index : members_.get_file_indexes(index)) {
    *spec.add_input_files() =
        make_input_file(parameters_.files[file_index], plan_.files(file_index), members_.get_name(index));
  }
  const std::span candidates = outputs_.get_own_candidates(index);
  spec.mutable_output_candidates()->Assign(candidates.begin(), candidates.end());
  return spec_;
}

pb::RoundUpdate& RoundController::build_update(std::uint32_t index) {
  if (update_.ranges().empty()) {
    *update_.mutable_ranges() = plan_.ranges();
    *update_.mutable_reread() = plan_.reread();
  }
  *update_.mutable_lost_member_indexes() = plan_.lost_member_indexes();
  update_.clear_adopted_file_ids();
  for (const int file_index : members_.get_file_indexes(index)) {
    const pb::FilePlan& file = plan_.files(file_index);
    if (file.owner_index() == index && file.initial_owner_index() != index) {
      update_.add_adopted_file_ids(parameters_.files[file_index].file->id());
    }
  }
  const std::span candidates = outputs_.get_offload_candidates(index);
  update_.mutable_offload_candidates()->Assign(candidates.begin(), candidates.end());
  return update_;
}

void RoundController::send_updates() {
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) context_.send_update(get_task_id(index));
}

void RoundController::handle_report(std::uint32_t index, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::failed) {
    handle_failure(index, report);
    return;
  }
  if (report.round_result().is_range_incomplete() && !members_.get_result(index)) {
    context_.add_event("relay_lost", fmt::format("the range of worker {} is redone", members_.get_name(index)));
  }
  members_.apply_report(index, report);
  if (!has_ranges() && report.has_sample()) handle_summary(index, report.sample());
}

void RoundController::handle_failure(std::uint32_t index, const pb::TaskReport& report) {
  const pb::TaskFailure& failure = report.failure();
  const std::string& name = members_.get_name(index);
  const std::string& reason = failure.error().message();
  if (failure.is_loss()) {
    add_departure(index, "member_lost", reason);
    return;
  }
  switch (failure.cause()) {
    case pb::TaskFailure::bad_replica:
      (*progress_.mutable_worker_faults())[name].set_has_bad_replica(true);
      add_departure(index, "bad_replica", reason);
      break;
    case pb::TaskFailure::range_overflow:
      add_departure(index, "range_overflow", reason);
      break;
    case pb::TaskFailure::transient: {
      pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[name];
      faults.set_failed_task_count(faults.failed_task_count() + 1);
      add_departure(index, "task_failed", reason);
      break;
    }
    default:
      throw_task_failure(name, report);
  }
}

void RoundController::handle_summary(std::uint32_t index, const pb::SampleSummary& summary) {
  if (summary.stage() != update_.sample_stage()) return;
  summaries_[index] = summary;
  if (summaries_.size() == members_.get_count() && departures_.empty()) issue_ranges();
}

void RoundController::issue_ranges() {
  std::vector<pb::SampleSummary> summaries;
  for (auto& [index, summary] : std::exchange(summaries_, {})) summaries.push_back(std::move(summary));
  if (const std::uint32_t block_count = plan::choose_sample_block_count(summaries, parameters_.shape.record_size)) {
    update_.set_sample_stage(update_.sample_stage() + 1);
    update_.set_sample_block_count(block_count);
    context_.add_event("sample_extended", fmt::format("each member samples block_count={}", block_count));
  } else {
    for (const std::uint32_t index : plan_.scan_only_member_indexes()) summaries[index].set_is_scan_only(true);
    const std::vector<pb::KeyRange> ranges = plan::select_ranges(
        summaries, unfinished_ranges_, parameters_.shape.record_size, spec_.round().max_output_record_count());
    needs_direct_exchange_ = should_abandon_relays(summaries, ranges);
    if (needs_direct_exchange_) return;
    plan_.mutable_ranges()->Add(ranges.begin(), ranges.end());
    progress_.set_round_count(progress_.round_count() + 1);
    if (spec_.round().may_reread())
      *plan_.mutable_reread() = plan::plan_rereading(summaries, ranges, parameters_.shape);
    context_.commit_progress(progress_);
  }
  send_updates();
}

bool RoundController::should_abandon_relays(std::span<const pb::SampleSummary> summaries,
                                            std::span<const pb::KeyRange> ranges) const {
  const auto& group_indexes = spec_.round().relay_group_indexes();
  if (group_indexes.empty() || parameters_.shape.exchange_route != pb::ExchangeRoute::automatic) return false;
  const exchange::RelayTopology topology({group_indexes.data(), static_cast<std::size_t>(group_indexes.size())});
  return plan::has_overloaded_relay(topology, summaries, ranges, parameters_.shape.record_size);
}

void RoundController::handle_tick() {
  if (context_.get_membership().is_awaiting_workers()) return;
  offer_offloads();
  evict_unreachable_members();
  if (departures_.empty()) return;
  if (has_ranges()) {
    apply_departures();
  } else {
    is_aborted_ = true;
  }
}

void RoundController::offer_offloads() {
  for (const std::uint32_t index : outputs_.add_offloads(plan_, members_, context_.get_workers())) {
    context_.add_event("output_offloaded",
                       fmt::format("worker {} lags, and may write to its peers' disks", members_.get_name(index)));
    context_.send_update(get_task_id(index));
  }
}

void RoundController::evict_unreachable_members() {
  const double timeout_seconds = context_.get_options().failure_timeout_seconds;
  std::vector<BrokenLink> links =
      link_history_.confirm_links(members_.list_broken_links(), context_.get_seconds(), [&](std::uint32_t index) {
        return context_.get_membership().get_timeout_seconds(members_.get_name(index)) - timeout_seconds;
      });
  // A member that neither a peer nor the coordinator can reach has crashed. Its failure timeout would add nothing.
  for (const auto& [reporter, peer] : links) {
    if (departures_.contains(peer) || context_.get_membership().is_connected(members_.get_name(peer))) continue;
    add_departure(peer, "member_lost",
                  fmt::format("it has lost its connections to the coordinator and to {}", members_.get_name(reporter)));
  }
  std::erase_if(links, [this](const BrokenLink& link) {
    return departures_.contains(link.first) || departures_.contains(link.second);
  });
  if (links.empty()) {
    broken_link_seconds_.reset();
    return;
  }
  broken_link_seconds_ = broken_link_seconds_.value_or(context_.get_seconds());
  if (context_.get_seconds() - *broken_link_seconds_ < kEvictionDelayFraction * timeout_seconds) return;
  broken_link_seconds_.reset();
  for (const std::uint32_t index :
       choose_evictions(links, [this](std::uint32_t member) { return members_.get_departure_cost(member); })) {
    const pb::RoundMember& member = plan_.members(static_cast<int>(index));
    (*progress_.mutable_worker_faults())[member.worker()].set_evicted_incarnation(member.incarnation());
    add_departure(index, "member_evicted", "it cannot exchange data with all other members");
  }
}

void RoundController::add_departure(std::uint32_t index, const std::string& event_kind, const std::string& reason) {
  if (!departures_.insert(index).second) return;
  if (event_kind == "member_lost" || event_kind == "member_evicted") {
    pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[members_.get_name(index)];
    faults.set_lost_count(faults.lost_count() + 1);
  }
  progress_.set_last_fault(fmt::format("worker {} leaves the round: {}", members_.get_name(index), reason));
  context_.add_event(event_kind, progress_.last_fault());
}

void RoundController::apply_departures() {
  for (const std::uint32_t index : std::exchange(departures_, {})) members_.remove_member(index);
  if (const std::vector<std::uint32_t> unsealed = members_.list_unsealed_members(); !unsealed.empty()) {
    if (const std::optional<std::size_t> file_count = members_.adopt_orphaned_files()) {
      context_.add_event("files_adopted", fmt::format("other members scan file_count={} again", *file_count));
    } else {
      for (const std::uint32_t index : unsealed) members_.remove_member(index);
      context_.add_event("unsealed_members_removed",
                         fmt::format("member_count={} need input that no member can scan", unsealed.size()));
    }
  }
  context_.commit_progress(progress_);
  context_.record_progress();
  for (const std::uint32_t index : plan_.lost_member_indexes()) context_.release_task(get_task_id(index));
  send_updates();
}

}  // namespace pipesort::coordinator
