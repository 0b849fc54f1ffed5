#include "coordinator/sort/control/slow_members.h"

#include <algorithm>

#include "coordinator/health/racks.h"
#include "coordinator/health/slow_parts.h"
#include "coordinator/sort/avoided_workers.h"
#include "coordinator/sort/control/round_change.h"
#include "coordinator/sort/forecast/round_forecast.h"
#include "coordinator/sort/sort_progress.h"

#include "plan/slow_member_choice.h"
#include "plan/time_model.h"

namespace pipesort::coordinator {
namespace {

// A job ends at most this many rounds because of slow members. A direct round costs another scan.
constexpr std::uint32_t kMaxSlowDirectRoundCount = 2;
constexpr std::uint32_t kMaxSlowGroupedRoundCount = 8;
constexpr double kCheckIntervalSeconds = 0.5;
// A wrong decision costs more in a long job, and twice as much once the scan is done. So a slowdown must have lasted
// for this part of a scan at first, and twice as long in the merge.
constexpr double kDirectEvidenceFraction = 0.05;
// With merge groups it costs no scan.
constexpr double kGroupedEvidenceFraction = 0.025;

// Members whose busiest part has this load wait for no other member.
constexpr double kUndelayedUtilization = 0.9;
// Removing a member from a merge round also takes a distribution round for its pieces.
constexpr double kMergeRemovalChangeCount = 3;
// Below this, a link is cut off rather than congested.
constexpr double kMinCongestedPace = 0.02;
// The last removal waits for two heartbeat intervals, and for at least this long.
constexpr double kMinLastRemovalDelaySeconds = 2;
constexpr double kLastRemovalDelaysPerFailureTimeout = 5;

// Returns the part of a member's traffic that goes to all racks alike. A merge round sends only replicas and parity
// there.
double get_crossing_fraction(const plan::SortShape& shape, const pb::RoundPlan& round) {
  if (round.kind() != pb::merge_round) return 1;
  const double copy_count = shape.has_output_parity ? 1 : shape.output_replica_count - 1;
  return round.is_rack_local() ? 0 : copy_count / (1 + copy_count);
}

// Returns a lower bound for the size of the runs and the output on the active members that are not in `excluded`.
double sum_round_bytes(const plan::SortShape& shape, const RoundMembers& members,
                       const std::map<std::uint32_t, pb::Slowness>& excluded) {
  double bytes = 0;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    if (!members.is_active(index) || excluded.contains(index)) continue;
    const pb::RoundProgress& progress = members.get_progress(index);
    const auto output_bytes = static_cast<double>(progress.output_record_count() * shape.record_size);
    bytes += get_unmerged_run_bytes(progress, shape.record_size) + shape.output_replica_count * output_bytes;
  }
  return bytes;
}

}  // namespace

