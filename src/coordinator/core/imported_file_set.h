#pragma once

#include <set>
#include <span>
#include <tuple>

#include "proto/dataset.pb.h"

namespace pipesort::coordinator {

// Files that are about to be overwritten. They are recognized by inode, size and modification time, which are the same
// under every path and on every host.
class ImportedFileSet {
 public:
  explicit ImportedFileSet(std::span<const pb::ImportedFile> files);

  // Returns a replica of `manifest` that is one of the files, or null.
  const pb::Replica* find_replica(const pb::Manifest& manifest) const;

 private:
  std::set<std::tuple<std::uint64_t, std::uint64_t, std::int64_t>> identities_;
};

}  // namespace pipesort::coordinator
