#pragma once

#include <memory>
#include <optional>
#include <string>

#include "proto/schema.pb.h"
#include "record/formats/csv_source.h"
#include "record/formats/decompressor.h"
#include "record/formats/file_encoding.h"
#include "record/formats/parquet_source.h"
#include "record/input_validation.h"

namespace pipesort::record {

// What all inputs of a command share, besides their layout.
struct DecodeOptions {
  pb::FileFormat format = pb::by_extension;
  // If present, it replaces that of the extension.
  std::optional<pb::Compression> compression;
  // Null without a schema.
  std::shared_ptr<const CsvMapping> csv_mapping;
  std::shared_ptr<const ParquetMapping> parquet_mapping;
  // For the rows of one input.
  std::size_t thread_count = 1;
  // May be empty. It also gets the sizes of `parquet_memory`.
  WindowReserver reserve_window;
  ParquetMemory parquet_memory;

  // Sets both mappings.
  void set_schema(const pb::Schema& schema);
  ParquetReaderOptions get_parquet_options() const { return {parquet_memory, reserve_window, thread_count}; }

  // Throws as choose_input_encoding() does.
  FileEncoding choose_encoding(std::string_view path) const {
    const FileEncoding encoding = choose_input_encoding(path, format, csv_mapping != nullptr);
    return {encoding.format, compression.value_or(encoding.compression)};
  }
};

struct RecordSourceOptions {
  // Error messages begin with it.
  std::string name;
  // Its header and trailer are those of the decompressed bytes.
  InputLayout layout;
  FileEncoding encoding;
  DecodeOptions decoding;
  // Present if the input is a later part of a file. For CSV, it is as in CsvSourceOptions. Otherwise it has the first
  // records of the file, which determine the checks of the part.
  std::optional<std::string> file_head;
};

// Turns the bytes of a user's file, stream or object into records: it decompresses them, removes header and trailer,
// and parses CSV or checks the records. Parquet has its own source. The sizes that read() returns add up to whole
// records.
class RecordSource final : public ByteSource {
 public:
  // Does not read. `input` must outlive the object.
  RecordSource(RecordSourceOptions options, ByteSource& input) : options_(std::move(options)), input_(input) {}
  ~RecordSource() override;

  std::size_t read(MutableBytes destination, const std::stop_token& stop) override;

  // Returns the bytes of a compressed input that have been decoded, and nothing for another input.
  std::optional<std::uint64_t> get_decompressed_input_bytes() const;

 private:
  void create_stages(const std::stop_token& stop);
  ByteSource& get_last_stage() const { return stages_.empty() ? input_ : *stages_.back(); }
  // Returns the next `size` bytes of the last stage, or fewer at its end, without consuming them.
  std::string peek_bytes(std::size_t size, const std::stop_token& stop);
  // Returns the header.
  std::string remove_header_and_trailer(const std::stop_token& stop);

  const RecordSourceOptions options_;
  ByteSource& input_;
  // Each reads the one before it.
  std::vector<std::unique_ptr<ByteSource>> stages_;
  const Decompressor* decompressor_ = nullptr;
};

// The most bytes of a header or a trailer, which a RecordSource keeps in memory.
inline constexpr std::uint64_t kMaxStreamSkipBytes = 64 * kMiB;

// Throws InvalidInputError if `layout` exceeds that limit.
void validate_stream_layout(std::string_view name, const InputLayout& layout);

// Returns the most heap memory that the source of `encoding` takes, without the window of zstd and ParquetMemory.
std::size_t get_record_source_memory(const InputLayout& layout, const FileEncoding& encoding, std::size_t thread_count);

}  // namespace pipesort::record
