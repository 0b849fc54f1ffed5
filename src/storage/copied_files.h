#pragma once

#include <cstdint>
#include <string>

#include "proto/dataset.pb.h"
#include "util/numeric.h"

namespace pipesort::storage {

// The leader keeps each manifest in memory, and sends it to each reader.
inline constexpr int kMaxCopiedFileCount = 20'000;
inline constexpr std::size_t kMaxCopiedNameBytes = 2 * kMiB;

// Builds Manifest.copied_files. It keeps as many of the first files as fit its limits. Not thread-safe.
class CopiedFileList {
 public:
  void add_file(const std::string& path, const std::string& worker, std::uint64_t record_count);
  const google::protobuf::RepeatedPtrField<pb::CopiedFile>& get_files() const { return files_; }

 private:
  google::protobuf::RepeatedPtrField<pb::CopiedFile> files_;
  // Includes the files that were not kept.
  std::size_t name_bytes_ = 0;
};

}  // namespace pipesort::storage
