#include "coordinator/sort/forecast/round_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/sort/sort_progress.h"
#include "io/disk/rate_estimator.h"
#include "plan/calibration_noise.h"
#include "record/sort_key.h"

namespace pipesort::coordinator {
namespace {

// A worker's own estimate covers only its last few requests.
constexpr double kRateDecaySeconds = 3;
// Under TCP, the rate of a congested link varies by a quarter between windows of kRateWindowSeconds.
constexpr double kLinkWindowSeconds = 120;
// Within this part of the failure timeout, every member that runs has reported.
constexpr double kReportTimeoutFraction = 0.25;
// From this part of the records on, the received ones show the sizes of the ranges.
constexpr double kMinReceivedFraction = 0.1;

DiskRate get_disk_rate(const WorkerInfo& worker, int disk_index, double live_rate) {
  const pb::DiskRates& calibration =
      disk_index < worker.hardware.disks_size() ? worker.hardware.disks(disk_index) : pb::DiskRates::default_instance();
  const double calibrated_rate = calibration.read_bytes_per_second();
  if (calibrated_rate == 0) return {io::kUnmeasuredBytesPerSecond, io::kUnmeasuredBytesPerSecond};
  return {calibrated_rate, live_rate > 0 ? plan::estimate_sustained_rate(live_rate, calibration) : calibrated_rate};
}

bool has_bottleneck(const pb::Prediction& prediction, std::string_view phase_name, std::string_view resource) {
  return plan::get_phase(prediction, phase_name).bottleneck() == resource;
}

}  // namespace

double get_spilled_bytes(const pb::RoundProgress& progress, std::uint32_t record_size) {
  return static_cast<double>(subtract_saturating(progress.work_bytes(), progress.reread_record_count() * record_size));
}

double get_unmerged_run_bytes(const pb::RoundProgress& progress, std::uint32_t record_size) {
  const auto output_bytes = static_cast<double>(progress.output_record_count() * record_size);
  return std::max(0.0, get_spilled_bytes(progress, record_size) - output_bytes);
}

double RoundForecast::update_estimate(const plan::SortPlan& model) {
  const double elapsed_seconds = context_.get_seconds() - std::exchange(update_seconds_, context_.get_seconds());
  const RoundRates rates = update_disks(elapsed_seconds);
  update_links(elapsed_seconds);
  const int lost_count = progress_.round().lost_member_indexes_size();
  if (work_ && work_->members.size() + lost_count != members_.get_count()) {
    snapshot_.reset();
  }
  RemainingWork& work = work_.emplace(describe_work(model));
  WorkSeconds seconds = estimate_work_seconds(work, rates);
  seconds.measured = stragglers_.update_estimate(work.members, model.output_factor, model.prediction.seconds());

  if (!pace_ || (!is_merging_ && members_.get_phase() >= pb::RoundProgress::merge)) {
    is_merging_ = members_.get_phase() >= pb::RoundProgress::merge;
    pace_.emplace(later_time_factor_, !has_bottleneck(model.prediction, is_merging_ ? "merge" : "exchange", "cpu"),
                  model.prediction.seconds());
    snapshot_.reset();
  }
  measure_pace(work, seconds, plan::get_phase(model.prediction, is_merging_ ? "merge" : "exchange"));
  later_time_factor_ = pace_->get_later_time_factor(has_bottleneck(model.prediction, "merge", "disk"));
  const double time_factor = pace_->get_time_factor();
  return seconds.get_total(time_factor, is_merging_ ? time_factor : later_time_factor_) +
         plan::get_phase(model.prediction, "commit").seconds();
}

RoundForecast::Snapshot RoundForecast::create_snapshot(RemainingWork work) const {
  const double now = context_.get_seconds();
  Snapshot snapshot{.work = std::move(work), .creation_seconds = now, .earliest_report_seconds = now};
  const auto member_count = static_cast<double>(snapshot.work.members.size());
  for (const MemberWork& member : snapshot.work.members) {
    const WorkerInfo& worker = get_worker(member.member_index);
    snapshot.earliest_report_seconds = std::min(snapshot.earliest_report_seconds, worker.usage_seconds);
    snapshot.mean_report_seconds += worker.usage_seconds / member_count;
    for (const pb::DiskUsage& disk : worker.usage.disks()) {
      snapshot.busy_seconds += disk.busy_seconds() / worker.usage.disks_size() / member_count;
      snapshot.transferred_bytes += static_cast<double>(disk.bytes_read() + disk.bytes_written()) / member_count;
    }
  }
  return snapshot;
}

// An interval ends when every member has reported again, so the stall before the detection of a loss is in none.
void RoundForecast::measure_pace(const RemainingWork& work, const WorkSeconds& seconds, const pb::PlanPhase& phase) {
  Snapshot end = create_snapshot(work);
  if (snapshot_ && end.earliest_report_seconds <= snapshot_->creation_seconds) return;
  std::optional<Snapshot> start = std::exchange(snapshot_, end);
  if (!start) return;
  // A new prediction must not count as progress.
  start->work.costs = work.costs;
  const double max_seconds = kReportTimeoutFraction * context_.get_options().failure_timeout_seconds;
  const bool has_paused_member = end.creation_seconds - start->creation_seconds > max_seconds;
  if (has_paused_member || seconds.has_tail_worker(later_time_factor_)) return;
  const auto pass = is_merging_ ? &PassSeconds::merge : &PassSeconds::scan;
  const double start_seconds =
      predict_mean_seconds(is_merging_ ? start->work : correct_spills(start->work, work)).*pass;
  if (start_seconds == 0) return;
  pace_->add_interval({.elapsed_seconds = end.mean_report_seconds - start->mean_report_seconds,
                       .work_seconds = start_seconds - seconds.model.*pass,
                       .busy_seconds = std::max(0.0, end.busy_seconds - start->busy_seconds),
                       .transfer_seconds = (end.transferred_bytes - start->transferred_bytes) * phase.seconds() /
                                           std::max(1.0, static_cast<double>(phase.disk_bytes_per_node()))});
}

const WorkerInfo& RoundForecast::get_worker(std::uint32_t index) const {
  return context_.get_workers().at(members_.get_name(index));
}

double RoundForecast::get_input_bytes(std::uint64_t record_count) const {
  return static_cast<double>(record_count) * parameters_.shape.get_input_record_size();
}

double RoundForecast::get_bytes(std::uint64_t record_count) const {
  return static_cast<double>(record_count) * parameters_.shape.record_size;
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
      const auto read_bytes = static_cast<double>(worker.usage.disks(disk_index).bytes_read());
      if (members_.get_progress(index).phase() < pb::RoundProgress::merge) {
        disk.spilled_bytes = std::max(0.0, written_bytes - *disk.initial_written_bytes);
      } else {
        if (!disk.initial_read_bytes) disk.initial_read_bytes = read_bytes;
        disk.merge_read_bytes = read_bytes - *disk.initial_read_bytes;
      }
      const double live_rate = worker.disks[disk_index].current_bytes_per_second();
      disk.mean_rate = disk.mean_rate == 0 ? live_rate : std::lerp(disk.mean_rate, live_rate, weight);
      if (worker.is_disk_usable(disk_index))
        rates[index][disk_index] = get_disk_rate(worker, disk_index, disk.mean_rate);
    }
  }
  return rates;
}

