#pragma once

#include "coordinator/simulation/model_exchange.h"
#include "proto/control.pb.h"
#include "worker/round/round_machine.h"

namespace pipesort::coordinator::simulation {

class ModelWorker;

pb::TaskFailure make_failure(pb::TaskFailure::Cause cause, const std::string& message, std::uint64_t file_id = 0);

// What the stages of one member of a round share. Its decisions are those of the real state machine.
struct ModelMember {
  // The arguments must outlive the object.
  ModelMember(World& member_world, ModelWorker& member_worker, const pb::RoundSpec& round_spec);

  ModelWorker& get_worker(std::uint32_t member_index) const { return *workers[member_index]; }
  bool can_reach(std::uint32_t member_index) const;
  // Returns null if the member cannot be reached, or its task has ended.
  ModelMember* find_peer(std::uint32_t member_index) const;
  // Returns the records of an input file from `first_record` on. Throws pb::TaskFailure.
  TaggedRecords read_records(const pb::InputFile& file, std::uint64_t first_record, std::uint64_t record_count) const;
  // Throws pb::TaskFailure unless the member can reach enough of the rows of these records of a share.
  void check_rebuild(const pb::InputFile& share, std::uint64_t first_record, std::uint64_t record_count) const;

  World& world;
  ModelWorker& worker;
  const pb::RoundSpec& spec;
  // By member index.
  std::vector<ModelWorker*> workers;
  worker::InputLayout input;
  worker::RoundMachine machine;
  ModelExchange exchange;
  // Also the percentage of the substeps in which a disk works.
  std::vector<double> disk_rates;
  // Unless the round may reread, the merge takes most of the scan's memory.
  bool has_running_merge = false;
};

}  // namespace pipesort::coordinator::simulation
