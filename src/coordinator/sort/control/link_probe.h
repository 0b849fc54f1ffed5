#pragma once

#include <array>
#include <optional>

#include "coordinator/core/job.h"

namespace pipesort::coordinator {

// Measures a suspect's link inside its rack while the round runs. An uplink can delay one worker's transfers for many
// seconds, which looks like a slow link. Destruction releases the tasks.
class LinkProbe {
 public:
  enum class Verdict : std::uint8_t { kPending, kSlow, kHealthy };

  // `context` must outlive the object.
  LinkProbe(JobContext& context, const WorkerInfo& worker, const pb::Slowness& slowness);
  LinkProbe(const LinkProbe&) = delete;
  LinkProbe& operator=(const LinkProbe&) = delete;
  ~LinkProbe() { release_tasks(); }

  // A link is slow if it has failed with two peers, or has none in its rack.
  Verdict update_verdict();

 private:
  void start_attempt();
  void release_tasks();

  JobContext& context_;
  const std::string worker_;
  const pb::Slowness slowness_;
  Verdict verdict_ = Verdict::kPending;
  std::size_t attempt_count_ = 0;
  double start_seconds_ = 0;
  std::array<TaskId, 2> task_ids_{};
  std::array<std::optional<pb::ProbeResult>, 2> results_;
};

}  // namespace pipesort::coordinator