void RoundForecast::update_links(double elapsed_seconds) {
  links_.resize(members_.get_count());
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (!members_.is_active(index)) continue;
    const WorkerInfo& worker = get_worker(index);
    LinkHistory& link = links_[index];
    if (!link.initial_sent_bytes) link.initial_sent_bytes = static_cast<double>(worker.usage.link_bytes_sent());
    link.sent_bytes = static_cast<double>(worker.usage.link_bytes_sent()) - *link.initial_sent_bytes;
    if (!worker.slowness || worker.slowness->part() != pb::Slowness::link) continue;
    // The link may have been idle since it was marked.
    if (!link.slow_rate) link.slow_rate.emplace(kLinkWindowSeconds).add_sample(worker.slowness->bytes_per_second(), 1);
    const double seconds = std::min(elapsed_seconds, kRateWindowSeconds);
    for (const WorkerLoad::Part part : {WorkerLoad::kSend, WorkerLoad::kReceive}) {
      const PartMeans means = worker.load.get_means(part);
      link.slow_rate->add_sample(seconds * means.bytes_per_second, seconds * means.busy_fraction);
    }
  }
}

// Reads do not show how much a member has sent, because some chunks withhold much more than others.
PassSeconds RoundForecast::estimate_link_seconds(const MemberWork& member, double range_bytes,
                                                 const plan::SortPlan& model) const {
  const LinkHistory& link = links_[member.member_index];
  if (!link.slow_rate || link.slow_rate->get_rate() == 0) return {};
  const plan::SortShape& shape = parameters_.shape;
  double first_read_bytes = 0;
  double second_read_bytes = 0;
  for (const DiskWork& disk : member.disks) {
    first_read_bytes += disk.first_read_bytes;
    second_read_bytes += disk.second_read_bytes;
  }
  const double sent_per_input_byte =
      shape.get_kept_fraction() * (1 - get_bytes(count_finished_records(progress_)) / shape.get_bytes()) *
      (1 - range_bytes / shape.get_bytes()) * (1 + static_cast<double>(record::kOrdinalSize) / shape.record_size);
  const double input_bytes =
      first_read_bytes + get_input_bytes(members_.get_progress(member.member_index).scanned_record_count());
  const double total_bytes = sent_per_input_byte * input_bytes + shape.get_output_link_factor() * range_bytes;
  // The limit matters to a new leader, which has not seen the earlier traffic.
  const double max_bytes = sent_per_input_byte * (first_read_bytes + second_read_bytes) +
                           shape.get_output_link_factor() * member.output_bytes / model.output_factor;
  const double bytes = std::clamp(total_bytes - link.sent_bytes, 0.0, max_bytes);
  const double scan_bytes = std::min(bytes, sent_per_input_byte * model.early_fraction * first_read_bytes);
  return {scan_bytes / link.slow_rate->get_rate(), (bytes - scan_bytes) / link.slow_rate->get_rate()};
}

