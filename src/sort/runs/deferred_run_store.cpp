#include "sort/runs/deferred_run_store.h"

#include "sort/runs/run_writer.h"
#include "util/crc32.h"

namespace pipesort::sort {

DeferredRunStore::DeferredRunStore(const record::SortKeyFormat& format, io::DiskSet& disks,
                                   std::shared_ptr<MemoryArena> arena, std::size_t piece_bytes,
                                   std::size_t buffer_count, const std::stop_token& stop)
    : tagged_size_(format.get_tagged_size()),
      piece_record_count_(piece_bytes / tagged_size_),
      disks_(disks),
      pool_(std::make_shared<BufferPool>(std::move(arena), piece_bytes, buffer_count, stop)),
      files_(disks) {}

pb::DeferredRun DeferredRunStore::write_run(RecordPointers records, const std::stop_token& stop) {
  pb::DeferredRun run;
  run.set_record_count(records.size());
  run.set_first_piece_index(pieces_.size());
  for (std::size_t count = stagger_first_size(piece_record_count_, run_count_++); !records.empty();
       count = piece_record_count_) {
    count = std::min(count, records.size());
    write_piece(records.first(count), stop);
    records = records.subspan(count);
  }
  run.set_piece_count(pieces_.size() - run.first_piece_index());
  return run;
}

void DeferredRunStore::write_piece(RecordPointers records, const std::stop_token& stop) {
  wait_for_writes(pool_->get_buffer_count() - 1, stop);
  const auto buffer = std::make_shared<Buffer>(pool_->acquire(stop));
  const std::size_t size = records.size() * tagged_size_;
  buffer->resize(round_up(size, kIoAlignment));
  gather_records(records, tagged_size_, buffer->data());

  const auto [disk_index, offset] = files_.append(buffer->size());
  io::Disk& disk = disks_.get_disk(disk_index);
  Piece piece{files_.get_file(disk_index), disk_index, offset, size, compute_crc32(buffer->get_bytes().first(size))};
  pending_writes_.push_back(disk.submit({.direction = io::IoDirection::kWrite,
                                         .file = piece.file,
                                         .offset = piece.offset,
                                         .spans = {buffer->get_bytes()},
                                         .memory_owner = buffer,
                                         .stop = stop}));
  const std::lock_guard lock(pieces_mutex_);
  pieces_.push_back(std::move(piece));
}

void DeferredRunStore::wait_for_writes(std::size_t max_pending_count, const std::stop_token& stop) {
  for (; pending_writes_.size() > max_pending_count; pending_writes_.pop_front()) pending_writes_.front().wait(stop);
}

DeferredRunStore::Piece DeferredRunStore::get_piece(std::uint64_t piece_index) const {
  const std::lock_guard lock(pieces_mutex_);
  if (piece_index >= pieces_.size()) {
    throw CorruptionError("piece_index={} is not below piece_count={}", piece_index, pieces_.size());
  }
  return pieces_[piece_index];
}

Buffer DeferredRunStore::read_piece(std::uint64_t piece_index, const std::stop_token& stop) {
  const Piece piece = get_piece(piece_index);
  io::Disk& disk = disks_.get_disk(piece.disk_index);
  Buffer buffer = pool_->acquire(stop);
  buffer.resize(piece.size);
  // Otherwise the large requests of this node's own merge would starve the merges of all other nodes.
  buffer = disk.read(piece.file, piece.offset, std::move(buffer), stop, /*is_urgent=*/true);
  if (const std::uint32_t crc = compute_crc32(buffer.get_bytes()); crc != piece.crc) {
    throw CorruptionError("deferred run in {}, offset={}: checksum={:08x}, expected checksum={:08x}",
                          disk.get_directory().string(), piece.offset, crc, piece.crc);
  }
  return buffer;
}

}  // namespace pipesort::sort
