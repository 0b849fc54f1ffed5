#pragma once

#include <memory>
#include <optional>

#include "coordinator/sort/control/link_check.h"
#include "coordinator/sort/control/round_controller.h"
#include "coordinator/sort/control/sort_commit.h"
#include "coordinator/sort/forecast/sort_forecast.h"
#include "coordinator/sort/groups/bucket_holders.h"

namespace pipesort::coordinator {

// Runs rounds until every key range is finished, proves the output, and publishes it.
class SortJob final : public Job {
 public:
  // `progress` is empty unless an earlier leader has committed some. Throws InvalidInputError.
  SortJob(const pb::SortRequest& request, ResumableJobContext& context, pb::SortProgress progress);

  void start() override;
  pb::Prediction predict_time() const override;
  void handle_tick() override;
  bool suspend() override;
  void fill_status(pb::JobStatus& status) const override;

 private:
  void create_round();
  void handle_round_change();
  void end_round();
  void remove_ranges_with_lost_keys();

  // Starts the next round or the commit, or goes on waiting.
  void choose_next_step();
  bool is_output_complete() const;
  void wait_for_workers(const UnmetPrecondition& precondition);
  void discard_orphaned_prefixes(const pb::RoundPlan& plan);
  SortAdmission plan_exchange(WorkerList receivers) const;
  // Removes the finished output that the next round has to sort again, and plans its members, space and exchange.
  SortAdmission admit_round(pb::RoundPlan& plan);
  // Returns null unless the round has merge groups.
  std::unique_ptr<GroupedRound> plan_groups(const SortAdmission& admission, pb::RoundPlan& plan);
  void check_round_limit();
  void announce_round(const pb::RoundPlan& plan);
  void start_round();
  std::uint32_t count_recovery_rounds() const;
  void prescribe_ranges(pb::RoundPlan& plan);

  ResumableJobContext& context_;
  const pb::SortRequest request_;
  SortParameters parameters_;
  pb::SortProgress progress_;
  bool is_admitted_;
  BucketHolders holders_{context_, parameters_, progress_};
  JobSample sample_;
  LinkCheck link_check_{context_, [this] { choose_next_step(); }};
  bool has_ended_distribution_ = false;
  // At most one of these two runs.
  std::unique_ptr<RoundController> round_;
  SortCommit commit_{context_, parameters_, progress_, [this] { choose_next_step(); }};
  std::uint32_t aborted_round_count_ = 0;
  // The runs that the latest round has discarded. The workers may still report their space as used.
  double discarded_run_bytes_ = 0;
  std::optional<double> wait_start_seconds_;
  SortForecast forecast_{context_, parameters_, progress_};
  BreakdownRecorder breakdown_{context_, parameters_, progress_};
  // The result of describe_uneven_input().
  std::string uneven_input_;
};

}  // namespace pipesort::coordinator
