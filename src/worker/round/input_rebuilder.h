#pragma once

#include <memory>

#include "proto/sort_round.pb.h"
#include "storage/parity_sources.h"
#include "worker/round/input_layout.h"

namespace pipesort::worker {

// Reads this member's shares of the input files that have no usable replica. Thread-safe.
class InputRebuilder {
 public:
  // Withholds `memory_bytes` from the arena of `context`, waiting until it has room. `input` must outlive the object.
  InputRebuilder(const storage::StorageContext& context, const InputLayout& input, std::size_t memory_bytes,
                 const std::stop_token& stop);

  // The chunk is rebuilt when the caller waits for it, as many at a time as the memory allows. That throws
  // UnavailableError if too many columns are lost. `buffer` needs room for the records.
  storage::PendingRead read(const Chunk& chunk, Buffer buffer) const;

 private:
  void rebuild(const Chunk& chunk, MutableBytes records, const std::stop_token& stop) const;

  const InputLayout& input_;
  const Buffer allowance_;
  // Its arena has the withheld bytes, so that neither the sort nor peers' requests can take them.
  storage::StorageContext context_;
  // By input index. Null for an input of which the member rebuilds nothing.
  std::vector<std::shared_ptr<storage::ParitySources>> sources_;
};

}  // namespace pipesort::worker