std::map<std::uint32_t, pb::Slowness> SlowMemberDetector::choose_members_to_remove() {
  if (context_.get_seconds() - check_seconds_ < kCheckIntervalSeconds) return {};
  update_suspects(context_.get_seconds() - std::exchange(check_seconds_, context_.get_seconds()));
  const bool is_direct = progress_.round().kind() == pb::direct_round;
  const double evidence_fraction = is_direct ? kDirectEvidenceFraction : kGroupedEvidenceFraction;
  const double min_slow_seconds =
      std::max(kRateWindowSeconds, evidence_fraction * (1 + get_scanned_fraction()) * predict_scan_seconds());
  const std::uint32_t max_round_count = is_direct ? kMaxSlowDirectRoundCount : kMaxSlowGroupedRoundCount;
  const double min_delay_seconds = get_min_delay_seconds();
  std::map<std::uint32_t, pb::Slowness> chosen;
  bool has_pending_suspect = false;
  for (auto& [index, suspect] : suspects_) {
    // While the last removal is delayed, a member need not report again in the very check that ends the delay.
    suspect.is_proven = suspect.is_blamed && suspect.slow_seconds >= min_slow_seconds &&
                        (!suspect.is_starved || suspect.delay_seconds >= min_delay_seconds) &&
                        (suspect.is_slow_now || (suspect.is_proven && delay_start_seconds_)) &&
                        check_uplink_excluded(context_.get_workers().at(members_.get_name(index)), suspect);
    has_pending_suspect |= suspect.is_blamed && !suspect.is_proven;
    if (!suspect.is_proven) continue;
    const std::string& name = members_.get_name(index);
    if (!context_.get_workers().at(name).slowness) context_.mark_worker_slow(name, suspect.slowness);
    if (progress_.slow_round_count() < max_round_count && is_removal_faster(index, suspect.slowness)) {
      chosen[index] = suspect.slowness;
    }
  }
  // Heartbeats are out of phase, and no round is left for a member that is proven slow a moment later.
  if (!chosen.empty() && has_pending_suspect && progress_.slow_round_count() + 1 == max_round_count) {
    delay_start_seconds_ = delay_start_seconds_.value_or(check_seconds_);
    const double delay_seconds = std::max(kMinLastRemovalDelaySeconds, context_.get_options().failure_timeout_seconds /
                                                                           kLastRemovalDelaysPerFailureTimeout);
    if (check_seconds_ - *delay_start_seconds_ < delay_seconds) return {};
  }
  delay_start_seconds_.reset();
  if (chosen.empty()) return {};
  const std::set<std::string> avoided_names =
      choose_avoided_workers(parameters_, context_.get_workers(), context_.get_space_ledger(), context_.get_job_id(),
                             progress_, sum_round_bytes(parameters_.shape, members_, chosen));
  std::erase_if(chosen, [&](const auto& entry) { return !avoided_names.contains(members_.get_name(entry.first)); });
  for (const auto& [index, slowness] : chosen) {
    (*progress_.mutable_worker_faults())[members_.get_name(index)].set_was_slow(true);
  }
  if (!chosen.empty()) progress_.set_slow_round_count(progress_.slow_round_count() + 1);
  return chosen;
}

bool SlowMemberDetector::try_avoid_member(std::uint32_t index) {
  const std::string& name = members_.get_name(index);
  if (has_irreplaceable_input(parameters_, context_.get_workers(), {name})) return false;
  pb::WorkerFaults& faults = (*progress_.mutable_worker_faults())[name];
  // This round was planned to avoid it and still needs its input, so the next round would have it as a member again.
  if (faults.was_slow()) return false;
  faults.set_was_slow(true);
  faults.set_was_slow(choose_avoided_workers(parameters_, context_.get_workers(), context_.get_space_ledger(),
                                             context_.get_job_id(), progress_,
                                             sum_round_bytes(parameters_.shape, members_, {{index, {}}}))
                          .contains(name));
  return faults.was_slow();
}

bool SlowMemberDetector::is_congested(std::uint32_t index) const {
  const pb::Slowness* slowness = find_slowness(index);
  return slowness != nullptr && (slowness->part() == pb::Slowness::cpu || get_pace(*slowness) >= kMinCongestedPace);
}

const pb::Slowness* SlowMemberDetector::find_slowness(std::uint32_t index) const {
  const auto worker = context_.get_workers().find(members_.get_name(index));
  if (worker != context_.get_workers().end() && worker->second.slowness) return &worker->second.slowness.value();
  const auto suspect = suspects_.find(index);
  return suspect != suspects_.end() ? &suspect->second.slowness : nullptr;
}

bool SlowMemberDetector::check_uplink_excluded(const WorkerInfo& worker, Suspect& suspect) {
  if (suspect.slowness.part() != pb::Slowness::link || worker.slowness || planned_uplink_rate_ == 0) return true;
  if (!suspect.probe) suspect.probe = std::make_unique<LinkProbe>(context_, worker, suspect.slowness);
  const LinkProbe::Verdict verdict = suspect.probe->update_verdict();
  if (verdict == LinkProbe::Verdict::kHealthy) suspect = {};
  return verdict == LinkProbe::Verdict::kSlow;
}

