#include "coordinator/leader/pending_validation.h"

#include "coordinator/sort/sort_admission.h"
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
  if (request.has_verify()) {
    // The constructor validates the key.
    const record::SortKeyFormat format(find_record_size(request.verify().name()).value_or(record::kMaxRecordSize),
                                       request.verify().key());
    return;
  }
  pb::SortRequest sort = request.sort();
  std::uint32_t record_size = record::kMaxRecordSize;
  for (const std::string& name : list_inputs(sort)) {
    record_size = find_record_size(name).value_or(record_size);
    // The inherited key may have any number of fields.
    if (sort.key().empty() && is_pending_name(record, name)) sort.set_group_prefix(0);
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
