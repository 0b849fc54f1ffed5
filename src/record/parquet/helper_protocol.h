#pragma once

#include <cstddef>
#include <cstdint>

// What pipesort sends to the standard input of `pipesort-parquet write`, in the machine's byte order:
//
//   FileHeader, (ColumnHeader, name) for each column, SortColumn for each sort column, and batches up to the end.
//   batch: BatchHeader, and for each column ColumnData, definition levels, values and characters.
//
// Each part is padded to a multiple of kPartAlignment. The helper shares no library with pipesort, so this header may
// include only the standard library.
namespace pipesort::record::parquet_protocol {

inline constexpr std::uint32_t kVersion = 1;
inline constexpr std::size_t kPartAlignment = 8;

enum class Codec : std::uint32_t { kSnappy, kGzip, kZstd };

enum class ColumnType : std::uint32_t {
  // Values of `value_size` bytes: 4 or 8.
  kSigned,
  kUnsigned,
  kFloat,
  // The unscaled integer. With a value_size of 16 it is big-endian.
  kDecimal,
  kBytes,
  // Each value is the std::uint32_t size of its characters.
  kString,
};

struct FileHeader {
  std::uint32_t version = kVersion;
  Codec codec = Codec::kSnappy;
  std::uint32_t column_count = 0;
  std::uint32_t sort_column_count = 0;
  std::uint32_t thread_count = 1;
  // A row group ends with the batch that brings the bytes of its batches to this.
  std::uint32_t row_group_bytes = 0;
};

struct ColumnHeader {
  ColumnType type = ColumnType::kBytes;
  std::uint32_t value_size = 0;
  std::uint32_t precision = 0;
  std::uint32_t scale = 0;
  // Such a column has a std::int16_t definition level for each row: 0 for a null, and otherwise 1.
  std::uint32_t is_nullable = 0;
  std::uint32_t name_size = 0;
};

// Nulls come first.
struct SortColumn {
  std::uint32_t column_index = 0;
  std::uint32_t is_descending = 0;
};

struct BatchHeader {
  // Of the parts that follow.
  std::uint64_t byte_count = 0;
  std::uint32_t row_count = 0;
  // The rows are in the order of this many of the sort columns.
  std::uint32_t sort_column_count = 0;
};

struct ColumnData {
  // Without the nulls.
  std::uint64_t value_count = 0;
  std::uint64_t character_count = 0;
};

}  // namespace pipesort::record::parquet_protocol
