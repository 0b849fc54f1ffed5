#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "coordinator/jobs/create_job.h"
#include "coordinator/jobs/dataset_repair.h"
#include "coordinator/tasks/retry_budget.h"
#include "util/fingerprint.h"

namespace pipesort::coordinator {
namespace {

// Changes when a replica becomes usable or unusable, or has to move.
std::uint64_t compute_fault_fingerprint(const WorkerMap& workers) {
  std::string state;
  for (const auto& [name, worker] : workers) {
    state += fmt::format("{} {} {} {} {};", name, worker.incarnation, worker.is_live, worker.is_draining,
                         std::accumulate(worker.bad_file_ids.begin(), worker.bad_file_ids.end(), std::uint64_t{0}));
    for (const pb::DiskStatus& disk : worker.disks) state += disk.failure().empty() ? '1' : '0';
  }
  return compute_fingerprint(state);
}

// Repairs one dataset after another, in the order of RepairJobContext::pin_all_datasets(). It then visits those again
// that a later fault may have affected, so that the outcome describes the end of the job.
class RepairJob final : public Job {
 public:
  RepairJob(const pb::RepairRequest& request, RepairJobContext& context)
      : context_(context),
        should_scrub_(request.scrub()),
        names_(request.datasets().begin(), request.datasets().end()) {}

  void start() override {
    for (ManifestPointer& manifest : context_.pin_all_datasets()) {
      if (!names_.empty() && !names_.contains(manifest->header().name())) continue;
      const bool needs_scrub = should_scrub_ && !context_.is_dataset_scrubbed(manifest->header().dataset_id());
      datasets_.push_back({.manifest = std::move(manifest), .needs_scrub = needs_scrub});
    }
    continue_repair();
  }

  void fill_status(pb::JobStatus& status) const override {
    const double visit_count = static_cast<double>(finished_visit_count_) + (repair_ ? repair_->get_progress() : 0);
    status.set_progress(std::min(1.0, visit_count / static_cast<double>(std::max<std::size_t>(datasets_.size(), 1))));
  }

  bool is_repairing_dataset(std::uint64_t dataset_id) const override {
    return current_ != nullptr && current_->manifest->header().dataset_id() == dataset_id;
  }

 private:
  struct DatasetState {
    ManifestPointer manifest;
    bool needs_scrub = false;
    int visit_count = 0;
    // At the start of the latest visit.
    std::optional<std::uint64_t> fault_fingerprint;
    std::string problem;
  };

  // Returns null if none needs another visit.
  DatasetState* choose_next_dataset(std::uint64_t fault_fingerprint) {
    DatasetState* next = nullptr;
    for (DatasetState& dataset : datasets_) {
      if (dataset.fault_fingerprint == fault_fingerprint) continue;
      if (dataset.visit_count < (next != nullptr ? next->visit_count : kMaxAttemptCount)) next = &dataset;
    }
    return next;
  }

  // Starts the next visit, or ends the job.
  void continue_repair() {
    const std::uint64_t fault_fingerprint = compute_fault_fingerprint(context_.get_workers());
    while ((current_ = choose_next_dataset(fault_fingerprint)) != nullptr) {
      ++current_->visit_count;
      current_->fault_fingerprint = fault_fingerprint;
      repair_ = std::make_unique<DatasetRepair>(context_, current_->manifest, current_->needs_scrub);
      const auto on_done = [this] {
        finish_visit();
        continue_repair();
      };
      if (repair_->start(on_done)) return;
      finish_visit();
    }
    report_outcome();
  }

  void finish_visit() {
    current_->problem = repair_->get_problem();
    // A dataset with a problem may list unread replicas on workers that are down.
    if (current_->problem.empty() && std::exchange(current_->needs_scrub, false)) {
      context_.commit_scrubbed_dataset(current_->manifest->header().dataset_id());
    }
    repair_.reset();
    ++finished_visit_count_;
  }

  void report_outcome() {
    std::vector<std::string> problems;
    for (const DatasetState& dataset : datasets_) {
      if (dataset.problem.empty()) continue;
      context_.add_event("repair_incomplete", dataset.problem);
      if (context_.is_repair_required(dataset.manifest->header().dataset_id())) problems.push_back(dataset.problem);
    }
    if (problems.empty()) return context_.succeed();
    throw Error(ErrorCode::kFailed, "dataset_count={} datasets could not be repaired: {}", problems.size(),
                problems.front());
  }

  RepairJobContext& context_;
  const bool should_scrub_;
  const std::set<std::string> names_;
  std::vector<DatasetState> datasets_;
  std::size_t finished_visit_count_ = 0;
  DatasetState* current_ = nullptr;
  std::unique_ptr<DatasetRepair> repair_;
};

}  // namespace

std::unique_ptr<Job> create_repair_job(const pb::RepairRequest& request, RepairJobContext& context) {
  return std::make_unique<RepairJob>(request, context);
}

}  // namespace pipesort::coordinator
