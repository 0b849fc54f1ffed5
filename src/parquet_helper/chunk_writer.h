#pragma once

#include <arrow/util/compression.h>
#include <parquet/column_writer.h>
#include <parquet/metadata.h>

#include <memory>

#include "parquet_helper/support.h"

namespace pipesort::parquet_helper {

// Encodes one column of one row group, and holds its compressed pages. If it has a dictionary, it uses that until it
// is full, and then plain values. Not thread-safe.
class ChunkWriter {
 public:
  // The arguments must outlive the result.
  static std::unique_ptr<ChunkWriter> create(const ColumnHeader& column, const parquet::ColumnDescriptor& descriptor,
                                             const parquet::WriterProperties& properties, bool uses_dictionary);
  virtual ~ChunkWriter() = default;

  // kValueOverreadBytes must follow the batch of `view`.
  virtual void add_rows(const ColumnView& view) = 0;
  // Compresses the rows that no page has yet.
  virtual void finish_page() = 0;
  // Returns false if it had no dictionary, or filled that with values most of which occurred only once.
  virtual bool has_useful_dictionary() const = 0;
  // Follows finish_page(). Closes `writer`, and returns the uncompressed size.
  virtual std::int64_t write_pages(parquet::PageWriter& writer, parquet::ColumnChunkMetaDataBuilder& metadata) = 0;
};

}  // namespace pipesort::parquet_helper
