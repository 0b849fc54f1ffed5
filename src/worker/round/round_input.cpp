#include "worker/round/round_input.h"

namespace pipesort::worker {
namespace {

// A smaller file is read at once, and a reader for each of many such files would take more memory than their list.
constexpr std::uint64_t kMinSharedReaderBytes = 256 * kKiB;

}  // namespace

RoundInput::RoundInput(storage::FileStore& store, const pb::RoundSpec& spec) : InputLayout(spec), store_(store) {
  for (std::size_t index = 0; index < get_file_count(); ++index) {
    const pb::InputFile& file = get_file(index);
    if (file.replica().has_imported() || file.record_count() * spec.record_size() < kMinSharedReaderBytes) continue;
    readers_.emplace(index, create_reader(index));
  }
}

storage::PendingRead RoundInput::read(const Chunk& chunk, Buffer buffer, storage::ReadMode mode) const {
  return get_reader(chunk.file_index).read(chunk.first_record, chunk.record_count, std::move(buffer), mode);
}

storage::PendingRead RoundInput::read_bytes(std::size_t file_index, storage::StoredRange range, Buffer buffer,
                                            storage::ReadMode mode) const {
  return get_reader(file_index).read_bytes(range, std::move(buffer), mode);
}

storage::ReplicaReader RoundInput::get_reader(std::size_t file_index) const {
  const auto entry = readers_.find(file_index);
  return entry != readers_.end() ? entry->second : create_reader(file_index);
}

storage::ReplicaReader RoundInput::create_reader(std::size_t file_index) const {
  return {store_, get_file_info(file_index), get_file(file_index).replica()};
}

}  // namespace pipesort::worker
