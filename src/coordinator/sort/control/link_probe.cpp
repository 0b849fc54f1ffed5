#include "coordinator/sort/control/link_probe.h"

#include <algorithm>
#include <utility>

#include "coordinator/health/probes.h"

namespace pipesort::coordinator {
namespace {

constexpr std::size_t kMaxLinkProbeCount = 2;
// A probe takes one second, but a full link delays its first and last call.
constexpr double kLinkProbeTimeoutSeconds = 2.5;
constexpr double kRefutingRateFactor = 2.5;

}  // namespace

LinkProbe::LinkProbe(JobContext& context, const WorkerInfo& worker, const pb::Slowness& slowness)
    : context_(context), worker_(worker.name), slowness_(slowness) {
  start_attempt();
}

LinkProbe::Verdict LinkProbe::update_verdict() {
  const bool has_results = results_[0] && results_[1];
  if (verdict_ != Verdict::kPending ||
      (!has_results && context_.get_seconds() - start_seconds_ < kLinkProbeTimeoutSeconds))
    return verdict_;
  release_tasks();
  // The probe shares both links with the round, so it may miss the needed rate although it refutes the blame.
  pb::Slowness threshold = slowness_;
  threshold.set_needed_bytes_per_second(
      std::min(slowness_.needed_bytes_per_second(), kRefutingRateFactor * slowness_.bytes_per_second()));
  if (has_results && has_recovered(threshold, results_[0].value(), results_[1].value())) {
    verdict_ = Verdict::kHealthy;
  } else {
    start_attempt();
  }
  return verdict_;
}

void LinkProbe::start_attempt() {
  const WorkerInfo& worker = context_.get_workers().at(worker_);
  const std::array ends{
      &worker, choose_probe_peer(context_.get_workers(), worker, std::hash<std::string>()(worker_) + attempt_count_)};
  if (attempt_count_++ == kMaxLinkProbeCount || ends[1] == nullptr || ends[1]->rack != worker.rack) {
    verdict_ = Verdict::kSlow;
    return;
  }
  start_seconds_ = context_.get_seconds();
  results_ = {};
  for (const std::size_t index : {0, 1}) {
    // A failed task has the rate zero.
    const auto store_result = [&result = results_[index]](const pb::TaskReport& report) {
      if (report.state() != pb::TaskReport::running) result = report.dataset_result().probe();
    };
    task_ids_[index] =
        context_.start_task(ends[index]->name, make_probe_spec(slowness_, *ends[1 - index]), nullptr, store_result);
  }
}

void LinkProbe::release_tasks() {
  for (const TaskId task_id : std::exchange(task_ids_, {})) {
    if (task_id != 0) context_.release_task(task_id);
  }
}

}  // namespace pipesort::coordinator
