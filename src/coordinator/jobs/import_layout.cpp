#include "coordinator/jobs/import_layout.h"

#include <algorithm>

#include "coordinator/jobs/shared_readers.h"
#include "coordinator/tasks/job_support.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/tally.h"

namespace pipesort::coordinator {
namespace {

// Returns the largest piece, in records, that gives the average worker the number of files that placement asks for.
std::uint64_t choose_piece_record_count(const pb::ImportRequest& request, const std::vector<ImportSource>& sources,
                                        std::size_t worker_count, const WorkerMap& workers) {
  std::uint64_t record_count = 0;
  for (const ImportSource& source : sources) record_count += source.record_count;
  const ReplicaPlacement placement = make_placement(workers);
  const bool has_single_reader = request.mode() == pb::ImportRequest::local && request.replica_count() == 1;
  if (has_single_reader || placement.get_nodes().empty()) return record_count;
  const std::uint64_t worker_record_count = divide_rounding_up(record_count, worker_count);
  return divide_rounding_up(worker_record_count,
                            placement.choose_file_count(0, worker_record_count * request.record_size(),
                                                        /*replica_count=*/2));
}

// Chooses the holders to list for each piece of a shared or mirrored file.
class HolderChooser {
 public:
  explicit HolderChooser(const pb::ImportRequest& request) : request_(request) {}

  std::vector<pb::Replica> choose_holders(const ImportSource& source, std::uint64_t record_count) {
    const std::size_t first_index = choose_reader_index(source);
    const pb::Replica& reader = source.holders[first_index];
    record_counts_[reader.worker()] += record_count;
    const std::size_t other_count = source.holders.size() - 1;
    std::vector<pb::Replica> holders = {reader};
    // The alternates of a worker's pieces rotate over its peers.
    const std::size_t rotation = piece_counts_[reader.worker()]++ % plan::kMaxReplicaPeerCount;
    for (std::size_t index = 0; index < std::min(other_count, get_max_holder_count() - 1); ++index) {
      holders.push_back(source.holders[(first_index + 1 + (rotation + index) % other_count) % source.holders.size()]);
    }
    return holders;
  }

 private:
  // Returns the least loaded holder in a window that advances with each call, so that the cost of a call does not grow
  // with the cluster.
  std::size_t choose_reader_index(const ImportSource& source) {
    const std::size_t holder_count = source.holders.size();
    const auto get_load = [&](std::size_t index) { return record_counts_[source.holders[index].worker()]; };
    const std::size_t start_index = call_count_++ % holder_count;
    std::size_t best_index = start_index;
    for (std::size_t step = 1; step < std::min(holder_count, plan::kMaxReplicaPeerCount); ++step) {
      const std::size_t index = (start_index + step) % holder_count;
      if (get_load(index) < get_load(best_index)) best_index = index;
    }
    return best_index;
  }

  std::size_t get_max_holder_count() const {
    if (request_.mode() != pb::ImportRequest::shared) return plan::kMaxReplicaPeerCount;
    // Readers of one shared file are not independent copies, so they must not satisfy a replica count above 1.
    return request_.replica_count() > 1 ? 1 : kSharedReaderCount;
  }

  const pb::ImportRequest& request_;
  std::map<std::string, std::uint64_t> record_counts_;
  std::map<std::string, std::size_t> piece_counts_;
  std::size_t call_count_ = 0;
};

}  // namespace

void append_imported_file(pb::Manifest& manifest, pb::DataFile file, Uint128 checksum) {
  const int partition_count = manifest.partitions_size();
  const bool is_continuation =
      partition_count > 0 &&
      manifest.partitions(partition_count - 1).files(0).replicas(0).worker() == file.replicas(0).worker();
  pb::Partition& partition =
      is_continuation ? *manifest.mutable_partitions(partition_count - 1) : *manifest.add_partitions();
  for (pb::Tally* tally : {partition.mutable_tally(), manifest.mutable_header()->mutable_tally()}) {
    record::Tally sum = record::Tally::from_message(*tally);
    sum += {.record_count = file.record_count(), .checksum = checksum};
    *tally = sum.to_message();
  }
  *partition.add_files() = std::move(file);
}

pb::Manifest lay_out_import(const pb::ImportRequest& request, const std::vector<ImportSource>& sources,
                            std::size_t worker_count, const WorkerMap& workers,
                            const std::function<std::uint64_t()>& generate_id) {
  pb::Manifest manifest;
  manifest.mutable_header()->set_record_size(request.record_size());
  if (request.has_schema()) *manifest.mutable_header()->mutable_schema() = request.schema();
  manifest.mutable_header()->set_replica_count(request.replica_count());
  manifest.mutable_header()->mutable_tally();
  const std::uint64_t piece_record_count = choose_piece_record_count(request, sources, worker_count, workers);
  HolderChooser chooser(request);
  for (const ImportSource& source : sources) {
    if (source.record_count == 0) continue;
    const std::uint64_t piece_count =
        std::max<std::uint64_t>((source.record_count + piece_record_count / 2) / piece_record_count, 1);
    std::uint64_t first_record = 0;
    for (std::uint64_t piece_index = 0; piece_index < piece_count; ++piece_index) {
      pb::DataFile file;
      file.set_id(generate_id());
      file.set_record_count(get_share(source.record_count, piece_count, piece_index));
      for (pb::Replica& holder : chooser.choose_holders(source, file.record_count())) {
        holder.mutable_imported()->set_offset(holder.imported().offset() + first_record * request.record_size());
        *file.add_replicas() = std::move(holder);
      }
      first_record += file.record_count();
      append_imported_file(manifest, std::move(file));
    }
  }
  return manifest;
}

}  // namespace pipesort::coordinator
