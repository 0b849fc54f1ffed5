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

void DatasetScan::start(Callback on_done) {
  on_done_ = std::move(on_done);
  segments_ = list_segments(*manifest_, context_.get_workers());
  scan_pending_segments();
}

double DatasetScan::get_progress() const {
  const pb::DatasetHeader& header = manifest_->header();
  return pipesort::coordinator::get_progress(scanned_bytes_ + tasks_.get_processed_bytes(),
                                             header.tally().record_count() * header.record_size());
}

void DatasetScan::scan_pending_segments() {
  std::vector<pb::Segment> pending = segments_;
  std::erase_if(pending, [&](const pb::Segment& segment) { return results_.contains(segment.index()); });
  const WorkerMap& workers = context_.get_workers();
  TaskSpecs specs;
  std::set<std::string> readers;
  for (const auto& [name, worker] : workers) {
    if (worker.is_live) readers.insert(name);
  }
  for (const auto& [worker, segments] : assign_segments(manifest_, std::move(pending), workers, readers)) {
    pb::DatasetTaskSpec& spec = get_or_add_spec(specs, worker, manifest_->header());
    *spec.mutable_scan()->mutable_key() = key_;
    spec.mutable_scan()->set_requires_distinct_keys(requires_distinct_keys_);
    add_segments(spec, *spec.mutable_scan()->mutable_segments(), segments, workers);
  }
  tasks_.run(std::move(specs), [this](const TaskOutcomes& outcomes) { handle_outcomes(outcomes); });
}

void DatasetScan::handle_outcomes(const TaskOutcomes& outcomes) {
  for (const auto& [worker, outcome] : outcomes) {
    for (const pb::SegmentResult& result : outcome.report.dataset_result().segments()) {
      results_[result.index()] = result;
    }
  }
  if (!record_read_failures(context_, retries_, outcomes)) return on_done_(combine_results());
  scanned_bytes_ = 0;
  for (const auto& [index, result] : results_) {
    scanned_bytes_ += result.tally().record_count() * manifest_->header().record_size();
  }
  scan_pending_segments();
}

std::vector<ScanSummary> DatasetScan::combine_results() const {
  const pb::DatasetHeader& header = manifest_->header();
  std::vector<record::KeyField> fields;
  if (!key_.empty()) fields = record::SortKeyFormat(header.record_size(), key_).get_fields();
  std::vector<ScanSummary> summaries(manifest_->partitions_size());
  const pb::SegmentResult* previous = nullptr;
  for (const pb::Segment& segment : segments_) {
    const pb::SegmentResult& result = results_.at(segment.index());
    const int order =
        previous != nullptr ? record::compare_concatenated_keys(fields, previous->last_key(), result.first_key()) : -1;
    if (order > 0 || (order == 0 && requires_distinct_keys_)) {
      throw ProofError(
          "dataset {} is out of order: the key at partition_index={} record_index={} is {} the previous record's",
          header.name(), segment.partition_index(), segment.first_record(), order > 0 ? "less than" : "equal to");
    }
    previous = &result;
    ScanSummary& summary = summaries[segment.partition_index()];
    if (segment.first_record() == 0) summary.first_key = result.first_key();
    summary.last_key = result.last_key();
    summary.tally += record::Tally::from_message(result.tally());
  }
  return summaries;
}

}  // namespace pipesort::coordinator
