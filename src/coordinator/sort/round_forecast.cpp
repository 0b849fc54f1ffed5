#include "coordinator/sort/round_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/sort/sort_progress.h"
#include "io/rate_estimator.h"
#include "plan/calibration_noise.h"
#include "plan/cost_model.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMinTimeFactor = 0.2;
constexpr double kMaxTimeFactor = 20;
// Progress runs ahead of the disks whenever buffers fill, so a factor between this and 1 counts as 1.
constexpr double kMaxFastFactor = 0.85;
// The pace is measured over this part of the round's predicted time, which evens out the ends of the passes.
constexpr double kPaceDecayFraction = 0.4;
constexpr double kMinPaceDecaySeconds = 1;
// A worker's own estimate covers only its last few requests.
constexpr double kRateDecaySeconds = 3;
// Within this part of the failure timeout, every member that runs has reported.
constexpr double kReportTimeoutFraction = 0.25;
// From this part of the records on, the received ones show the sizes of the ranges.
constexpr double kMinReceivedFraction = 0.1;
// The time of a smaller first pass is mostly fixed costs.
constexpr double kMinScannedFraction = 0.01;

// Where the two cost about the same, the model may spill what the members read again.
double get_spill_bytes(const pb::Prediction& prediction, const pb::RoundPlan& plan) {
  const bool rereads_instead =
      plan.reread().step_count() > 0 && prediction.exchange_route() != pb::ExchangeRoute::deferred;
  return rereads_instead ? 0 : static_cast<double>(prediction.spilled_bytes_per_node());
}

DiskRate get_disk_rate(const WorkerInfo& worker, int disk_index, double live_rate) {
  const pb::DiskRates& calibration =
      disk_index < worker.hardware.disks_size() ? worker.hardware.disks(disk_index) : pb::DiskRates::default_instance();
  const double calibrated_rate = calibration.read_bytes_per_second();
  if (calibrated_rate == 0) return {io::kUnmeasuredBytesPerSecond, io::kUnmeasuredBytesPerSecond};
  return {calibrated_rate, live_rate > 0 ? plan::estimate_sustained_rate(live_rate, calibration) : calibrated_rate};
}

}  // namespace

void PaceEstimator::add_interval(double elapsed_seconds, double work_seconds, double decay_seconds) {
  if (elapsed_seconds_ == 0) {
    elapsed_seconds_ = decay_seconds / 2;
    work_seconds_ = elapsed_seconds_ / (initial_factor_ < 1 ? initial_factor_ * kMaxFastFactor : initial_factor_);
  }
  const double decay = std::exp(-elapsed_seconds / decay_seconds);
  elapsed_seconds_ = decay * elapsed_seconds_ + elapsed_seconds;
  work_seconds_ = decay * work_seconds_ + work_seconds;
}

double PaceEstimator::get_time_factor() const {
  if (elapsed_seconds_ == 0) return initial_factor_;
  const double factor = elapsed_seconds_ / std::max(work_seconds_, elapsed_seconds_ / kMaxTimeFactor);
  return factor >= 1 ? factor : std::clamp(factor / kMaxFastFactor, kMinTimeFactor, 1.0);
}

double PaceEstimator::get_later_time_factor() const { return std::sqrt(get_time_factor()); }

void PaceEstimator::start_pass() {
  initial_factor_ = get_later_time_factor();
  elapsed_seconds_ = work_seconds_ = 0;
}

double RoundForecast::update_estimate(const pb::Prediction& prediction, double adoption_seconds) {
  const double now = context_.get_seconds();
  const double elapsed_seconds = work_ ? now - update_seconds_ : 0;
  update_seconds_ = now;
  const RoundRates rates = update_disks(elapsed_seconds);
  const int lost_count = progress_.round().lost_member_indexes_size();
  const bool has_lost_member = work_ && work_->members.size() + lost_count != members_.get_count();
  if (has_lost_member) adoption_backlog_ = {.initial_bytes = get_mean_scan_bytes(*work_)};
  RoundWork work = describe_work(prediction);
  apply_prediction(prediction, work);
  apply_adoption(adoption_seconds, work);
  const WorkSeconds seconds = estimate_work_seconds(work, rates);

  // The stall until a loss is detected, the adoption that follows it, and the work that a new prediction adds or
  // removes are no part of the pace.
  if (has_lost_member) pace_ = {};
  if (members_.get_phase() >= pb::RoundProgress::merge && !std::exchange(is_merging_, true)) pace_.start_pass();
  const bool is_adopting = !progress_.round().lost_member_indexes().empty() && seconds.mean.scan > 0;
  const bool has_new_prediction = std::exchange(predicted_seconds_, prediction.seconds()) != prediction.seconds();
  const double report_seconds = kReportTimeoutFraction * context_.get_options().failure_timeout_seconds;
  const bool has_silent_member = std::ranges::any_of(work.members, [&](const MemberWork& member) {
    return now - get_worker(member.member_index).usage_seconds > report_seconds;
  });
  if (!work_ || has_lost_member || is_adopting || has_new_prediction || has_silent_member) {
    measurement_start_seconds_ = now + report_seconds;
  } else if (now > measurement_start_seconds_ && !seconds.has_laggard(pace_.get_time_factor())) {
    // Both estimates use the same rates, so that only progress makes a difference.
    const PassSeconds before = estimate_work_seconds(*work_, rates).mean;
    pace_.add_interval(elapsed_seconds, before.scan + before.merge - seconds.mean.scan - seconds.mean.merge,
                       std::max(kMinPaceDecaySeconds, kPaceDecayFraction * prediction.seconds()));
  }
  work_ = std::move(work);
  const double merge_factor = is_merging_ ? pace_.get_time_factor() : pace_.get_later_time_factor();
  return seconds.get_total(pace_.get_time_factor(), merge_factor) + plan::get_phase_seconds(prediction, "commit");
}

