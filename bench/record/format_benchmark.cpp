// The rates of reading and writing users' files of card transactions, in bytes of the uncompressed file.
#include <benchmark/benchmark.h>

#include "record/formats/csv_mapping.h"
#include "record/formats/file_sink.h"
#include "record/formats/record_source.h"
#include "record/generator.h"
#include "record/schema/schema.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kRecordSize = 100;
constexpr std::uint64_t kRecordCount = 1'000'000;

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

std::vector<std::byte> encode_transactions(const FileSinkOptions& options) {
  static const std::vector<std::byte> kRecords = generate_records({"transactions", kRecordSize, kRecordCount});
  std::vector<std::byte> file;
  file.reserve(2 * kRecords.size());
  const auto sink = create_file_sink(options, make_transaction_schema(),
                                     [&](Bytes bytes) { file.insert(file.end(), bytes.begin(), bytes.end()); });
  sink->write(kRecords);
  sink->finish();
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

// The argument is the thread count.
void read_file(benchmark::State& state, FileEncoding encoding, bool quotes_all = false) {
  std::vector<std::byte> file = encode_transactions({encoding});
  if (quotes_all) file = quote_all_values(file);
  const std::size_t size = quotes_all ? file.size() : encode_transactions({{encoding.format}}).size();
  const DecodeOptions decoding{.csv_mapping = create_csv_mapping(make_transaction_schema()),
                               .thread_count = static_cast<std::size_t>(state.range())};
  std::vector<std::byte> block(kMiB);
  while (state.KeepRunning()) {
    MemorySource input(file);
    RecordSource source({"input", {kRecordSize}, encoding, decoding}, input);
    while (source.read(block, {}) > 0) benchmark::ClobberMemory();
  }
  state.SetBytesProcessed(static_cast<std::int64_t>(size) * state.iterations());
}

void write_file(benchmark::State& state, FileEncoding encoding) {
  const std::size_t size = encode_transactions({{encoding.format}}).size();
  while (state.KeepRunning()) encode_transactions({encoding, false, static_cast<std::size_t>(state.range())});
  state.SetBytesProcessed(static_cast<std::int64_t>(size) * state.iterations());
}

void use_thread_counts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(4)->Arg(8)->UseRealTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(read_file, gzip, {pb::records, pb::gzip})->Arg(1);
BENCHMARK_CAPTURE(read_file, zstd, {pb::records, pb::zstd})->Arg(1);
BENCHMARK_CAPTURE(read_file, csv, {pb::csv})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(read_file, quoted_csv, {pb::csv}, true)->Apply(use_thread_counts);
BENCHMARK_CAPTURE(read_file, csv_gzip, {pb::csv, pb::gzip})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, gzip, {pb::records, pb::gzip})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, zstd, {pb::records, pb::zstd})->Apply(use_thread_counts);
BENCHMARK_CAPTURE(write_file, csv, {pb::csv})->Apply(use_thread_counts);

}  // namespace
}  // namespace pipesort::record

BENCHMARK_MAIN();
