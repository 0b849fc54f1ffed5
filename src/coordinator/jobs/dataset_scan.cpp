#include "coordinator/jobs/dataset_scan.h"

#include "record/order_checker.h"

namespace pipesort::coordinator {

DatasetScan::DatasetScan(JobContext& context, ManifestPointer manifest, record::KeyFieldMessages key)
    : context_(context),
      manifest_(std::move(manifest)),
      key_(std::move(key)),
      requires_distinct_keys_(manifest_->header().unique() != pb::keep_all &&
                              record::convert_key_fields(key_) ==
                                  record::convert_key_fields(manifest_->header().key())),
      tasks_(context),
      retries_(context) {}

void DatasetScan::start(Callback on_done, std::optional<std::uint64_t> first_ordinal) {
  on_done_ = std::move(on_done);
  sections_ = list_sections(*manifest_, context_.get_workers());
  if (first_ordinal) {
    for (pb::Section& section : sections_) {
      section.set_first_ordinal(*first_ordinal);
      *first_ordinal += section.record_count();
    }
  }
  scan_pending_sections();
}

double DatasetScan::get_progress() const {
  const pb::DatasetHeader& header = manifest_->header();
  return pipesort::coordinator::get_progress(scanned_bytes_ + tasks_.get_processed_bytes(),
                                             header.tally().record_count() * header.record_size());
}

void DatasetScan::scan_pending_sections() {
  std::vector<pb::Section> pending = sections_;
  std::erase_if(pending, [&](const pb::Section& section) { return results_.contains(section.index()); });
  const WorkerMap& workers = context_.get_workers();
  TaskSpecs specs;
  std::set<std::string> readers;
  for (const auto& [name, worker] : workers) {
    if (worker.is_live) readers.insert(name);
  }
  for (const auto& [worker, sections] : assign_sections(manifest_, std::move(pending), workers, readers)) {
    pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, manifest_->header());
    *spec.mutable_scan() = task_;
    *spec.mutable_scan()->mutable_key() = key_;
    spec.mutable_scan()->set_requires_distinct_keys(requires_distinct_keys_);
    add_sections(spec, *spec.mutable_scan()->mutable_sections(), sections, workers);
  }
  tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) { handle_outcomes(outcomes); });
}

void DatasetScan::handle_outcomes(const TaskOutcomes& outcomes) {
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::SectionResult& result : outcome.report.dataset_result().sections()) {
      results_[result.index()] = result;
    }
  }
  if (!record_read_failures(context_, retries_, outcomes)) return on_done_(combine_results());
  scanned_bytes_ = 0;
  for (const auto& [index, result] : results_) {
    scanned_bytes_ += result.tally().record_count() * manifest_->header().record_size();
  }
  scan_pending_sections();
}

std::vector<ScanSummary> DatasetScan::combine_results() const {
  const pb::DatasetHeader& header = manifest_->header();
  std::vector<record::KeyField> fields;
  if (!key_.empty()) fields = record::SortKeyFormat(header.record_size(), key_).get_fields();
  std::vector<ScanSummary> summaries(manifest_->partitions_size());
  const pb::SectionResult* previous = nullptr;
  for (const pb::Section& section : sections_) {
    const pb::SectionResult& result = results_.at(section.index());
    const int order =
        previous != nullptr ? record::compare_concatenated_keys(fields, previous->last_key(), result.first_key()) : -1;
    if (order > 0 || (order == 0 && requires_distinct_keys_)) {
      throw ProofError(
          "dataset {} is out of order: the key at partition_index={} record_index={} is {} the previous record's",
          header.name(), section.partition_index(), section.first_record(), order > 0 ? "less than" : "equal to");
    }
    previous = &result;
    ScanSummary& summary = summaries[section.partition_index()];
    if (section.first_record() == 0) summary.first_key = result.first_key();
    summary.last_key = result.last_key();
    summary.content_tally += record::Tally::from_message(result.content_tally());
    summary.reference_tally += record::Tally::from_message(result.reference_tally());
    summary.tally += record::Tally::from_message(result.tally());
  }
  return summaries;
}

}  // namespace pipesort::coordinator