void SlowMemberDetector::update_suspects(double elapsed_seconds) {
  std::vector<std::uint32_t> indexes;
  std::vector<const WorkerInfo*> workers;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    const auto entry = context_.get_workers().find(members_.get_name(index));
    if (!members_.is_active(index) || entry == context_.get_workers().end()) {
      suspects_.erase(index);
      continue;
    }
    indexes.push_back(index);
    workers.push_back(&entry->second);
  }
  const SlowParts parts = find_slow_parts(workers, get_crossing_fraction(parameters_.shape, progress_.round()));
  for (std::size_t position = 0; position < workers.size(); ++position) {
    const auto own_part = parts.workers.find(workers[position]->name);
    const auto uplink = parts.uplinks.find(workers[position]->rack);
    Suspect& suspect = suspects_[indexes[position]];
    // The means of a dead worker keep their last values until its failure timeout, while those of the others decay.
    const double report_seconds = workers[position]->load.get_report_seconds();
    const bool has_new_report = report_seconds > std::exchange(suspect.report_seconds, report_seconds);
    suspect.is_blamed = own_part != parts.workers.end();
    suspect.is_slow_now = has_new_report && suspect.is_blamed;
    if (suspect.is_blamed) {
      // The needed rate seems low while the other members only fill their buffers.
      const pb::Slowness previous = std::exchange(suspect.slowness, own_part->second);
      if (previous.part() == suspect.slowness.part() &&
          previous.needed_bytes_per_second() > suspect.slowness.needed_bytes_per_second()) {
        suspect.slowness = previous;
        suspect.slowness.set_bytes_per_second(own_part->second.bytes_per_second());
      }
      suspect.slow_seconds += elapsed_seconds * get_evidence_weight(suspect.slowness);
      suspect.is_starved |= suspect.slowness.part() == pb::Slowness::cpu;
      if (suspect.is_starved)
        suspect.delay_seconds += elapsed_seconds * measure_delay_fraction(indexes[position], indexes, workers);
    } else if (uplink != parts.uplinks.end()) {
      // This never adds up to enough evidence against the member itself.
      suspect = {.slowness = uplink->second, .slow_seconds = kRateWindowSeconds / 2};
    } else {
      suspect.slow_seconds -= elapsed_seconds;
    }
  }
  std::erase_if(suspects_, [](const auto& entry) { return entry.second.slow_seconds <= 0; });
}

double SlowMemberDetector::measure_delay_fraction(std::uint32_t index, std::span<const std::uint32_t> indexes,
                                                  std::span<const WorkerInfo* const> workers) const {
  const pb::RoundPlan& round = progress_.round();
  const auto get_group_index = [&](std::uint32_t member_index) {
    return round.kind() == pb::merge_round ? round.members(static_cast<int>(member_index)).group_index() : 0;
  };
  std::vector<const WorkerInfo*> waiting_workers;
  for (std::size_t position = 0; position < workers.size(); ++position) {
    if (indexes[position] != index && get_group_index(indexes[position]) == get_group_index(index))
      waiting_workers.push_back(workers[position]);
  }
  const double uplink_limit = find_uplink_limit(workers, get_crossing_fraction(parameters_.shape, round));
  return std::max(0.0, 1 - find_typical_utilization(waiting_workers, uplink_limit) / kUndelayedUtilization);
}

// A processor is often starved only for a while, and merge groups often absorb that. So it must have delayed the round
// by as much as ending the round costs. See journal/slow-senders.md.
double SlowMemberDetector::get_min_delay_seconds() const {
  const pb::RoundPlan& round = progress_.round();
  if (round.kind() == pb::direct_round) return 0;
  return (round.kind() == pb::merge_round ? kMergeRemovalChangeCount : 1) *
         estimate_round_change_seconds(round, get_round_scanned_fraction(), predict_scan_seconds());
}

double SlowMemberDetector::get_round_scanned_fraction() const {
  double record_count = 0;
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    record_count += static_cast<double>(members_.get_progress(index).scanned_record_count());
  }
  return record_count / static_cast<double>(parameters_.shape.get_input_record_count());
}

