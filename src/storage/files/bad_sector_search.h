#pragma once

#include <functional>
#include <vector>

#include "io/disk/disk.h"
#include "proto/storage.pb.h"

namespace pipesort::storage {

// A bad sector fails a whole request. This finds the checksum blocks of that request that are unreadable.
struct BadSectorSearch {
  io::Disk* disk = nullptr;
  // Without spans. Its offset is that of a block.
  io::DiskRequest request;
  std::uint64_t end_offset = 0;
  // These blocks are not read again, because a failed read can take seconds.
  pb::DamagedFile known_damage;
  // Receives at least one range. Blocks that could not be checked count as bad, and so do all if none fails again.
  std::function<void(std::vector<pb::ByteRange>)> on_done;
};

bool has_bad_sector(const io::DiskResult& result);

// Does not block. `on_done` runs on this thread or as a callback of the disk.
void start_bad_sector_search(BadSectorSearch search);

}  // namespace pipesort::storage
