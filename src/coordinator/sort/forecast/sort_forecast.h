#pragma once

#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "coordinator/core/resumable_job_context.h"
#include "coordinator/protection/pre_commit.h"
#include "coordinator/sort/forecast/grouped_round_forecast.h"
#include "coordinator/sort/forecast/restoration_forecast.h"
#include "coordinator/sort/forecast/round_forecast.h"

namespace pipesort::coordinator {

// The remaining time of a sort: the rest of its round, and the round and the restoration of protection that its losses
// have made necessary.
class SortForecast {
 public:
  // The arguments must outlive the object.
  SortForecast(ResumableJobContext& context, const SortParameters& parameters, const pb::SortProgress& progress)
      : context_(context), parameters_(parameters), progress_(progress) {}

  // `members` must live until end_round(). A round that an earlier leader has started has no `model`. One
  // that `encodes_finished_output` leaves no encoding for the commit.
  void start_round(const RoundMembers& members, std::optional<plan::SortPlan> model,
                   bool encodes_finished_output = false);
  void end_round();

  // Also advances the job's progress. Evaluates the cost model only if the workers, the losses or the compression ratio
  // have changed. `pre_commit` is null until the output is complete.
  void update_estimate(const PreCommit* pre_commit = nullptr);

  // Sets compression_gain and remaining_seconds. If the sort needs input that it cannot read, that is a lower bound,
  // and the deadline at risk.
  void fill_status(pb::JobStatus& status) const;

 private:
  struct Round {
    const RoundMembers& members;
    RoundForecast forecast;
    double start_seconds = 0;
    std::optional<plan::SortPlan> model;
    // In a round of merge groups. It replaces `forecast`, `model` and the estimate of the next round.
    std::optional<GroupedRoundForecast> grouped_forecast;
  };

  // Returns the plan at the measured compression ratio. It is empty if `receivers` cannot run the round.
  plan::SortPlan plan_round(WorkerList receivers, double finished_count, pb::ExchangeRoute route) const;
  const plan::SortPlan& update_round_model(Round& round);
  double estimate_round_seconds(Round& round);
  // Returns the records whose output will be usable when the current round, if any, has ended.
  double count_finished_records_after_round() const;
  // Returns the members of the current round that will not finish their ranges, although the others may.
  std::vector<std::uint32_t> list_abandoning_members() const;
  // The output will have `finished_count` records when the current round has ended.
  RestorationSeconds predict_restoration_seconds(double finished_count);
  double estimate_restoration_seconds(const PreCommit* pre_commit);
  // Returns the rest of the time for which the sort lends its budget to a repair of its input.
  double estimate_loan_seconds();
  void update_next_round();
  bool is_lower_bound() const;

  ResumableJobContext& context_;
  const SortParameters& parameters_;
  const pb::SortProgress& progress_;
  std::optional<Round> round_;
  double compression_ratio_ = 1;
  // Of the latest round, for later ones.
  double time_factor_ = 1;
  // What the next three members depend on: the version of the membership, and the number of abandoning members.
  std::optional<std::tuple<std::uint64_t, std::size_t>> next_round_key_;
  double next_round_seconds_ = 0;
  RestorationSeconds restoration_seconds_;
  bool lacks_input_ = false;
  // Those that have left a round with units in its parity rows, and the output as of the end of the latest such round.
  std::set<std::string> abandoning_workers_;
  double exposed_record_count_ = 0;
  RestorationForecast restoration_;
  // The latest estimate of a round of merge groups, which includes the rounds after it.
  std::optional<double> grouped_seconds_;
  std::optional<double> loan_end_seconds_;
  double remaining_seconds_ = 0;
  double update_seconds_ = 0;
  std::optional<pb::CompressionGain> compression_gain_;
};

}  // namespace pipesort::coordinator
