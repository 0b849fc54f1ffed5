#include "storage/files/stored_files.h"

namespace pipesort::storage {

std::vector<pb::DataFile*> list_stored_files(pb::Manifest& manifest) {
  std::vector<pb::DataFile*> files = list_files(manifest);
  for (pb::Partition& partition : *manifest.mutable_partitions()) {
    for (pb::KeyIndex& index : *partition.mutable_key_indexes()) files.push_back(index.mutable_file());
  }
  return files;
}

std::vector<const pb::DataFile*> list_stored_files(const pb::Manifest& manifest) {
  std::vector<const pb::DataFile*> files = list_files(manifest);
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::KeyIndex& index : partition.key_indexes()) files.push_back(&index.file());
  }
  return files;
}

}  // namespace pipesort::storage
