#include "record/formats/parquet_reader.h"

#include <algorithm>
#include <numeric>

#include "record/input_validation.h"
#include "util/concurrency/memory_arena.h"
#include "util/concurrency/wait.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

using parquet_protocol::MessageType;

constexpr std::string_view kParquetMagic = "PAR1";
// The size of the footer, and the magic number.
constexpr std::size_t kFooterEndSize = 8;
// One read gets most footers.
constexpr std::size_t kTailSize = 64 * kKiB;
// A parsed footer takes up to so many times its size.
constexpr std::size_t kFooterExpansion = 16;
constexpr std::size_t kMinFileBytesDivisor = 2;
constexpr std::size_t kMaxFileBytesDivisor = 32;
constexpr std::size_t kMinRangeBytes = 64 * kKiB;
constexpr std::size_t kMaxRangeBytes = 16 * kMiB;
// Skipping fewer bytes costs more than reading them.
constexpr std::size_t kMinGapBytes = 256 * kKiB;
constexpr std::size_t kRangeBufferBytes = 256 * kKiB;

}  // namespace

const ParquetMetadata& ParquetReader::open(std::string name, RandomAccessFile& file, const std::stop_token& stop) {
  close();
  name_ = std::move(name);
  file_ = &file;
  if (!helper_) helper_ = std::make_unique<HelperProcess>(find_parquet_helper(), "read");
  metadata_ = {.footer = read_footer(stop)};
  file_bytes_divisor_ = kMinFileBytesDivisor;
  footer_bytes_ = kFooterExpansion * metadata_.footer.size();
  reserve_memory(std::max(options_.memory.initial_bytes, 2 * footer_bytes_), stop);
  std::string body;
  parquet_protocol::append_value(file.get_size(), body);
  send_message(MessageType::kOpen, body + metadata_.footer, stop);
  receive_message(stop);
  has_request_ = false;
  parse_description(view_body());
  return metadata_;
}

void ParquetReader::close() {
  if (std::exchange(has_request_, false)) helper_.reset();
  reservation_.reset();
}

std::string ParquetReader::read_footer(const std::stop_token& stop) const {
  const std::uint64_t size = file_->get_size();
  std::string tail(std::min(size, kTailSize), '\0');
  file_->read_at(size - tail.size(), std::as_writable_bytes(std::span(tail)), stop);
  if (tail.ends_with("PARE")) throw InvalidRecordError("{} is an encrypted Parquet file, which cannot be read", name_);
  if (size < kParquetMagic.size() + kFooterEndSize || !tail.ends_with(kParquetMagic)) {
    throw InvalidRecordError(
        "{} with file_size={} does not end with a Parquet footer: it is truncated or no Parquet file", name_, size);
  }
  std::uint32_t footer_size = 0;
  std::memcpy(&footer_size, &tail[tail.size() - kFooterEndSize], sizeof footer_size);
  if (footer_size > size - kParquetMagic.size() - kFooterEndSize)
    throw InvalidRecordError("{} is corrupt: it has footer_size={} and file_size={}", name_, footer_size, size);
  if (kFooterExpansion * footer_size > options_.memory.max_bytes / 4 * 3) {
    throw InsufficientMemoryError(
        "{} has footer_size={}, too much for the {} bytes of memory for Parquet; raise memory", name_, footer_size,
        options_.memory.max_bytes);
  }
  tail.resize(tail.size() - kFooterEndSize);
  if (footer_size <= tail.size()) return tail.substr(tail.size() - footer_size);
  std::string footer(footer_size - tail.size(), '\0');
  file_->read_at(size - kFooterEndSize - footer_size, std::as_writable_bytes(std::span(footer)), stop);
  return footer + tail;
}

void ParquetReader::parse_description(parquet_protocol::PartReader body) {
  const auto summary = body.take_value<parquet_protocol::FileSummary>();
  metadata_.schema_text = body.take_part(summary.schema_size);
  while (metadata_.columns.size() < summary.column_count) {
    const auto header = body.take_value<parquet_protocol::ColumnHeader>();
    metadata_.columns.push_back({replace_invalid_utf8(body.take_part(header.name_size)), header});
  }
  chunks_.assign(summary.row_group_count, std::vector<ByteRange>(summary.column_count));
  for (std::vector<ByteRange>& chunks : chunks_) {
    metadata_.row_group_row_counts.push_back(body.take_value<std::uint64_t>());
    for (ByteRange& chunk : chunks) chunk = body.take_value<ByteRange>();
  }
}

