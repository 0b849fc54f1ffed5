#include "record/schema/csv_formatter.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "record/schema/field_values.h"
#include "record/schema/schema.h"
#include "util/utf16.h"

namespace pipesort::record {
namespace {

constexpr std::string_view kQuotedCharacters = "\",\r\n";
// A spreadsheet rounds a number with more digits.
constexpr std::size_t kMaxSpreadsheetDigitCount = 15;
// It shows a longer integer in scientific notation, and saves it so.
constexpr std::size_t kMaxSpreadsheetIntegerSize = 11;
// Excel limits a string in a formula to 255 characters.
constexpr std::size_t kMaxFormulaStringSize = 250;

// A double quote takes 4 bytes in a formula, and a number has at most as many digits as its buffer.
std::size_t get_max_cell_size(std::size_t length) { return 5 * length + sizeof(DigitBuffer) + 16; }

char* write_string(std::string_view text, char* output) { return std::ranges::copy(text, output).out; }

// For a few bytes, a call to memcpy costs more than the copy. Both sides need space for 16 bytes.
char* write_digits(std::string_view digits, char* output) {
  if (digits.size() > 16) return write_string(digits, output);
  std::memcpy(output, digits.data(), 16);
  return output + digits.size();
}

char* write_hex(std::string_view bytes, char* output) {
  for (const unsigned char byte : bytes) {
    *output++ = "0123456789abcdef"[byte >> 4];
    *output++ = "0123456789abcdef"[byte & 0xF];
  }
  return output;
}

// A spreadsheet keeps words, but may take anything with a digit or an operator for a number, a date or a formula.
bool is_safe_in_spreadsheet(std::string_view text) {
  const auto is_letter = [](unsigned char character) { return std::isalpha(character) != 0; };
  const auto is_in_word = [&](unsigned char character) {
    return is_letter(character) || character >= 0x80 || character == ' ' || character == '.' || character == '_' ||
           character == '-';
  };
  if (text.empty()) return true;
  if (!is_letter(text.front()) || !std::ranges::all_of(text, is_in_word)) return false;
  const std::string word = text.size() <= 5 ? normalize_field_name(text) : "";
  return word != "true" && word != "false";
}

char* write_formula(std::string_view text, char* output) {
  output = write_string(R"("="")", output);
  std::size_t string_size = 0;
  for (const char character : text) {
    if (++string_size > kMaxFormulaStringSize && (character & 0xC0) != 0x80) {
      output = write_string(R"(""&"")", output);
      string_size = 1;
    }
    output = std::fill_n(output, character == '"' ? 4 : 1, character);
  }
  return write_string(R"(""")", output);
}

std::array<char, 256> list_plain_characters(const TextEncoding& encoding) {
  std::array<char, 256> characters{};
  for (std::size_t byte = 0; byte < characters.size(); ++byte) {
    const std::string& character = encoding.get_character(static_cast<char>(byte));
    const bool is_plain = character.size() == 1 && kQuotedCharacters.find(character) == std::string_view::npos;
    characters[byte] = is_plain ? character.front() : '\x80';
  }
  return characters;
}

}  // namespace

CsvFormatter::CsvFormatter(pb::Schema schema, bool is_for_spreadsheet)
    : schema_(std::move(schema)), is_for_spreadsheet_(is_for_spreadsheet) {
  for (const pb::SchemaField& field : schema_.fields()) {
    if (field.overlay()) continue;
    const TextEncoding* encoding = &get_field_encoding(schema_, field);
    if (!plain_characters_.contains(encoding)) plain_characters_[encoding] = list_plain_characters(*encoding);
    columns_.push_back({field, encoding, &plain_characters_[encoding]});
    max_row_size_ += get_max_cell_size(field.length());
  }
}

std::string CsvFormatter::format_header() const {
  // Without the mark, Excel takes the file for one in the system's code page.
  std::string header(is_for_spreadsheet_ ? kByteOrderMark : "");
  for (const Column& column : columns_) {
    std::string cell(get_max_cell_size(column.field.name().size()), '\0');
    header.append(cell.data(), write_cell(column.field.name(), cell.data())).append(",");
  }
  header.back() = '\n';
  return header;
}

std::string CsvFormatter::format_rows(Bytes records, std::uint64_t first_ordinal) const {
  std::string rows(records.size() + max_row_size_, '\0');
  std::size_t size = 0;
  for (std::size_t offset = 0; offset < records.size(); offset += schema_.record_size()) {
    if (rows.size() < size + max_row_size_) rows.resize(size + size / 2 + max_row_size_);
    char* const row = rows.data() + size;
    char* output = row;
    for (const Column& column : columns_) {
      const std::string_view value = view_field(column.field, &records[offset]);
      if (is_present(column.field, &records[offset])) output = write_value(column, value, output);
      if (output == nullptr) {
        throw InvalidKeyError(first_ordinal + offset / schema_.record_size(),
                              describe_invalid_field(schema_, column.field, value));
      }
      *output++ = ',';
    }
    // Readers skip an empty line.
    if (output == row + 1) output = write_string("\"\",", row);
    output[-1] = '\n';
    size += output - row;
  }
  rows.resize(size);
  return rows;
}

char* CsvFormatter::write_value(const Column& column, std::string_view value, char* output) const {
  switch (column.field.type()) {
    case pb::SchemaField::text:
    case pb::SchemaField::ebcdic:
      return write_text(column, column.encoding->trim_padding(value), output);
    case pb::SchemaField::bytes: {
      char* const end = write_hex(value, output);
      return is_for_spreadsheet_ ? write_cell(std::string(output, end), output) : end;
    }
    case pb::SchemaField::float_be:
    case pb::SchemaField::float_le: {
      const double number = read_float(static_cast<KeyType>(column.field.type()), value);
      char* const limit = output + sizeof(DigitBuffer);
      char* const end = value.size() == sizeof(float) ? std::to_chars(output, limit, static_cast<float>(number)).ptr
                                                      : std::to_chars(output, limit, number).ptr;
      if (std::isnan(number)) return write_string("nan", output);
      return is_for_spreadsheet_ && std::isinf(number) ? write_cell(std::string(output, end), output) : end;
    }
    default:
      return write_number(column.field, value, output);
  }
}

char* CsvFormatter::write_number(const pb::SchemaField& field, std::string_view value, char* output) const {
  DigitBuffer buffer;
  const Decimal number = read_number(field, value, buffer);
  if (!number.is_valid) return is_blank_value(value) ? output : nullptr;
  // The digits of the type `decimal` lie in the record, which may end with them.
  const auto write = field.type() == pb::SchemaField::decimal ? write_string : write_digits;
  char* end = output;
  *end = '-';
  end += number.is_negative && !number.is_zero() ? 1 : 0;
  end = std::max(write(number.integer, end), end + 1);
  if (number.integer.empty()) end[-1] = '0';
  const std::size_t fraction_size = std::max<std::ptrdiff_t>(field.scale(), std::ssize(number.fraction));
  if (fraction_size > 0) {
    *end++ = '.';
    end = std::fill_n(write(number.fraction, end), fraction_size - number.fraction.size(), '0');
  }
  if (!is_for_spreadsheet_ || (number.integer.size() <= kMaxSpreadsheetIntegerSize &&
                               number.integer.size() + number.fraction.size() <= kMaxSpreadsheetDigitCount)) {
    return end;
  }
  return write_formula(std::string(output, end), output);
}

char* CsvFormatter::write_text(const Column& column, std::string_view value, char* output) const {
  const std::array<char, 256>& plain_characters = *column.plain_characters;
  char all_bits = 0;
  for (std::size_t index = 0; index < value.size(); ++index) {
    const char character = plain_characters[static_cast<unsigned char>(value[index])];
    output[index] = character;
    all_bits |= character;
  }
  if ((all_bits & 0x80) == 0 && !is_for_spreadsheet_) return output + value.size();
  if (!column.encoding->is_valid(value)) return nullptr;
  return column.encoding->is_utf8() ? write_cell(value, output) : write_cell(column.encoding->decode(value), output);
}

char* CsvFormatter::write_cell(std::string_view text, char* output) const {
  if (is_for_spreadsheet_ && !is_safe_in_spreadsheet(text)) return write_formula(text, output);
  const auto needs_quotes = [](char character) { return std::ranges::count(kQuotedCharacters, character) > 0; };
  if (std::ranges::none_of(text, needs_quotes)) return write_string(text, output);
  *output++ = '"';
  for (const char character : text) {
    *output++ = character;
    if (character == '"') *output++ = '"';
  }
  *output++ = '"';
  return output;
}

}  // namespace pipesort::record
