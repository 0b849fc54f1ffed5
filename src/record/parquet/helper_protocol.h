#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

// The messages between pipesort and pipesort-parquet, in the machine's byte order. Each part is padded to a multiple of
// kPartAlignment. The helper shares no library with pipesort, so this header may include only the standard library.
//
// `pipesort-parquet write` reads FileHeader, the template footer, the schema text, (ColumnHeader, name) for each
// column, SortColumn for each sort column, and batches up to the end of its input. It prints the file.
//
// `pipesort-parquet read` answers messages up to the end of its input. Each is a MessageHeader and a body.
//
// A batch has, for each column, ColumnData, definition levels, values and characters.
namespace pipesort::record::parquet_protocol {

inline constexpr std::uint32_t kVersion = 2;
inline constexpr std::size_t kPartAlignment = 8;
// In the metadata of a file that pipesort has written from records. Its value is their schema as TOML.
inline constexpr const char* kSchemaKey = "pipesort.schema";

enum class Codec : std::uint32_t { kSnappy, kGzip, kZstd };

enum class ColumnType : std::uint32_t {
  // Values of `value_size` bytes: 4 or 8.
  kSigned,
  kUnsigned,
  kFloat,
  // The unscaled integer.
  kDecimal,
  kBytes,
  kString,
  // The others occur only in files that are read.
  kBoolean,
  // Days since 1970.
  kDate,
  // Seconds since midnight or since 1970, times 10^scale. With a value_size of 12, it is Parquet's INT96.
  kTime,
  kTimestamp,
  kUuid,
  // All values are null.
  kNull,
  // A leaf of a list or a map.
  kRepeated,
  kOther,
};

enum class Storage : std::uint32_t {
  kLittleEndian,
  // A decimal is then big-endian.
  kFixedBytes,
  // Each value is the std::uint32_t size of its characters.
  kVariableBytes,
};

struct ColumnHeader {
  ColumnType type = ColumnType::kBytes;
  std::uint32_t value_size = 0;
  Storage storage = Storage::kLittleEndian;
  // The digits of a decimal, or the bits of an integer that has fewer than its value_size.
  std::uint32_t precision = 0;
  std::uint32_t scale = 0;
  // Unless it is zero, each row has a std::int16_t definition level, which is smaller for a null.
  std::uint32_t max_level = 0;
  // Of a timestamp.
  std::uint32_t is_utc = 0;
  std::uint32_t name_size = 0;

  bool operator==(const ColumnHeader&) const = default;
};

struct ColumnData {
  // Without the nulls.
  std::uint64_t value_count = 0;
  std::uint64_t character_count = 0;
};

struct FileHeader {
  std::uint32_t version = kVersion;
  Codec codec = Codec::kSnappy;
  std::uint32_t column_count = 0;
  std::uint32_t sort_column_count = 0;
  std::uint32_t thread_count = 1;
  // A row group ends with the batch that brings the bytes of its batches to this.
  std::uint32_t row_group_bytes = 0;
  // At least one is zero. The file takes its columns and its metadata from a template, which is another file's footer.
  std::uint32_t template_size = 0;
  std::uint32_t schema_size = 0;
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

enum class MessageType : std::uint32_t {
  // From pipesort. The file's size as std::uint64_t, and its footer. The answer is kFile.
  kOpen,
  // From pipesort. RowRequest, and each SelectedColumn. The answers are kRange and kBatch, and then kEnd.
  kRead,
  // FileSummary, the schema text, (ColumnHeader, name) for each column, and for each row group its row count as
  // std::uint64_t and the ByteRange of each column.
  kFile,
  // A ByteRange. pipesort answers with those bytes of the file, and no header.
  kRange,
  // The row count as std::uint64_t, and a batch.
  kBatch,
  kEnd,
  // These replace kFile or kEnd. The body of kInvalid is a text.
  kOutOfMemory,
  kInvalid,
};

struct MessageHeader {
  std::uint32_t version = kVersion;
  MessageType type = MessageType::kEnd;
  std::uint64_t body_size = 0;
};

struct FileSummary {
  std::uint64_t column_count = 0;
  std::uint64_t row_group_count = 0;
  std::uint64_t schema_size = 0;
};

struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct RowRequest {
  std::uint64_t row_group_index = 0;
  // Within the row group, which is read to its end.
  std::uint64_t first_row = 0;
  std::uint64_t batch_row_count = 0;
  // The limit of the bytes of the file and the decompressed pages in memory.
  std::uint64_t memory_bytes = 0;
  // Of the ranges that each column requests. With zero, the columns request their whole chunks, in their order.
  std::uint64_t range_bytes = 0;
  std::uint32_t column_count = 0;
  std::uint32_t thread_count = 1;
};

struct SelectedColumn {
  std::uint32_t column_index = 0;
  // A longer value of kVariableBytes keeps its size, but has no characters.
  std::uint32_t max_value_size = 0;
};

inline std::size_t pad_size(std::size_t size) { return (size + kPartAlignment - 1) / kPartAlignment * kPartAlignment; }

inline void append_part(std::string_view part, std::string& bytes) {
  bytes.append(part).resize(pad_size(bytes.size()));
}

template <typename Value>
void append_value(const Value& value, std::string& bytes) {
  append_part({reinterpret_cast<const char*>(&value), sizeof value}, bytes);
}

// One column of a batch.
struct ColumnView {
  std::size_t row_count = 0;
  // Empty if its max_level is zero.
  std::span<const std::int16_t> levels;
  std::string_view values;
  std::string_view characters;
};

inline void append_column(const ColumnHeader& column, const ColumnView& view, std::string& bytes) {
  append_value(ColumnData{view.values.size() / column.value_size, view.characters.size()}, bytes);
  append_part({reinterpret_cast<const char*>(view.levels.data()), view.levels.size_bytes()}, bytes);
  append_part(view.values, bytes);
  append_part(view.characters, bytes);
}

// Takes the parts from the front of a message, which must be aligned. Throws std::runtime_error past its end.
class PartReader {
 public:
  explicit PartReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view get_rest() const { return rest_; }

  std::string_view take_part(std::size_t size) {
    if (pad_size(size) > rest_.size()) throw std::runtime_error("a part exceeds its message");
    const std::string_view part = rest_.substr(0, size);
    rest_.remove_prefix(pad_size(size));
    return part;
  }

  template <typename Value>
  Value take_value() {
    Value value;
    std::memcpy(&value, take_part(sizeof value).data(), sizeof value);
    return value;
  }

  ColumnView take_column(const ColumnHeader& column, std::size_t row_count) {
    const auto data = take_value<ColumnData>();
    const std::size_t level_count = column.max_level == 0 ? 0 : row_count;
    return {row_count,
            {reinterpret_cast<const std::int16_t*>(take_part(level_count * sizeof(std::int16_t)).data()), level_count},
            take_part(data.value_count * column.value_size),
            take_part(data.character_count)};
  }

 private:
  std::string_view rest_;
};

}  // namespace pipesort::record::parquet_protocol
