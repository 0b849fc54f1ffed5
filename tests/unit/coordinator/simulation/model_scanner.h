#pragma once

#include <list>

#include "coordinator/simulation/model_member.h"

namespace pipesort::coordinator::simulation {

// The threads that read, fetch, partition and send markers, as actions in random order.
class ModelScanner {
 public:
  explicit ModelScanner(ModelMember& member);

  // Throws pb::TaskFailure.
  void advance();

 private:
  struct BufferedRead {
    worker::ChunkRead read;
    Buffer buffer;
    // Present once the read has ended.
    TaggedRecords records;
  };

  void measure_disks();
  void start_read(std::size_t disk_index);
  void end_read(std::size_t disk_index);
  void start_fetch();
  void end_fetch(BufferedRead fetch);
  void serve_read();
  void partition_chunk(const BufferedRead& chunk);
  void send_pieces(const worker::ChunkRead& read, const record::Tally& tally);
  void send_page(std::uint32_t receiver_index);
  void send_marker();

  ModelMember& member_;
  worker::SendMachine& sender_;
  worker::ChunkBuffers buffers_;
  const std::size_t max_queued_page_count_;
  // By disk.
  std::vector<std::list<BufferedRead>> local_reads_;
  std::list<BufferedRead> fetches_;
  std::list<BufferedRead> chunks_;
  double slow_merge_seconds_ = 0;
  // By receiver.
  std::vector<TaggedRecords> open_pages_;
};

}  // namespace pipesort::coordinator::simulation
