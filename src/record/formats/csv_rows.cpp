#include "record/formats/csv_rows.h"

#include <cstring>

#include "record/formats/csv_mapping.h"
#include "record/formats/field_encoder.h"
#include "record/formats/input_reader.h"
#include "record/formats/record_encoder.h"
#include "record/key_values.h"
#include "record/sort_key.h"

namespace pipesort::record {
namespace {

// The kinds of values that a column has.
constexpr std::uint32_t kHasText = 1;
constexpr std::uint32_t kHasNumber = 2;
// 007 is an identifier, which differs from 7.
constexpr std::uint32_t kHasLeadingZero = 4;
// A number such as 1,234 is ambiguous, unless another one shows that its mark precedes a fraction.
constexpr std::uint32_t kHasAmbiguousPoint = 8;
constexpr std::uint32_t kHasAmbiguousComma = 16;
constexpr std::uint32_t kHasDecimalPoint = 32;
constexpr std::uint32_t kHasDecimalComma = 64;

// The result of the first pass has one for each key column of a row, and one for the row itself.
struct CellSummary {
  std::uint32_t size = 0;
  std::uint32_t kinds = 0;
};

using RowSize = std::uint32_t;

// Finds the key columns, and checks that all files have the header of the first. Not thread-safe.
class KeyColumnFinder {
 public:
  explicit KeyColumnFinder(std::vector<std::string> names) : names_(std::move(names)) {}

  const std::vector<std::string>& get_names() const { return names_; }
  const CsvHeader& get_first_header() const { return first_header_; }

  std::vector<std::size_t> match_header(const CsvHeader& header) {
    if (first_header_.names.empty()) first_header_ = header;
    if (header.names != first_header_.names || header.dialect != first_header_.dialect)
      throw InvalidInputError("differs from that of the first input; such files need --schema");
    std::vector<std::size_t> indexes;
    for (const std::optional<std::size_t>& index : find_columns(header.names, names_)) {
      if (!index) throw InvalidInputError("has no column {:?}", names_[indexes.size()]);
      indexes.push_back(*index);
    }
    return indexes;
  }

