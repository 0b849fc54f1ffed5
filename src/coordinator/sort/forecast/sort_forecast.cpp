#include "coordinator/sort/forecast/sort_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/sort/avoided_workers.h"
#include "coordinator/sort/forecast/compression_gain.h"
#include "coordinator/sort/sort_progress.h"
#include "plan/cost_model.h"
#include "util/median.h"

namespace pipesort::coordinator {
namespace {

// A smaller change of the compression ratio is not worth another evaluation of the model.
constexpr double kCompressionTolerance = 0.08;
// Until the commit, some time remains.
constexpr double kMinRemainingSeconds = 0.1;

// Returns the median of the members that have reported one, or 1.
double get_compression_ratio(const RoundMembers& members) {
  std::vector<double> ratios;
  for (std::uint32_t index = 0; index < members.get_count(); ++index) {
    const double factor = members.get_progress(index).capacity_factor();
    if (factor > 0) ratios.push_back(factor);
  }
  return std::max(1.0, find_median(std::move(ratios), std::greater()));
}

}  // namespace

void SortForecast::start_round(const RoundMembers& members, std::optional<plan::SortPlan> model,
                               bool encodes_finished_output) {
  // The admission knows only the ratio of the stored input.
  if (compression_ratio_ > 1) model.reset();
  round_.emplace(Round{members, RoundForecast(context_, parameters_, progress_, members, time_factor_),
                       context_.get_seconds(), std::move(model)});
  next_round_key_.reset();
  grouped_seconds_.reset();
  if (progress_.round().kind() == pb::direct_round) return;
  round_->grouped_forecast.emplace(context_, parameters_, progress_.round(), members,
                                   encodes_finished_output ? restoration_seconds_.encoding : 0);
  if (!encodes_finished_output) return;
  abandoning_workers_.clear();
  exposed_record_count_ = 0;
}

void SortForecast::end_round() {
  if (round_ && !compression_gain_ && !parameters_.shape.compresses_output) {
    const SpaceLedger& ledger = context_.get_space_ledger();
    compression_gain_ = estimate_compression_gain(
        parameters_, round_->members,
        list_sort_candidates(parameters_, context_.get_workers(), ledger, context_.get_job_id()), ledger,
        context_.get_job_id());
  }
  round_.reset();
  restoration_ = {};
  next_round_key_.reset();
}

void SortForecast::update_estimate(const PreCommit* pre_commit) {
  if (context_.get_membership().is_awaiting_workers()) return;
  update_next_round();
  const double round_seconds = round_ ? estimate_round_seconds(*round_) : 0;
  if (round_) time_factor_ = round_->forecast.get_later_time_factor();
  const double restoration_seconds = estimate_restoration_seconds(pre_commit);
  const double elapsed_seconds = is_lower_bound() ? 0 : context_.get_seconds() - update_seconds_;
  update_seconds_ = context_.get_seconds();
  remaining_seconds_ = std::max(kMinRemainingSeconds, round_seconds + estimate_loan_seconds() +
                                                          time_factor_ * next_round_seconds_ + restoration_seconds);
  if (!is_lower_bound()) context_.advance_progress(elapsed_seconds, remaining_seconds_);
}

// The estimate is zero until a new leader has heard from the workers, and the minimum once it has run out.
bool SortForecast::is_lower_bound() const {
  if (round_ && round_->grouped_forecast && progress_.round().is_truncated()) return true;
  if (loan_end_seconds_ && *loan_end_seconds_ <= context_.get_seconds()) return true;
  return lacks_input_ || remaining_seconds_ == 0 || (!round_ && remaining_seconds_ == kMinRemainingSeconds);
}

void SortForecast::fill_status(pb::JobStatus& status) const {
  status.set_remaining_seconds(remaining_seconds_);
  status.set_remaining_is_lower_bound(is_lower_bound());
  status.set_deadline_at_risk(lacks_input_);
  if (compression_gain_) *status.mutable_compression_gain() = *compression_gain_;
}

plan::SortPlan SortForecast::plan_round(WorkerList receivers, double finished_count, pb::ExchangeRoute route) const {
  if (receivers.empty()) return {};
  SortParameters parameters = parameters_;
  parameters.compression_ratio = compression_ratio_;
  parameters.shape.exchange_route = route;
  try {
    return plan_admission(parameters, receivers, context_.get_space_ledger(), context_.get_job_id(),
                          static_cast<std::uint64_t>(finished_count))
        .model;
  } catch (const Error&) {
    // The round itself fails the job with this error, unless the workers change until then.
    return {};
  }
}

const plan::SortPlan& SortForecast::update_round_model(Round& round) {
  const pb::RoundPlan& plan = progress_.round();
  const double ratio = get_compression_ratio(round.members);
  if (ratio > (1 + kCompressionTolerance) * compression_ratio_) {
    compression_ratio_ = ratio;
    round.model.reset();
    next_round_key_.reset();
  }
  // The planner also knows the samples, and may have decided against the rereading that the admission expected.
  const bool is_direct = !plan.ranges().empty() && plan.reread().step_count() == 0;
  const auto has_wrong_route = [&] {
    return is_direct && round.model.value().prediction.exchange_route() == pb::ExchangeRoute::deferred;
  };
  if (!round.model || has_wrong_route()) {
    std::vector<const WorkerInfo*> receivers = list_receivers(plan, context_.get_workers());
    std::erase_if(receivers, [](const WorkerInfo* worker) { return worker->list_writable_disks({}).empty(); });
    const auto finished_count = static_cast<double>(count_finished_records(progress_));
    if (!round.model) round.model = plan_round(receivers, finished_count, parameters_.shape.exchange_route);
    if (has_wrong_route()) round.model = plan_round(receivers, finished_count, pb::ExchangeRoute::direct);
  }
  return round.model.value();
}

double SortForecast::estimate_round_seconds(Round& round) {
  if (round.grouped_forecast) return grouped_seconds_.emplace(round.grouped_forecast->update_estimate());
  // The members of a truncated round have only their current step left.
  if (progress_.round().is_truncated() && round.members.count_unsealed_members() > 0) return 0;
  const plan::SortPlan& model = update_round_model(round);
  if (!progress_.round().ranges().empty() && round.members.get_phase() > pb::RoundProgress::sample) {
    return round.forecast.update_estimate(model);
  }
  const double sample_seconds = plan::get_phase(model.prediction, "sample").seconds();
  return time_factor_ *
         (model.prediction.seconds() - std::min(sample_seconds, context_.get_seconds() - round.start_seconds));
}

double SortForecast::count_finished_records_after_round() const {
  const auto record_count = static_cast<double>(parameters_.shape.record_count);
  double finished_count = 0;
  for (const pb::FinishedRange& finished : progress_.finished_ranges()) {
    // Output with parity is rebuilt before the commit.
    if (!parameters_.shape.has_output_parity && is_range_unreachable(finished, context_.get_workers())) continue;
    finished_count += static_cast<double>(finished.partition().tally().record_count());
  }
  if (!round_ || progress_.round().kind() == pb::distribution_round) return finished_count;
  const pb::RoundPlan& plan = progress_.round();
  const std::vector<std::uint32_t> receiver_indexes = list_receiver_indexes(plan);
  const int range_count = std::max(1, plan.members_size() - plan.scan_only_member_indexes_size());
  if (!plan.is_truncated() || round_->members.count_unsealed_members() == 0) {
    const double round_count = record_count - static_cast<double>(count_finished_records(progress_));
    const double range_record_count = round_count / range_count;
    for (const std::uint32_t index : receiver_indexes) {
      const pb::RoundProgress& progress = round_->members.get_progress(index);
      // A whole range would hide that another round follows.
      finished_count += progress.abandonment_reason().empty()
                            ? range_record_count
                            : std::min(static_cast<double>(progress.output_record_count()), range_record_count - 1);
    }
    return finished_count;
  }
  for (const std::uint32_t index : receiver_indexes) {
    finished_count += static_cast<double>(round_->members.get_progress(index).output_record_count());
  }
  return finished_count;
}

std::vector<std::uint32_t> SortForecast::list_abandoning_members() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; round_ && index < round_->members.get_count(); ++index) {
    if (!round_->members.is_active(index) || !round_->members.get_progress(index).abandonment_reason().empty())
      indexes.push_back(index);
  }
  return indexes;
}

