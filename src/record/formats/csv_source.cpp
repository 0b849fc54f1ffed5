#include "record/formats/csv_source.h"

#include <cstring>
#include <deque>
#include <future>
#include <unordered_set>

#include "record/input_validation.h"
#include "record/schema/schema.h"
#include "util/concurrency/wait.h"
#include "util/numeric.h"
#include "util/utf8.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kMaxChunkTextBytes = 512 * kKiB;
constexpr std::size_t kMinChunkTextBytes = 4 * kKiB;
constexpr std::size_t kChunkRecordBytes = kMiB;

std::string_view trim_blanks(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

bool has_blank_after_separators(const CsvRow& row, char separator) {
  const std::string pattern{separator, ' '};
  std::size_t count = 0;
  for (std::size_t offset = 0; (offset = row.text.find(pattern, offset)) != std::string_view::npos; ++offset) ++count;
  return count > 0 && count + 1 >= row.cells.size();
}

// Returns the first row of `text`, and the number of its lines. `text` is the whole file, or more than that row.
std::pair<CsvHeader, std::uint64_t> parse_header(std::string_view text, std::span<const std::string> expected_names) {
  std::string_view rows = text.substr(text.starts_with(kUtf8ByteOrderMark) ? kUtf8ByteOrderMark.size() : 0);
  std::string_view separators = ",;\t|";
  std::uint64_t line_count = 0;
  // Excel's way to name the separator.
  if (rows.size() > 5 && rows.starts_with("sep=") && rows[4] != '"' && rows[4] != ' ' && rows[4] != '\r' &&
      rows[4] != '\n' && (rows[5] == '\r' || rows[5] == '\n')) {
    separators = rows.substr(4, 1);
    rows.remove_prefix(5);
  }
  std::unordered_set<std::string> names;
  for (const std::string& name : expected_names) names.insert(normalize_field_name(name));
  std::optional<CsvHeader> best_header;
  std::string failure;
  std::pair<std::size_t, std::size_t> best_score;
  for (const char separator : separators) {
    CsvParser parser(rows, {separator, /*skips_blank=*/true});
    try {
      if (!parser.try_parse_row()) throw InvalidInputError("is missing: the file is empty");
    } catch (const CsvCellError& error) {
      failure = fmt::format("has column {}, which {}", error.get_column_index() + 1, error.what());
      continue;
    }
    CsvHeader header{{separator, has_blank_after_separators(parser.get_row(), separator)},
                     {},
                     std::string(text.data(), parser.get_rest().data())};
    std::pair score{std::size_t{0}, parser.get_row().cells.size()};
    for (const std::string_view cell : parser.get_row().cells)
      score.first += names.count(normalize_field_name(header.names.emplace_back(trim_blanks(cell))));
    if (score <= best_score) continue;
    best_header = std::move(header);
    best_score = score;
    line_count = parser.get_line_count();
  }
  if (!best_header) throw InvalidInputError("{}", failure);
  return {*std::move(best_header), line_count};
}

// Cuts the input into chunks of whole rows, which threads convert.
class CsvSource final : public ByteSource {
 public:
  CsvSource(CsvSourceOptions options, ByteSource& input)
      : options_(std::move(options)), input_(input), record_size_(options_.mapping->record_size) {}

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override {
    if (!encode_row_) read_header(stop);
    std::size_t filled_size = 0;
    while (filled_size < destination.size() && (!unread_records_.empty() || try_take_chunk(stop))) {
      const std::size_t size = std::min(destination.size() - filled_size, unread_records_.size());
      std::copy_n(unread_records_.begin(), size, destination.subspan(filled_size).begin());
      unread_records_ = unread_records_.subspan(size);
      filled_size += size;
    }
    return filled_size;
  }

 private:
  struct Chunk {
    // Only grows.
    std::vector<char> buffer;
    // The rows in `buffer` that have not been converted.
    std::string_view rows;
    std::vector<std::byte> records;
    // Of the latest conversion. After an error, `line_count` counts those before its row.
    std::size_t record_count = 0;
    std::size_t text_size = 0;
    std::uint64_t line_count = 0;
    std::optional<CsvCellError> error;
  };

  // Returns the bytes that the previous chunk has left, and further ones, up to `size` unless the input ends earlier.
  std::string_view fill_buffer(std::vector<char>& buffer, std::size_t filled_size, std::size_t size,
                               const std::stop_token& stop) {
    if (buffer.size() < size) buffer.resize(size);
    const MutableBytes rest = std::as_writable_bytes(std::span(buffer)).first(size).subspan(filled_size);
    const std::size_t read_size = input_.read(rest, stop);
    has_input_ended_ = read_size < rest.size();
    return {buffer.data(), filled_size + read_size};
  }

  // Reads about `size` bytes, or as many more as the next row needs, and returns those that are whole rows.
  std::string_view read_rows(std::vector<char>& buffer, std::size_t size, const std::stop_token& stop) {
    const std::size_t max_size = get_max_csv_row_size(record_size_);
    std::size_t filled_size = pending_text_.size();
    if (buffer.size() < filled_size) buffer.resize(filled_size);
    std::ranges::copy(std::exchange(pending_text_, {}), buffer.begin());
    for (size = std::max(size, filled_size);; size = std::min(2 * size, max_size)) {
      const std::string_view text = fill_buffer(buffer, filled_size, size, stop);
      if (has_input_ended_ && text.size() <= kMaxChunkTextBytes) return text;
      const std::size_t rows_size = find_complete_rows(text, header_.dialect);
      if (rows_size > 0) {
        pending_text_ = text.substr(rows_size);
        return text.substr(0, rows_size);
      }
      if (has_input_ended_) return text;
      if (size >= max_size) {
        has_long_row_ = true;
        return {};
      }
      filled_size = size;
    }
  }

  void read_header(const std::stop_token& stop) try {
    if (options_.file_head) {
      header_ = parse_header(*options_.file_head, options_.mapping->column_names).first;
      if (header_.text.size() == options_.file_head->size()) throw InvalidInputError("is too long");
    } else {
      // Nearly every header ends within the first step.
      std::vector<char> buffer;
      std::string_view text;
      for (const std::size_t size : {64 * kKiB, get_max_csv_row_size(record_size_)}) {
        text = fill_buffer(buffer, text.size(), size, stop);
        if (has_input_ended_ || find_complete_rows(text, {}) > size / 2) break;
      }
      std::tie(header_, line_count_) = parse_header(text, options_.mapping->column_names);
      if (header_.text.size() == text.size() && !has_input_ended_) throw InvalidInputError("is too long");
      pending_text_ = text.substr(header_.text.size());
    }
    encode_row_ = options_.mapping->create_encoder(header_);
  } catch (const InvalidRecordError&) {
    throw;
  } catch (const InvalidInputError& error) {
    throw InvalidRecordError("{}: the header row in line {} {}", options_.name, std::max<std::uint64_t>(line_count_, 1),
                             error.what());
  }

  // Returns false for a row of only blanks and separators that is no valid record. Spreadsheets write such rows.
  bool try_encode_row(const CsvRow& row, bool is_ascii, std::byte* record) const try {
    const std::size_t column_count = header_.names.size();
    if (row.cells.size() != column_count) {
      throw CsvCellError(std::min(row.cells.size(), column_count), "is {}: the row has {} values, and the header {}",
                         row.cells.size() < column_count ? "missing" : "not in the header", row.cells.size(),
                         column_count);
    }
    encode_row_(row, is_ascii, record);
    return true;
  } catch (const CsvCellError&) {
    if (row.text.find_first_not_of(std::string{' ', header_.dialect.separator}) != std::string_view::npos) throw;
    return false;
  }

  // Converts rows until they end, or the records fill their buffer. Thread-safe.
  Chunk convert_rows(Chunk chunk) const {
    const std::size_t max_record_count = std::max<std::size_t>(1, kChunkRecordBytes / record_size_);
    const std::size_t column_count = header_.names.size();
    // A row has at least a byte for each cell.
    const std::size_t capacity = std::min(max_record_count, chunk.rows.size() / column_count + 1) * record_size_;
    if (chunk.records.size() < capacity) chunk.records.resize(capacity);
    const bool is_ascii = is_ascii_text(chunk.rows);
    CsvParser parser(chunk.rows, header_.dialect);
    const CsvRow& row = parser.get_row();
    std::size_t count = 0;
    try {
      while (count < max_record_count && parser.try_parse_row())
        count += try_encode_row(row, is_ascii, &chunk.records[count * record_size_]) ? 1 : 0;
    } catch (const CsvCellError& error) {
      chunk.error = error;
    }
    chunk.record_count = count;
    chunk.text_size = chunk.rows.size() - parser.get_rest().size();
    chunk.line_count = chunk.error ? row.line_index : parser.get_line_count();
    chunk.rows = parser.get_rest();
    return chunk;
  }

  bool has_more_text() const { return !has_long_row_ && (!has_input_ended_ || !pending_text_.empty()); }

  // Makes unread_records_ refer to the next records, which may be none. Returns false at the end.
  bool try_take_chunk(const std::stop_token& stop) {
    throw_if_cancelled(stop);
    if (!current_.rows.empty()) {
      current_ = convert_rows(std::move(current_));
    } else {
      while (conversions_.size() < options_.thread_count && has_more_text()) {
        Chunk chunk = std::exchange(current_, {});
        chunk.rows = read_rows(chunk.buffer, chunk_text_bytes_, stop);
        const bool is_parallel = options_.thread_count > 1 && (has_more_text() || !conversions_.empty());
        conversions_.push_back(std::async(is_parallel ? std::launch::async : std::launch::deferred,
                                          &CsvSource::convert_rows, this, std::move(chunk)));
      }
      if (conversions_.empty()) return has_long_row_ && throw_long_row();
      current_ = conversions_.front().get();
      conversions_.pop_front();
    }
    line_count_ += current_.line_count;
    if (current_.error) throw_cell_error(*current_.error);
    unread_records_ = Bytes(current_.records).first(current_.record_count * record_size_);
    // The records of a chunk should take 3/4 of their buffer, because the rest of a larger one is converted serially.
    if (!unread_records_.empty()) {
      chunk_text_bytes_ = std::clamp(current_.text_size * (kChunkRecordBytes * 3 / 4) / unread_records_.size(),
                                     kMinChunkTextBytes, kMaxChunkTextBytes);
    }
    return true;
  }

  [[noreturn]] void throw_cell_error(const CsvCellError& error) const {
    const std::size_t index = error.get_column_index();
    const std::string name = index < header_.names.size() ? header_.names[index].substr(0, kMaxFieldNameSize) : "";
    throw InvalidRecordError("{}: line {}, column {}{} {}", options_.name, line_count_ + 1, index + 1,
                             name.empty() ? "" : fmt::format(" ({:?})", replace_invalid_utf8(name)), error.what());
  }

  [[noreturn]] bool throw_long_row() const {
    throw InvalidRecordError("{}: line {} starts a row of more than {} bytes, or a double quote is not closed",
                             options_.name, line_count_ + 1, get_max_csv_row_size(record_size_));
  }

  const CsvSourceOptions options_;
  ByteSource& input_;
  const std::size_t record_size_;
  CsvHeader header_;
  CsvRowEncoder encode_row_;
  // Read, but in no chunk yet.
  std::string pending_text_;
  bool has_input_ended_ = false;
  // It is reported after the errors of the earlier rows.
  bool has_long_row_ = false;
  std::size_t chunk_text_bytes_ = 64 * kKiB;
  // Up to the end of the converted rows of current_.
  std::uint64_t line_count_ = 0;
  Chunk current_;
  Bytes unread_records_;
  // Their destructors wait for the threads, which use the members above.
  std::deque<std::future<Chunk>> conversions_;
};

}  // namespace

// A byte of a code page takes up to three in UTF-8, and a number has a sign, a point and quotes.
std::size_t get_max_csv_row_size(std::size_t record_size) { return kMiB + 3 * record_size; }

std::size_t get_csv_source_memory(std::size_t record_size, std::size_t thread_count) {
  const std::size_t text_bytes = std::max(kMaxChunkTextBytes, 3 * record_size);
  return get_max_csv_row_size(record_size) + thread_count * (text_bytes + kChunkRecordBytes);
}

std::unique_ptr<ByteSource> create_csv_source(CsvSourceOptions options, ByteSource& input) {
  return std::make_unique<CsvSource>(std::move(options), input);
}

}  // namespace pipesort::record