 private:
  const std::vector<std::string> names_;
  CsvHeader first_header_;
};

// Returns the number in `cell` as a value of the type decimal, or else an invalid one. The result may lie in `buffer`.
// An exponent needs a sign or a point before it, because 12e4 could be an identifier.
std::string_view convert_number(std::string_view cell, char separator, std::string& buffer) {
  cell = convert_decimal_comma(cell, separator, buffer);
  const std::size_t offset = std::min(cell.find('e'), cell.find('E'));
  if (offset == std::string_view::npos) return cell;
  const std::optional<ScientificNumber> number = parse_scientific(cell);
  if (!number || std::abs(number->exponent) > kMaxScale || cell.find_first_of(".+-", 1) == std::string_view::npos)
    return cell;
  return buffer = format_shortest_decimal(parse_decimal(format_decimal(number->mantissa, number->exponent)));
}

// `number` is the result of convert_number() for `cell`.
std::uint32_t classify_cell(std::string_view cell, std::string_view number, char separator) {
  const std::size_t start = cell.find_first_not_of(' ');
  if (start == std::string_view::npos) return 0;
  if (number.size() > kMaxDecimalFieldLength || !parse_decimal(number).is_valid) return kHasText;
  if (cell[start] == '0' && start + 1 < cell.size() && std::isdigit(cell[start + 1]) != 0) return kHasLeadingZero;
  const std::size_t mark_offset = separator == ',' ? std::string_view::npos : cell.find_first_of(",.");
  if (mark_offset == std::string_view::npos) return kHasNumber;
  const bool is_comma = cell[mark_offset] == ',';
  if (may_separate_thousands(cell, separator)) return kHasNumber | (is_comma ? kHasAmbiguousComma : kHasAmbiguousPoint);
  return kHasNumber | (is_comma ? kHasDecimalComma : kHasDecimalPoint);
}

// Throws InvalidInputError if the numbers are ambiguous.
bool has_sortable_numbers(const std::string& name, std::uint32_t kinds) {
  if ((kinds & (kHasNumber | kHasLeadingZero)) != kHasNumber) return false;
  if ((kinds & (kHasAmbiguousPoint | kHasDecimalPoint)) != kHasAmbiguousPoint &&
      (kinds & (kHasAmbiguousComma | kHasDecimalComma)) != kHasAmbiguousComma) {
    return true;
  }
  throw InvalidInputError(
      "column {:?} has numbers such as 1.234 or 1,234, in which the mark may separate thousands or the "
      "fraction; remove thousands separators, or pass --schema with scale = 3",
      name);
}

std::shared_ptr<const CsvMapping> create_summary_mapping(const std::shared_ptr<KeyColumnFinder>& finder) {
  const auto create_encoder = [finder](const CsvHeader& header) -> CsvRowEncoder {
    return [indexes = finder->match_header(header), separator = header.dialect.separator](
               const CsvRow& row, bool /*is_ascii*/, std::byte* record) {
      std::string buffer;
      const auto add_summary = [&record](std::size_t size, std::uint32_t kinds) {
        const CellSummary summary{static_cast<std::uint32_t>(size), kinds};
        record = std::ranges::copy(std::as_bytes(std::span(&summary, 1)), record).out;
      };
      for (const std::size_t index : indexes) {
        const std::string_view cell = row.cells[index];
        const std::string_view number = convert_number(cell, separator, buffer);
        add_summary(std::max(cell.size(), number.size()), classify_cell(cell, number, separator));
      }
      add_summary(row.text.size(), kHasText);
    };
  };
  const std::vector<std::string>& names = finder->get_names();
  return std::make_shared<CsvMapping>(CsvMapping{(names.size() + 1) * sizeof(CellSummary), names, create_encoder});
}

// Returns the maximum of each column's summaries.
std::vector<CellSummary> summarize_rows(std::vector<InputSource> inputs, const std::shared_ptr<KeyColumnFinder>& finder,
                                        const std::stop_token& stop) {
  constexpr std::size_t kBlockRowCount = 4096;

  const auto decoding = std::make_shared<DecodeOptions>(*inputs.front().decoding);
  decoding->csv_mapping = create_summary_mapping(finder);
  for (InputSource& input : inputs) {
    input.decoding = decoding;
    input.file.layout.record_size = decoding->csv_mapping->record_size;
  }
  InputReader reader(inputs);
  std::vector<CellSummary> maximums(finder->get_names().size() + 1, {.size = 1});
  std::vector<CellSummary> block(kBlockRowCount * maximums.size());
  std::uint64_t row_count = 0;
  std::uint64_t row_bytes = 0;
  while (const std::size_t size = reader.read(std::as_writable_bytes(std::span(block)), stop)) {
    for (std::size_t index = 0; index < size / sizeof(CellSummary); ++row_count) {
      for (CellSummary& maximum : maximums) {
        maximum = {std::max(maximum.size, block[index].size), maximum.kinds | block[index].kinds};
        ++index;
      }
      row_bytes += block[index - 1].size;
    }
  }
  refuse_padded_rows(row_count, maximums.back().size, row_bytes);
  return maximums;
}

// The fields of a key column. Each cell fills one of them, and leaves the other one empty. A length of zero means none.
struct KeyColumn {
  KeyField text;
  KeyField number;
};

// Rows have at most `row_field.length` bytes, and their size follows.
CsvRowEncoder create_row_encoder(const std::vector<std::size_t>& indexes, char separator,
                                 const std::vector<KeyColumn>& columns, KeyField row_field) {
  return [=](const CsvRow& row, bool /*is_ascii*/, std::byte* record) {
    const auto write_field = [&](const KeyField& field, std::string_view value, std::size_t column_index) {
      if (value.size() > field.length) throw CsvCellError(column_index, "has changed since the first pass");
      char* const end = std::ranges::copy(value, reinterpret_cast<char*>(record) + field.offset).out;
      std::memset(end, field.is_text() ? 0 : ' ', field.length - value.size());
    };
    std::string buffer;
    for (std::size_t rank = 0; rank < columns.size(); ++rank) {
      const auto& [text, number] = columns[rank];
      const std::string_view cell = row.cells[indexes[rank]];
      const std::string_view value = number.length > 0 ? convert_number(cell, separator, buffer) : "";
      const bool is_text = text.length > 0 && (number.length == 0 || classify_cell(cell, value, separator) == kHasText);
      write_field(text, is_text ? cell : "", indexes[rank]);
      // A blank cell may be longer than any number.
      write_field(number, is_text ? "" : value.substr(0, kMaxDecimalFieldLength), indexes[rank]);
    }
    write_field(row_field, row.text, 0);
    const auto size = static_cast<RowSize>(row.text.size());
    std::memcpy(record + row_field.offset + row_field.length, &size, sizeof size);
  };
}

class CsvRowSink final : public RecordSink {
 public:
  CsvRowSink(std::string header, const KeyField& row_field, ByteSink write_bytes)
      : row_field_(row_field), text_(std::move(header)), write_bytes_(std::move(write_bytes)) {
    if (text_.ends_with('\r') || text_.ends_with("\r\n")) line_break_ = text_.substr(text_.rfind('\r'));
    // The first input may end with its header, and later inputs may have rows.
    if (!text_.ends_with(line_break_)) text_ += line_break_;
  }

