#include "coordinator/sort/control/link_check.h"

#include <algorithm>
#include <utility>

#include "util/slowness.h"

namespace pipesort::coordinator {
namespace {

// A shorter sort finds a slow link by itself almost as soon.
constexpr double kMinCheckedSortSeconds = 60;
constexpr std::size_t kMinCheckedWorkerCount = 5;
constexpr double kLinkCheckTimeoutSeconds = 3;
// A check is too short to judge a milder slowdown.
constexpr double kSufficientRateFraction = 0.5;
// More slow links than one in so many have a common cause, such as a switch.
constexpr std::size_t kWorkersPerSlowLink = 8;

// Returns the mean rate at which a member sends during the sort, or zero if the links are not measured.
double estimate_needed_rate(WorkerList receivers, const plan::SortPlan& model) {
  std::vector<double> rates;
  for (const WorkerInfo* worker : receivers) rates.push_back(worker->hardware.link_bytes_per_second());
  const double link_seconds = model.costs.exchange().link() + model.costs.output().link();
  return find_typical_rate(std::move(rates)) * std::min(1.0, link_seconds / model.prediction.seconds());
}

}  // namespace

std::vector<std::string> find_slow_links(const MeasurementTasks& tasks, const std::map<std::string, double>& rates,
                                         double sufficient_rate) {
  const auto is_fast = [&](const std::string& name) {
    return rates.contains(name) && rates.at(name) >= sufficient_rate;
  };
  std::vector<std::string> names;
  for (const auto& [name, rate] : rates) {
    if (!is_fast(name)) names.push_back(name);
  }
  if (names.size() > std::max<std::size_t>(1, tasks.size() / kWorkersPerSlowLink)) return {};
  // The peers may be the cause.
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::none_of(tasks.at(name).calibrate().peer_workers(), is_fast);
  });
  return names;
}

bool LinkCheck::try_start(WorkerList receivers, const plan::SortPlan& model) {
  if (start_seconds_) return false;
  start_seconds_ = context_.get_seconds();
  if (!context_.get_options().measures_network || receivers.size() < kMinCheckedWorkerCount ||
      model.prediction.seconds() < kMinCheckedSortSeconds)
    return false;
  needed_rate_ = estimate_needed_rate(receivers, model);
  if (needed_rate_ == 0) return false;
  tasks_ = plan_link_measurement(receivers);
  for (const auto& [worker, measurement] : tasks_) {
    pb::TaskSpec spec;
    pb::ProbeTask& probe = *spec.mutable_dataset()->mutable_probe();
    for (const auto& [peer, address] : measurement.worker_addresses()) probe.add_check_addresses(address);
    probe.set_sufficient_bytes_per_second(kSufficientRateFraction * needed_rate_);
    task_ids_[worker] =
        context_.start_task(worker, std::move(spec), nullptr, std::bind_front(&LinkCheck::handle_report, this, worker));
  }
  context_.set_phase("sample");
  return true;
}

void LinkCheck::handle_tick() {
  if (context_.get_seconds() - start_seconds_.value() >= kLinkCheckTimeoutSeconds) finish_check();
}

void LinkCheck::handle_report(const std::string& worker, const pb::TaskReport& report) {
  if (report.state() == pb::TaskReport::running) return;
  if (report.state() == pb::TaskReport::succeeded) rates_[worker] = report.dataset_result().probe().bytes_per_second();
  context_.release_task(task_ids_.extract(worker).mapped());
  if (task_ids_.empty()) finish_check();
}

void LinkCheck::finish_check() {
  release_tasks();
  for (const std::string& name : find_slow_links(tasks_, rates_, kSufficientRateFraction * needed_rate_)) {
    const auto worker = context_.get_workers().find(name);
    if (worker == context_.get_workers().end() || worker->second.slowness) continue;
    pb::Slowness slowness;
    slowness.set_bytes_per_second(rates_.at(name));
    slowness.set_needed_bytes_per_second(needed_rate_);
    context_.mark_worker_slow(name, slowness);
  }
  on_end_();
}

void LinkCheck::release_tasks() {
  for (const auto& [worker, task_id] : std::exchange(task_ids_, {})) context_.release_task(task_id);
}

}  // namespace pipesort::coordinator
