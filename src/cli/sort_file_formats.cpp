#include "cli/sort_file_formats.h"

#include <algorithm>

#include "cli/input_options.h"
#include "io/small_file.h"
#include "record/formats/csv_rows.h"
#include "record/formats/file_sink.h"
#include "sort/file/encoded_output.h"
#include "util/concurrency/wait.h"
#include "util/logging.h"

namespace pipesort::cli {
namespace {

// The input, the output and a window of zstd may each take this part of the memory without need.
constexpr std::size_t kConversionMemoryDivisor = 8;
// Some writers put a whole column chunk into one page.
constexpr std::size_t kParquetMemoryDivisor = 4;

bool is_parquet_input(const record::InputSource& input) { return input.encoding.format == pb::parquet; }

bool has_named_fields(const record::KeyFieldMessages& key) {
  return !key.empty() && std::ranges::all_of(key, &pb::KeyField::has_name);
}

}  // namespace

void SortFileFormats::declare(Command command, sort::FileSortOptions& options) {
  command.add_option("--format", "FORMAT",
                     "records, csv or parquet, of INPUT and OUTPUT (default: by each file's extension)",
                     options.conversion.decoding.format, record::parse_file_format);
  add_decompress_option(command, options.conversion.decoding.compression);
}

void SortFileFormats::prepare_inputs(pb::Schema& schema, record::KeyFieldMessages& key, const pb::RecordFilter& filter,
                                     const std::stop_token& stop) {
  record::DecodeOptions& decoding = options_.conversion.decoding;
  const bool infers_format = has_csv_without_schema(schema, key);
  if (infers_format) decoding.csv_mapping = std::make_shared<record::CsvMapping>();
  if (!schema.fields().empty()) decoding.set_schema(schema);
  std::vector<record::InputSource> inputs = inspect_inputs(schema.record_size());
  limit_windows(inputs, stop);
  const bool has_parquet = std::ranges::any_of(inputs, is_parquet_input);
  const auto get_source_memory = [&](std::size_t thread_count) {
    const record::InputLayout layout{schema.record_size(), options_.header_bytes, options_.trailer_bytes};
    std::size_t max_bytes = 0;
    for (const record::InputSource& input : inputs)
      max_bytes = std::max(max_bytes, get_record_source_memory(layout, input.encoding, thread_count));
    return max_bytes;
  };
  const auto set_thread_count = [&] {
    decoding.thread_count = choose_thread_count(has_parquet ? get_source_memory(2) - get_source_memory(1)
                                                            : record::get_csv_source_memory(schema.record_size(), 1));
  };
  set_thread_count();
  const auto shared_decoding = std::make_shared<const record::DecodeOptions>(decoding);
  for (record::InputSource& input : inputs) input.decoding = shared_decoding;
  if (infers_format) {
    if (record::RecordFilter::is_needed(filter) || !has_named_fields(key))
      throw InvalidInputError("CSV without --schema needs the name of a column in each --key, and allows no filter");
    infer_csv_rows(inputs, schema, key, stop);
  } else if (has_parquet && schema.fields().empty()) {
    infer_parquet_records(inputs, schema, key, filter, stop);
  }
  set_thread_count();
  options_.conversion.memory_bytes += get_source_memory(decoding.thread_count);
}

void SortFileFormats::infer_csv_rows(std::vector<record::InputSource> inputs, pb::Schema& schema,
                                     record::KeyFieldMessages& key, const std::stop_token& stop) {
  for (const record::InputSource& input : inputs) {
    if (!input.status) throw InvalidInputError("input {} is a stream of CSV, which needs --schema", input.file.path);
  }
  record::CsvRowFormat format = record::infer_csv_row_format(std::move(inputs), key, stop);
  for (const std::string& name : format.mixed_columns)
    spdlog::warn("mixed_key_column column={} reason=\"its numbers sort before its other values\"",
                 quote_log_value(name));
  key = std::move(format.key);
  schema.set_record_size(format.mapping->record_size);
  options_.conversion.decoding.csv_mapping = std::move(format.mapping);
  create_row_sink_ = std::move(format.create_sink);
}

void SortFileFormats::infer_parquet_records(const std::vector<record::InputSource>& inputs, pb::Schema& schema,
                                            record::KeyFieldMessages& key, const pb::RecordFilter& filter,
                                            const std::stop_token& stop) {
  record::DecodeOptions& decoding = options_.conversion.decoding;
  if (inputs.size() < options_.input_paths.size() || !std::ranges::all_of(inputs, is_parquet_input))
    throw InvalidInputError("only some of the inputs are Parquet; such files need --schema");
  if (!has_named_fields(key))
    throw InvalidInputError("Parquet without --schema needs the name of a column in each --key");
  if (!record::RecordFilter::is_needed(filter) &&
      record::choose_file_encoding(options_.output_path.string(), decoding.format).format == pb::parquet)
    parquet_rows_ = record::infer_parquet_row_format(inputs, key, stop);
  if (parquet_rows_) {
    key = parquet_rows_->key;
    schema.set_record_size(parquet_rows_->mapping->record_size);
    decoding.parquet_mapping = parquet_rows_->mapping;
  } else {
    schema = record::infer_parquet_schema(inputs, stop).value_or(schema);
    decoding.set_schema(schema);
    // Nulls sort first, as they do in whole rows.
    for (pb::KeyField& field : record::resolve_key_names(schema, std::exchange(key, {}))) {
      const pb::SchemaField& column = *record::find_named_field(schema, field);
      // The lines of --omit-keys-from have a value for each field of the user's key, and none for a further one.
      if (column.has_presence() && !filter.has_omitted_keys()) {
        pb::KeyField& presence = *key.Add();
        presence.set_offset(column.presence().offset());
        presence.set_length(1);
        if (const pb::SchemaField* named = record::find_byte_field(schema, presence.offset()))
          presence.set_name(named->name());
      }
      field.set_blanks_first(record::convert_key_field(field).has_decimal_digits());
      *key.Add() = field;
    }
  }
}

void SortFileFormats::prepare_output(const pb::Schema& schema) {
  const std::string path = options_.output_path;
  record::refuse_other_compression(path);
  record::FileSinkOptions sink{record::choose_file_encoding(path, options_.conversion.decoding.format)};
  const pb::Schema& output_schema = options_.filter != nullptr ? options_.filter->get_output_schema() : schema;
  // As for an input, the extension .csv counts only with a schema. Whole rows need no formatting.
  if (sink.encoding.format == pb::csv && output_schema.fields().empty() &&
      (create_row_sink_ || options_.conversion.decoding.format == pb::by_extension)) {
    sink.encoding.format = pb::records;
  }
  if (sink.encoding.is_plain() && !create_row_sink_) return;
  sink.thread_count = choose_thread_count(record::estimate_sink_memory(sink) / 2);
  sink.sort_fields = record::list_sort_fields(schema, options_.key);
  options_.conversion.memory_bytes += record::estimate_sink_memory(sink) + sort::EncodedOutput::kBufferBytes + 2 * kMiB;
  if (parquet_rows_) {
    options_.conversion.create_sink = std::bind_front(parquet_rows_->create_sink, sink);
    return;
  }
  // Refuses the format before the sort.
  record::create_file_sink(sink, output_schema, {});
  options_.conversion.create_sink = [sink, output_schema,
                                     create_rows = create_row_sink_](record::ByteSink write_bytes) {
    std::unique_ptr<record::RecordSink> file_sink =
        record::create_file_sink(sink, output_schema, std::move(write_bytes));
    return create_rows ? record::chain_sinks(create_rows, std::move(file_sink)) : std::move(file_sink);
  };
}

// Leaves out the plain inputs.
std::vector<record::InputSource> SortFileFormats::inspect_inputs(std::size_t record_size) const {
  const record::InputLayout layout{record_size, options_.header_bytes, options_.trailer_bytes, options_.record_format};
  const auto decoding = std::make_shared<const record::DecodeOptions>(options_.conversion.decoding);
  record::VisitedPaths visited_paths;
  std::vector<record::InputSource> inputs;
  for (const std::string& path : options_.input_paths) {
    const struct stat status = visited_paths.visit_path(path);
    const bool is_plain = decoding->choose_encoding(path).is_plain();
    if (is_plain || S_ISDIR(status.st_mode)) continue;
    inputs.push_back(record::inspect_input_source(path, status, layout, decoding));
  }
  return inputs;
}

// Release 0.5.0 sorts a .csv file with lines of equal size by offsets, and that still works.
bool SortFileFormats::has_csv_without_schema(const pb::Schema& schema, const record::KeyFieldMessages& key) const {
  const pb::FileFormat format = options_.conversion.decoding.format;
  const auto is_csv = [&](const std::string& path) {
    return record::choose_file_encoding(path, format).format == pb::csv;
  };
  return schema.fields().empty() && std::ranges::all_of(options_.input_paths, is_csv) &&
         (format == pb::csv || std::ranges::any_of(key, &pb::KeyField::has_name));
}

std::size_t SortFileFormats::choose_thread_count(std::size_t thread_bytes) const {
  const std::size_t max_count =
      options_.memory_bytes / kConversionMemoryDivisor / std::max<std::size_t>(thread_bytes, 1);
  return std::max<std::size_t>(std::min(max_count, options_.thread_count), 1);
}

void SortFileFormats::limit_windows(const std::vector<record::InputSource>& inputs, const std::stop_token& stop) {
  // That of `zstd -19`.
  constexpr std::size_t kUsualWindowBytes = 8 * kMiB;
  std::size_t max_bytes = 0;
  for (const record::InputSource& input : inputs) {
    throw_if_cancelled(stop);
    if (input.encoding.compression != pb::zstd) continue;
    max_bytes = std::max(max_bytes, std::min(kUsualWindowBytes, options_.memory_bytes / kConversionMemoryDivisor));
    if (!input.status) continue;
    max_bytes = std::max(max_bytes, record::find_first_window_size(io::read_file_range(
                                        input.file.path, 0, std::min<std::uint64_t>(input.file.size, kKiB))));
  }
  if (std::ranges::any_of(inputs, is_parquet_input)) {
    constexpr std::size_t kMaxParquetBytes = 2 * kGiB;
    const std::size_t parquet_bytes = std::min(options_.memory_bytes / kParquetMemoryDivisor, kMaxParquetBytes);
    options_.conversion.decoding.parquet_memory = {std::min(record::ParquetMemory().initial_bytes, parquet_bytes),
                                                   parquet_bytes};
    max_bytes = std::max(max_bytes, parquet_bytes);
  }
  options_.conversion.memory_bytes += max_bytes;
  options_.conversion.decoding.reserve_window = [max_bytes](std::size_t window_bytes, const std::stop_token&) {
    if (window_bytes <= max_bytes) return nullptr;
    throw RefusedError(
        "an input has a zstd frame with window_bytes={}, above max_window_bytes={}; decompress it with "
        "'zstd --decompress --long=31'",
        window_bytes, max_bytes);
  };
}

}  // namespace pipesort::cli