double RoundForecast::predict_remaining_seconds(const pb::Prediction& prediction) {
  update_disks(/*elapsed_seconds=*/0);
  RoundWork work = describe_work(prediction);
  apply_prediction(prediction, work);
  const PassSeconds seconds = predict_mean_seconds(work);
  return seconds.scan + seconds.merge + plan::get_phase_seconds(prediction, "commit");
}

const WorkerInfo& RoundForecast::get_worker(std::uint32_t index) const {
  return context_.get_workers().at(members_.get_name(index));
}

double RoundForecast::get_bytes(std::uint64_t record_count) const {
  return static_cast<double>(record_count) * parameters_.shape.record_size;
}

double RoundForecast::get_sorted_bytes() const {
  return std::max(1.0, parameters_.shape.get_bytes() - get_bytes(count_finished_records(progress_)));
}

RoundRates RoundForecast::update_disks(double elapsed_seconds) {
  const double weight = work_ ? -std::expm1(-elapsed_seconds / kRateDecaySeconds) : 1;
  disks_.resize(members_.get_count());
  RoundRates rates(members_.get_count());
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (!members_.is_active(index)) continue;
    const WorkerInfo& worker = get_worker(index);
    std::vector<DiskHistory>& disks = disks_[index];
    disks.resize(std::max(disks.size(), worker.disks.size()));
    rates[index].resize(disks.size());
    const int disk_count = std::min(static_cast<int>(worker.disks.size()), worker.usage.disks_size());
    for (int disk_index = 0; disk_index < disk_count; ++disk_index) {
      DiskHistory& disk = disks[disk_index];
      const auto written_bytes = static_cast<double>(worker.usage.disks(disk_index).bytes_written());
      if (!disk.initial_written_bytes) disk.initial_written_bytes = written_bytes;
      if (members_.get_progress(index).phase() < pb::RoundProgress::merge) {
        disk.spilled_bytes = std::max(0.0, written_bytes - *disk.initial_written_bytes);
      }
      const double live_rate = worker.disks[disk_index].current_bytes_per_second();
      disk.mean_rate = disk.mean_rate == 0 ? live_rate : std::lerp(disk.mean_rate, live_rate, weight);
      if (worker.is_disk_usable(disk_index))
        rates[index][disk_index] = get_disk_rate(worker, disk_index, disk.mean_rate);
    }
  }
  return rates;
}

RoundWork RoundForecast::describe_work(const pb::Prediction& prediction) const {
  const pb::RoundPlan& plan = progress_.round();
  const std::vector<std::uint32_t> receiver_indexes = list_receiver_indexes(plan);
  const double mean_range_bytes =
      get_sorted_bytes() / std::max(1, plan.members_size() - plan.scan_only_member_indexes_size());
  const double total_range_bytes = mean_range_bytes * static_cast<double>(receiver_indexes.size());
  double received_bytes = 0;
  for (const std::uint32_t index : receiver_indexes) {
    received_bytes += get_bytes(members_.get_progress(index).received_record_count());
  }
  const double mean_spill_bytes = get_spill_bytes(prediction, plan);

  RoundWork work{.can_steal = parameters_.shape.input_replica_count > 1 && plan.lost_member_indexes().empty()};
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (!members_.is_active(index)) continue;
    double range_bytes = std::ranges::binary_search(receiver_indexes, index) ? mean_range_bytes : 0;
    if (received_bytes > kMinReceivedFraction * total_range_bytes) {
      range_bytes =
          total_range_bytes * get_bytes(members_.get_progress(index).received_record_count()) / received_bytes;
    }
    const double spill_bytes = mean_spill_bytes > 0 ? mean_spill_bytes + range_bytes - mean_range_bytes : 0;
    work.members.push_back(describe_member(index, range_bytes, spill_bytes));
  }
  return work;
}

