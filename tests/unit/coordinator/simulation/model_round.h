#pragma once

#include <optional>

#include "coordinator/simulation/model_builder.h"
#include "coordinator/simulation/model_scanner.h"

namespace pipesort::coordinator::simulation {

// The task of one member of a round.
class ModelRound {
 public:
  // `spec` must outlive the object.
  ModelRound(World& world, ModelWorker& worker, const pb::RoundSpec& spec);

  void update(const pb::RoundUpdate& update);
  // Does the work of one substep, and returns whether there is something to report. Throws pb::TaskFailure.
  bool advance();
  void fill_report(bool is_first_report, pb::TaskReport& report);

  ModelMember& get_member() { return member_; }
  pb::RoundProgress get_progress() const;
  bool has_result() const { return result_.has_value(); }

 private:
  void report_capacity();
  void take_sample();
  void check_peers();
  // Sends the units of one of RoundSpec.pending_parity_files now and then. Returns whether no further one will be sent.
  bool send_pending_parity();

  ModelMember member_;
  ModelScanner scanner_;
  ModelBuilder builder_;
  // The first replaces builder_ in a distribution round, and the second does the sending in a merge round.
  std::optional<ModelPieceReceiver> piece_receiver_;
  std::optional<ModelBucketSender> bucket_sender_;
  std::optional<pb::SampleSummary> sample_;
  bool is_sample_reported_ = false;
  // By member index.
  std::vector<double> contact_seconds_;
  std::vector<std::uint32_t> unreachable_indexes_;
  exchange::ExchangeStatus status_;
  double check_seconds_ = 0;
  int pending_file_index_ = 0;
  std::optional<pb::RoundResult> result_;
};

}  // namespace pipesort::coordinator::simulation
