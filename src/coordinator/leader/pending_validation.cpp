#include "coordinator/leader/pending_validation.h"

#include <algorithm>

#include "coordinator/sort/sort_admission.h"
#include "record/query/record_filter.h"
#include "record/schema/schema.h"
#include "record/sort_key.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {

void validate_pending_request(const DatasetRegistry& datasets, const WorkerMap& workers,
                              const NameWriters& earlier_writers, const pb::JobRecord& record) {
  const pb::JobRequest& request = record.status().request();
  const auto get_bound_manifest = [&](const std::string& name) {
    return datasets.find_by_id(record.input_dataset_ids().at(name))->get_manifest();
  };
  const auto find_record_size = [&](const std::string& name) -> std::optional<std::uint32_t> {
    if (is_pending_name(record, name) && earlier_writers.may_change_record_size(name)) return std::nullopt;
    return get_bound_manifest(name)->header().record_size();
  };
  const auto has_names = [](const record::KeyFieldMessages& key) {
    return std::ranges::any_of(key, &pb::KeyField::has_name);
  };
  if (request.has_verify()) {
    const std::string& name = request.verify().name();
    if (is_pending_name(record, name) && has_names(request.verify().key())) return;
    const pb::Schema schema =
        is_pending_name(record, name) ? pb::Schema() : get_bound_manifest(name)->header().schema();
    // The constructor validates the key.
    const record::SortKeyFormat format(find_record_size(name).value_or(record::kMaxRecordSize),
                                       record::resolve_key_names(schema, request.verify().key()));
    return;
  }
  pb::SortRequest sort = request.sort();
  std::uint32_t record_size = record::kMaxRecordSize;
  bool has_pending_input = false;
  bool has_known_key = !sort.key().empty();
  for (const std::string& name : list_inputs(sort)) {
    record_size = find_record_size(name).value_or(record_size);
    has_pending_input |= is_pending_name(record, name);
    has_known_key |= !is_pending_name(record, name) && !get_bound_manifest(name)->header().key().empty();
  }
  if (has_pending_input && sort.has_schema()) {
    record::validate_schema(sort.schema());
    if (record_size == record::kMaxRecordSize) record_size = sort.schema().record_size();
  } else if (has_pending_input && has_names(sort.key())) {
    // The names may be those of a pending input's schema.
    sort.clear_key();
    has_known_key = false;
  }
  // Only the syntax of a filter can be checked without the input's schema and key.
  if (has_pending_input && sort.has_filter()) {
    record::validate_job_filter(sort.filter());
    if (sort.filter().has_condition()) record::parse_condition(sort.filter().condition());
    sort.clear_filter();
    sort.clear_partition_like();
  }
  // The order of a pending input is unknown, so whatever the sort may inherit from it gets the least restrictive value.
  if (has_pending_input && !has_known_key) {
    sort.add_key()->set_length(1);
    sort.set_group_prefix(0);
    sort.clear_partition_like();
  } else if (has_pending_input && !sort.has_group_prefix() && !sort.partition_like().empty()) {
    sort.set_group_prefix(1);
  }
  if (is_pending_name(record, sort.partition_like())) sort.clear_partition_like();
  // An empty, unsorted dataset stands for each pending input.
  const auto get_manifest = [&](const std::string& name) -> ManifestPointer {
    if (!is_pending_name(record, name)) return get_bound_manifest(name);
    auto manifest = std::make_shared<pb::Manifest>();
    manifest->mutable_header()->set_name(name);
    manifest->mutable_header()->set_record_size(find_record_size(name).value_or(record_size));
    return manifest;
  };
  resolve_sort_parameters(sort, get_manifest, workers);
}

}  // namespace pipesort::coordinator
