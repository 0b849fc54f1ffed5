#pragma once

#include "coordinator/simulation/model_exchange.h"
#include "coordinator/simulation/model_holder.h"
#include "proto/control.pb.h"
#include "worker/round/chunk_buffers.h"
#include "worker/round/round_machine.h"

namespace pipesort::coordinator::simulation {

class ModelWorker;

pb::TaskFailure make_failure(pb::TaskFailure::Cause cause, const std::string& message, std::uint64_t file_id = 0);

// What the stages of one member of a round share. Its decisions are those of the real state machine.
struct ModelMember {
  // The arguments must outlive the object.
  ModelMember(World& member_world, ModelWorker& member_worker, const pb::RoundSpec& round_spec);

  ModelWorker& get_worker(std::uint32_t member_index) const { return *workers[member_index]; }
  std::size_t get_merge_bytes() const;
  bool can_reach(std::uint32_t member_index) const;
  // Returns null if the member cannot be reached, or its task has ended.
  ModelMember* find_peer(std::uint32_t member_index) const;
  // These return the records of a chunk, like worker::Round's. They throw pb::TaskFailure.
  TaggedRecords read_chunk(const worker::Chunk& chunk) const;
  TaggedRecords fetch_chunk(const worker::Chunk& chunk);
  bool is_readable(std::size_t file_index) const;
  void bypass_bad_replica(std::size_t file_index);

  World& world;
  ModelWorker& worker;
  const pb::RoundSpec& spec;
  // Null in a direct round, and for a member that only scans.
  const std::shared_ptr<ModelHolder> holder;
  // What it had when the round started.
  std::map<std::uint64_t, ModelHolder::StoredRound> held_rounds;
  // By member index.
  std::vector<ModelWorker*> workers;
  worker::InputLayout input;
  const worker::ChunkBuffers::Sizes buffer_sizes;
  const std::size_t fetch_buffer_count;
  // Divided as by the planner: the disks' buffers, those for fetches, and the memory that only the merge needs.
  const std::shared_ptr<MemoryArena> arena;
  worker::RoundMachine machine;
  ModelExchange exchange;
  // The percentage of the substeps in which each disk works.
  std::vector<std::size_t> disk_percentages;
  pb::RebuildSources parity_groups;
  std::vector<std::uint64_t> bypassed_file_ids;
  // Unless the round may reread, the merge takes most of the scan's memory.
  bool has_running_merge = false;

 private:
  TaggedRecords get_records(const worker::Chunk& chunk) const;
  bool can_read(const pb::Replica& replica, std::uint64_t dataset_id, std::uint64_t file_id) const;
  // Returns whether the member can reach enough of the rows of `chunk`.
  bool can_rebuild(const worker::Chunk& chunk, const pb::RebuildSources& sources) const;
};

}  // namespace pipesort::coordinator::simulation
