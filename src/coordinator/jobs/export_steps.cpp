#include "coordinator/jobs/export_steps.h"

#include "coordinator/jobs/sections.h"
#include "record/formats/file_encoding.h"
#include "record/schema/schema.h"

namespace pipesort::coordinator {
namespace {

constexpr std::uint32_t kMarkerFormatVersion = 1;

// The name of a directory says nothing about its files.
record::FileEncoding get_requested_encoding(const pb::ExportRequest& request) {
  return {request.format() == pb::by_extension ? pb::records : request.format(), request.compression()};
}

}  // namespace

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

void set_export_encoding(const pb::ExportRequest& request, const pb::DatasetHeader& header, pb::ExportTask& task) {
  const record::FileEncoding encoding = get_requested_encoding(request);
  if (encoding.is_plain()) return;
  *task.mutable_encoding() = encoding.to_message();
  *task.mutable_schema() = record::get_schema(header);
  *task.mutable_key() = header.key();
}

bool has_requested_encoding(const pb::ExportMarker& marker, const pb::ExportRequest& request) {
  const record::FileEncoding encoding = get_requested_encoding(request);
  return marker.has_encoding() ? record::FileEncoding::from_message(marker.encoding()) == encoding
                               : encoding.is_plain();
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
