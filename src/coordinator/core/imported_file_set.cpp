#include "coordinator/core/imported_file_set.h"

namespace pipesort::coordinator {
namespace {

auto get_identity(const pb::ImportedFile& file) { return std::tuple(file.inode(), file.size(), file.mtime_ns()); }

}  // namespace

ImportedFileSet::ImportedFileSet(std::span<const pb::ImportedFile> files) {
  for (const pb::ImportedFile& file : files) identities_.insert(get_identity(file));
}

const pb::Replica* ImportedFileSet::find_replica(const pb::Manifest& manifest) const {
  for (const pb::Partition& partition : manifest.partitions()) {
    for (const pb::DataFile& file : partition.files()) {
      for (const pb::Replica& replica : file.replicas()) {
        if (replica.has_imported() && identities_.contains(get_identity(replica.imported()))) return &replica;
      }
    }
  }
  return nullptr;
}

}  // namespace pipesort::coordinator
