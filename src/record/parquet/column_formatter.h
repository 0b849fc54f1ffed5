#pragma once

#include <string>
#include <vector>

#include "record/parquet/writer_messages.h"
#include "record/schema/record_sink.h"
#include "record/schema/schema.h"
#include "record/schema/text_encoding.h"

namespace pipesort::record {

// Turns records into the typed columns of helper_protocol.h, one for each field that is not an overlay. docs/parquet.md
// lists the types. Immutable.
class ColumnFormatter final : public RowFormatter {
 public:
  // The records are in the order of `sort_fields`, which may be empty.
  ColumnFormatter(pb::Schema schema, std::span<const SortField> sort_fields,
                  const parquet_protocol::FileHeader& header);

  std::string format_header() const override;
  std::string format_rows(Bytes records, std::uint64_t first_ordinal) const override;

 private:
  struct Column {
    pb::SchemaField field;
    parquet_protocol::ColumnHeader header;
    const TextEncoding* encoding;
  };

  ColumnParts convert_column(const Column& column, Bytes records, std::uint64_t first_ordinal) const;
  // The fast path for text in UTF-8. Returns false, and sets no characters, unless all values are ASCII.
  bool try_copy_ascii(const Column& column, Bytes records, ColumnParts& parts) const;
  // The fast path for integers and packed numbers of up to 8 bytes. Returns false unless all values are valid.
  bool try_convert_words(const Column& column, Bytes records, ColumnParts& parts) const;
  std::uint32_t count_ordered_columns(Bytes records) const;

  const pb::Schema schema_;
  const parquet_protocol::FileHeader header_;
  std::vector<Column> columns_;
  std::vector<parquet_protocol::SortColumn> sort_columns_;
};

}  // namespace pipesort::record
