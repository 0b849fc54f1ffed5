// Conditions of --where and files of --omit-keys-from, which are then applied to their own bytes as records.
#include "fuzz_target.h"
#include "record/key_values.h"
#include "record/query/record_filter.h"
#include "record/query/reference_filter.h"
#include "record/schema/schema.h"
#include "record/schema/schema_file.h"

namespace pipesort::fuzz {
namespace {

constexpr std::string_view kCopybook =
    "05 T PIC X(4). 05 P PIC S9V99 COMP-3. 05 Z PIC S99PP. 05 B PIC S9(4) COMP. 05 F COMP-1. 05 D PIC Z9.";

// Returns the number of kept records.
std::size_t apply_filter(const pb::RecordFilter& message, std::string_view input) {
  static const pb::Schema kSchema = record::parse_schema_file(kCopybook, {});
  pb::SortFilter definition;
  *definition.mutable_options() = message;
  *definition.mutable_schema() = kSchema;
  for (const char* name : {"T", "P", "F"}) definition.add_key()->set_name(name);
  *definition.mutable_key() = record::resolve_key_names(kSchema, definition.key());
  const record::RecordFilter filter(definition);
  const Bytes all_records = std::as_bytes(std::span(input)).first(round_down(input.size(), kSchema.record_size()));
  Bytes records = all_records;
  record::FilteredBatch batch;
  record::FilterTally tally;
  while (!records.empty()) filter.filter_batch(filter.take_batch(records), tally.input.record_count, batch, &tally);
  tally.prove_conservation();
  check_property(record::ReferenceFilter(definition).tally_input(all_records, /*first_ordinal=*/0) == tally.projected,
                 "verify keeps the records that the sort keeps");
  filter.check_omitted_keys();
  return tally.kept.record_count;
}

}  // namespace

void test_input(std::string_view input) {
  allow_refusal<InvalidInputError>([&] {
    pb::RecordFilter message;
    message.set_condition(std::string(input));
    const std::size_t kept_count = apply_filter(message, input);
    message.set_condition(fmt::format("NOT ({})", input));
    check_property(kept_count + apply_filter(message, input) == apply_filter({}, input),
                   "a record matches either a condition or its negation");
  });
  allow_refusal<InvalidInputError>([&] {
    pb::RecordFilter message;
    message.set_omitted_keys(std::string(input));
    apply_filter(message, input);
  });
}

}  // namespace pipesort::fuzz