  void write(Bytes records) override {
    const std::size_t size_offset = row_field_.offset + row_field_.length;
    for (; !records.empty(); records = records.subspan(size_offset + sizeof(RowSize))) {
      RowSize size = 0;
      std::memcpy(&size, &records[size_offset], sizeof size);
      text_.append(row_field_.view_bytes(records.data()).substr(0, size)).append(line_break_);
      if (text_.size() >= kMiB) finish();
    }
  }

  void finish() override {
    write_bytes_(std::as_bytes(std::span(text_)));
    text_.clear();
  }

 private:
  const KeyField row_field_;
  std::string text_;
  const ByteSink write_bytes_;
  std::string line_break_ = "\n";
};

}  // namespace

CsvRowFormat infer_csv_row_format(std::vector<InputSource> inputs, const KeyFieldMessages& key,
                                  const std::stop_token& stop) {
  std::vector<std::string> names;
  for (const pb::KeyField& field : key) names.push_back(field.name());
  const auto finder = std::make_shared<KeyColumnFinder>(names);
  const std::vector<CellSummary> summaries = summarize_rows(std::move(inputs), finder, stop);
  CsvRowFormat format;
  KeyField row_field{.length = summaries.back().size};
  std::vector<KeyColumn> columns(key.size());
  for (int index = 0; index < key.size(); ++index) {
    const auto add_field = [&](KeyType type, std::size_t length) {
      pb::KeyField& field = *format.key.Add();
      field.set_offset(std::exchange(row_field.offset, row_field.offset + length));
      field.set_length(length);
      field.set_type(type);
      field.set_descending(key[index].descending());
      field.set_blanks_first(type == pb::KeyField::decimal);
      return convert_key_field(field);
    };
    const auto [size, kinds] = summaries[index];
    const bool has_numbers = has_sortable_numbers(names[index], kinds);
    if (!has_numbers || (kinds & kHasText) != 0) columns[index].text = add_field(pb::KeyField::bytes, size);
    if (has_numbers)
      columns[index].number = add_field(pb::KeyField::decimal, std::min<std::size_t>(size, kMaxDecimalFieldLength));
    if (has_numbers && (kinds & kHasText) != 0) format.mixed_columns.push_back(names[index]);
  }
  const std::size_t record_size = row_field.offset + row_field.length + sizeof(RowSize);
  if (record_size > kMaxRecordSize) {
    throw InvalidInputError(
        "the longest row and the longest values of the key columns have {} bytes, expected at most {}", record_size,
        kMaxRecordSize);
  }
  const auto create_encoder = [finder, columns, row_field](const CsvHeader& header) {
    return create_row_encoder(finder->match_header(header), header.dialect.separator, columns, row_field);
  };
  format.mapping = std::make_shared<CsvMapping>(CsvMapping{record_size, names, create_encoder});
  format.create_sink = [header = finder->get_first_header().text, row_field](ByteSink write_bytes) {
    return std::make_unique<CsvRowSink>(header, row_field, std::move(write_bytes));
  };
  return format;
}

}  // namespace pipesort::record
