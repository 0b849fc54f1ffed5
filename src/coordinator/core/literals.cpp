#include "coordinator/core/literals.h"

#include "record/query/record_filter.h"

namespace pipesort::coordinator {

pb::JobRequest hide_literals(pb::JobRequest request) {
  record::remove_literals(request);
  return request;
}

pb::JobStatus hide_literals(pb::JobStatus status) {
  if (status.has_request()) *status.mutable_request() = hide_literals(std::move(*status.mutable_request()));
  return status;
}

pb::Manifest hide_literals(pb::Manifest manifest) {
  if (!manifest.has_filter()) return manifest;
  record::remove_literals(*manifest.mutable_filter()->mutable_options());
  // A literal could be found by trying card numbers against this hash.
  manifest.mutable_header()->clear_command_fingerprint();
  return manifest;
}

}  // namespace pipesort::coordinator
