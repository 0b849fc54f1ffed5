#include "coordinator/protection/output_protection.h"

#include <algorithm>

#include "coordinator/protection/encoding_tasks.h"
#include "coordinator/protection/rack_protection.h"
#include "coordinator/tasks/worker_selection.h"
#include "plan/parity_settings.h"
#include "storage/parity/codec.h"

namespace pipesort::coordinator {

pb::DatasetHeader choose_output_protection(const ProtectionRequest& request, const WorkerMap& workers,
                                           const ManifestPointer& replaced) {
  const std::size_t domain_count = count_known_failure_domains(workers);
  const bool needs_replicas = needs_replicas_for_racks(replaced, workers);
  const std::uint32_t inherited_count =
      std::max(request.input_replica_count, needs_replicas ? replaced->header().replica_count() : 0);
  if (request.has_parity && !request.started_with_parity) validate_parity_request(request.replica_count, workers);
  const bool is_parity_default =
      request.replica_count == 0 && !needs_replicas && plan::is_parity_default(inherited_count, domain_count);
  pb::DatasetHeader header;
  if (request.started_with_parity.value_or(request.has_parity || is_parity_default)) {
    header.set_replica_count(1);
    header.set_parity_count(storage::kMaxParityCount);
  } else if (request.replica_count == 0) {
    header.set_replica_count(plan::choose_default_replica_count(inherited_count, domain_count));
  } else if (request.replica_count <= std::max<std::size_t>({1, domain_count, inherited_count})) {
    header.set_replica_count(request.replica_count);
  } else {
    throw InvalidInputError("replica_count={} exceeds failure_domain_count={}", request.replica_count, domain_count);
  }
  inherit_rack_protection(replaced, workers, header);
  return header;
}

}  // namespace pipesort::coordinator