RemainingWork RoundForecast::describe_work(const plan::SortPlan& model) const {
  const pb::RoundPlan& plan = progress_.round();
  const std::vector<std::uint32_t> receiver_indexes = list_receiver_indexes(plan);
  const double sorted_bytes =
      std::max(1.0, parameters_.shape.get_bytes() - get_bytes(count_finished_records(progress_)));
  const double mean_range_bytes =
      sorted_bytes / std::max(1, plan.members_size() - plan.scan_only_member_indexes_size());
  const double total_range_bytes = mean_range_bytes * static_cast<double>(receiver_indexes.size());
  double received_bytes = 0;
  for (const std::uint32_t index : receiver_indexes) {
    received_bytes += get_bytes(members_.get_progress(index).received_record_count());
  }
  const auto mean_spill_bytes = static_cast<double>(model.prediction.spilled_bytes_per_node());

  RemainingWork work{.reads_per_moved_byte = parameters_.shape.get_reads_per_moved_byte(),
                     .costs = model.costs,
                     .input_bytes = std::max(1.0, parameters_.shape.get_input_bytes() / members_.get_count()),
                     .output_bytes = mean_range_bytes * model.output_factor,
                     .early_fraction = model.early_fraction};
  // MemberWork::link_seconds replaces it, because the progress of a slow sender is not that of a mean member.
  work.costs.mutable_exchange()->clear_slow_sender();
  for (const pb::RebuiltShare& share : plan.rebuilt_shares())
    work.rebuild_bytes += get_input_bytes(share.record_count());
  for (std::uint32_t index = 0; index < members_.get_count(); ++index) {
    if (!members_.is_active(index)) continue;
    double range_bytes = std::ranges::binary_search(receiver_indexes, index) ? mean_range_bytes : 0;
    if (received_bytes > kMinReceivedFraction * total_range_bytes) {
      range_bytes =
          total_range_bytes * get_bytes(members_.get_progress(index).received_record_count()) / received_bytes;
    }
    const double spill_bytes = mean_spill_bytes > 0 ? mean_spill_bytes + range_bytes - mean_range_bytes : 0;
    work.members.push_back(describe_member(index, range_bytes, spill_bytes, model.output_factor));
    work.members.back().link_seconds = estimate_link_seconds(work.members.back(), range_bytes, model);
    work.members.back().unreceived_fraction =
        std::max(0.0, range_bytes - get_bytes(members_.get_progress(index).received_record_count())) / mean_range_bytes;
  }
  return work;
}

