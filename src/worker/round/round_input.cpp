#include "worker/round/round_input.h"

namespace pipesort::worker {

RoundInput::RoundInput(storage::FileStore& store, const pb::RoundSpec& spec) : InputLayout(spec) {
  for (const pb::InputFile& file : spec.input_files()) {
    readers_.emplace_back(
        store, storage::DataFileInfo{spec.input_dataset_id(), file.file_id(), spec.record_size(), file.record_count()},
        file.replica());
  }
}

}  // namespace pipesort::worker