MemberWork RoundForecast::describe_member(std::uint32_t index, double range_bytes, double spill_bytes) const {
  const pb::RoundProgress& progress = members_.get_progress(index);
  const std::vector<DiskHistory>& disks = disks_[index];
  const double unmerged_fraction =
      progress.phase() > pb::RoundProgress::merge || members_.get_result(index)
          ? 0
          : std::max(0.0, 1 - get_bytes(progress.output_record_count()) / std::max(1.0, range_bytes));
  const double output_bytes = range_bytes * parameters_.shape.output_replica_count;
  MemberWork member{.member_index = index, .output_bytes = unmerged_fraction * output_bytes};

  const double spilled_bytes =
      std::max(0.0, static_cast<double>(progress.work_bytes()) - get_bytes(progress.reread_record_count()));
  if (progress.phase() < pb::RoundProgress::merge) {
    member.spill_bytes =
        std::max(0.0, std::min(spill_bytes - spilled_bytes, range_bytes - get_bytes(progress.received_record_count())));
  }
  // The 1 spreads the runs evenly if this leader has not seen them written.
  double total_weight = 0;
  for (const DiskHistory& disk : disks) total_weight += disk.spilled_bytes + 1;
  for (const DiskHistory& disk : disks) {
    member.disks.push_back({.run_bytes = unmerged_fraction * spilled_bytes * (disk.spilled_bytes + 1) / total_weight});
  }
  // Adopted files withhold nothing.
  const double reread_fraction = adoption_backlog_ ? 0 : progress.scheduled_reread_fraction();
  for (int disk_index = 0; disk_index < std::min<int>(progress.backlogs_size(), std::ssize(disks)); ++disk_index) {
    DiskWork& disk = member.disks[disk_index];
    disk.first_read_bytes = static_cast<double>(progress.backlogs(disk_index).first_read_bytes());
    disk.second_read_bytes = static_cast<double>(progress.backlogs(disk_index).second_read_bytes());
    member.withheld_bytes += reread_fraction * disk.first_read_bytes;
    if (disk.second_read_bytes == 0) continue;
    member.final_output_bytes =
        std::min<double>(unmerged_fraction, 1 - progress.scheduled_merged_fraction()) * output_bytes;
  }
  return member;
}

void RoundForecast::apply_prediction(const pb::Prediction& prediction, RoundWork& work) {
  if (seconds_per_byte_ && (members_.get_phase() >= pb::RoundProgress::merge || adoption_backlog_)) {
    work.seconds_per_byte = *seconds_per_byte_;
    return;
  }
  // Input that is sorted already is read only during the merge.
  double scan_bytes = 0;
  double reread_bytes = 0;
  const auto member_count = static_cast<double>(work.members.size());
  for (const MemberWork& member : work.members) {
    const pb::RoundProgress& progress = members_.get_progress(member.member_index);
    scan_bytes += get_bytes(progress.scanned_record_count()) / member_count;
    reread_bytes += (member.withheld_bytes + get_bytes(progress.reread_record_count())) / member_count;
    for (const DiskWork& disk : member.disks) {
      scan_bytes += disk.first_read_bytes / member_count;
      reread_bytes += disk.second_read_bytes / member_count;
    }
  }
  const double node_count = std::max(1U, prediction.node_count());
  scan_bytes = std::max(scan_bytes, kMinScannedFraction * parameters_.shape.get_bytes() / node_count);
  const double spill_bytes = get_spill_bytes(prediction, progress_.round());
  const double output_bytes = get_sorted_bytes() * parameters_.shape.output_replica_count / node_count;
  seconds_per_byte_ = work.seconds_per_byte = {
      plan::get_phase_seconds(prediction, "exchange") / (scan_bytes + spill_bytes),
      plan::get_phase_seconds(prediction, "merge") / (output_bytes + reread_bytes + spill_bytes)};
}

// An adopted byte costs more than others: it may be spilled, or have to be rebuilt from many.
void RoundForecast::apply_adoption(double adoption_seconds, RoundWork& work) {
  if (!adoption_backlog_) return;
  auto& [initial_bytes, peak_bytes] = *adoption_backlog_;
  peak_bytes = std::max(peak_bytes, get_mean_scan_bytes(work));
  if (peak_bytes == 0) return;
  double& cost = work.seconds_per_byte.scan;
  cost = std::max(cost, (cost * initial_bytes + adoption_seconds) / peak_bytes);
}

}  // namespace pipesort::coordinator
