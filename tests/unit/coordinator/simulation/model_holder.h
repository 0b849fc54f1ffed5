#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/simulation/model_hop.h"
#include "proto/control.pb.h"
#include "sort/buckets/piece_ledger.h"
#include "worker/round/bucket_send_machine.h"

namespace pipesort::coordinator::simulation {

struct ModelMember;

// The task that owns a worker's buckets.
struct ModelHolder {
  struct Segment {
    TaggedRecords records;
    // Absent if it is in memory.
    std::optional<std::size_t> disk_index;
  };
  struct StoredRound {
    pb::HeldPieces pieces;
    std::vector<Segment> segments;
    std::optional<sort::SliceSet> dropped_slices;
  };

  void fill_report(bool is_first_report, pb::TaskReport& report);

  // By round ID.
  std::map<std::uint64_t, StoredRound> rounds;
  bool is_reported = false;
  // Its task fails at its next turn.
  bool has_failed = false;
};

// The receiving half of a distribution round.
class ModelPieceReceiver {
 public:
  explicit ModelPieceReceiver(ModelMember& member);

  // Call it once the ranges have arrived. Throws pb::TaskFailure.
  void advance();

 private:
  void store_page(const ModelPage& page);
  void finish_round();

  ModelMember& member_;
  const sort::SliceMap slices_;
  sort::PieceLedger ledger_;
  ModelHolder::StoredRound stored_;
  bool is_finished_ = false;
};

// The sending half of a merge round: the real BucketSendMachine, with its actions in random order.
class ModelBucketSender {
 public:
  explicit ModelBucketSender(ModelMember& member) : member_(member) {}

  // Call it once the ranges have arrived.
  void advance();

 private:
  void plan_reads();

  ModelMember& member_;
  std::optional<worker::BucketSendMachine> machine_;
  // By the index of the read.
  std::vector<std::vector<ModelPage>> pages_;
  std::list<std::size_t> running_indexes_;
};

}  // namespace pipesort::coordinator::simulation
