#pragma once

#include "record/formats/record_source.h"
#include "worker/tasks/source_bytes.h"

namespace pipesort::worker {

// A Parquet file up to this size is read whole into the heap, so that the reads run ahead across such files.
inline constexpr std::uint64_t kMaxBufferedParquetBytes = 2 * kMiB;

// Reads the records of the pieces of one batch, in order. Not thread-safe.
class BatchReader {
 public:
  // `batch` and `parquet_reader` must outlive the reader. `memory_bytes` is for the bytes of the files.
  BatchReader(TaskRun& run, const pb::ConvertTask::Batch& batch, record::DecodeOptions decoding,
              record::ParquetReader& parquet_reader, std::size_t memory_bytes, const std::stop_token& stop);
  ~BatchReader();

  // As record::ByteSource::read().
  std::size_t read(MutableBytes destination, const std::stop_token& stop);

  // These two replace read(), for a batch of Parquet files. The first is for one file.
  std::vector<std::uint64_t> read_row_group_counts(const std::stop_token& stop);
  pb::ParquetSummary summarize_files(const std::stop_token& stop);

  // Of each piece that has been read to its end.
  const std::vector<std::uint64_t>& get_record_counts() const { return record_counts_; }
  // Returns the bytes of the files that the decoders have taken.
  std::uint64_t get_consumed_bytes() const;
  // Returns whether the current piece is only a range of the bytes of its file.
  bool is_in_partial_file() const;

 private:
  class PieceBytes;

  const pb::ConvertTask::Piece& get_piece() const { return batch_.pieces(static_cast<int>(record_counts_.size())); }
  void open_piece(const std::stop_token& stop);

  // Call it for each Parquet piece, in their order.
  std::unique_ptr<record::RandomAccessFile> open_parquet_file(const pb::ConvertTask::Piece& piece,
                                                              const std::stop_token& stop);

  TaskRun& run_;
  const pb::DatasetTaskSpec& spec_;
  const pb::ConvertTask::Batch& batch_;
  const record::DecodeOptions decoding_;
  record::ParquetReader& parquet_reader_;
  // Of files_, and of a large Parquet file.
  std::size_t memory_bytes_;
  // The bytes of the other pieces. Null if there are none.
  std::unique_ptr<record::ByteSource> files_;
  std::vector<std::uint64_t> record_counts_;
  std::uint64_t finished_piece_bytes_ = 0;
  // Of the current piece. The first is null for Parquet.
  std::unique_ptr<PieceBytes> piece_bytes_;
  std::unique_ptr<record::ByteSource> records_;
  std::uint64_t record_bytes_ = 0;
};

}  // namespace pipesort::worker
