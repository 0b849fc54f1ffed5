#include "coordinator/leader/job_reporter.h"

#include <algorithm>

namespace pipesort::coordinator {
namespace {

constexpr int kMaxEventCount = 100;
// Below this progress, the time so far says little about the remaining time.
constexpr double kMinExtrapolatedProgress = 0.02;
constexpr double kSlowdownCheckSeconds = 1;
// Progress reaches 1 only with the commit.
constexpr double kMaxProgress = 0.99;

}  // namespace

pb::JobEvent& append_job_event(pb::JobStatus& status) {
  if (status.events_size() >= kMaxEventCount) {
    constexpr int kGapIndex = kMaxEventCount / 2;
    const std::uint32_t omitted_event_count = status.events(kGapIndex).omitted_event_count() + 1;
    status.mutable_events()->DeleteSubrange(kGapIndex, 1);
    status.mutable_events(kGapIndex)->set_omitted_event_count(omitted_event_count);
  }
  return *status.add_events();
}

double JobReporter::get_elapsed_seconds() const {
  // The clock of this leader may be behind that of the previous one.
  const std::int64_t elapsed_ms = cluster_.term.environment.get_unix_ms() - status_.submitted_unix_ms();
  return std::max(static_cast<double>(elapsed_ms) / 1000, status_.elapsed_seconds());
}

bool JobReporter::is_stalled() const {
  return status_.state() == pb::JobStatus::running &&
         get_idle_seconds() > cluster_.term.options.failure_timeout_seconds;
}

void JobReporter::advance_progress(double elapsed_seconds, double remaining_seconds) {
  if (is_stalled()) return;
  const double progress = status_.progress();
  // A new leader continues from the stored progress.
  const double seconds = active_seconds_.value_or(remaining_seconds * progress / (1 - progress)) + elapsed_seconds;
  active_seconds_ = seconds;
  status_.set_progress(std::clamp(seconds / (seconds + remaining_seconds), progress, kMaxProgress));
}

void JobReporter::add_phase_time(pb::JobStatus& status) const {
  const double elapsed_seconds = get_elapsed_seconds();
  (*status.mutable_phases())[status.phase()] += elapsed_seconds - status.elapsed_seconds();
  status.set_elapsed_seconds(elapsed_seconds);
}

void JobReporter::set_phase(const std::string& phase) {
  if (phase == status_.phase()) return;
  add_phase_time(status_);
  status_.set_phase(phase);
  cluster_.term.environment.notify_job_changed(key_);
}

void JobReporter::add_event(const std::string& kind, const std::string& message) {
  ++(*status_.mutable_counters())[kind];
  pb::JobEvent& event = append_job_event(status_);
  event.set_elapsed_seconds(get_elapsed_seconds());
  event.set_kind(kind);
  event.set_message(message);
  cluster_.term.record_event(key_, kind, message);
}

void JobReporter::confirm_slow_worker(const std::string& worker, const pb::Slowness& slowness) {
  slowdown_log_.confirm_resource(describe_slow_worker(worker, slowness));
}

bool JobReporter::record_slowdowns() {
  const double seconds = cluster_.term.get_seconds();
  if (seconds - slowdown_check_seconds_ < kSlowdownCheckSeconds) return false;
  slowdown_check_seconds_ = seconds;
  const std::vector<std::string> descriptions = slowdown_log_.update_status(
      cluster_.utilization.list_slow_resources(cluster_.membership.get_workers()), get_elapsed_seconds(), status_);
  for (const std::string& description : descriptions) add_event("straggler_detected", description);
  return !descriptions.empty();
}

void JobReporter::extrapolate_remaining_time(pb::JobStatus& status) const {
  const double running_seconds = cluster_.term.get_seconds() - start_seconds_;
  status.set_remaining_seconds(status.progress() >= kMinExtrapolatedProgress
                                   ? running_seconds * (1 - status.progress()) / status.progress()
                                   : std::max(0.0, status.prediction().seconds() - running_seconds));
  status.set_remaining_is_lower_bound(status.remaining_seconds() == 0);
}

void JobReporter::fill_remaining_time(const QueueWait& wait, pb::JobStatus& status) const {
  if (is_terminal_state(status_.state())) {
    status.clear_remaining_seconds();
    status.clear_remaining_is_lower_bound();
  } else {
    if (status_.state() == pb::JobStatus::queued) {
      status.set_remaining_seconds(status.prediction().seconds());
      status.set_remaining_is_lower_bound(!status.has_prediction());
    } else if (status.remaining_seconds() == 0 && !status.remaining_is_lower_bound()) {
      extrapolate_remaining_time(status);
    }
    status.set_remaining_seconds(status.remaining_seconds() + wait.seconds);
    if (wait.is_lower_bound || is_stalled()) status.set_remaining_is_lower_bound(true);
  }
  fill_deadline_status(status);
}

}  // namespace pipesort::coordinator
