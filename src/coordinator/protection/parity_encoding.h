#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "coordinator/protection/replica_tasks.h"

namespace pipesort::coordinator {

struct ParityEncodingResult {
  pb::Manifest manifest;
  // Groups were added or removed.
  bool has_changed = false;
  // All that were added, also those that a later attempt has replaced.
  std::vector<pb::ParityGroup> new_groups;
  // Not empty if some unit of a readable file is left below the required tolerance.
  std::string failure;
  // The failure is a lack of disk space.
  bool is_out_of_space = false;
};

// Returns the size of the parity units for a dataset that the live workers write.
std::uint64_t choose_unit_record_count(std::uint64_t record_count, std::size_t record_size, const WorkerMap& workers);

// Computes parity for stored files: for each unit that has a usable replica and is in no group of the required
// tolerance. New groups have two parity files if three failure domains accept data. It removes the groups that they
// replace, and records the event parity_encoded. Destruction releases its tasks.
class ParityEncoding {
 public:
  using Callback = std::function<void(ParityEncodingResult)>;

  // Tasks that write the data files where the manifest lists them, and send their units on the way.
  struct Producer {
    // The plan has no members. The encoding adds them to the tasks' ParityPlan field when it sends the specs.
    std::function<TaskSpecs(const pb::ParityPlan&)> plan_tasks;
    TaskGroup::Callback on_outcomes;
  };

  explicit ParityEncoding(JobContext& context) : context_(context), tasks_(context) {}

  // Makes start() run `producer` instead of reading stored files, in at most one attempt.
  void set_producer(Producer producer) { producer_ = std::move(producer); }

  // These workers store parity only if the others are too few.
  void avoid_workers(std::set<std::string> workers) { initially_avoided_workers_ = std::move(workers); }

  // `manifest` needs dataset_id and record_size, and gets parity_unit_record_count if that is zero. `on_done` may
  // destroy this object or call start() again, and is called from inside start() if no task is needed. The job's
  // reservation becomes `other_space` plus that of the parity.
  void start(pb::Manifest manifest, int required_tolerance, DrainPolicy policy, Callback on_done,
             SpaceRequirement other_space = {});

  // Returns the finished fraction of the latest attempt, or 0 if there has been none.
  double get_progress() const;

 private:
  void start_attempt();
  void run_attempt(const pb::ParityPlan& plan, TaskSpecs send_specs);
  void record_failures(const TaskOutcomes& outcomes, bool are_accumulators);
  void avoid_failed_accumulators(const pb::ParityPlan& plan, const TaskOutcomes& outcomes);
  void finish(const std::string& failure);

  JobContext& context_;
  // The accumulators live as long as their tasks.
  std::optional<TaskGroup> accumulator_tasks_;
  TaskGroup tasks_;
  std::optional<Producer> producer_;
  ParityEncodingResult result_;
  int required_tolerance_ = 0;
  DrainPolicy policy_ = DrainPolicy::kKeep;
  Callback on_done_;
  SpaceRequirement other_space_;
  int attempt_count_ = 0;
  std::set<std::string> initially_avoided_workers_;
  // Those, and the accumulators whose task, disk or links have failed.
  std::set<std::string> avoided_workers_;
  std::string last_failure_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t sent_byte_count_ = 0;
  bool is_sending_ = false;
  // In the latest attempt.
  bool has_lost_sender_ = false;
};

}  // namespace pipesort::coordinator
