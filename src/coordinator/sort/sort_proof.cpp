#include "coordinator/sort/sort_proof.h"

#include "coordinator/sort/sort_filter.h"
#include "coordinator/sort/unique_keys.h"
#include "record/content_hash.h"
#include "record/order_checker.h"
#include "record/query/aggregation.h"
#include "sort/partition/key_range.h"
#include "storage/files/manifest_layout.h"

namespace pipesort::coordinator {
namespace {

constexpr int kMaxOrdinalHashCount = 8;

std::string describe_tally(const record::Tally& tally) {
  return fmt::format("record_count={} checksum={} ordinal_hash={:x}", tally.record_count, tally.format_checksum(),
                     tally.ordinal_hash);
}

void check_partition(const pb::FinishedRange& finished, int index) {
  const std::uint64_t stored_count = storage::count_records(finished.partition());
  if (stored_count != finished.partition().tally().record_count()) {
    throw ProofError("range {} has files with record_count={}, but a tally with record_count={}", index, stored_count,
                     finished.partition().tally().record_count());
  }
  if (stored_count == 0) return;
  if (finished.first_sort_key().empty() || finished.first_sort_key() < finished.range().lower() ||
      finished.last_sort_key() < finished.first_sort_key() ||
      !sort::is_below_upper_bound(finished.last_sort_key(), finished.range())) {
    throw ProofError("range {} with record_count={} has a first or last sort key out of order", index, stored_count);
  }
  storage::list_extents(finished.partition());
}

// Compares the raw keys, which unlike the bounds of the ranges do not depend on the sorter's encoding.
void check_order(const SortParameters& parameters, const pb::FinishedRange& previous, const pb::FinishedRange& next,
                 std::size_t index) {
  const int order = record::compare_concatenated_keys(record::convert_key_fields(parameters.key),
                                                      previous.partition().last_key(), next.partition().first_key());
  if (order < 0 || (order == 0 && parameters.unique == pb::keep_all &&
                    record::get_ordinal(previous.last_sort_key()) < record::get_ordinal(next.first_sort_key()))) {
    return;
  }
  throw ProofError("proof failed: the first record of range {} does not follow the previous record", index);
}

// Joins each range with its continuations, and leaves out the empty results.
void add_partitions(const FinishedRanges& ranges, pb::Manifest& manifest) {
  pb::Partition partition;
  record::Tally tally;
  for (int index = 0; index < ranges.size(); ++index) {
    storage::append_partition(ranges[index].partition(), partition);
    tally += record::Tally::from_message(ranges[index].partition().tally());
    if (tally.record_count == 0 || (index + 1 < ranges.size() && is_continuation(ranges[index], ranges[index + 1])))
      continue;
    // The hash refers to the ordinals of the input, which the output does not keep.
    tally.ordinal_hash = 0;
    *partition.mutable_tally() = std::exchange(tally, {}).to_message();
    *manifest.add_partitions() = std::exchange(partition, {});
  }
}

}  // namespace

std::optional<record::Tally> find_input_tally(std::span<const pb::RoundResult* const> results,
                                              std::uint64_t record_count) {
  record::Tally tally;
  std::uint64_t coverage = 0;
  for (const pb::RoundResult* result : results) {
    tally += record::Tally::from_message(result->scan_tally());
    coverage += result->scan_coverage();
  }
  if (coverage != record::get_ordinal_coverage(0, record_count)) return std::nullopt;
  return tally;
}

void check_same_tally(std::string_view actual_name, const record::Tally& actual, std::string_view expected_name,
                      const record::Tally& expected) {
  if (actual == expected) return;
  throw ProofError("proof failed: {} has {}, but {} has {}", actual_name, describe_tally(actual), expected_name,
                   describe_tally(expected));
}

void check_scanned_inputs(std::span<const SortInput> inputs, std::span<const pb::RoundResult* const> results) {
  std::map<std::uint32_t, record::Tally> tallies;
  for (const pb::RoundResult* result : results) {
    for (const auto& [index, tally] : result->input_scan_tallies())
      tallies[index] += record::Tally::from_message(tally);
  }
  for (std::uint32_t index = 0; index < inputs.size(); ++index) {
    const pb::DatasetHeader& header = inputs[index].manifest->header();
    record::Tally stored_tally = tallies[index];
    stored_tally.record_count = header.tally().record_count();
    if (header.has_checksum()) stored_tally.checksum = record::Tally::from_message(header.tally()).checksum;
    check_same_tally("the scanned input " + header.name(), tallies[index], "the input's manifest", stored_tally);
  }
}

pb::Manifest prove_output(const SortParameters& parameters, const FinishedRanges& finished_ranges,
                          const record::Tally& input_tally) {
  pb::Manifest manifest;
  record::Tally output_tally;
  record::Tally dropped_tally;
  record::Tally totals;
  record::Tally content_tally;
  std::vector<pb::KeyRange> ranges;
  const pb::FinishedRange* previous = nullptr;
  for (const pb::FinishedRange& finished : finished_ranges) {
    check_partition(finished, static_cast<int>(ranges.size()));
    ranges.push_back(finished.range());
    output_tally += record::Tally::from_message(finished.partition().tally());
    if (parameters.unique != pb::keep_all) dropped_tally += record::Tally::from_message(finished.dropped().tally());
    totals += record::Tally::from_message(finished.dropped().totals());
    content_tally += record::Tally::from_message(finished.dropped().content_tally());
    if (finished.partition().tally().record_count() == 0) continue;
    if (previous != nullptr) check_order(parameters, *previous, finished, ranges.size() - 1);
    previous = &finished;
  }
  if (const std::size_t missing_count = find_missing_ranges(ranges).size(); missing_count > 0) {
    throw ProofError("proof failed: the output lacks range_count={} parts of the key space", missing_count);
  }
  if (const auto indexes = find_ranges_with_lost_keys(parameters.key, parameters.unique, finished_ranges);
      !indexes.empty()) {
    throw ProofError("proof failed: a key at a bound of range {} has no record in the output", indexes.front());
  }
  if (has_sums(parameters)) {
    record::prove_totals(input_tally.checksum, totals.checksum);
    // It is of partial totals, which are no records of the input.
    dropped_tally = {};
  } else {
    check_same_tally(dropped_tally.record_count > 0 ? "the output with the dropped records" : "the output",
                     record::Tally(output_tally) += dropped_tally,
                     parameters.filter ? "the filtered input" : "the input", input_tally);
  }

  add_partitions(finished_ranges, manifest);
  pb::DatasetHeader& header = *manifest.mutable_header();
  header.set_record_size(parameters.shape.record_size);
  *header.mutable_tally() = output_tally.to_message();
  header.mutable_tally()->clear_ordinal_hash();
  header.set_has_checksum(true);
  *header.mutable_key() = parameters.key;
  if (!parameters.schema.fields().empty()) *header.mutable_schema() = parameters.schema;
  header.set_unique(parameters.unique);
  if (dropped_tally.record_count > 0 || has_sums(parameters)) manifest.set_input_ordinal_hash(input_tally.ordinal_hash);
  if (dropped_tally.record_count > 0 && content_tally.record_count == input_tally.record_count &&
      record::may_have_equal_crcs(input_tally)) {
    *manifest.mutable_input_content_tally() = content_tally.to_message();
  }
  if (!has_sums(parameters)) manifest.add_equivalent_ordinal_hashes(input_tally.ordinal_hash);
  if (parameters.filter) {
    *manifest.mutable_filter() = parameters.filter->definition();
  } else if (parameters.inputs.size() == 1) {
    for (const std::uint64_t hash :
         storage::list_equivalent_ordinal_hashes(*parameters.inputs[0].manifest, parameters.key)) {
      if (manifest.equivalent_ordinal_hashes_size() < kMaxOrdinalHashCount)
        manifest.add_equivalent_ordinal_hashes(hash);
    }
  }
  dropped_tally.ordinal_hash = 0;
  if (parameters.unique != pb::keep_all) *header.mutable_dropped_tally() = dropped_tally.to_message();
  header.set_replica_count(parameters.shape.output_replica_count);
  prove_partitions(parameters.partition_control, manifest);
  return manifest;
}

}  // namespace pipesort::coordinator
