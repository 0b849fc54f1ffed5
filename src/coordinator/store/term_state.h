#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "coordinator/store/catalog.h"
#include "coordinator/store/environment.h"

namespace pipesort::coordinator {

// The clock of all timeouts. A long gap between two inputs means that the coordinator was blocked or paused, and could
// not hear the workers, so it counts as kMaxStepSeconds.
class TimeoutClock {
 public:
  static constexpr double kMaxStepSeconds = 1;

  explicit TimeoutClock(double monotonic_seconds) : monotonic_seconds_(monotonic_seconds) {}

  void advance(double monotonic_seconds) {
    seconds_ += std::min(monotonic_seconds - monotonic_seconds_, kMaxStepSeconds);
    monotonic_seconds_ = monotonic_seconds;
  }

  // Zero at the election.
  double get_seconds() const { return seconds_; }

 private:
  double monotonic_seconds_;
  double seconds_ = 0;
};

// What all parts of the state machine share during one term of one leader.
struct TermState {
  CoordinatorEnvironment& environment;
  const CoordinatorOptions options;
  const std::int64_t leader_revision;
  CatalogWriter catalog;
  TimeoutClock clock;
  std::uint64_t catalog_id = 0;
  // CatalogHeader.version after the latest commit.
  std::uint64_t catalog_version = 0;
  // CatalogHeader.term_starts, and then this term.
  std::vector<pb::TermStart> term_starts;

  double get_seconds() const { return clock.get_seconds(); }

  void record_event(const std::string& job_id, const std::string& kind, const std::string& message) {
    environment.log_event(job_id, kind, message);
  }
};

}  // namespace pipesort::coordinator
