#include "worker/tasks/export_writer.h"

#include <algorithm>

#include "io/disk/disk_set.h"
#include "io/io_error.h"
#include "storage/files/file_store.h"
#include "storage/files/manifest_layout.h"
#include "storage/write_streams.h"
#include "util/logging.h"
#include "worker/tasks/export_directory.h"
#include "worker/tasks/export_piece.h"
#include "worker/tasks/plain_file_writer.h"

namespace pipesort::worker {
namespace {

constexpr std::size_t kWriteBufferCount = 16;
// A striped section is divided among the directories only into pieces of at least this size.
constexpr std::uint64_t kMinPieceBytes = 4 * kMiB;
// Pieces that fit in no directory are halved up to this many times, to use the free space of several.
constexpr int kMaxHalvingCount = 4;

// One stream of writes to a directory. Is used by the thread of its queue only.
struct Destination {
  std::filesystem::path directory;
  std::uint32_t disk_index = 0;
  std::shared_ptr<io::CallQueue> calls;
  // The directories of one disk share their queues.
  std::uint32_t queue_index = 0;
  // Empty until a write fails.
  std::string failure;
  // The failure is a lack of space.
  bool is_full = false;
};

struct Piece : ExportPiece {
  Destination* destination = nullptr;
};

std::vector<Piece> cut_pieces(const pb::DatasetTaskSpec& spec, std::size_t directory_count, std::size_t stream_count) {
  std::vector<Piece> pieces;
  for (const pb::Section& section : spec.export_().sections()) {
    const std::uint64_t size = section.record_count() * spec.record_size();
    const std::uint64_t max_piece_count = section.content().files_size() > 1 ? directory_count : 1;
    const std::uint64_t piece_count =
        std::max(std::clamp<std::uint64_t>(size / kMinPieceBytes, 1, max_piece_count),
                 stream_count > directory_count ? std::min(size / storage::kMinStreamFileBytes, stream_count) : 1);
    for (const ExportPiece& piece : cut_section(section, piece_count)) pieces.push_back({piece});
  }
  return pieces;
}

std::vector<Piece> halve_pieces(const std::vector<Piece>& pieces) {
  std::vector<Piece> halves;
  for (const Piece& piece : pieces) {
    const std::uint64_t first_count = piece.record_count / 2;
    if (first_count > 0) halves.push_back({{piece.section, piece.first_record, first_count}});
    halves.push_back({{piece.section, piece.first_record + first_count, piece.record_count - first_count}});
  }
  return halves;
}

// Gives each piece to the destination whose disk, and then whose queue, has the fewest bytes to read and write.
DiskQueues<Piece*> assign_pieces(const pb::ExportTask& task, std::vector<Piece>& pieces,
                                 std::vector<Destination>& destinations) {
  std::map<std::uint32_t, std::uint64_t> record_counts;
  for (const pb::Section& section : task.sections()) {
    for (const pb::DataFile& file : section.content().files()) {
      if (!file.replicas().empty()) record_counts[file.replicas(0).disk_index()] += file.record_count();
    }
  }
  DiskQueues<Piece*> queues;
  std::map<std::uint32_t, std::uint64_t> queued_counts;
  for (Piece& piece : pieces) {
    piece.destination = &*std::ranges::min_element(destinations, {}, [&](const Destination& candidate) {
      return std::pair(record_counts[candidate.disk_index], queued_counts[candidate.queue_index]);
    });
    record_counts[piece.destination->disk_index] += piece.record_count;
    queued_counts[piece.destination->queue_index] += piece.record_count;
    queues[piece.destination->queue_index].push_back(&piece);
  }
  return queues;
}

void write_piece(TaskRun& run, const PieceEncoder& encoder, std::size_t reader_bytes,
                 const std::shared_ptr<BufferPool>& pool, const Piece& piece, const std::stop_token& stop) {
  const std::filesystem::path& directory = piece.destination->directory;
  const std::string name = encoder.make_name(piece);
  PlainFileWriter writer(run.get_context().disks->get_disk(piece.destination->disk_index), piece.destination->calls,
                         pool, directory / make_staged_name(name), encoder.find_size(piece).value_or(0));
  pb::DatasetTaskResult result = encoder.encode(
      piece, reader_bytes, [&](Bytes bytes) { writer.append(bytes, stop); }, stop);
  writer.finish(stop);
  result.mutable_export_()->add_written_paths(directory / name);
  run.add_result(result);
}

// Joins the queues of several disks if the memory does not suffice for an encoder for each.
DiskQueues<Piece*> limit_queue_count(const TaskRun& run, const DiskQueues<Piece*>& disk_queues) {
  const std::size_t max_count = std::max<std::size_t>(
      1, run.get_stream_memory_bytes(1, SIZE_MAX) / 3 * 2 / (estimate_encoder_memory(run.get_spec().export_()) + 1));
  DiskQueues<Piece*> queues;
  for (std::size_t rank = 0; const auto& [disk_index, pieces] : disk_queues)
    std::ranges::copy(pieces, std::back_inserter(queues[rank++ % max_count]));
  return queues;
}

// Clears the destination of each piece that has been written.
void write_pieces(TaskRun& run, const DiskQueues<Piece*>& disk_queues, const std::stop_token& stop) {
  const DiskQueues<Piece*> queues = limit_queue_count(run, disk_queues);
  process_disk_queues(queues, stop, [&](const std::vector<Piece*>& pieces, const std::stop_token& queue_stop) {
    const std::size_t stream_bytes = run.get_stream_memory_bytes(queues.size(), SIZE_MAX);
    const std::size_t thread_count = run.get_context().hardware.thread_count() / queues.size();
    // The encoder gets up to two thirds, and the writes half of the rest.
    const PieceEncoder encoder(run, {.max_heap_bytes = stream_bytes / 3 * 2, .max_thread_count = thread_count},
                               queue_stop);
    const std::size_t buffer_bytes = std::min((stream_bytes - encoder.get_heap_bytes()) / 2, kMaxExportReaderBytes);
    const auto pool = std::make_shared<BufferPool>(run.get_context().storage.arena, buffer_bytes / kWriteBufferCount,
                                                   kWriteBufferCount, queue_stop);
    for (Piece* piece : pieces) {
      if (!piece->destination->failure.empty()) continue;
      try {
        write_piece(run, encoder, buffer_bytes, pool, *piece, queue_stop);
        piece->destination = nullptr;
      } catch (const IoError& error) {
        piece->destination->failure = error.what();
        piece->destination->is_full = dynamic_cast<const io::NoSpaceError*>(&error) != nullptr;
        spdlog::warn("export_write_failed error={}", quote_log_value(error.what()));
      }
    }
  });
}

}  // namespace

void write_export_files(TaskRun& run, const storage::RootCalls& calls, const PathList& directories,
                        const std::stop_token& stop) {
  std::vector<Destination> destinations;
  const auto disk_count = static_cast<std::uint32_t>(run.get_context().disks->get_disk_count());
  for (const std::filesystem::path& path : directories) {
    const io::FileStatus status = calls.run(path, [path] { return io::File::open_directory(path)->get_status(); });
    const std::uint32_t disk_index = run.get_context().storage.store->find_disk_index(path, status);
    const std::size_t stream_count =
        storage::count_write_streams(run.get_context().hardware, disk_index, directories.size());
    for (std::uint32_t stream_index = 0; stream_index < stream_count; ++stream_index)
      destinations.push_back({path, disk_index, calls.get_queue(path), stream_index * disk_count + disk_index});
  }
  std::vector<Piece> pieces =
      cut_pieces(run.get_spec(), std::max<std::size_t>(directories.size(), 1), destinations.size());
  std::string last_failure = "each is missing or read-only, or lies on a failed disk";
  std::vector<Destination> full_destinations;
  for (int halving_count = 0; !pieces.empty();) {
    if (destinations.empty() && directories.size() > 1 && halving_count++ < kMaxHalvingCount) {
      destinations = std::exchange(full_destinations, {});
      pieces = halve_pieces(pieces);
    }
    if (destinations.empty()) throw IoError("none of the export_roots can be written: {}", last_failure);
    write_pieces(run, assign_pieces(run.get_spec().export_(), pieces, destinations), stop);
    std::erase_if(pieces, [](const Piece& piece) { return piece.destination == nullptr; });
    if (!pieces.empty()) last_failure = pieces.front().destination->failure;
    for (const Destination& failed : destinations) {
      if (failed.is_full)
        full_destinations.push_back({failed.directory, failed.disk_index, failed.calls, failed.queue_index});
    }
    std::erase_if(destinations, [](const Destination& destination) { return !destination.failure.empty(); });
  }
}

}  // namespace pipesort::worker
