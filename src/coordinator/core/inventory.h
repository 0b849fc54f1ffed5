#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "proto/control.pb.h"
#include "proto/dataset.pb.h"

namespace pipesort::coordinator {

// The managed files that a registering worker has, by file ID.
class Inventory {
 public:
  // `registration` must outlive the object.
  explicit Inventory(const pb::Registration& registration);

  const std::string& get_worker() const { return registration_.worker(); }

  // Returns the disk that serves this worker's `replica` now, or nothing if the file is missing. An imported file is
  // not listed, and counts as present.
  std::optional<std::uint32_t> find_disk_index(std::uint64_t file_id, const pb::Replica& replica) const;

 private:
  std::uint32_t find_imported_disk_index(const pb::Replica& replica) const;

  const pb::Registration& registration_;
  // File ID and disk index.
  std::set<std::pair<std::uint64_t, std::uint32_t>> files_;
};

}  // namespace pipesort::coordinator
