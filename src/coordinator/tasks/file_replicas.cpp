#include "coordinator/tasks/file_replicas.h"

#include <fmt/format.h>

#include "coordinator/tasks/placement.h"
#include "util/random_id.h"

namespace pipesort::coordinator {

std::vector<pb::Replica> list_usable_replicas(const WorkerMap& workers, const pb::DataFile& file) {
  std::vector<pb::Replica> replicas;
  for (const pb::Replica& replica : file.replicas()) {
    if (is_replica_usable(workers, file.id(), replica)) replicas.push_back(replica);
  }
  return replicas;
}

std::vector<pb::Replica> list_source_replicas(const WorkerMap& workers, const pb::DataFile& file) {
  std::vector<pb::Replica> replicas = list_usable_replicas(workers, file);
  if (!replicas.empty()) return replicas;
  std::ranges::copy_if(file.replicas(), std::back_inserter(replicas),
                       std::bind_front(find_replica_damage, std::cref(workers), file.id()));
  return replicas;
}

std::vector<std::vector<pb::Replica>> order_read_replicas(const WorkerMap& workers,
                                                          const std::vector<const pb::DataFile*>& files) {
  std::map<std::string, std::uint32_t> node_indexes;
  std::vector<std::vector<pb::Replica>> replica_lists;
  std::vector<OwnableFile> ownable_files;
  for (const pb::DataFile* file : files) {
    // The record size is the same for all files, so record counts serve as weights.
    OwnableFile& ownable = ownable_files.emplace_back(OwnableFile{file->record_count(), {}});
    for (const pb::Replica& replica : replica_lists.emplace_back(list_source_replicas(workers, *file))) {
      const std::uint32_t node_index = node_indexes.emplace(replica.worker(), node_indexes.size()).first->second;
      ownable.holders.push_back({node_index, replica.disk_index()});
    }
  }
  const std::vector<std::size_t> owners = assign_file_owners(ownable_files);
  for (std::size_t index = 0; index < files.size(); ++index) {
    std::swap(replica_lists[index].front(), replica_lists[index][owners[index]]);
  }
  return replica_lists;
}

std::string describe_file(const pb::DataFile& file) {
  std::vector<std::string> holders;
  for (const pb::Replica& replica : file.replicas()) {
    holders.push_back(replica.has_imported() ? fmt::format("{} ({})", replica.worker(), replica.imported().path())
                                             : replica.worker());
  }
  return fmt::format("file {} on {}", format_id(file.id()), fmt::join(holders, ", "));
}

std::string describe_import_failure(const WorkerMap& workers, const pb::DataFile& file) {
  for (const pb::Replica& replica : file.replicas()) {
    const auto entry = workers.find(replica.worker());
    const ImportFailure* failure = entry == workers.end() ? nullptr : entry->second.find_import_failure(file.id());
    if (failure != nullptr) return "; " + failure->message;
  }
  return "";
}

void add_holder_addresses(pb::DatasetTaskSpec& spec, const WorkerMap& workers, const pb::DataFile& file) {
  for (const pb::Replica& replica : file.replicas()) {
    (*spec.mutable_worker_addresses())[replica.worker()] = workers.at(replica.worker()).address;
  }
}

}  // namespace pipesort::coordinator
