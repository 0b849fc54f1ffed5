#include "coordinator/sort/sort_filter.h"

#include <algorithm>
#include <cmath>

#include "coordinator/sort/finished_output.h"
#include "plan/pipeline_settings.h"
#include "plan/ranges/quantile_merger.h"
#include "record/query/record_filter.h"
#include "record/schema/schema.h"

namespace pipesort::coordinator {
namespace {

// For the batches of a worker's threads.
constexpr std::size_t kFilterBufferBytes = 512 * kKiB;
constexpr std::size_t kBufferedFilterRecordCount = 8;
constexpr std::size_t kArenaBytesPerCombinerByte = 10;
constexpr std::size_t kInputBytesPerCombinerByte = 4;
constexpr std::size_t kMinCombinerBytes = 64 * kKiB;
constexpr std::size_t kMaxCombinerBytes = 512 * kMiB;
// The estimate of the sorted records lies this many standard deviations above that of the sample.
constexpr double kEstimateDeviationCount = 2;

std::size_t choose_combiner_bytes(const plan::SortShape& shape, const WorkerMap& workers) {
  std::size_t bytes = static_cast<std::size_t>(shape.get_input_bytes()) / kInputBytesPerCombinerByte /
                      std::max<std::size_t>(1, workers.size());
  for (const auto& [name, worker] : workers) {
    if (worker.hardware.memory_bytes() >= plan::kMinWorkerMemoryBytes)
      bytes = std::min(bytes, plan::get_arena_bytes(worker.hardware.memory_bytes()) / kArenaBytesPerCombinerByte);
  }
  return std::clamp(bytes, kMinCombinerBytes, kMaxCombinerBytes);
}

double count_summarized_records(const pb::SampleSummary& summary) {
  double count = static_cast<double>(plan::get_quantile_count(summary)) * summary.quantile_weight();
  for (const pb::SampleSummary& part : summary.presorted_inputs()) count += count_summarized_records(part);
  return count;
}

pb::UnmatchedKeys find_unmatched_keys(const pb::SortFilter& filter, const pb::FilterProgress& progress) {
  const record::OmittedKeys keys(filter.schema(), filter.key(), filter.options().omitted_keys(),
                                 filter.options().has_hex_keys());
  keys.import_matches(progress.omitted_key_matches());
  const record::UnmatchedKeys unmatched = keys.check_matches();
  pb::UnmatchedKeys message;
  message.set_unmatched_count(unmatched.unmatched_count);
  message.set_key_count(unmatched.key_count);
  message.set_first_line_number(unmatched.first_line_number);
  message.set_is_upper_bound(unmatched.unmatched_count > 0 && !progress.has_all_matches());
  return message;
}

}  // namespace

void apply_sort_filter(const pb::SortRequest& request, const WorkerMap& workers, SortParameters& parameters) {
  if (!record::RecordFilter::is_needed(request.filter(), request.schema(), request.key())) return;
  record::validate_job_filter(request.filter());
  record::validate_unique_mode(request.filter(), request.unique());
  plan::SortShape& shape = parameters.shape;
  const auto filter = std::make_shared<pb::RoundFilter>();
  pb::SortFilter& definition = *filter->mutable_definition();
  *definition.mutable_options() = request.filter();
  *definition.mutable_schema() = request.schema();
  definition.mutable_schema()->set_record_size(shape.record_size);
  *definition.mutable_key() = request.key();
  definition.set_input_record_count(shape.record_count);
  // Many keys take long to parse, so that is left to the workers.
  pb::RecordFilter options = request.filter();
  options.clear_omitted_keys();
  const record::RecordFilter compiled(options, definition.schema(), definition.key());

  parameters.schema = compiled.get_output_schema();
  parameters.key = compiled.project_key();
  for (pb::KeyField& field : parameters.key) {
    if (record::find_named_field(parameters.schema, field) == nullptr) field.clear_name();
  }
  shape.input_record_count = shape.record_count;
  shape.input_record_size = std::exchange(shape.record_size, parameters.schema.record_size());
  if (compiled.get_aggregation() != nullptr) {
    parameters.unique = pb::first;
    filter->set_combiner_bytes(choose_combiner_bytes(shape, workers));
  }
  shape.filter_bytes = kFilterBufferBytes + kBufferedFilterRecordCount * (shape.input_record_size + shape.record_size) +
                       record::estimate_omitted_key_bytes(definition) + filter->combiner_bytes();
  filter->set_heap_bytes(shape.filter_bytes);
  filter->set_output_record_size(shape.record_size);
  parameters.filter = filter;
}

bool has_sums(const SortParameters& parameters) {
  return parameters.filter && record::Aggregation::is_needed(parameters.filter->definition().options());
}

bool needs_sorted_record_estimate(const SortParameters& parameters, const pb::SortProgress& progress) {
  return parameters.filter && progress.round_count() == 0 && !progress.filter().has_sorted_record_count() &&
         (has_sums(parameters) || record::RecordFilter::may_drop(parameters.filter->definition().options()));
}

// At worst, the filter keeps either all or none of the records that a block stands for.
std::uint64_t estimate_sorted_record_count(const plan::SortShape& shape,
                                           const std::map<std::uint32_t, pb::SampleSummary>& summaries) {
  double count = 0;
  double block_count = 0;
  for (const auto& [member_index, summary] : summaries) {
    block_count += summary.block_count();
    count += summary.block_count() > 0
                 ? count_summarized_records(summary)
                 : static_cast<double>(summary.capacity().scan_bytes()) / shape.get_input_record_size();
  }
  const auto input_count = static_cast<double>(shape.get_input_record_count());
  const double block_weight = input_count / std::max(1.0, block_count);
  count += kEstimateDeviationCount * std::sqrt((count + block_weight) * block_weight);
  return static_cast<std::uint64_t>(std::min(input_count, std::ceil(count)));
}

void update_sorted_record_count(const pb::SortProgress& progress, SortParameters& parameters) {
  if (!parameters.filter) return;
  plan::SortShape& shape = parameters.shape;
  if (progress.filter().has_sorted_record_count()) shape.record_count = progress.filter().sorted_record_count();
  if (progress.has_input_tally() && !has_sums(parameters)) shape.record_count = progress.input_tally().record_count();
  // Only an empty input has the count zero.
  shape.record_count =
      std::min(shape.input_record_count, std::max(shape.record_count, count_finished_records(progress) + 1));
}

void check_omitted_keys(const SortParameters& parameters, std::span<const pb::RoundResult* const> results,
                        bool is_complete_scan, pb::SortProgress& progress) {
  if (!parameters.filter || !parameters.filter->definition().options().has_omitted_keys()) return;
  pb::FilterProgress& filter = *progress.mutable_filter();
  if (filter.has_all_matches()) return;
  std::string& matches = *filter.mutable_omitted_key_matches();
  for (const pb::RoundResult* result : results) {
    matches.resize(std::max(matches.size(), result->omitted_key_matches().size()));
    std::ranges::transform(result->omitted_key_matches(), matches, matches.begin(), std::bit_or<char>());
  }
  filter.set_has_all_matches(is_complete_scan);
  if (!progress.has_input_tally()) return;
  // Unlike the matches, the number of records with another spelling is exact.
  if (!is_complete_scan && filter.watched_record_count() > 0) return progress.clear_input_tally();
  try {
    *filter.mutable_unmatched_keys() = find_unmatched_keys(parameters.filter->definition(), filter);
  } catch (const InvalidInputError&) {
    if (is_complete_scan) throw;
    progress.clear_input_tally();
  }
}

void fill_record_counts(const SortParameters& parameters, const pb::SortProgress& progress, bool is_output_complete,
                        pb::JobStatus& status) {
  const std::uint64_t input_count = parameters.shape.get_input_record_count();
  status.set_input_record_count(input_count);
  status.set_record_count(input_count);
  record::Tally tally = record::Tally::from_message(progress.input_tally());
  if (parameters.unique == pb::keep_all && !parameters.filter) {
    if (progress.has_input_tally()) status.set_checksum(tally.format_checksum());
    return;
  }
  if (!is_output_complete) return;
  const std::uint64_t kept_count = std::exchange(tally, {}).record_count;
  for (const pb::FinishedRange& finished : progress.finished_ranges())
    tally += record::Tally::from_message(finished.partition().tally());
  status.set_record_count(tally.record_count);
  status.set_record_size(parameters.shape.record_size);
  status.set_checksum(tally.format_checksum());
  status.set_dropped_record_count(input_count - (has_sums(parameters) ? kept_count : tally.record_count));
  if (progress.filter().has_unmatched_keys()) *status.mutable_unmatched_keys() = progress.filter().unmatched_keys();
}

}  // namespace pipesort::coordinator
