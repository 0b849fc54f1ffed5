#pragma once

#include "record/formats/record_source.h"
#include "worker/tasks/source_bytes.h"

namespace pipesort::worker {

// Reads the records of the pieces of one batch, in order. Not thread-safe.
class BatchReader {
 public:
  // `batch` must outlive the reader. `memory_bytes` is for the bytes of the files.
  BatchReader(TaskRun& run, const pb::ConvertTask::Batch& batch, record::DecodeOptions decoding,
              std::size_t memory_bytes, const std::stop_token& stop);
  ~BatchReader();

  // As record::ByteSource::read().
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

  // Of each piece that has been read to its end.
  const std::vector<std::uint64_t>& get_record_counts() const { return record_counts_; }
  // Returns the bytes of the files that the decoders have taken.
  std::uint64_t get_consumed_bytes() const;
  // Returns whether the current piece is only a part of its file.
  bool is_in_partial_file() const;

 private:
  class PieceBytes;

  const pb::ConvertTask::Piece& get_piece() const { return batch_.pieces(static_cast<int>(record_counts_.size())); }
  void open_piece(const std::stop_token& stop);

  const pb::DatasetTaskSpec& spec_;
  const pb::ConvertTask::Batch& batch_;
  const record::DecodeOptions decoding_;
  const std::unique_ptr<record::ByteSource> files_;
  std::vector<std::uint64_t> record_counts_;
  std::uint64_t finished_piece_bytes_ = 0;
  // Of the current piece.
  std::unique_ptr<PieceBytes> piece_bytes_;
  std::unique_ptr<record::RecordSource> records_;
  std::uint64_t record_bytes_ = 0;
};

}  // namespace pipesort::worker
