#include "parquet_helper/file_reader.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <optional>

#include "parquet_helper/file_description.h"
#include "parquet_helper/heap_pool.h"
#include "record/parquet/short_copy.h"

namespace pipesort::parquet_helper {
namespace {

// The pipes to pipesort.
class Connection {
 public:
  Connection(std::FILE* input, std::FILE* output) : input_(input), output_(output) {}

  // The body is the concatenation of `parts`.
  void send_message(MessageType type, std::span<const std::string> parts = {}) {
    MessageHeader header{.type = type};
    for (const std::string& part : parts) header.body_size += part.size();
    std::fwrite(&header, sizeof header, 1, output_);
    for (const std::string& part : parts) std::fwrite(part.data(), 1, part.size(), output_);
    if (std::fflush(output_) != 0 || std::ferror(output_) != 0)
      throw std::runtime_error("cannot write to the standard output");
  }

  void fetch_range(const ByteRange& range, void* destination) {
    std::string body;
    append_value(range, body);
    send_message(MessageType::kRange, {&body, 1});
    read_exactly(input_, destination, range.end - range.begin);
  }

 private:
  std::FILE* const input_;
  std::FILE* const output_;
};

// A file whose bytes pipesort reads. The threads of the columns call ReadAt() of the base class, which takes a lock.
class RemoteFile final : public arrow::io::RandomAccessFile {
 public:
  RemoteFile(Connection& connection, std::int64_t size, arrow::MemoryPool& pool)
      : connection_(connection), size_(size), pool_(pool) {}

  arrow::Result<std::int64_t> Read(std::int64_t size, void* destination) override {
    if (offset_ < 0 || size < 0 || offset_ > size_ - size)
      return arrow::Status::Invalid("a page lies outside the file");
    const auto begin = static_cast<std::uint64_t>(std::exchange(offset_, offset_ + size));
    if (size > 0) connection_.fetch_range({begin, begin + size}, destination);
    return size;
  }

  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(std::int64_t size) override {
    ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Buffer> buffer, arrow::AllocateBuffer(size, &pool_));
    ARROW_RETURN_NOT_OK(Read(size, buffer->mutable_data()));
    return buffer;
  }

  arrow::Status Seek(std::int64_t offset) override {
    offset_ = offset;
    return arrow::Status::OK();
  }

  arrow::Result<std::int64_t> Tell() const override { return offset_; }
  arrow::Result<std::int64_t> GetSize() override { return size_; }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  Connection& connection_;
  const std::int64_t size_;
  arrow::MemoryPool& pool_;
  std::int64_t offset_ = 0;
};

// Arrow reports some failed allocations as invalid content, so this remembers them.
class LimitedPool final : public arrow::CappedMemoryPool {
 public:
  explicit LimitedPool(std::int64_t max_bytes) : CappedMemoryPool(&get_heap_pool(), max_bytes) {}

  arrow::Status Allocate(std::int64_t size, std::int64_t alignment, std::uint8_t** bytes) override {
    return record_status(CappedMemoryPool::Allocate(size, alignment, bytes));
  }
  arrow::Status Reallocate(std::int64_t old_size, std::int64_t size, std::int64_t alignment,
                           std::uint8_t** bytes) override {
    return record_status(CappedMemoryPool::Reallocate(old_size, size, alignment, bytes));
  }

  bool has_failed() const { return has_failed_; }

 private:
  arrow::Status record_status(arrow::Status status) {
    if (status.IsOutOfMemory()) has_failed_ = true;
    return status;
  }

  std::atomic<bool> has_failed_ = false;
};

// Turns the values of one column chunk into the columns of batches.
class ChunkDecoder {
 public:
  ChunkDecoder(std::shared_ptr<parquet::ColumnReader> reader, std::uint32_t max_value_size)
      : reader_(std::move(reader)), header_(describe_column(*reader_->descr())), max_value_size_(max_value_size) {}

