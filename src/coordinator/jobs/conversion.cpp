#include "coordinator/jobs/conversion.h"

#include <algorithm>

#include "coordinator/jobs/ingest_layout.h"
#include "coordinator/jobs/mirror_comparison.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/formats/parquet_schema.h"

namespace pipesort::coordinator {
namespace {

// Returns an empty text if no task and no batch has failed.
std::string describe_batch_failure(const TaskOutcomes& outcomes) {
  std::string failure = describe_first_failure(outcomes);
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::BatchResult& batch : outcome.report.dataset_result().batch_results()) {
      if (!batch.failure().empty()) failure = attribute_error(worker, batch.failure());
    }
  }
  return failure;
}

// The first file gives the order of the fields.
pb::Schema merge_parquet_schemas(const TaskOutcomes& outcomes) {
  std::map<std::size_t, const pb::ParquetSummary*> summaries;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::BatchResult& batch : outcome.report.dataset_result().batch_results())
      summaries[batch.index()] = &batch.parquet_summary();
  }
  pb::ParquetSummary total;
  for (const auto& [index, summary] : summaries) record::merge_parquet_summary(*summary, total);
  return record::derive_parquet_schema(total);
}

}  // namespace

void Conversion::start(pb::Manifest manifest, std::vector<ImportSource> sources, SourceValidator validate_sources) {
  source_files_.Swap(manifest.mutable_source_files());
  header_ = manifest.header();
  header_.set_dataset_id(context_.get_output_dataset_id());
  inherit_rack_protection(context_.find_replaced_dataset(), context_.get_workers(), header_);
  sources_ = std::move(sources);
  validate_sources_ = std::move(validate_sources);
  // The job's memory budget follows from its size, so this guess must not be far too low.
  constexpr std::uint64_t kGuessedRatio = 4;
  std::uint64_t file_bytes = 0;
  for (const ImportSource& source : sources_) file_bytes += source.get_file_size();
  header_.mutable_tally()->set_record_count(kGuessedRatio * file_bytes / header_.record_size());
  const auto is_parquet = std::mem_fn(&ImportSource::is_parquet);
  if (request_.has_schema() || std::ranges::none_of(sources_, is_parquet)) return sample_sources();
  if (const auto other = std::ranges::find_if_not(sources_, is_parquet); other != sources_.end()) {
    throw InvalidInputError("input file {} is no Parquet file, unlike other inputs; such files need --schema",
                            other->holders.front().imported().path());
  }
  derive_schema();
}

void Conversion::derive_schema() {
  context_.set_phase("schema");
  std::vector<std::string> readers = list_live_workers(context_.get_workers());
  const auto has_failed = [this](const std::string& worker) { return store_failures_.get_workers().contains(worker); };
  if (!std::ranges::all_of(readers, has_failed)) std::erase_if(readers, has_failed);
  tasks_.run(plan_parquet_summaries(create_tasks(), sources_, readers), [this](const TaskOutcomes& outcomes) {
    exclude_store_failures(outcomes);
    if (const std::string failure = describe_batch_failure(outcomes); !failure.empty()) {
      schema_retries_.record_failure(failure);
      return derive_schema();
    }
    *header_.mutable_schema() = *request_.mutable_schema() = merge_parquet_schemas(outcomes);
    request_.set_record_size(header_.schema().record_size());
    header_.set_record_size(request_.record_size());
    sample_sources();
  });
}

void Conversion::sample_sources() {
  context_.set_phase("sample");
  const std::size_t disk_count = count_placement_disks(make_nonempty_placement(context_.get_workers()));
  // A sample that has failed only makes the estimate worse.
  tasks_.run(plan_conversion_samples(create_tasks(), sources_, header_.record_size(), disk_count),
             [this](const TaskOutcomes& samples) {
               exclude_store_failures(samples);
               estimate_record_counts(samples, request_, sources_);
               if (request_.mode() != pb::ImportRequest::mirrored) return plan_batches();
               context_.set_phase("compare");
               tasks_.run(plan_converted_mirror_scans(create_tasks(), sources_), [this](const TaskOutcomes& scans) {
                 if (const std::string failure = describe_batch_failure(scans); !failure.empty())
                   throw Error(ErrorCode::kFailed, "import cannot compare all mirrors: {}", failure);
                 compare_mirrors(sources_, scans);
                 plan_batches();
               });
             });
}

