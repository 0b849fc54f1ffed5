#include "storage/files/storage_context.h"

#include "io/io_error.h"
#include "storage/files/file_store.h"
#include "util/random_id.h"

namespace pipesort::storage {

bool StorageContext::is_local(const std::string& worker) const {
  return store != nullptr && store->get_worker_name() == worker;
}

record::FramedFileShape DataFileInfo::get_framed_shape() const {
  const record::FramedFileShape shape{record_size, record_count, frame_record_count, get_stored_size()};
  shape.validate();
  return shape;
}

std::vector<ReplicaTarget> get_replica_targets(const pb::DataFile& file, const WorkerAddresses& addresses) {
  std::vector<ReplicaTarget> targets;
  for (const pb::Replica& replica : file.replicas()) {
    const auto address = addresses.find(replica.worker());
    if (address == addresses.end()) continue;
    targets.push_back({replica.worker(), address->second, replica.disk_index(), replica.signature()});
  }
  return targets;
}

void rethrow_as_replica_error(const DataFileInfo& file, const pb::Replica& replica) {
  try {
    throw;
  } catch (const CancelledError&) {
    throw;
  } catch (const io::ThreadLimitError& error) {
    throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again), error.what());
  } catch (const Error& error) {
    const bool is_damaged = dynamic_cast<const CorruptionError*>(&error) != nullptr ||
                            dynamic_cast<const ChangedFileError*>(&error) != nullptr;
    throw BadReplicaError(file.file_id,
                          fmt::format("replica of file_id={} on worker={} disk_index={}: {}", format_id(file.file_id),
                                      replica.worker(), replica.disk_index(), error.what()),
                          is_damaged);
  }
}

}  // namespace pipesort::storage
