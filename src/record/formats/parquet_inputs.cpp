#include "record/formats/parquet_inputs.h"

#include <algorithm>
#include <numeric>

#include "record/formats/input_reader.h"
#include "record/formats/parquet_mapping.h"
#include "record/formats/parquet_schema.h"
#include "record/formats/parquet_values.h"
#include "record/formats/record_encoder.h"
#include "record/parquet/writer_messages.h"
#include "record/sort_key.h"

namespace pipesort::record {
namespace {

using parquet_protocol::ColumnHeader;
using parquet_protocol::ColumnType;

bool has_variable_size(const ColumnHeader& column) {
  return column.storage == parquet_protocol::Storage::kVariableBytes;
}

// A column in the record of a row: the definition level in one byte, and the value. One of variable size is padded with
// zeros, and followed by its big-endian size, so that its bytes have the order of Parquet.
struct RowSlot {
  ColumnHeader header;
  std::size_t offset = 0;
  // Without the size.
  std::size_t value_length = 0;

  std::size_t get_value_offset() const { return offset + 1; }
  std::size_t get_end() const {
    return get_value_offset() + value_length + (has_variable_size(header) ? sizeof(std::uint32_t) : 0);
  }
};

void store_column(const RowSlot& slot, std::size_t column_index, const parquet_protocol::ColumnView& view,
                  char* records, std::size_t record_size) {
  visit_column(
      slot.header, slot.value_length, view,
      [&](std::size_t index, std::string_view value) {
        char* output = records + index * record_size + slot.offset;
        *output++ = static_cast<char>(slot.header.max_level);
        value.copy(output, value.size());
        const std::uint32_t size = htobe32(value.size());
        if (has_variable_size(slot.header)) std::memcpy(output + slot.value_length, &size, sizeof size);
      },
      [&](std::size_t index) { records[index * record_size + slot.offset] = static_cast<char>(view.levels[index]); },
      [&](std::size_t index, std::size_t /*size*/) {
        throw ParquetValueError(index, column_index, "has changed since the file was first read");
      });
}

// What is needed to write the rows again.
struct RowLayout {
  ParquetMetadata metadata;
  std::vector<RowSlot> slots;
  std::vector<parquet_protocol::SortColumn> sort_columns;

  std::size_t get_record_size() const { return slots.back().get_end(); }
};

class ParquetRowFormatter final : public RowFormatter {
 public:
  ParquetRowFormatter(std::shared_ptr<const RowLayout> layout, const parquet_protocol::FileHeader& header)
      : layout_(std::move(layout)), header_(header) {}

  std::string format_header() const override {
    return format_parquet_header(header_, {.template_footer = layout_->metadata.footer}, layout_->metadata.columns,
                                 layout_->sort_columns);
  }

  std::string format_rows(Bytes records, std::uint64_t /*first_ordinal*/) const override {
    const std::size_t record_size = layout_->get_record_size();
    ParquetBatchBuilder batch(records.size() / record_size, records.size());
    for (const RowSlot& slot : layout_->slots) {
      ColumnParts parts;
      for (std::size_t offset = slot.offset; offset < records.size(); offset += record_size) {
        const auto level = static_cast<std::uint8_t>(records[offset]);
        if (slot.header.max_level > 0) parts.levels.push_back(level);
        if (level < slot.header.max_level) continue;
        const char* value = reinterpret_cast<const char*>(&records[offset + 1]);
        if (!has_variable_size(slot.header)) {
          parts.values.append(value, slot.value_length);
          continue;
        }
        std::uint32_t size = 0;
        std::memcpy(&size, value + slot.value_length, sizeof size);
        size = be32toh(size);
        parts.values.append(reinterpret_cast<const char*>(&size), sizeof size);
        parts.characters.append(value, size);
      }
      batch.add_column(slot.header, parts);
    }
    return batch.finish(layout_->sort_columns.size());
  }

