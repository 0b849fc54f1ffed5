#include "record/formats/csv_mapping.h"

#include <algorithm>
#include "record/formats/record_encoder.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

[[noreturn]] void throw_ambiguous_number() {
  throw InvalidInputError(
      "is ambiguous, because its comma or point may separate thousands or the fraction; write it without thousands "
      "separators, or with another number of decimal places than 3");
}

// The fields of a schema that have columns. Immutable.
class SchemaColumns {
 public:
  explicit SchemaColumns(const pb::Schema& schema) : encoder_(schema) {}

  const std::vector<std::string>& get_names() const { return names_; }

  // Returns the index of each field's column, followed by those of the columns without a name.
  std::vector<std::size_t> match_header(const CsvHeader& header) const {
    encoder_.require_presence_columns();
    const std::vector<std::optional<std::size_t>> found_indexes = find_columns(header.names, names_);
    // The row may be a record then, so the message has none of its cells.
    if (std::ranges::none_of(found_indexes, [](const auto& index) { return index.has_value(); })) {
      throw InvalidInputError("has none of the names of the schema, such as {:?}; the first row must name the columns",
                              names_.front());
    }
    std::vector<std::size_t> indexes;

    for (const std::optional<std::size_t>& index : found_indexes) {
      if (!index) throw InvalidInputError("has no column for the field {:?}", names_[indexes.size()]);
      indexes.push_back(*index);
    }
    for (std::size_t index = 0; index < header.names.size(); ++index) {
      if (header.names[index].empty()) indexes.push_back(index);
    }
    return indexes;
  }

  void encode_row(std::span<const std::size_t> column_indexes, char separator, const CsvRow& row, bool is_ascii,
                  char* record) const {
    encoder_.get_blank_record().copy(record, std::string::npos);
    std::string buffer;
    std::size_t index = 0;
    const auto encode_field = [&](char* destination) {
      const RecordEncoder::Field& field = fields_[index];
      std::string_view value = row.cells[column_indexes[index]];
      if (field.presence_offset) {
        if (value.find_first_not_of(' ') == std::string_view::npos) return field.encode_absent_value(destination);
        RecordEncoder::mark_present(field, record);
      }
      if (field.is_numeric && separator != ',') {
        // A field with three decimal places explains the digits.
        if (field.scale != 3 && may_separate_thousands(value, separator)) throw_ambiguous_number();
        value = convert_decimal_comma(value, separator, buffer);
      }
      field.encoder.encode_value(value, is_ascii, destination);
    };
    try {
      // A write to the record could change any member, so the loop has its own copies.
      const std::span<const RecordEncoder::Field> fields = fields_;
      const std::string_view* const cells = row.cells.data();
      for (std::size_t rank = 0; rank < fields.size(); ++rank) {
        const RecordEncoder::Field& field = fields[rank];
        index = rank;
        if (field.presence_offset || (field.is_numeric && separator != ',')) {
          encode_field(record + field.offset);
        } else {
          field.encoder.encode_value(cells[column_indexes[rank]], is_ascii, record + field.offset);
        }
      }
      index = fields.size();
      for (; index < column_indexes.size(); ++index) {
        if (!row.cells[column_indexes[index]].empty())
          throw InvalidInputError("has a value, but no name in the header");
      }
      for (index = 0; encoder_.has_overlaps() && index < fields_.size(); ++index) {
        std::string bytes(fields_[index].length, fields_[index].encoder.get_padding());
        encode_field(bytes.data());
        if (bytes != std::string_view(record + fields_[index].offset, bytes.size()))
          throw InvalidInputError("{}", kOverlapDescription);
      }
    } catch (const InvalidInputError& error) {
      throw CsvCellError(column_indexes[index], "{}", error.what());
    }
  }

 private:
  const RecordEncoder encoder_;
  const std::vector<RecordEncoder::Field>& fields_ = encoder_.get_fields();
  const std::vector<std::string>& names_ = encoder_.get_names();
};

}  // namespace

std::shared_ptr<const CsvMapping> create_csv_mapping(const pb::Schema& schema) {
  const auto columns = std::make_shared<const SchemaColumns>(schema);
  const auto create_encoder = [columns](const CsvHeader& header) -> CsvRowEncoder {
    return [columns, indexes = columns->match_header(header), separator = header.dialect.separator](
               const CsvRow& row, bool is_ascii, std::byte* record) {
      columns->encode_row(indexes, separator, row, is_ascii, reinterpret_cast<char*>(record));
    };
  };
  return std::make_shared<CsvMapping>(CsvMapping{schema.record_size(), columns->get_names(), create_encoder});
}

std::string_view convert_decimal_comma(std::string_view value, char separator, std::string& buffer) {
  const std::size_t offset = separator == ',' ? std::string_view::npos : value.find(',');
  if (offset == std::string_view::npos) return value;
  buffer = value;
  buffer[offset] = '.';
  return buffer;
}

bool may_separate_thousands(std::string_view value, char separator) {
  while (value.ends_with(' ') || value.ends_with('-')) value.remove_suffix(1);
  if (separator == ',' || value.size() < 5) return false;
  const char mark = value[value.size() - 4];
  if (mark != ',' && (mark != '.' || separator != ';')) return false;
  value.remove_prefix(value.find_first_not_of(" +-"));
  const auto digit_count = std::ranges::count_if(value, [](char byte) { return byte >= '0' && byte <= '9'; });
  return value.size() >= 5 && value.size() <= 7 && value.front() != '0' && digit_count + 1 == std::ssize(value);
}

}  // namespace pipesort::record
