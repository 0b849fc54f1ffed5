#pragma once

#include <google/protobuf/map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/dataset.pb.h"
#include "record/frames/frame_index.h"
#include "util/clock.h"
#include "util/concurrency/memory_arena.h"
#include "util/error.h"

namespace pipesort::net {
class Transport;
}

namespace pipesort::storage {

class FileStore;
class PeerClient;

// Transport addresses of the live workers by name.
using WorkerAddresses = google::protobuf::Map<std::string, std::string>;

// What readers and writers need to reach local and remote replicas. Cheap to copy; the referents must outlive them.
struct StorageContext {
  std::shared_ptr<MemoryArena> arena;
  net::Transport* transport = nullptr;
  PeerClient* peers = nullptr;
  // Null in a client, for which every replica is remote.
  FileStore* store = nullptr;
  // Null in a client. A unit that waits for a parity row blocks its connection. On those of `peers` it would block the
  // parity writes that free rows, and accumulators could wait for each other in a cycle.
  PeerClient* parity_peers = nullptr;
  // A peer that is silent for this long has failed.
  Seconds failure_timeout{10};

  bool is_local(const std::string& worker) const;
};

// Identifies the content of a data file.
struct DataFileInfo {
  std::uint64_t dataset_id = 0;
  std::uint64_t file_id = 0;
  std::size_t record_size = 0;
  std::uint64_t record_count = 0;
  // Overrides record_count * record_size.
  std::optional<std::uint64_t> stored_size = std::nullopt;
  // Zero unless the file is compressed.
  std::uint32_t frame_record_count = 0;

  std::uint64_t get_stored_size() const { return stored_size.value_or(record_count * record_size); }
  bool is_compressed() const { return frame_record_count > 0; }
  // Throws CorruptionError unless the fields describe a compressed file.
  record::FramedFileShape get_framed_shape() const;
};

// `file` is a pb::DataFile, or another message with its record_count and frames.
template <typename File>
DataFileInfo make_file_info(std::uint64_t dataset_id, std::uint64_t file_id, std::size_t record_size,
                            const File& file) {
  DataFileInfo info{dataset_id, file_id, record_size, file.record_count()};
  if (file.has_frames()) info.stored_size = file.frames().stored_size();
  info.frame_record_count = file.frames().frame_record_count();
  return info;
}

// Consecutive bytes of a data file. In an imported one they count from its first record.
struct StoredRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// The disk that receives one replica. It is local if `worker` is the name of the context's store.
struct ReplicaTarget {
  std::string worker;
  std::string address;
  std::uint32_t disk_index = 0;
  // Of a named client's allocation.
  std::string signature = {};

  bool operator==(const ReplicaTarget&) const = default;
};

// What else has the bytes of a file while it is written.
enum class Redundancy : std::uint8_t {
  // Writes wait for a stalled disk.
  kNone,
  // A replica on a stalled disk is dropped.
  kReplicas,
  // So is the last one, without an error: the file is then an erasure, and has to be rebuilt.
  kParity,
};

// Returns a target for each replica of `file` whose worker is in `addresses`.
std::vector<ReplicaTarget> get_replica_targets(const pb::DataFile& file, const WorkerAddresses& addresses);

// This worker's replica of a file is missing, corrupt, changed or on a failed disk. Another replica may be usable.
class BadReplicaError : public Error {
 public:
  BadReplicaError(std::uint64_t file_id, const std::string& message, bool is_damaged = false)
      : Error(ErrorCode::kFailed, "{}", message), file_id_(file_id), is_damaged_(is_damaged) {}

  std::uint64_t get_file_id() const { return file_id_; }
  // The file is corrupt or has changed, whereas a missing or unreachable one may return.
  bool is_damaged() const { return is_damaged_; }

 private:
  std::uint64_t file_id_;
  bool is_damaged_;
};

// An imported file was modified or replaced after the import.
class ChangedFileError : public IoError {
 public:
  using IoError::IoError;
};

// Rethrows the exception being handled. A failure of the replica becomes a BadReplicaError that names it. A lack
// of threads is no such failure, and becomes the std::system_error of any other thread that cannot start.
[[noreturn]] void rethrow_as_replica_error(const DataFileInfo& file, const pb::Replica& replica);

}  // namespace pipesort::storage
