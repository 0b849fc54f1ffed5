// Time per record of the filter stage and of CSV output, on one core.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "record/generator.h"
#include "record/query/record_filter.h"
#include "record/schema/csv_formatter.h"
#include "record/schema/schema_file.h"

namespace pipesort::record {
namespace {

constexpr std::size_t kRecordCount = 40'000;

// The distribution `payments`, whose first 30 bytes are replaced by those of `amounts`.
constexpr std::string_view kCopybook = R"(
    05 PACKED PIC S9(9)V99 COMP-3.  05 ZONED PIC S9(9)V99.  05 EDITED PIC -(9)9.99.
    05 CENTS PIC S9(16)V99 COMP.  05 MERCHANT PIC 9(18) COMP.  05 TERMINAL PIC 9(9) COMP.  05 CATEGORY PIC 9(4) COMP.
    05 AUTHORIZATION PIC X(6).  05 FILLER PIC X(10).  05 CURRENCY PIC X(3).  05 COUNTRY PIC X(2).
    05 RESPONSE PIC X(2).  05 DESCRIPTION PIC X(25).)";

std::vector<std::byte> make_payments() {
  std::vector<std::byte> records = generate_records({.distribution = "payments", .record_count = kRecordCount});
  const std::vector<std::byte> amounts = generate_records({.distribution = "amounts", .record_count = kRecordCount});
  for (std::size_t offset = 0; offset < records.size(); offset += 100)
    std::copy_n(&amounts[offset], 30, &records[offset]);
  return records;
}

void run_on_payments(benchmark::State& state, const std::function<void(Bytes records)>& process) {
  const std::vector<std::byte> records = make_payments();
  while (state.KeepRunning()) process(records);
  state.SetBytesProcessed(state.iterations() * std::ssize(records));
  state.counters["per_record"] =
      benchmark::Counter(kRecordCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void benchmark_csv(benchmark::State& state) {
  const CsvFormatter formatter(parse_schema_file(kCopybook, {}), /*is_for_spreadsheet=*/state.range() != 0);
  run_on_payments(state, [&](Bytes records) { benchmark::DoNotOptimize(formatter.format_rows(records, 0)); });
}

// The argument selects whether the tallies of the proof are computed.
void run_filter(benchmark::State& state, const pb::RecordFilter& message) {
  KeyFieldMessages key;
  key.Add()->set_length(16);
  const RecordFilter filter(message, parse_schema_file(kCopybook, {}), key);
  FilteredBatch batch;
  FilterTally tally;
  run_on_payments(state, [&](Bytes records) {
    while (!records.empty())
      filter.filter_batch(filter.take_batch(records), 0, batch, state.range() != 0 ? &tally : nullptr);
  });
}

void benchmark_where(benchmark::State& state, const std::string& condition) {
  pb::RecordFilter message;
  message.set_condition(condition);
  run_filter(state, message);
}

void benchmark_fields(benchmark::State& state) {
  pb::RecordFilter message;
  for (const char* name : {"merchant", "packed", "country"}) message.add_fields(name);
  run_filter(state, message);
}

void benchmark_omitted_keys(benchmark::State& state, int key_count) {
  pb::RecordFilter message;
  for (int index = 0; index < key_count; ++index) *message.mutable_omitted_keys() += fmt::format("{:016}\n", index);
  run_filter(state, message);
}

BENCHMARK(benchmark_csv)->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_where, integer, "terminal < 1000")->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_where, packed, "packed > 0")->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_where, zoned, "zoned > 0")->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_where, text, "country <> 'US'")->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_where, compound, "category IN (5411, 5812) AND (cents > 100 OR authorization LIKE 'A%')")
    ->DenseRange(0, 1);
BENCHMARK(benchmark_fields)->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_omitted_keys, thousand, 1000)->DenseRange(0, 1);
BENCHMARK_CAPTURE(benchmark_omitted_keys, million, 1'000'000)->DenseRange(0, 1);

}  // namespace
}  // namespace pipesort::record

BENCHMARK_MAIN();