double SlowMemberDetector::get_scanned_fraction() const {
  // Merge groups have the rest in their buckets.
  const double held_fraction =
      progress_.round().kind() == pb::direct_round ? 0 : 1 - progress_.round().scanned_fraction();
  return std::min(1.0, held_fraction + get_round_scanned_fraction());
}

double SlowMemberDetector::find_min_uplink_rate() const {
  double min_rate = 0;
  for (const auto& [rack, rate] : find_uplink_rates(list_writable_workers(context_.get_workers()))) {
    if (rate > 0 && (min_rate == 0 || rate < min_rate)) min_rate = rate;
  }
  return min_rate;
}

double SlowMemberDetector::get_uplink_rate_factor() const {
  return planned_uplink_rate_ > 0 ? std::max(1.0, find_min_uplink_rate() / planned_uplink_rate_) : 1;
}

double SlowMemberDetector::predict_scan_seconds() const {
  const double planned_seconds = progress_.round().predicted_scan_seconds();
  const double rate_factor = get_uplink_rate_factor();
  const pb::RoundCosts costs = plan::scale_uplink_rate(progress_.round().costs(), rate_factor);
  // The scan gains at most rate_factor, and less if another resource becomes the bottleneck.
  return std::clamp(plan::predict_time(costs, plan::Work{.first_read = 1, .rebuild = 1, .exchange = 1}).seconds,
                    planned_seconds / rate_factor, planned_seconds);
}

bool SlowMemberDetector::is_removal_faster(std::uint32_t index, const pb::Slowness& slowness) const {
  const std::string& name = members_.get_name(index);
  // The round gives it as little as it can already.
  if (progress_.worker_faults().contains(name) && progress_.worker_faults().at(name).was_slow()) return false;
  const plan::SortShape& shape = parameters_.shape;
  const pb::RoundProgress& progress = members_.get_progress(index);
  const double member_count = members_.get_count();
  const double share_count = static_cast<double>(shape.record_count) / member_count;
  const double range_count = share_count - static_cast<double>(count_finished_records(progress_)) / member_count;
  const auto get_rest = [&](std::uint64_t done_count) {
    return std::max(0.0, range_count - static_cast<double>(done_count)) / share_count;
  };
  const pb::RoundCosts costs = plan::scale_uplink_rate(progress_.round().costs(), get_uplink_rate_factor());
  const plan::Work merge{
      .second_read = progress.scheduled_reread_fraction(),
      .exchange = progress.scheduled_merged_fraction(),
      .run_read = get_spilled_bytes(progress, shape.record_size) / std::max(1.0, costs.spill().disk_bytes()),
      .output = 1};
  const pb::RoundPlan& round = progress_.round();
  const bool has_groups = round.kind() != pb::direct_round;
  const double merge_seconds = has_groups ? round.predicted_merge_seconds() : plan::predict_time(costs, merge).seconds;
  const auto is_faster = [&](bool is_irreplaceable) {
    return plan::is_removal_faster(
        shape,
        {.slowness = slowness,
         .member_count = member_count,
         .scan_seconds = predict_scan_seconds(),
         .merge_seconds = merge_seconds * share_count / std::max(1.0, range_count),
         .scanned_fraction = get_scanned_fraction(),
         .unreceived_fraction = get_rest(round.kind() == pb::distribution_round ? 0 : progress.received_record_count()),
         .unmerged_fraction = get_rest(progress.output_record_count()),
         .has_irreplaceable_input = is_irreplaceable,
         .group_size = has_groups ? member_count / progress_.buckets().group_sizes_size() : 0});
  };
  // has_irreplaceable_input() visits all parity groups, so it is called only if its result matters.
  const bool is_faster_if_replaceable = is_faster(false);
  if (is_faster_if_replaceable == is_faster(true)) return is_faster_if_replaceable;
  return is_faster_if_replaceable != has_irreplaceable_input(parameters_, context_.get_workers(), {name});
}

}  // namespace pipesort::coordinator
