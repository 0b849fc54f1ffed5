#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "record/formats/decompressor.h"
#include "record/formats/random_access_file.h"
#include "record/parquet/helper_process.h"
#include "record/parquet/writer_messages.h"

namespace pipesort::record {

struct ParquetMetadata {
  std::vector<ParquetColumn> columns;
  std::vector<std::uint64_t> row_group_row_counts;
  // Not empty only if pipesort has written the file from records. It is their schema.
  std::string schema_text;
  std::string footer;
};

// For the footer, the bytes of the file and the decompressed pages in the helper.
struct ParquetMemory {
  // What a reader starts with. It doubles whenever that is too little.
  std::size_t initial_bytes = 256 * kMiB;
  std::size_t max_bytes = 4 * kGiB;
};

struct ParquetReaderOptions {
  ParquetMemory memory;
  // Gets each size of that memory. May be empty.
  WindowReserver reserve_memory;
  std::size_t thread_count = 1;
};

// Half-open, and it may exceed the file.
struct RowGroupRange {
  std::size_t begin = 0;
  std::size_t end = SIZE_MAX;
};

// Consecutive rows of the selected columns. Moving it keeps the views valid.
struct ColumnBatch {
  // The index in the file.
  std::uint64_t first_row = 0;
  std::size_t row_count = 0;
  std::vector<parquet_protocol::ColumnView> columns;
  std::unique_ptr<char[]> bytes;
};

// A batch has at most about so many bytes, unless one row has more.
inline constexpr std::size_t kMaxColumnBatchBytes = 2 * kMiB;

// Reads one Parquet file after another with one helper process, which takes long to start. The methods throw
// InvalidRecordError for an invalid file, InsufficientMemoryError, and as HelperProcess and RandomAccessFile do. Only
// open() and close() may follow an exception. Not thread-safe.
class ParquetReader {
 public:
  explicit ParquetReader(ParquetReaderOptions options) : options_(std::move(options)) {}

  // Reads the footer. Error messages begin with `name`. `file` must exist until the last read_batch().
  const ParquetMetadata& open(std::string name, RandomAccessFile& file, const std::stop_token& stop);
  // Sets what read_batch() returns, in the order of `columns`.
  void select(std::span<const parquet_protocol::SelectedColumn> columns, RowGroupRange row_groups,
              std::size_t max_row_count);
  // Returns nothing at the end.
  std::optional<ColumnBatch> read_batch(const std::stop_token& stop);
  // Releases the memory.
  void close();

 private:
  std::string read_footer(const std::stop_token& stop) const;
  void parse_description(parquet_protocol::PartReader body);
  void reserve_memory(std::size_t size, const std::stop_token& stop);
  void send_message(parquet_protocol::MessageType type, std::string_view body, const std::stop_token& stop);
  // Sets body_, and throws for the message kInvalid.
  parquet_protocol::MessageType receive_message(const std::stop_token& stop);
  parquet_protocol::PartReader view_body() const { return parquet_protocol::PartReader({body_.get(), body_size_}); }
  // Returns whether the selected chunks of that row group are read whole, and so in the order of the file.
  bool fits_memory(std::size_t row_group_index) const;
  void prefetch_row_groups(const std::stop_token& stop);
  void request_rows(const std::stop_token& stop);
  void send_range(ByteRange range, const std::stop_token& stop);
  void enlarge_page_memory(const std::stop_token& stop);
  ColumnBatch take_batch();

  const ParquetReaderOptions options_;
  // Null before the first file, and after one that has ended within a request.
  std::unique_ptr<HelperProcess> helper_;
  bool has_request_ = false;
  std::unique_ptr<char[]> body_;
  std::size_t body_size_ = 0;
  std::vector<std::byte> range_buffer_;

  // The rest describes the open file.
  std::string name_;
  RandomAccessFile* file_ = nullptr;
  ParquetMetadata metadata_;
  // By row group and column.
  std::vector<std::vector<ByteRange>> chunks_;
  std::shared_ptr<void> reservation_;
  std::size_t reserved_bytes_ = 0;
  // The part of them for the footer.
  std::size_t footer_bytes_ = 0;
  // The bytes of the file may take this part of the rest. Decompressed pages need the remainder.
  std::size_t file_bytes_divisor_ = 1;
  // In the order of the file, and the position of each in a batch.
  std::vector<std::pair<parquet_protocol::SelectedColumn, std::size_t>> columns_;
  std::size_t batch_row_count_ = 0;
  // Those that have not ended.
  RowGroupRange row_groups_;
  std::size_t prefetch_end_ = 0;
  // The index in the file of the first row of row_groups_, and the rows from there that have been returned.
  std::uint64_t first_row_ = 0;
  std::uint64_t returned_row_count_ = 0;
};

// Returns the memory of a ParquetReader and its helper, without ParquetMemory and the batches that it has returned.
std::size_t get_parquet_reader_memory();

}  // namespace pipesort::record
