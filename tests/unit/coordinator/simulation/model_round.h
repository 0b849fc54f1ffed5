#pragma once

#include <optional>

#include "coordinator/simulation/world.h"
#include "proto/control.pb.h"

namespace pipesort::coordinator::simulation {

pb::TaskFailure make_failure(pb::TaskFailure::Cause cause, const std::string& message, std::uint64_t file_id = 0);

// One member of a round. It trusts the coordinator: it scans only the files that it is given, and seals as soon as all
// remaining members have finished the epoch, so a wrong instruction loses records.
class ModelRound {
 public:
  // `spec` must outlive the object.
  ModelRound(World& world, ModelWorker& worker, const pb::RoundSpec& spec);

  void update(const pb::RoundUpdate& update);
  // Does a little work, and returns whether there is something to report. Throws pb::TaskFailure.
  bool advance();
  void fill_report(bool is_first_report, pb::TaskReport& report);

  pb::RoundProgress::Phase get_phase() const { return phase_; }
  bool has_result() const { return has_result_; }

 private:
  // By sort key.
  using TaggedRecords = std::map<std::uint64_t, Record>;

  TaggedRecords read_file(const pb::InputFile& file) const;
  bool is_lost(std::uint32_t member_index) const;
  // Returns null if the member cannot be reached.
  const ModelRound* find_peer(std::uint32_t member_index) const;
  void take_sample();
  bool scan_next_file();
  // Returns whether the set of unreachable members has changed.
  bool check_peers();
  void receive_records();
  void write_output();
  bool is_scan_delivered() const;

  World& world_;
  ModelWorker& worker_;
  const pb::RoundSpec& spec_;
  pb::RoundUpdate update_;
  pb::RoundProgress::Phase phase_ = pb::RoundProgress::sample;
  std::optional<pb::SampleSummary> sample_;
  bool is_sample_reported_ = false;

  std::set<std::uint64_t> scanned_file_ids_;
  TaggedRecords scanned_records_;
  record::Tally scan_tally_;
  std::uint64_t scan_coverage_ = 0;
  // The epoch of which this member has scanned all its files, and that of the last end marker from each member.
  int finished_epoch_ = -1;
  std::vector<int> marker_epochs_;
  std::vector<TaggedRecords> received_records_;
  std::vector<double> contact_seconds_;
  std::vector<std::uint32_t> unreachable_indexes_;

  pb::RoundResult result_;
  bool has_result_ = false;
};

}  // namespace pipesort::coordinator::simulation