// Readers that wait for more while they hold some would block each other.
void ParquetReader::reserve_memory(std::size_t size, const std::stop_token& stop) {
  reservation_.reset();
  reserved_bytes_ = std::min(size, options_.memory.max_bytes);
  if (options_.reserve_memory) reservation_ = options_.reserve_memory(reserved_bytes_, stop);
}

void ParquetReader::send_message(MessageType type, std::string_view body, const std::stop_token& stop) {
  has_request_ = true;
  std::string message;
  parquet_protocol::append_value(parquet_protocol::MessageHeader{.type = type, .body_size = body.size()}, message);
  parquet_protocol::append_part(body, message);
  helper_->write(std::as_bytes(std::span(message)), stop);
}

MessageType ParquetReader::receive_message(const std::stop_token& stop) {
  parquet_protocol::MessageHeader header;
  helper_->read(std::as_writable_bytes(std::span(&header, 1)), stop);
  if (header.version != parquet_protocol::kVersion)
    throw IoError("pipesort-parquet has sent no message of protocol_version={}", parquet_protocol::kVersion);
  body_size_ = header.body_size;
  body_ = std::make_unique_for_overwrite<char[]>(body_size_);
  helper_->read(std::as_writable_bytes(std::span(body_.get(), body_size_)), stop);
  if (header.type != MessageType::kInvalid) return header.type;
  // Some messages of Arrow end with a line break, and may quote the file.
  constexpr std::size_t kMaxReasonSize = 200;
  const std::string_view reason = view_body().get_rest().substr(0, kMaxReasonSize);
  throw InvalidRecordError("{} is not valid Parquet: {:?}", name_,
                           replace_invalid_utf8(reason.substr(0, reason.find('\n'))));
}

void ParquetReader::select(std::span<const parquet_protocol::SelectedColumn> columns, RowGroupRange row_groups,
                           std::size_t max_row_count) {
  columns_.clear();
  std::size_t row_bytes = 1;
  for (const parquet_protocol::SelectedColumn& column : columns) {
    columns_.emplace_back(column, columns_.size());
    const parquet_protocol::ColumnHeader& header = metadata_.columns[column.column_index].header;
    const bool is_variable = header.storage == parquet_protocol::Storage::kVariableBytes;
    row_bytes += sizeof(std::int16_t) + header.value_size + (is_variable ? column.max_value_size : 0);
  }
  std::ranges::sort(columns_, {}, [](const auto& entry) { return entry.first.column_index; });
  batch_row_count_ = std::max<std::size_t>(1, std::min(kMaxColumnBatchBytes / row_bytes, max_row_count));
  row_groups_ = {std::min(row_groups.begin, chunks_.size()), std::min(row_groups.end, chunks_.size())};
  const std::span<const std::uint64_t> earlier_counts =
      std::span(metadata_.row_group_row_counts).first(row_groups_.begin);
  first_row_ = std::reduce(earlier_counts.begin(), earlier_counts.end());
  returned_row_count_ = 0;
  prefetch_end_ = 0;
}

bool ParquetReader::fits_memory(std::size_t row_group_index) const {
  std::uint64_t byte_count = 0;
  for (const auto& [column, position] : columns_)
    byte_count +=
        chunks_[row_group_index][column.column_index].end - chunks_[row_group_index][column.column_index].begin;
  return byte_count <= (reserved_bytes_ - footer_bytes_) / file_bytes_divisor_;
}

void ParquetReader::prefetch_row_groups(const std::stop_token& stop) {
  std::vector<ByteRange> ranges;
  for (prefetch_end_ = row_groups_.begin; prefetch_end_ < row_groups_.end && fits_memory(prefetch_end_);
       ++prefetch_end_) {
    if (metadata_.row_group_row_counts[prefetch_end_] == 0) continue;
    for (const auto& [column, position] : columns_) {
      const ByteRange chunk = chunks_[prefetch_end_][column.column_index];
      if (!ranges.empty() && chunk.begin >= ranges.back().end && chunk.begin - ranges.back().end < kMinGapBytes) {
        ranges.back().end = chunk.end;
      } else if (chunk.end > chunk.begin) {
        ranges.push_back(chunk);
      }
    }
  }
  if (!ranges.empty()) file_->prefetch(ranges, stop);
}