RestorationSeconds SortForecast::predict_restoration_seconds(double finished_count) {
  const WorkerMap& workers = context_.get_workers();
  plan::SortShape shape = parameters_.shape;
  shape.is_protection_inside_racks = progress_.round().is_rack_local();
  RestorationDemand demand;
  for (const pb::FinishedRange& finished : progress_.finished_ranges()) {
    for (const pb::DataFile& file : finished.partition().files())
      demand.missing_bytes += count_missing_bytes(file, shape, workers);
  }
  for (const std::uint32_t index : list_abandoning_members()) {
    const RoundMembers& members = round_.value().members;
    const auto output_count = static_cast<double>(members.get_progress(index).output_record_count());
    if (output_count == 0) continue;
    exposed_record_count_ = finished_count;
    // A member that abandons its ranges keeps what it has merged.
    if (members.is_active(index)) continue;
    abandoning_workers_.insert(members.get_name(index));
    // It has held about as many replicas of the others' output.
    demand.missing_bytes += (shape.output_replica_count - 1) * output_count * shape.record_size;
  }
  demand.abandoning_worker_count = abandoning_workers_.size();
  std::set<std::string> lost_workers;
  for (const pb::FinishedRange& finished : progress_.finished_ranges()) {
    const auto worker = workers.find(finished.worker());
    if (worker == workers.end() || !worker->second.is_live) lost_workers.insert(finished.worker());
  }
  demand.finished_worker_count = lost_workers.size();
  demand.exposed_bytes = shape.record_size * (lost_workers.empty() ? exposed_record_count_ : finished_count);
  return predict_restoration(demand, shape, workers);
}

