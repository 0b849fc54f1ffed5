// The rates of reading and writing users' files of card transactions, in bytes of the uncompressed file, or for
// Parquet in bytes of records. Parquet needs pipesort-parquet beside the program.
#include <benchmark/benchmark.h>
#include <sys/resource.h>
#include "record/formats/file_sink.h"
#include "record/formats/record_source.h"
#include "record/generator.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::uint64_t kRecordCount = 4'000'000;

pb::Schema make_transaction_schema() {
  pb::Schema schema;
  schema.set_record_size(kRecordSize);
  for (const char* position : {"0:10:bytes", "10:8:int-be", "18:12:text", "30:15:text", "45:6:packed", "51:3:text",
                               "54:4:text", "58:2:text", "60:6:text", "66:8:text", "74:2:text", "76:2:text"}) {
    pb::SchemaField& field = *schema.add_fields() = parse_field_position(position);
    field.set_name(fmt::format("field_{}", field.offset()));
    if (field.type() == pb::SchemaField::packed) field.set_scale(2);
  }
  return schema;
}

void encode_transactions(const FileSinkOptions& options, ByteSink write_bytes) {
  static const std::vector<std::byte> kRecords = generate_records({"transactions", kRecordSize, kRecordCount});
  const auto sink = create_file_sink(options, make_transaction_schema(), std::move(write_bytes));
  sink->write(kRecords);
  sink->finish();
}

std::vector<std::byte> encode_transactions(const FileSinkOptions& options) {
  std::vector<std::byte> file;
  encode_transactions(options, [&](Bytes bytes) { file.insert(file.end(), bytes.begin(), bytes.end()); });
  return file;
}

// Puts each value of CSV without quotes in quotes.
std::vector<std::byte> quote_all_values(Bytes file) {
  constexpr std::byte kQuote{'"'};
  std::vector<std::byte> quoted{kQuote};
  for (const std::byte byte : file) {
    if (byte == std::byte{','} || byte == std::byte{'\n'}) {
      quoted.insert(quoted.end(), {kQuote, byte, kQuote});
    } else {
      quoted.push_back(byte);
    }
  }
  quoted.pop_back();
  return quoted;
}

// Includes the helpers that have ended.
double get_cpu_seconds() {
  double seconds = 0;
  for (const int processes : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(processes, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime})
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  }
  return seconds;
}

// Repeats `process`, which handles `size` bytes.
void measure_rates(benchmark::State& state, std::size_t size, const std::function<void()>& process) {
  const double start_seconds = get_cpu_seconds();
  while (state.KeepRunning()) process();
  const std::int64_t byte_count = static_cast<std::int64_t>(size) * state.iterations();
  state.SetBytesProcessed(byte_count);
  state.counters["mb_per_cpu_second"] = static_cast<double>(byte_count) / 1e6 / (get_cpu_seconds() - start_seconds);
}

std::size_t get_uncompressed_size(pb::FileFormat format) {
  return encode_transactions({{format == pb::parquet ? pb::records : format}}).size();
}

// The argument is the thread count.
void read_file(benchmark::State& state, FileEncoding encoding, bool quotes_all = false) {
  std::vector<std::byte> file = encode_transactions({encoding});
  if (quotes_all) file = quote_all_values(file);
  DecodeOptions decoding{.thread_count = static_cast<std::size_t>(state.range())};
  decoding.set_schema(make_transaction_schema());
  std::vector<std::byte> block(kMiB);
  measure_rates(state, quotes_all ? file.size() : get_uncompressed_size(encoding.format), [&] {
    MemorySource input(file);
    ParquetReader reader(decoding.get_parquet_options());
    const std::unique_ptr<ByteSource> source =
        encoding.format == pb::parquet
            ? create_parquet_source({"input", decoding.parquet_mapping, decoding.thread_count},
                                    std::make_unique<MemoryFile>(file), reader)
            : std::make_unique<RecordSource>(RecordSourceOptions{"input", {kRecordSize}, encoding, decoding}, input);
    while (source->read(block, {}) > 0) benchmark::ClobberMemory();
  });
}

void write_file(benchmark::State& state, FileEncoding encoding) {
  measure_rates(state, get_uncompressed_size(encoding.format), [&] {
    encode_transactions({encoding, false, static_cast<std::size_t>(state.range())}, [](Bytes /*bytes*/) {});
  });
}

void use_thread_counts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(4)->Arg(8)->UseRealTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(read_file, gzip, {pb::records, pb::gzip})->Arg(1);
BENCHMARK_CAPTURE(read_file, zstd, {pb::records, pb::zstd})->Arg(1);
BENCHMARK_CAPTURE(read_file, csv, {pb::csv})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(read_file, quoted_csv, {pb::csv}, true)->Apply(use_thread_counts);
BENCHMARK_CAPTURE(read_file, csv_gzip, {pb::csv, pb::gzip})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(read_file, parquet, {pb::parquet})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, parquet, {pb::parquet})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, gzip, {pb::records, pb::gzip})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, zstd, {pb::records, pb::zstd})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, csv, {pb::csv})->Apply(use_thread_counts);

}  // namespace
}  // namespace pipesort::record

BENCHMARK_MAIN();