  // Sets `part` to the column of the next `row_count` rows.
  void decode_rows(std::size_t row_count, std::string& part) {
    levels_.resize(header_.max_level == 0 ? 0 : row_count);
    values_.resize(row_count * header_.value_size);
    characters_.clear();
    value_count_ = 0;
    // Arrow reports an empty page like the end of the chunk, but continues behind it.
    constexpr std::size_t kMaxEmptyPageCount = 1000;
    for (std::size_t count = 0, empty_count = 0; count < row_count;) {
      const std::int64_t read_count = read_page_rows(row_count - count, levels_.empty() ? nullptr : &levels_[count]);
      empty_count = read_count > 0 ? 0 : empty_count + 1;
      if (empty_count > kMaxEmptyPageCount)
        throw std::runtime_error("column " + get_name() + " has fewer rows than its row group");
      count += read_count;
    }
    part.clear();
    append_column(header_, {row_count, levels_, {values_.data(), value_count_ * header_.value_size}, characters_},
                  part);
  }

  void require_end() {
    if (reader_->HasNext()) throw std::runtime_error("column " + get_name() + " has more rows than its row group");
  }

 private:
  std::string get_name() const { return reader_->descr()->path()->ToDotString(); }

  template <typename Reader>
  std::int64_t read_values(std::size_t max_count, std::int16_t* levels, void* values) {
    std::int64_t value_count = 0;
    const std::int64_t row_count = static_cast<Reader&>(*reader_).ReadBatch(
        static_cast<std::int64_t>(max_count), levels, nullptr, static_cast<typename Reader::T*>(values), &value_count);
    const auto max_level = static_cast<std::int16_t>(header_.max_level);
    if (value_count != (levels == nullptr ? row_count : std::count(levels, levels + row_count, max_level)))
      throw std::runtime_error("a page of column " + get_name() + " lacks values");
    value_count_ += value_count;
    return row_count;
  }

  // Reads up to `max_count` rows of one page, to which its arrays point. Returns their number.
  std::int64_t read_page_rows(std::size_t max_count, std::int16_t* levels) {
    const std::size_t first_index = value_count_;
    char* output = &values_[first_index * header_.value_size];
    switch (reader_->type()) {
      case parquet::Type::BOOLEAN:
        return read_values<parquet::BoolReader>(max_count, levels, output);
      case parquet::Type::INT32:
        return read_values<parquet::Int32Reader>(max_count, levels, output);
      case parquet::Type::INT64:
        return read_values<parquet::Int64Reader>(max_count, levels, output);
      case parquet::Type::INT96:
        return read_values<parquet::Int96Reader>(max_count, levels, output);
      case parquet::Type::FLOAT:
        return read_values<parquet::FloatReader>(max_count, levels, output);
      case parquet::Type::DOUBLE:
        return read_values<parquet::DoubleReader>(max_count, levels, output);
      case parquet::Type::BYTE_ARRAY: {
        arrays_.resize(std::max(arrays_.size(), max_count));
        const std::int64_t row_count = read_values<parquet::ByteArrayReader>(max_count, levels, arrays_.data());
        copy_arrays(std::span(arrays_).first(value_count_ - first_index), reinterpret_cast<std::uint32_t*>(output));
        return row_count;
      }
      default: {
        fixed_arrays_.resize(std::max(fixed_arrays_.size(), max_count));
        const std::int64_t row_count =
            read_values<parquet::FixedLenByteArrayReader>(max_count, levels, fixed_arrays_.data());
        for (const parquet::FixedLenByteArray& array : std::span(fixed_arrays_).first(value_count_ - first_index))
          output = record::copy_short({reinterpret_cast<const char*>(array.ptr), header_.value_size}, output);
        return row_count;
      }
    }
  }

  void copy_arrays(std::span<parquet::ByteArray> arrays, std::uint32_t* sizes) {
    std::size_t character_count = 0;
    for (parquet::ByteArray& array : arrays) {
      *sizes++ = array.len;
      if (array.len > max_value_size_) array.len = 0;
      character_count += array.len;
    }
    characters_.resize(characters_.size() + character_count);
    char* output = characters_.data() + characters_.size() - character_count;
    for (const parquet::ByteArray& array : arrays)
      output = record::copy_short({reinterpret_cast<const char*>(array.ptr), array.len}, output);
  }

