#include "coordinator/jobs/export_job_base.h"

#include "coordinator/jobs/sections.h"
#include "coordinator/tasks/worker_selection.h"
#include "record/formats/file_encoding.h"
#include "record/schema/schema.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kMarkerFormatVersion = 1;
constexpr int kMaxLossCount = 2;

// The name of a directory says nothing about its files.
record::FileEncoding get_requested_encoding(const pb::ExportRequest& request) {
  return {request.format() == pb::by_extension ? pb::records : request.format(), request.compression()};
}

// Returns the `workers` that are not excluded, or all if none is left.
std::vector<std::string> exclude_workers(std::vector<std::string> workers,
                                         const std::function<bool(const std::string&)>& is_excluded) {
  if (!std::ranges::all_of(workers, is_excluded)) std::erase_if(workers, is_excluded);
  return workers;
}

void validate_export_encoding(const pb::ExportRequest& request, const pb::DatasetHeader& header) {
  if (!pb::FileFormat_IsValid(request.format()) || !pb::Compression_IsValid(request.compression())) {
    throw InvalidInputError("export has unknown format={} or compression={}", static_cast<int>(request.format()),
                            static_cast<int>(request.compression()));
  }
  const record::FileEncoding encoding = get_requested_encoding(request);
  if (encoding.format == pb::records) return;
  const pb::Schema schema = record::get_schema(header);
  if (schema.fields().empty()) {
    throw InvalidInputError("format={} needs fields, but dataset {} was created without --schema",
                            pb::FileFormat_Name(encoding.format), header.name());
  }
}

}  // namespace

ExportJobBase::ExportJobBase(JobContext& context, ClusterState& cluster, const pb::JobRecord& record)
    : context_(context), cluster_(cluster), record_(record), tasks_(context), retries_(context) {
  if (record_.checks_result_only()) return;
  dataset_ = context_.get_input(request_.name());
  validate_export_encoding(request_, dataset_->header());
}

bool ExportJobBase::suspend() {
  registry_.commit_abandonment();
  return false;
}

bool ExportJobBase::record_task_failures(const TaskOutcomes& outcomes) {
  for (const auto& [worker, outcome] : outcomes) {
    if (outcome.report.failure().is_loss()) ++loss_counts_[worker];
  }
  return record_read_failures(context_, retries_, outcomes);
}

std::vector<std::string> ExportJobBase::list_stable_workers() const {
  return exclude_workers(list_live_workers(context_.get_workers()), [this](const std::string& worker) {
    return loss_counts_.contains(worker) && loss_counts_.at(worker) >= kMaxLossCount;
  });
}

std::vector<std::string> ExportJobBase::select_writers(std::vector<std::string> workers,
                                                       const std::set<std::string>& failed_workers) const {
  return exclude_workers(std::move(workers), [&](const std::string& worker) {
    return failed_workers.contains(worker) || context_.get_workers().at(worker).is_draining;
  });
}

ExportJobBase::SectionAssignment ExportJobBase::assign_writers(std::vector<pb::Section> sections,
                                                               const std::vector<std::string>& writers) const {
  if (dataset_->header().tally().record_count() == 0 && get_requested_encoding(request_).format != pb::records)
    return {{writers.at(0), {pb::Section()}}};
  return assign_sections(dataset_, std::move(sections), context_.get_workers(), {writers.begin(), writers.end()});
}

void ExportJobBase::add_write_sections(const std::vector<pb::Section>& sections, pb::DatasetTaskSpec& spec) const {
  pb::ExportTask& task = *spec.mutable_export_();
  add_sections(spec, *task.mutable_sections(), sections, context_.get_workers());
  const record::FileEncoding encoding = get_requested_encoding(request_);
  if (encoding.is_plain()) return;
  *task.mutable_encoding() = encoding.to_message();
  *task.mutable_schema() = record::get_schema(dataset_->header());
  *task.mutable_key() = dataset_->header().key();
}

bool ExportJobBase::may_keep_export() const {
  return record_.may_keep_result() || (record_.status().request().retry_failed() && !request_.replace());
}

bool ExportJobBase::has_requested_encoding(const pb::ExportMarker& marker) const {
  const record::FileEncoding encoding = get_requested_encoding(request_);
  return marker.has_encoding() ? record::FileEncoding::from_message(marker.encoding()) == encoding
                               : encoding.is_plain();
}

void ExportJobBase::record_outdated_export() {
  if (record_.may_keep_result())
    context_.record_outdated_result("its exported records are missing, modified or not those of its input");
}

void ExportTotals::add_result(const pb::DatasetTaskResult& result) {
  for (const pb::SectionResult& section : result.sections()) tally_ += record::Tally::from_message(section.tally());
  file_count_ += result.sections_size();
  for (const std::uint64_t size : result.export_().written_sizes()) byte_count_ += size;
}

pb::ExportMarker ExportTotals::make_marker(const pb::JobRecord& record, const pb::DatasetHeader& header,
                                           std::uint64_t attempt) const {
  compare_tallies("the export", tally_, "dataset " + header.name(), record::Tally::from_message(header.tally()),
                  header.has_checksum());
  pb::ExportMarker marker;
  marker.set_format_version(kMarkerFormatVersion);
  marker.set_job_id(record.status().job_id());
  marker.set_requested_job_id(record.status().job_id());
  marker.set_attempt(attempt);
  marker.set_dataset(header.name());
  marker.set_record_size(header.record_size());
  marker.set_record_count(tally_.record_count);
  marker.set_checksum(tally_.format_checksum());
  marker.set_file_count(file_count_);
  if (const record::FileEncoding encoding = get_requested_encoding(record.status().request().export_());
      !encoding.is_plain()) {
    *marker.mutable_encoding() = encoding.to_message();
    marker.set_byte_count(byte_count_);
  }
  return marker;
}

void fail_export_check(JobContext& context, const ClusterState& cluster, const pb::JobRecord& record) {
  const std::string reason = "its exported records are missing or modified";
  context.record_outdated_result(reason);
  const std::string& name = record.status().request().export_().name();
  const bool has_dataset = cluster.datasets.has_name(name);
  throw Error(has_dataset ? ErrorCode::kFailed : ErrorCode::kNotFound, "{}, and dataset {} {}", reason, name,
              has_dataset ? "is unavailable" : "does not exist");
}

}  // namespace pipesort::coordinator