void Conversion::plan_batches() {
  const WorkerMap& workers = context_.get_workers();
  Uint128 estimate = 0;
  for (const ImportSource& source : sources_) estimate += source.record_count;
  validate_dataset_size("the input", estimate, header_.record_size());
  header_.mutable_tally()->set_record_count(static_cast<std::uint64_t>(estimate));
  batches_ =
      cut_conversion_batches(sources_, request_, choose_batch_record_count(header_, make_nonempty_placement(workers)));
  write_batches();
}

TaskSpecs Conversion::plan_tasks(std::span<OutputBatch* const> batches, const pb::ParityPlan* parity) {
  ConversionTasks tasks = create_tasks();
  for (OutputBatch* entry : batches) {
    const auto* batch = static_cast<const ConversionBatch*>(entry);
    tasks.add_batch(batch - batches_.data(), *batch);
  }
  pb::ConvertTask options;
  options.set_compresses(request_.compress());
  options.set_max_record_count(get_max_record_count());
  if (parity != nullptr) *options.mutable_parity() = *parity;
  return tasks.take_specs(options);
}

void Conversion::record_outcomes(const TaskOutcomes& outcomes) {
  exclude_store_failures(outcomes);
  std::set<std::size_t> joined_sources;
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::BatchResult& result : outcome.report.dataset_result().batch_results()) {
      ConversionBatch& batch = batches_.at(result.index());
      if (result.needs_whole_file()) {
        joined_sources.insert(batch.pieces.front().source_index);
        continue;
      }
      const std::string& path = sources_[batch.pieces.front().source_index].holders.front().imported().path();
      if (record_result(worker, result, fmt::format("the files from {} on", path), batch))
        batch.piece_record_counts.assign(result.piece_record_counts().begin(), result.piece_record_counts().end());
    }
  }
  join_batches(joined_sources);
}

void Conversion::exclude_store_failures(const TaskOutcomes& outcomes) {
  store_failures_.record_outcomes(outcomes);
  for (const std::string& worker : store_failures_.get_workers()) exclude_worker(worker);
}

void Conversion::join_batches(const std::set<std::size_t>& source_indexes) {
  for (const std::size_t index : source_indexes) {
    context_.add_event("file_read_again",
                       fmt::format("{} is read as a whole, because a part of it is invalid by itself",
                                   sources_[index].holders.front().imported().path()));
  }
  std::vector<ConversionBatch> batches;
  for (ConversionBatch& batch : batches_) {
    const ConversionPiece piece = batch.pieces.front();
    if (!source_indexes.contains(piece.source_index)) {
      batches.push_back(std::move(batch));
      continue;
    }
    if (piece.begin == 0) batches.push_back({{.holders = batch.holders}, {piece}});
    batches.back().pieces.front().end = piece.end;
    batches.back().record_count += batch.record_count;
  }
  batches_ = std::move(batches);
}

void Conversion::validate_counted_batches() {
  for (ImportSource& source : sources_) source.record_count = 0;
  for (const ConversionBatch& batch : batches_) {
    for (std::size_t index = 0; index < batch.pieces.size(); ++index)
      sources_[batch.pieces[index].source_index].record_count += batch.piece_record_counts.at(index);
  }
  validate_sources_(sources_);
}

bool Conversion::can_any_worker_write() const {
  return std::ranges::all_of(sources_, [](const ImportSource& source) {
    return source.holders.size() > 1 || source.holders.front().imported().has_etag();
  });
}

void Conversion::complete_manifest(pb::Manifest& manifest) {
  manifest.mutable_source_files()->Swap(&source_files_);
  *manifest.mutable_copied_files() = list_copied_files(sources_).get_files();
}

}  // namespace pipesort::coordinator
