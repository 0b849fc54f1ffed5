#pragma once

#include <list>

#include "coordinator/simulation/model_member.h"

namespace pipesort::coordinator::simulation {

// The threads that sort, merge and write a member's range, as actions in random order. It trusts the merge limit, and
// throws InvariantViolation as soon as its output differs from the start of the sorted range.
class ModelBuilder {
 public:
  explicit ModelBuilder(ModelMember& member);

  // Call it once the ranges have arrived. Returns whether the phase has changed. Throws pb::TaskFailure.
  bool advance();
  void fill_progress(pb::RoundProgress& progress) const;

 private:
  enum class Stage { kBeforeMerge, kMerge, kSync, kFinished };

  struct Batch {
    std::uint64_t first_page_index = 0;
    std::vector<ModelPage> pages;
  };

  void sort_batches();
  void add_batch(const Batch& batch);
  void start_merge();
  bool is_merge_held() const;
  void merge_records();
  void write_output();
  bool is_below_limit(std::uint64_t sort_key) const;
  pb::FinishedRange write_range(TaggedRecords records);
  void write_replicas(const pb::OutputCandidate& candidate, pb::DataFile& file) const;

  ModelMember& member_;
  // Once sealed, this merge is slower than all other members' scans, which therefore must not wait for it.
  const bool is_slowest_;
  Stage stage_ = Stage::kBeforeMerge;
  std::list<Batch> batches_;
  // By sort key.
  std::map<std::uint64_t, Record> store_;
  worker::OutputEnd limit_;
  TaggedRecords expected_output_;
  TaggedRecords output_;
  pb::RoundResult result_;
  std::optional<std::string> cut_;
  std::uint64_t received_record_count_ = 0;
  // The sync lasts at least one step, so that a test can stop in it.
  int sync_substep_count_ = 0;
  double merge_seconds_ = 0;
  double step_wait_seconds_ = 0;
};

}  // namespace pipesort::coordinator::simulation
