#include "worker/round/input_rebuilder.h"

#include <algorithm>

#include "storage/partition_reader.h"
#include "storage/piece_rebuild.h"
#include "util/random_id.h"

namespace pipesort::worker {

InputRebuilder::InputRebuilder(const storage::StorageContext& context, const InputLayout& input,
                               std::size_t memory_bytes, const std::stop_token& stop)
    : input_(input), allowance_(context.arena->withhold(memory_bytes, stop)), context_(context) {
  for (const pb::InputDataset& dataset : input.get_spec().inputs()) {
    sources_.push_back(
        storage::create_parity_sources(context, dataset.parity_sources(), input.get_spec().source_addresses()));
  }
  context_.arena = std::make_shared<MemoryArena>(memory_bytes);
}

storage::PendingRead InputRebuilder::read(const Chunk& chunk, Buffer buffer) const {
  buffer.resize(input_.get_size(chunk));
  return {std::move(buffer), std::bind_front(&InputRebuilder::rebuild, this, chunk)};
}

void InputRebuilder::rebuild(const Chunk& chunk, MutableBytes records, const std::stop_token& stop) const {
  const pb::InputFile& share = input_.get_file(chunk.file_index);
  const std::shared_ptr<storage::ParitySources>& sources = sources_.at(share.input_index());
  const pb::DataFile* file = sources ? sources->get_index().find_file(share.file_id()) : nullptr;
  if (file == nullptr) throw CorruptionError("input file {} is in no parity group", format_id(share.file_id()));
  pb::Partition partition = storage::make_single_file_partition(*file);
  partition.mutable_files(0)->clear_replicas();
  const std::size_t memory_bytes =
      std::min(context_.arena->get_capacity(), storage::get_useful_rebuild_bytes(sources->get_index().get_unit_size()));
  storage::PartitionReader reader(context_,
                                  {.dataset_id = input_.get_dataset(chunk.file_index).dataset_id(),
                                   .record_size = input_.get_spec().record_size(),
                                   .first_record = share.first_rebuilt_record() + chunk.first_record,
                                   .record_count = chunk.record_count,
                                   .memory_bytes = memory_bytes,
                                   .parity = sources},
                                  partition, {}, stop);
  while (const Buffer piece = reader.read_next(stop)) {
    std::ranges::copy(piece.get_bytes(), records.begin());
    records = records.subspan(piece.size());
  }
}

}  // namespace pipesort::worker
