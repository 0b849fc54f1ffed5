#pragma once

#include <atomic>
#include <map>

#include "storage/frame_fetcher.h"
#include "storage/piece_read.h"
#include "worker/round/input_rebuilder.h"

namespace pipesort::worker {

// Gets chunks of this member's files without its disks. It reads another replica if there is one. Otherwise it asks
// members that hold other columns of the parity rows to rebuild the pieces, because one link cannot carry all columns
// at the rate of a disk. Thread-safe.
class InputFetcher {
 public:
  // `input` and `rebuilder` must outlive the object. `rebuilder` is null if no input has parity.
  InputFetcher(storage::StorageContext context, const InputLayout& input, const InputRebuilder* rebuilder);

  // Supplies the parity groups of the member's files. Only the first call has an effect. Throws CorruptionError.
  void set_parity_groups(const pb::RebuildSources& sources);

  struct Options {
    storage::SlowDisks slow_disks;
    // Called several times per second while the fetch waits.
    std::function<bool()> should_give_up;
    // Otherwise a replica on a stalled disk refuses the read.
    bool waits_for_stalled_replica = false;
  };

  // Returns `buffer`, which needs space for them, with the verified records. Throws UnavailableError if no source has
  // them or the caller gives up, InvalidRecordError and CancelledError.
  Buffer fetch_chunk(const Chunk& chunk, Buffer buffer, const Options& options, const std::stop_token& stop);

 private:
  struct ParityGroups {
    // By input index.
    std::map<std::uint32_t, storage::ParityIndex> indexes;
    storage::WorkerAddresses addresses;
  };
  using SharedBuffer = std::shared_ptr<const Buffer>;

  // These fill `bytes` with the stored bytes of a file from `offset` on.
  void read_any_replica(std::size_t file_index, std::uint64_t offset, const SharedBuffer& bytes, const Options& options,
                        const std::stop_token& stop);
  void read_replica(std::size_t file_index, std::uint64_t offset, const pb::Replica& replica, const SharedBuffer& bytes,
                    const Options& options, const std::stop_token& stop) const;
  void rebuild_on_peers(std::size_t file_index, std::uint64_t offset, const SharedBuffer& bytes, const Options& options,
                        const std::stop_token& stop);
  pb::RebuildRequest make_rebuild_request(std::size_t file_index, const storage::StoredRange& piece) const;
  const std::string& choose_rebuilder_address(const pb::RebuildRequest& request, const storage::SlowDisks& slow_disks);

  const storage::StorageContext context_;
  const InputLayout& input_;
  const InputRebuilder* const rebuilder_;
  // Of the round's members, by name.
  std::map<std::string_view, const std::string*> member_addresses_;
  storage::FrameFetcher frames_;
  // Rotates the requests over the sources.
  std::atomic<std::size_t> request_count_ = 0;
  mutable Mutex mutex_;
  std::shared_ptr<const ParityGroups> parity_groups_ GUARDED_BY(mutex_);
};

}  // namespace pipesort::worker
