#include <sys/stat.h>

#include <algorithm>

#include "io/disk_set.h"
#include "record/tally.h"
#include "storage/file_store.h"
#include "storage/manifest_layout.h"
#include "storage/parity_sources.h"
#include "util/logging.h"
#include "util/small_file.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/plain_file_writer.h"
#include "worker/tasks/task_run.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kWriteBufferCount = 16;
// A striped segment is divided among the directories only into pieces of at least this size.
constexpr std::uint64_t kMinPieceBytes = 4 * kMiB;

struct Destination {
  std::filesystem::path directory;
  std::uint32_t disk_index = 0;
};

// The part of a segment that becomes one file.
struct Piece {
  const pb::Segment* segment = nullptr;
  std::uint64_t first_record = 0;
  std::uint64_t record_count = 0;
  const Destination* destination = nullptr;
};

// A missing root outside the disk directories may be on an unmounted disk. Creating it would fill the file system of
// the mount point.
bool is_root_usable(const io::DiskSet& disks, const std::filesystem::path& root) {
  struct stat status {};
  const bool exists = ::stat(root.c_str(), &status) == 0;
  bool has_failed_disk = false;
  bool has_usable_disk = false;
  for (std::size_t index = 0; index < disks.get_disk_count(); ++index) {
    const io::Disk& disk = disks.get_disk(index);
    if (storage::is_within_directory(root, disk.get_directory())) return disk.is_usable();
    if (disk.get_status().file_system_id() != status.st_dev) continue;
    (disk.is_usable() ? has_usable_disk : has_failed_disk) = true;
  }
  return exists && (has_usable_disk || !has_failed_disk);
}

// Leaves out directories on failed and unmounted disks.
PathList list_directories(const WorkerContext& context, const std::string& directory) {
  PathList roots = context.export_roots;
  if (roots.empty()) throw InvalidInputError("the worker's configuration has no export_roots");
  std::erase_if(roots, [&](const auto& root) {
    if (is_root_usable(*context.disks, root)) return false;
    spdlog::warn("export_root_skipped root={}", quote_log_value(root.string()));
    return true;
  });
  return resolve_export_directories(directory, roots);
}

// Gives each piece to the destination whose disk has the fewest bytes to read and write.
DiskQueues<Piece> plan_pieces(const pb::DatasetTaskSpec& spec, const std::vector<Destination>& destinations) {
  std::map<std::uint32_t, std::uint64_t> record_counts;
  for (const pb::Segment& segment : spec.export_().segments()) {
    if (destinations.empty()) throw IoError("each of the export_roots is missing, or lies on a failed disk");
    for (const pb::DataFile& file : segment.content().files()) {
      if (!file.replicas().empty()) record_counts[file.replicas(0).disk_index()] += file.record_count();
    }
  }
  DiskQueues<Piece> queues;
  for (const pb::Segment& segment : spec.export_().segments()) {
    const std::uint64_t record_count = storage::count_records(segment.content());
    const std::uint64_t max_piece_count = segment.content().files_size() > 1 ? destinations.size() : 1;
    const std::uint64_t piece_record_count = divide_rounding_up(
        record_count,
        std::clamp<std::uint64_t>(record_count * spec.record_size() / kMinPieceBytes, 1, max_piece_count));
    for (std::uint64_t first_record = 0; first_record < record_count; first_record += piece_record_count) {
      const Destination& destination = *std::ranges::min_element(
          destinations, {}, [&](const Destination& candidate) { return record_counts[candidate.disk_index]; });
      const Piece piece{&segment, first_record, std::min(piece_record_count, record_count - first_record),
                        &destination};
      record_counts[destination.disk_index] += piece.record_count;
      queues[destination.disk_index].push_back(piece);
    }
  }
  return queues;
}

void write_piece(TaskRun& run, storage::PartitionReader::Options options, const std::shared_ptr<BufferPool>& pool,
                 const Piece& piece, const std::stop_token& stop) {
  const WorkerContext& context = run.get_context();
  const std::filesystem::path& directory = piece.destination->directory;
  const std::string name =
      make_export_file_name(piece.segment->partition_index(), piece.segment->first_record() + piece.first_record);
  options.parity = storage::create_parity_sources(context.storage, piece.segment->parity_sources(),
                                                  run.get_spec().worker_addresses());
  options.first_record = piece.first_record;
  options.record_count = piece.record_count;
  storage::PartitionReader reader(context.storage, options, piece.segment->content(), run.get_spec().worker_addresses(),
                                  stop);
  PlainFileWriter writer(context.disks->get_disk(piece.destination->disk_index), pool,
                         directory / make_temporary_file_name(name), piece.record_count * options.record_size);
  record::Tally tally;
  while (const Buffer buffer = reader.read_next(stop)) {
    tally.add_without_ordinals(buffer.get_bytes(), options.record_size);
    writer.append(buffer.get_bytes(), stop);
    run.add_processed_bytes(buffer.size());
  }
  writer.finish(directory / name, stop);

  pb::DatasetTaskResult result;
  pb::SegmentResult& entry = *result.add_segments();
  entry.set_index(piece.segment->index());
  *entry.mutable_tally() = tally.to_message();
  run.add_result(result);
}

void write_pieces(TaskRun& run, const PathList& directories, const std::stop_token& stop) {
  std::vector<Destination> destinations;
  for (const std::filesystem::path& directory : directories) {
    destinations.push_back({directory, run.get_context().storage.store->find_disk_index(directory)});
  }
  const DiskQueues<Piece> queues = plan_pieces(run.get_spec(), destinations);
  process_disk_queues(queues, stop, [&](const std::vector<Piece>& pieces, const std::stop_token& queue_stop) {
    const storage::PartitionReader::Options options = run.get_reader_options(2 * queues.size());
    const auto pool = std::make_shared<BufferPool>(
        run.get_context().storage.arena, options.memory_bytes / kWriteBufferCount, kWriteBufferCount, queue_stop);
    for (const Piece& piece : pieces) write_piece(run, options, pool, piece, queue_stop);
  });
  for (const Destination& destination : destinations) sync_directory(destination.directory);
}

}  // namespace

void run_export_task(TaskRun& run, const std::stop_token& stop) {
  const pb::ExportTask& task = run.get_spec().export_();
  const PathList directories = list_directories(run.get_context(), task.directory());
  if (task.step() == pb::ExportTask::write) return write_pieces(run, directories, stop);
  if (task.step() == pb::ExportTask::complete) {
    return complete_export_directories(directories, task.marker(), task.written_file_count());
  }
  for (const std::filesystem::path& directory : directories)
    prepare_export_directory(directory, task.marker().job_id());
}

}  // namespace pipesort::worker