void ParquetReader::request_rows(const std::stop_token& stop) {
  parquet_protocol::RowRequest request{.row_group_index = row_groups_.begin,
                                       .first_row = returned_row_count_,
                                       .batch_row_count = batch_row_count_,
                                       .memory_bytes = reserved_bytes_ - footer_bytes_,
                                       .column_count = static_cast<std::uint32_t>(columns_.size()),
                                       .thread_count = static_cast<std::uint32_t>(options_.thread_count)};
  if (!fits_memory(row_groups_.begin)) {
    request.range_bytes =
        std::clamp(request.memory_bytes / file_bytes_divisor_ / columns_.size(), kMinRangeBytes, kMaxRangeBytes);
  } else if (row_groups_.begin >= prefetch_end_) {
    prefetch_row_groups(stop);
  }
  std::string body;
  parquet_protocol::append_value(request, body);
  for (const auto& [column, position] : columns_) parquet_protocol::append_value(column, body);
  send_message(MessageType::kRead, body, stop);
}

void ParquetReader::send_range(ByteRange range, const std::stop_token& stop) {
  if (range_buffer_.empty()) range_buffer_.resize(kRangeBufferBytes);
  // One announcement keeps the steps from becoming separate requests to a store.
  if (row_groups_.begin >= prefetch_end_) file_->prefetch({range}, stop);
  while (range.begin < range.end) {
    const MutableBytes step = MutableBytes(range_buffer_).first(std::min(range.end - range.begin, kRangeBufferBytes));
    file_->read_at(range.begin, step, stop);
    helper_->write(step, stop);
    range.begin += step.size();
  }
}

void ParquetReader::enlarge_page_memory(const std::stop_token& stop) {
  prefetch_end_ = 0;
  if (reserved_bytes_ < options_.memory.max_bytes) return reserve_memory(2 * reserved_bytes_, stop);
  if (std::exchange(file_bytes_divisor_, kMaxFileBytesDivisor) < kMaxFileBytesDivisor) return;
  throw InsufficientMemoryError(
      "{}: the pages of row group {} need more than the {} bytes of memory for Parquet; raise memory, or write the "
      "file with smaller pages or row groups",
      name_, row_groups_.begin + 1, reserved_bytes_);
}

ColumnBatch ParquetReader::take_batch() {
  parquet_protocol::PartReader body = view_body();
  const auto row_count = body.take_value<std::uint64_t>();
  ColumnBatch batch{.first_row = first_row_ + returned_row_count_, .row_count = row_count};
  batch.columns.resize(columns_.size());
  for (const auto& [column, position] : columns_)
    batch.columns[position] = body.take_column(metadata_.columns[column.column_index].header, row_count);
  batch.bytes = std::move(body_);
  returned_row_count_ += row_count;
  return batch;
}

std::optional<ColumnBatch> ParquetReader::read_batch(const std::stop_token& stop) {
  while (row_groups_.begin < row_groups_.end) {
    throw_if_cancelled(stop);
    const bool is_empty = metadata_.row_group_row_counts[row_groups_.begin] == 0;
    if (!is_empty && !has_request_) request_rows(stop);
    const MessageType type = is_empty ? MessageType::kEnd : receive_message(stop);
    if (type == MessageType::kBatch) return take_batch();
    has_request_ = type == MessageType::kRange;
    if (type == MessageType::kRange) {
      send_range(view_body().take_value<ByteRange>(), stop);
    } else if (type == MessageType::kEnd) {
      first_row_ += std::exchange(returned_row_count_, 0);
      ++row_groups_.begin;
    } else {
      enlarge_page_memory(stop);
    }
  }
  return std::nullopt;
}

std::size_t get_parquet_reader_memory() {
  // The private pages of its libraries, the pipes, and a batch while it is decoded.
  constexpr std::size_t kHelperBytes = 10 * kMiB;
  return kHelperBytes + kRangeBufferBytes;
}

}  // namespace pipesort::record
