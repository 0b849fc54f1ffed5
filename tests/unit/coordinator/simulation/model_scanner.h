#pragma once

#include <list>

#include "coordinator/simulation/model_member.h"

namespace pipesort::coordinator::simulation {

// The threads that read, steal, partition and send markers, as actions in random order.
class ModelScanner {
 public:
  explicit ModelScanner(ModelMember& member);

  // Throws pb::TaskFailure.
  void advance();

 private:
  struct LoadedChunk {
    worker::ChunkRead read;
    TaggedRecords records;
  };

  struct StealCall {
    std::size_t disk_index = 0;
    worker::OwnerRequest request;
    // Present once the owner has served it.
    std::optional<pb::StealResponse> response;
    double contact_seconds = 0;
    bool has_failed = false;
  };

  bool has_free_buffer(std::size_t disk_index) const;
  void read_disk(std::size_t disk_index);
  void serve_read();
  // Returns whether the call has ended.
  bool advance_call(StealCall& call);
  void partition_chunk(const LoadedChunk& chunk);
  void send_page(std::uint32_t receiver_index);
  void send_marker();

  ModelMember& member_;
  worker::SendMachine& sender_;
  const std::size_t buffers_per_disk_;
  const std::size_t max_queued_page_count_;
  std::list<LoadedChunk> chunks_;
  std::list<StealCall> calls_;
  // By receiver.
  std::vector<TaggedRecords> open_pages_;
};

}  // namespace pipesort::coordinator::simulation
