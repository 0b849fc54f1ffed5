#include "coordinator/core/names.h"

#include "util/error.h"
#include "util/request_lists.h"

namespace pipesort::coordinator {
namespace {

template <typename Request>
RequestNames get_output_name(const Request& request) {
  return {.has_output = true,
          .output = request.name(),
          .replaces_output = request.replace(),
          .allows_empty_output = request.allow_empty()};
}

std::vector<std::string> list_referenced_datasets(const pb::SortRequest& request) {
  std::vector<std::string> names = list_inputs(request);
  if (!request.partition_like().empty()) names.push_back(request.partition_like());
  return names;
}

}  // namespace

RequestNames get_request_names(const pb::JobRequest& request) {
  switch (request.kind_case()) {
    case pb::JobRequest::kSort:
      return {.inputs = list_referenced_datasets(request.sort()),
              .has_output = true,
              .output = request.sort().output(),
              .replaces_output = request.sort().replace(),
              .allows_empty_output = request.sort().allow_empty()};
    case pb::JobRequest::kGenerate:
      return get_output_name(request.generate());
    case pb::JobRequest::kPut:
      return get_output_name(request.put());
    case pb::JobRequest::kImport:
      return get_output_name(request.import());
    case pb::JobRequest::kVerify: {
      RequestNames names{.inputs = list_inputs(request.verify())};
      names.inputs.insert(names.inputs.begin(), request.verify().name());
      return names;
    }
    case pb::JobRequest::kExport:
      return {.inputs = {request.export_().name()}};
    default:
      return {};
  }
}

std::string get_job_kind(const pb::JobRequest& request) {
  if (request.kind_case() == pb::JobRequest::KIND_NOT_SET) {
    throw InvalidInputError("job request has no kind, expected a field such as \"sort\"");
  }
  return pb::JobRequest::descriptor()->FindFieldByNumber(request.kind_case())->name();
}

}  // namespace pipesort::coordinator