 private:
  const std::shared_ptr<const RowLayout> layout_;
  const parquet_protocol::FileHeader header_;
};

// Returns whether Parquet defines the same order.
bool add_key_fields(const RowSlot& slot, const pb::KeyField& column_key, KeyFieldMessages& key) {
  const auto add_field = [&](KeyType type, std::size_t offset, std::size_t length, bool is_descending) {
    pb::KeyField& field = *key.Add();
    field.set_type(type);
    field.set_offset(offset);
    field.set_length(length);
    field.set_descending(is_descending);
  };
  const ColumnHeader& column = slot.header;
  const std::size_t offset = slot.get_value_offset();
  const std::size_t length = slot.get_end() - offset;
  const bool is_decimal = column.type == ColumnType::kDecimal;
  if (column.type == ColumnType::kOther ||
      (is_decimal && (has_variable_size(column) || length > kMaxIntegerFieldLength)))
    throw InvalidInputError("has a type in column {:?} that is a key only with --schema", column_key.name());
  if (column.max_level > 0) add_field(pb::KeyField::bytes, slot.offset, 1, /*is_descending=*/false);
  if (column.storage != parquet_protocol::Storage::kLittleEndian) {
    add_field(is_decimal ? pb::KeyField::int_be : pb::KeyField::bytes, offset, length, column_key.descending());
    return column.max_level <= 1;
  }
  if (length > sizeof(std::int64_t)) {
    // INT96 has the nanoseconds of the day, and then the day.
    add_field(pb::KeyField::int_le, offset + 8, 4, column_key.descending());
    add_field(pb::KeyField::int_le, offset, 8, column_key.descending());
    return false;
  }
  const KeyType integer_type = column.type == ColumnType::kUnsigned ? pb::KeyField::uint_le : pb::KeyField::int_le;
  add_field(column.type == ColumnType::kFloat ? pb::KeyField::float_le : integer_type, offset, length,
            column_key.descending());
  return column.type != ColumnType::kFloat && column.max_level <= 1;
}

KeyFieldMessages resolve_row_key(const KeyFieldMessages& column_keys, RowLayout& layout) {
  std::vector<std::string> names;
  for (const pb::KeyField& field : column_keys) names.push_back(field.name());
  KeyFieldMessages key;
  bool is_declared = true;
  for (int rank = 0; const std::size_t index : find_parquet_columns(layout.metadata.columns, names)) {
    const pb::KeyField& column_key = column_keys[rank++];
    is_declared = add_key_fields(layout.slots[index], column_key, key) && is_declared;
    if (is_declared)
      layout.sort_columns.push_back({static_cast<std::uint32_t>(index), column_key.descending() ? 1U : 0U});
  }
  return key;
}

ParquetConverter create_row_converter(const std::shared_ptr<const RowLayout>& layout, const ParquetMetadata& metadata) {
  if (metadata.columns != layout->metadata.columns) throw InvalidInputError("has changed since it was first read");
  ParquetConverter converter;
  for (std::uint32_t index = 0; index < layout->slots.size(); ++index)
    converter.columns.push_back({index, static_cast<std::uint32_t>(layout->slots[index].value_length)});
  converter.convert_batch = [layout](const ColumnBatch& batch, char* records) {
    std::fill_n(records, batch.row_count * layout->get_record_size(), '\0');
    for (std::size_t index = 0; index < layout->slots.size(); ++index)
      store_column(layout->slots[index], index, batch.columns[index], records, layout->get_record_size());
  };
  return converter;
}

// Returns nothing if the first input has the schema of its records.
std::optional<RowLayout> measure_rows(std::span<const InputSource> inputs, const std::stop_token& stop) {
  ParquetReader reader(inputs.front().decoding->get_parquet_options());
  RowLayout layout;
  std::uint64_t row_count = 0;
  std::uint64_t value_bytes = 0;
  for (const InputSource& input : inputs) {
    const std::unique_ptr<RandomAccessFile> file = open_random_access_file(input);
    const ParquetMetadata& metadata = reader.open(input.get_name(), *file, stop);
    if (layout.slots.empty()) {
      if (!metadata.schema_text.empty() || metadata.columns.empty()) return std::nullopt;
      layout.metadata = metadata;
      for (const auto& [name, header] : metadata.columns) {
        if (header.type == ColumnType::kRepeated || header.max_level > UINT8_MAX) {
          throw InvalidInputError(
              "{} has lists or maps in column {:?}, which no record can hold; pass a --schema without it",
              input.get_name(), name);
        }
        layout.slots.push_back({header, 0, has_variable_size(header) ? 0 : header.value_size});
      }
    }
    if (metadata.columns != layout.metadata.columns)
      throw InvalidInputError("{} has other columns than the first input; such files need --schema", input.get_name());
    const std::uint64_t count = std::reduce(metadata.row_group_row_counts.begin(), metadata.row_group_row_counts.end());
    row_count += count;
    for (auto slot = layout.slots.begin();
         const ColumnStatistics& values : scan_parquet_columns(reader, metadata, has_variable_size, stop)) {
      value_bytes += values.total_size + count * slot->header.value_size;
      slot->value_length = std::max<std::size_t>(slot->value_length, values.max_size);
      ++slot;
    }
  }
  for (std::size_t offset = 0; RowSlot & slot : layout.slots) {
    slot.offset = offset;
    offset = slot.get_end();
  }
  if (layout.get_record_size() > kMaxRecordSize) {
    throw InvalidInputError("the longest values of the columns have {} bytes together, expected at most {}",
                            layout.get_record_size(), kMaxRecordSize);
  }
  refuse_padded_rows(row_count, layout.get_record_size(), value_bytes);
  return layout;
}

}  // namespace

std::optional<pb::Schema> infer_parquet_schema(std::span<const InputSource> inputs, const std::stop_token& stop) {
  const auto is_parquet = [](const InputSource& input) { return input.encoding.format == pb::parquet; };
  if (std::ranges::none_of(inputs, is_parquet)) return std::nullopt;
  if (const auto other = std::ranges::find_if_not(inputs, is_parquet); other != inputs.end())
    throw InvalidInputError("{} is no Parquet file, unlike other inputs; such files need --schema", other->get_name());
  ParquetReader reader(inputs.front().decoding->get_parquet_options());
  pb::ParquetSummary total;
  for (const InputSource& input : inputs)
    merge_parquet_summary(summarize_parquet_file(input.get_name(), *open_random_access_file(input), reader, stop),
                          total);
  return derive_parquet_schema(total);
}

std::optional<ParquetRowFormat> infer_parquet_row_format(std::span<const InputSource> inputs,
                                                         const KeyFieldMessages& key, const std::stop_token& stop) {
  std::optional<RowLayout> measured = measure_rows(inputs, stop);
  if (!measured) return std::nullopt;
  ParquetRowFormat format;
  try {
    format.key = resolve_row_key(key, *measured);
  } catch (const InvalidInputError& error) {
    throw InvalidInputError("{} {}", inputs.front().get_name(), error.what());
  }
  const auto layout = std::make_shared<const RowLayout>(*std::move(measured));
  format.mapping = std::make_shared<ParquetMapping>(
      ParquetMapping{layout->get_record_size(), std::bind_front(create_row_converter, layout)});
  format.create_sink = [layout](const FileSinkOptions& options, ByteSink write_bytes) {
    return create_parquet_sink(std::make_unique<ParquetRowFormatter>(layout, make_parquet_header(options)),
                               layout->get_record_size(), options.thread_count, std::move(write_bytes));
  };
  return format;
}

}  // namespace pipesort::record
