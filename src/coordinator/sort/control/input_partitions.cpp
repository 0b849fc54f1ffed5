#include "coordinator/sort/control/input_partitions.h"

#include <algorithm>
#include <map>

#include "sort/partition/key_range.h"

namespace pipesort::coordinator {
namespace {

constexpr double kMinFollowedInputFraction = 0.85;
// All receivers of a partition's excess need it at the same time, and wait for the disks of its worker.
constexpr double kMaxFollowedShareFactor = 1.25;
// Each sort may cut pieces off the partitions. Ranges that ignore them start again with one for each worker.
constexpr std::size_t kMaxFollowedPartitionsPerWorker = 3;

bool has_even_partitions(const pb::Manifest& manifest, std::size_t receiver_count) {
  std::map<std::string, double> record_counts;
  for (const pb::Partition& partition : manifest.partitions())
    record_counts[storage::find_home_worker(partition)] += static_cast<double>(partition.tally().record_count());
  const double max_count = kMaxFollowedShareFactor * static_cast<double>(manifest.header().tally().record_count()) /
                           static_cast<double>(receiver_count);
  return std::cmp_less_equal(manifest.partitions_size(), kMaxFollowedPartitionsPerWorker * receiver_count) &&
         std::ranges::all_of(record_counts, [&](const auto& entry) { return entry.second <= max_count; });
}

std::vector<InputPartition> list_partition_ranges(const SortParameters& parameters, const pb::Manifest& manifest,
                                                  std::uint64_t first_ordinal) {
  const record::SortKeyFormat format(parameters.shape.record_size, parameters.key);
  // The input's key may have further fields.
  std::size_t field_bytes = 0;
  for (const record::KeyField& field : format.get_fields()) field_bytes += field.length;
  std::vector<InputPartition> partitions;
  for (const pb::Partition& partition : manifest.partitions()) {
    const std::uint64_t ordinal = std::exchange(first_ordinal, first_ordinal + partition.tally().record_count());
    if (partition.tally().record_count() == 0) continue;
    std::string lower;
    if (!partitions.empty()) {
      lower = format.encode_concatenated(std::string_view(partition.first_key()).substr(0, field_bytes), ordinal);
      // One worker has to see all records of a key of which only one is kept.
      if (parameters.unique != pb::keep_all) lower.resize(format.get_key_size());
      if (lower <= partitions.back().range.lower()) return {};
      partitions.back().range.set_upper(lower);
    }
    partitions.push_back({sort::make_key_range(lower, ""), storage::find_home_worker(partition)});
  }
  return partitions;
}

}  // namespace

std::vector<InputPartition> list_input_partitions(const SortParameters& parameters, std::size_t receiver_count) {
  const auto count_records = [](const SortInput& input) { return input.manifest->header().tally().record_count(); };
  const auto largest = std::ranges::max_element(parameters.inputs, {}, count_records);
  std::uint64_t first_ordinal = 0;
  std::uint64_t total_count = 0;
  for (const SortInput& input : parameters.inputs) {
    if (&input == &*largest) first_ordinal = total_count;
    total_count += count_records(input);
  }
  if (!largest->is_presorted || parameters.partition_control.is_active() ||
      static_cast<double>(count_records(*largest)) < kMinFollowedInputFraction * static_cast<double>(total_count) ||
      !has_even_partitions(*largest->manifest, receiver_count))
    return {};
  return list_partition_ranges(parameters, *largest->manifest, first_ordinal);
}

}  // namespace pipesort::coordinator
