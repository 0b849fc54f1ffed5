#include "worker/round/input_rebuilder.h"

#include <algorithm>

#include "io/disk/stall_detector.h"
#include "storage/parity/piece_rebuild.h"
#include "util/random_id.h"

namespace pipesort::worker {
namespace {

// Divides a unit into equal pieces of at most `max_bytes`, and of whole records if one fits.
std::size_t choose_piece_bytes(std::uint64_t unit_record_count, std::size_t record_size, std::size_t max_bytes) {
  if (record_size > max_bytes) return max_bytes;
  const std::uint64_t piece_count = divide_rounding_up(unit_record_count, max_bytes / record_size);
  return divide_rounding_up(unit_record_count, piece_count) * record_size;
}

}  // namespace

InputRebuilder::InputRebuilder(const storage::StorageContext& context, const InputLayout& input,
                               const plan::RebuildSettings& settings, const std::atomic<bool>& may_borrow,
                               const std::stop_token& stop)
    : context_(context),
      input_(input),
      may_borrow_(may_borrow),
      max_piece_bytes_(settings.piece_bytes),
      output_pool_(std::make_shared<BufferPool>(context.arena, storage::get_rebuild_capacity(settings.piece_bytes),
                                                settings.output_buffer_count, stop)),
      column_pool_(std::make_shared<BufferPool>(context.arena, storage::get_rebuild_capacity(settings.piece_bytes),
                                                settings.column_buffer_count, stop)) {
  const pb::RebuildSources& sources = input.get_spec().rebuild_sources();
  for (const auto& [input_index, manifest] : sources.manifests()) {
    sources_[input_index] =
        storage::create_parity_sources(context_, manifest, sources.addresses(), sources.skipped_columns());
  }
}

storage::PendingRead InputRebuilder::read(const Chunk& chunk, Buffer buffer, storage::ReadMode mode,
                                          storage::SlowDisks slow_disks) const {
  // The scan rebuilds nothing before the sample has ended.
  find_sources(input_.get_file(chunk.file_index))->set_urgent(mode == storage::ReadMode::kSample);
  buffer.resize(input_.get_size(chunk));
  return {std::move(buffer), std::bind_front(&InputRebuilder::rebuild_chunk, this, chunk, std::move(slow_disks))};
}

std::shared_ptr<storage::ParitySources> InputRebuilder::find_sources(const pb::InputFile& share) const {
  const auto entry = sources_.find(share.input_index());
  if (entry == sources_.end() || !entry->second || entry->second->get_index().find_file(share.file_id()) == nullptr) {
    throw CorruptionError("input file {} is in no parity group", format_id(share.file_id()));
  }
  return entry->second;
}

Buffer InputRebuilder::rebuild_requested_piece(const pb::RebuildRequest& request, const storage::SlowDisks& slow_disks,
                                               const std::stop_token& stop) const {
  storage::ParitySources sources(context_, std::make_shared<pb::Manifest>(request.manifest()), request.addresses());
  const pb::DataFile* file = sources.get_index().find_file(request.file_id());
  if (file == nullptr) throw UnavailableError("input file {} is in no parity group", format_id(request.file_id()));
  const std::uint64_t unit_bytes = sources.get_index().get_unit_size();
  const std::uint64_t max_size = std::min(max_piece_bytes_, unit_bytes - request.offset() % unit_bytes);
  if (request.size() == 0 || request.size() > max_size) {
    throw InvalidInputError("size={} at offset={} is not in [1, {}]", request.size(), request.offset(), max_size);
  }
  sources.set_slow_disks(slow_disks);
  sources.set_urgent(true);
  return rebuild_piece(sources, {file, request.offset(), request.size()}, stop);
}

std::vector<storage::StoredRange> InputRebuilder::list_pieces(std::size_t file_index,
                                                              storage::StoredRange range) const {
  const std::size_t record_size = input_.get_spec().record_size();
  const std::uint64_t unit_record_count = input_.get_dataset(file_index).unit_record_count();
  const std::uint64_t unit_bytes = unit_record_count * record_size;
  const std::size_t piece_bytes = choose_piece_bytes(unit_record_count, record_size, max_piece_bytes_);
  const std::uint64_t end = range.offset + range.size;
  std::vector<storage::StoredRange> pieces;
  for (std::uint64_t offset = range.offset; offset < end; offset += pieces.back().size) {
    const std::uint64_t unit_offset = offset % unit_bytes;
    pieces.push_back(
        {offset, std::min({end - offset, unit_bytes - unit_offset, piece_bytes - unit_offset % piece_bytes})});
  }
  return pieces;
}

void InputRebuilder::rebuild_chunk(const Chunk& chunk, const storage::SlowDisks& slow_disks, MutableBytes records,
                                   const std::stop_token& stop) const {
  const pb::InputFile& share = input_.get_file(chunk.file_index);
  const std::shared_ptr<storage::ParitySources> sources = find_sources(share);
  sources->set_slow_disks(slow_disks);
  const pb::DataFile* file = sources->get_index().find_file(share.file_id());
  const auto rebuild_bytes = [&](std::uint64_t offset, MutableBytes bytes) {
    for (const storage::StoredRange& piece : list_pieces(chunk.file_index, {offset, bytes.size()})) {
      std::ranges::copy(rebuild_piece(*sources, {file, piece.offset, piece.size}, stop).get_bytes(),
                        &bytes[piece.offset - offset]);
    }
  };
  const storage::DataFileInfo info = storage::make_file_info(input_.get_dataset(chunk.file_index).dataset_id(),
                                                             file->id(), input_.get_spec().record_size(), *file);
  const std::uint64_t first_record = share.first_rebuilt_record() + chunk.first_record;
  if (!info.is_compressed()) return rebuild_bytes(first_record * info.record_size, records);
  frames_.fetch_records(info, first_record, records,
                        [&](std::uint64_t offset, const auto& bytes) { rebuild_bytes(offset, bytes->get_bytes()); });
}

Buffer InputRebuilder::rebuild_piece(storage::ParitySources& sources, const storage::FileRange& piece,
                                     const std::stop_token& stop) const {
  storage::PieceRebuild rebuild(sources, piece, output_pool_->acquire(stop));
  while (true) {
    while (!rebuild.start_reads(*column_pool_) && may_borrow_) {
      // The memory for fetches is usually idle, and before the merge so is that for the output.
      Buffer buffer = context_.arena->try_borrow(storage::get_rebuild_capacity(max_piece_bytes_));
      if (!buffer) break;
      rebuild.start_next_read(std::move(buffer));
    }
    if (!rebuild.start_reads(*column_pool_) && !rebuild.has_pending_read())
      rebuild.start_next_read(column_pool_->acquire(stop));
    // A disk may hang after the advice that the plan was made with.
    if (!rebuild.wait_or_replace_column(Seconds(io::kStallSeconds), stop)) continue;
    if (Buffer output = rebuild.advance(*column_pool_, stop)) return output;
  }
}

}  // namespace pipesort::worker