  const std::shared_ptr<parquet::ColumnReader> reader_;
  const ColumnHeader header_;
  const std::uint32_t max_value_size_;
  // Of the current batch.
  std::size_t value_count_ = 0;
  std::vector<std::int16_t> levels_;
  std::vector<char> values_;
  std::string characters_;
  std::vector<parquet::ByteArray> arrays_;
  std::vector<parquet::FixedLenByteArray> fixed_arrays_;
};

class RequestHandler {
 public:
  explicit RequestHandler(Connection& connection) : connection_(connection) {}

  void answer_message(MessageType type, PartReader body) {
    pool_.reset();
    try {
      type == MessageType::kOpen ? open_file(body) : send_rows(body);
    } catch (const std::exception& error) {
      const std::string text = error.what();
      connection_.send_message(pool_ && pool_->has_failed() ? MessageType::kOutOfMemory : MessageType::kInvalid,
                               {&text, 1});
    }
  }

 private:
  void open_file(PartReader body) {
    file_size_ = body.take_value<std::uint64_t>();
    metadata_.reset();
    metadata_ = parse_footer(body.get_rest());
    const std::string description = describe_file(*metadata_, file_size_);
    connection_.send_message(MessageType::kFile, {&description, 1});
  }

  void send_rows(PartReader body) {
    const auto request = body.take_value<RowRequest>();
    parquet::ReaderProperties properties(&pool_.emplace(static_cast<std::int64_t>(request.memory_bytes)));
    properties.set_page_checksum_verification(true);
    if (request.range_bytes > 0) {
      properties.enable_buffered_stream();
      properties.set_buffer_size(static_cast<std::int64_t>(request.range_bytes));
    }
    const std::unique_ptr<parquet::ParquetFileReader> file = parquet::ParquetFileReader::Open(
        std::make_shared<RemoteFile>(connection_, file_size_, *pool_), properties, metadata_);
    const std::shared_ptr<parquet::RowGroupReader> group = file->RowGroup(static_cast<int>(request.row_group_index));
    std::vector<ChunkDecoder> decoders;
    while (decoders.size() < request.column_count) {
      const auto column = body.take_value<SelectedColumn>();
      decoders.emplace_back(group->Column(static_cast<int>(column.column_index)), column.max_value_size);
    }
    const std::uint64_t row_count = group->metadata()->num_rows();
    // The row count, and then the columns.
    std::vector<std::string> parts(1 + decoders.size());
    for (std::uint64_t row = 0; row < row_count;) {
      // The rows before the first one have been sent by an attempt that ran out of memory.
      const bool is_skipped = row < request.first_row;
      const std::uint64_t count = std::min(request.batch_row_count, (is_skipped ? request.first_row : row_count) - row);
      process_columns(decoders.size(), request.thread_count,
                      [&](std::size_t index) { decoders[index].decode_rows(count, parts[1 + index]); });
      parts[0].clear();
      append_value(count, parts[0]);
      if (!is_skipped) connection_.send_message(MessageType::kBatch, parts);
      row += count;
    }
    for (ChunkDecoder& decoder : decoders) decoder.require_end();
    connection_.send_message(MessageType::kEnd);
  }

  Connection& connection_;
  std::uint64_t file_size_ = 0;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  // Of the latest message kRead.
  std::optional<LimitedPool> pool_;
};

}  // namespace

void read_parquet_files(std::FILE* input, std::FILE* output) {
  Connection connection(input, output);
  RequestHandler reader(connection);
  while (!is_at_end(input)) {
    const auto header = read_value<MessageHeader>(input);
    check_version(header.version);
    reader.answer_message(header.type, PartReader(read_part(input, header.body_size)));
  }
}

}  // namespace pipesort::parquet_helper
