#pragma once

#include <stop_token>

#include "cli/command.h"
#include "record/formats/parquet_inputs.h"
#include "sort/file/file_sort.h"

namespace pipesort::cli {

// The formats and compressions of the files of sort-file.
class SortFileFormats {
 public:
  // Adds --format and --decompress.
  static void declare(Command command, sort::FileSortOptions& options);

  // `options` must outlive the object.
  explicit SortFileFormats(sort::FileSortOptions& options) : options_(options) {}

  // Sets the decoding of the options. For CSV or Parquet without a schema, it reads the inputs once, and sets the
  // record size of `schema`, and either its fields or the positions of `key`. Throws InvalidInputError, RefusedError,
  // IoError and CancelledError.
  void prepare_inputs(pb::Schema& schema, record::KeyFieldMessages& key, const pb::RecordFilter& filter,
                      const std::stop_token& stop);

  // Sets the sink of the options, after their filter. `schema` is that of the input.
  void prepare_output(const pb::Schema& schema);

 private:
  std::vector<record::InputSource> inspect_inputs(std::size_t record_size) const;
  void infer_csv_rows(std::vector<record::InputSource> inputs, pb::Schema& schema, record::KeyFieldMessages& key,
                      const std::stop_token& stop);
  // Keeps whole rows if the output is Parquet too, and otherwise derives a schema.
  void infer_parquet_records(const std::vector<record::InputSource>& inputs, pb::Schema& schema,
                             record::KeyFieldMessages& key, const pb::RecordFilter& filter,
                             const std::stop_token& stop);
  bool has_csv_without_schema(const pb::Schema& schema, const record::KeyFieldMessages& key) const;
  // Returns the threads of a stage that takes `thread_bytes` for each.
  std::size_t choose_thread_count(std::size_t thread_bytes) const;
  // Sets the memory for zstd frames and for Parquet pages.
  void limit_windows(const std::vector<record::InputSource>& inputs, const std::stop_token& stop);

  sort::FileSortOptions& options_;
  // Set for CSV without a schema.
  record::SinkFactory create_row_sink_;
  // Set for Parquet without a schema, as input and output.
  std::optional<record::ParquetRowFormat> parquet_rows_;
};

}  // namespace pipesort::cli