MemberWork RoundForecast::describe_member(std::uint32_t index, double range_bytes, double spill_bytes,
                                          double output_factor) const {
  const pb::RoundProgress& progress = members_.get_progress(index);
  const std::vector<DiskHistory>& disks = disks_[index];
  const double unmerged_fraction =
      progress.phase() > pb::RoundProgress::merge || members_.get_result(index)
          ? 0
          : std::max(0.0, 1 - get_bytes(progress.output_record_count()) / std::max(1.0, range_bytes));
  const double output_bytes = range_bytes * output_factor;
  MemberWork member{.member_index = index,
                    .rebuild_bytes = get_input_bytes(progress.pending_rebuild_record_count()),
                    .output_bytes = unmerged_fraction * output_bytes};

  const double spilled_bytes = get_spilled_bytes(progress, parameters_.shape.record_size);
  member.spilled_bytes = spilled_bytes;
  if (progress.phase() < pb::RoundProgress::merge) {
    member.spill_bytes =
        std::max(0.0, std::min(spill_bytes - spilled_bytes, range_bytes - get_bytes(progress.received_record_count())));
  }
  // The 1 spreads the runs evenly if this leader has not seen them written.
  double total_weight = 0;
  double run_read_bytes = -get_input_bytes(progress.reread_record_count());
  for (const DiskHistory& disk : disks) {
    total_weight += disk.spilled_bytes + 1;
    run_read_bytes += disk.merge_read_bytes;
  }
  // The merge prefetches into the memory that it frees, so its reads end before its output.
  const double run_bytes = std::clamp(spilled_bytes - run_read_bytes, 0.0, unmerged_fraction * spilled_bytes);
  for (const DiskHistory& disk : disks) {
    member.disks.push_back({.run_bytes = run_bytes * (disk.spilled_bytes + 1) / total_weight});
  }
  const double reread_fraction = progress.scheduled_reread_fraction();
  for (int disk_index = 0; disk_index < std::min<int>(progress.backlogs_size(), std::ssize(disks)); ++disk_index) {
    DiskWork& disk = member.disks[disk_index];
    disk.first_read_bytes = static_cast<double>(progress.backlogs(disk_index).first_read_bytes());
    disk.second_read_bytes = static_cast<double>(progress.backlogs(disk_index).second_read_bytes());
    member.withheld_bytes += reread_fraction * disk.first_read_bytes;
  }
  if (!progress.is_sealed() && progress.scheduled_merged_fraction() > 0) {
    member.final_output_bytes =
        std::min<double>(unmerged_fraction, 1 - progress.scheduled_merged_fraction()) * output_bytes;
  }
  return member;
}

}  // namespace pipesort::coordinator