double SortForecast::estimate_restoration_seconds(const PreCommit* pre_commit) {
  if (pre_commit == nullptr) return restoration_seconds_.copy + restoration_seconds_.encoding;
  const bool is_copying = pre_commit->is_copying();
  return restoration_.estimate_seconds(restoration_seconds_, is_copying,
                                       is_copying ? pre_commit->get_progress() : pre_commit->get_encoding_progress(),
                                       context_.get_seconds());
}

double SortForecast::estimate_loan_seconds() {
  if (!context_.is_lending_budget()) {
    loan_end_seconds_.reset();
    return 0;
  }
  if (!loan_end_seconds_) {
    plan::SortShape input = parameters_.shape;
    input.record_size = parameters_.shape.get_input_record_size();
    input.output_replica_count = input.input_replica_count;
    input.has_output_parity = input.input_column_count > 0;
    RestorationDemand demand;
    for (const SortFile& entry : parameters_.files)
      demand.missing_bytes += count_missing_bytes(*entry.file, input, context_.get_workers());
    loan_end_seconds_ = context_.get_seconds() + predict_restoration(demand, input, context_.get_workers()).copy;
  }
  return std::max(0.0, *loan_end_seconds_ - context_.get_seconds());
}

void SortForecast::update_next_round() {
  const std::tuple key(context_.get_membership().get_version(), list_abandoning_members().size());
  if (std::exchange(next_round_key_, key) == key) return;
  const double finished_count = std::round(count_finished_records_after_round());
  const bool needs_round = finished_count < static_cast<double>(parameters_.shape.record_count);
  restoration_seconds_ = predict_restoration_seconds(finished_count);
  lacks_input_ = needs_round && find_unmet_precondition(parameters_, context_.get_workers());
  next_round_seconds_ = 0;
  if (!needs_round || (round_ && round_->grouped_forecast)) return;
  if (grouped_seconds_ && progress_.has_buckets()) {
    next_round_seconds_ = *grouped_seconds_ / time_factor_;
    return;
  }
  const std::vector<const WorkerInfo*> receivers =
      list_sort_candidates(parameters_, context_.get_workers(), context_.get_space_ledger(), context_.get_job_id());
  next_round_seconds_ = plan_round(receivers, finished_count, parameters_.shape.exchange_route).prediction.seconds();
}

}  // namespace pipesort::coordinator
